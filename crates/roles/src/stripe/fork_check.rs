//! A stripe replica's part in containing a forked log: see [`meridian_protocol::ForkCheck`].
//!
//! Until its log is checked it sends no batch to other regions, and takes no commit batch from
//! them, since that might name batches under whose numbers this replica has others.

use meridian_model::{Instant, Peer};

use meridian_protocol::Effect;

use super::StripeReplica;

impl StripeReplica {
    /// Whether tapes may pass between this replica and `peer`.
    pub(super) fn may_talk_to(&self, peer: Peer) -> bool {
        peer.region() == self.me.region() || self.batches.log.group.is_checked()
    }

    pub(super) fn compare_tails(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let remote = self.remote_replicas();
        self.batches.log.group.compare_tails(now, remote, true, effects);
    }
}
