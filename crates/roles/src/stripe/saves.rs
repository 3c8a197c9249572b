//! What every region's stores of a stripe have saved, which limits how far its log is trimmed.
//!
//! Each store tells every replica. But only replicas' messages are relayed round broken links, so
//! replicas also pass on to those abroad what their own region's stores have just told them.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{FoldNumber, Instant, Peer, Region};

const PASS_ON_EVERY: Duration = Duration::from_secs(1);
/// A store reports every second. An older report may be of a disk that it has since lost.
const FRESH: Duration = Duration::from_millis(1_500);

#[derive(Debug, Default)]
pub(super) struct StoreSaves {
    saved: BTreeMap<Peer, FoldNumber>,
    /// When each store last spoke for itself.
    heard: BTreeMap<Peer, Instant>,
    pass_on_at: Instant,
}

impl StoreSaves {
    pub(super) fn of(&self, store: Peer) -> FoldNumber {
        self.saved.get(&store).copied().unwrap_or_default()
    }

    /// The stores that are known to have saved less than this.
    pub(super) fn before(&self, fold: FoldNumber) -> impl Iterator<Item = Peer> {
        self.saved.iter().filter(move |(_, saved)| **saved < fold).map(|(store, _)| *store)
    }

    pub(super) fn retain(&mut self, exists: impl Fn(Peer) -> bool) {
        self.saved.retain(|store, _| exists(*store));
        self.heard.retain(|store, _| exists(*store));
    }

    pub(super) fn hear(&mut self, now: Instant, store: Peer, saved: FoldNumber) {
        self.saved.insert(store, saved);
        self.heard.insert(store, now);
    }

    /// A store's own word is newer, for as long as it arrives.
    pub(super) fn hear_of(&mut self, now: Instant, store: Peer, saved: FoldNumber) {
        if !self.is_heard(now, store) {
            self.saved.insert(store, saved);
        }
    }

    /// For the next heartbeat to replicas abroad. Most of the time it is empty.
    pub(super) fn news(&mut self, now: Instant, home: Region) -> Vec<(Peer, FoldNumber)> {
        if now < self.pass_on_at {
            return Vec::new();
        }
        self.pass_on_at = now + PASS_ON_EVERY;
        let all = self.saved.iter().map(|(store, saved)| (*store, *saved));
        all.filter(|(store, _)| store.region() == home && self.is_heard(now, *store)).collect()
    }

    fn is_heard(&self, now: Instant, store: Peer) -> bool {
        self.heard.get(&store).is_some_and(|at| now - *at < FRESH)
    }
}
