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

impl ReaderProgress {
    fn is_present(&self, now: Instant) -> bool {
        self.heard.is_some_and(|heard| now - heard < READER_TIMEOUT)
    }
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

    /// Forgets any other reader. A new one needs everything after `base`.
    pub fn set_readers(&mut self, readers: impl IntoIterator<Item = Peer>, base: FoldNumber) {
        let known = std::mem::replace(self, Self::new(readers, base));
        for (peer, progress) in known.readers {
            self.readers.entry(peer).and_modify(|reader| *reader = progress);
        }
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
        self.unneeded_except(now, base, |_, _| false)
    }

    /// The same, but for those that `can_skip`, given when they were last heard from.
    pub fn unneeded_except(
        &self,
        now: Instant,
        base: FoldNumber,
        can_skip: impl Fn(Peer, Option<Instant>) -> bool,
    ) -> FoldNumber {
        self.least_done(|peer, reader| {
            (reader.done >= base || reader.is_present(now)) && !can_skip(peer, reader.heard)
        })
    }

    /// The same, for only the readers that are following it now.
    pub fn unneeded_by_present(&self, now: Instant, base: FoldNumber) -> FoldNumber {
        self.least_done(|_, reader| reader.done >= base && reader.is_present(now))
    }

    /// How far it can be trimmed if the readers that have not reached `least` are left behind.
    pub fn expendable(&self, least: FoldNumber) -> FoldNumber {
        self.least_done(|_, reader| reader.done >= least)
    }

    fn least_done(&self, counts: impl Fn(Peer, &ReaderProgress) -> bool) -> FoldNumber {
        let done =
            self.readers.iter().filter(|(peer, it)| counts(**peer, it)).map(|(_, it)| it.done);
        done.min().unwrap_or(FoldNumber(u64::MAX))
    }
}
