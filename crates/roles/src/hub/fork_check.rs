//! A hub's part in containing a forked log: see [`meridian_protocol::ForkCheck`].
//!
//! Until its log is checked, a hub acts as if cut off. It sends no block to other regions,
//! certifies no new fold over blocks that may be wrong, and casts no vote with a disk that may have
//! forgotten one.

use meridian_model::{Index, Instant, Peer};
use meridian_protocol::disk::TapeId;
use meridian_protocol::planted::Bug;
use meridian_protocol::{Effect, TapeOffer};

use super::{Hub, hubs};

impl Hub {
    /// Whether tapes may pass between this hub and `peer`.
    pub(super) fn may_talk_to(&self, peer: Peer) -> bool {
        peer.region() == self.me.region() || self.logs.sequencer.group.is_checked()
    }

    /// Blocks name batches only by number, so the sequencer's log is no better than the stripes'.
    pub(super) fn compare_tails(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let remote = hubs(&self.cluster).filter(|hub| hub.region() != self.me.region());
        let may_conclude = self.lane.are_checked() || Bug::IgnoreForkedStripe.is_planted();
        self.logs.sequencer.group.compare_tails(now, remote, may_conclude, effects);
    }

    /// How far the sealed blocks say that a stripe replica's own tape goes.
    pub(super) fn sealed_of(&self, replica: Peer) -> Option<TapeOffer> {
        let (Peer::Stripe { stripe, .. }, sequencer) = (replica, &self.logs.sequencer) else {
            return None;
        };
        let head = sequencer.lengths()[stripe.index()].batches.into();
        Some(TapeOffer { tape: TapeId::Batches(sequencer.origin()), base: Index::ZERO, head })
    }
}
