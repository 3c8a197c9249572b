//! Tells when a copy that has started, or been seeded, again holds all that its last disk may have.
//!
//! The log is trimmed behind what that disk had saved, and nobody remembers how much that was. But
//! it was fed by its stripe. So **a copy is refilled once it has saved as much as most of the
//! stripe's replicas first offered it.** A replica that is not backfilled may have lost its own disk,
//! and its offer does not count.

use std::collections::BTreeMap;

use meridian_model::{FoldNumber, Peer};

pub(super) struct Refill {
    /// The stripe's replicas in this region.
    replicas: Vec<Peer>,
    /// The least that each has offered, of the first quorum to be heard.
    heads: BTreeMap<Peer, FoldNumber>,
}

impl Refill {
    pub(super) fn new(replicas: Vec<Peer>) -> Self {
        Self { replicas, heads: BTreeMap::new() }
    }

    /// The log has moved on while the copy was being seeded.
    pub(super) fn restart(&mut self) {
        self.heads.clear();
    }

    /// `from` is backfilled.
    pub(super) fn offered(&mut self, from: Peer, head: FoldNumber) {
        if let Some(least) = self.heads.get_mut(&from) {
            *least = head.min(*least);
        } else if self.target().is_none() && self.replicas.contains(&from) {
            self.heads.insert(from, head);
        }
    }

    /// The fold that the copy has to save, once that is known.
    pub(super) fn target(&self) -> Option<FoldNumber> {
        let has_quorum = 2 * self.heads.len() > self.replicas.len();
        self.heads.values().copied().max().filter(|_| has_quorum)
    }
}
