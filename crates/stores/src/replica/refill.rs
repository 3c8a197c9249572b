//! Tells when a copy that has started, or been seeded, again holds all that its last disk may have.
//!
//! The log is trimmed behind what that disk had saved, and nobody remembers how much that was. But
//! it was fed by one of its stripe's replicas, which may have been ahead of all the others. So **a
//! copy is refilled once it has saved what every running replica first offered it,** and those are
//! most of the stripe. A replica that is not backfilled may have lost its own disk, and is waited for.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{FoldNumber, Instant, Peer};

/// A replica offers with every heartbeat. This also leaves it time to connect to a new process.
const DOWN_AFTER: Duration = Duration::from_secs(2);

pub(super) struct Refill {
    /// The stripe's replicas in this region.
    replicas: BTreeMap<Peer, ReplicaOffers>,
    /// A replica that returns later does not undo it.
    is_done: bool,
}

struct ReplicaOffers {
    heard: Instant,
    /// The least head that it has offered while backfilled.
    head: Option<FoldNumber>,
}

impl Refill {
    pub(super) fn new(now: Instant, replicas: &[Peer]) -> Self {
        let unheard = |peer: &Peer| (*peer, ReplicaOffers { heard: now, head: None });
        Self { replicas: replicas.iter().map(unheard).collect(), is_done: false }
    }

    /// The log has moved on while the copy was being seeded.
    pub(super) fn restart(&mut self) {
        self.replicas.values_mut().for_each(|replica| replica.head = None);
        self.is_done = false;
    }

    /// `head` is `None` unless `from` is backfilled.
    pub(super) fn offered(&mut self, now: Instant, from: Peer, head: Option<FoldNumber>) {
        if let Some(replica) = self.replicas.get_mut(&from) {
            *replica =
                ReplicaOffers { heard: now, head: replica.head.into_iter().chain(head).min() };
        }
    }

    pub(super) fn tick(&mut self, now: Instant, saved: FoldNumber) {
        self.is_done |= self.target(now).is_some_and(|target| saved >= target);
    }

    pub(super) fn is_done(&self) -> bool {
        self.is_done
    }

    /// The fold that the copy has yet to save, once that is known.
    pub(super) fn target(&self, now: Instant) -> Option<FoldNumber> {
        let is_awaited = |it: &ReplicaOffers| it.head.is_none() && now - it.heard < DOWN_AFTER;
        if self.is_done || self.replicas.values().any(is_awaited) {
            return None;
        }
        let heads = self.replicas.values().filter_map(|replica| replica.head);
        let has_quorum = 2 * heads.clone().count() > self.replicas.len();
        heads.max().filter(|_| has_quorum)
    }
}
