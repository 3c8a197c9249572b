//! Log retention: how far a tape can be trimmed.
//!
//! The log is kept for every reader that still needs it, dead or alive, until it outgrows its
//! budget. Then the slowest reader is left behind, to start again from a checkpoint.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{FoldNumber, Instant, Peer};

/// A reader that was left behind holds the log again while it is heard from, because it is
/// fetching a checkpoint and will want what follows it.
const READER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug)]
struct ReaderProgress {
    done: FoldNumber,
    heard: Option<Instant>,
}

#[derive(Debug)]
pub struct Retention {
    readers: BTreeMap<Peer, ReaderProgress>,
}

impl Retention {
    /// Until a reader says otherwise, it needs everything after `base`.
    pub fn new(readers: impl IntoIterator<Item = Peer>, base: FoldNumber) -> Self {
        let unheard = |peer| (peer, ReaderProgress { done: base, heard: None });
        Self { readers: readers.into_iter().map(unheard).collect() }
    }

    pub fn readers(&self) -> impl Iterator<Item = Peer> + '_ {
        self.readers.keys().copied()
    }

    pub fn heard(&mut self, now: Instant, from: Peer, done: FoldNumber) {
        if let Some(reader) = self.readers.get_mut(&from) {
            *reader = ReaderProgress { done, heard: Some(now) };
        }
    }

    /// How far a reader has said that it is done.
    pub fn done(&self, peer: Peer) -> FoldNumber {
        let reader = self.readers.get(&peer).filter(|reader| reader.heard.is_some());
        reader.map_or(FoldNumber::ZERO, |reader| reader.done)
    }

    /// How far a log that starts after `base` can be trimmed without leaving anybody behind.
    pub fn unneeded(&self, now: Instant, base: FoldNumber) -> FoldNumber {
        let present = |reader: &ReaderProgress| {
            reader.heard.is_some_and(|heard| now - heard < READER_TIMEOUT)
        };
        let waiting = self.readers.values().filter(|reader| reader.done >= base || present(reader));
        waiting.map(|reader| reader.done).min().unwrap_or(FoldNumber(u64::MAX))
    }

    /// How far it can be trimmed if the readers that have not reached `least` are left behind.
    pub fn expendable(&self, least: FoldNumber) -> FoldNumber {
        let others = self.readers.values().map(|reader| reader.done).filter(|done| *done >= least);
        others.min().unwrap_or(FoldNumber(u64::MAX))
    }
}
