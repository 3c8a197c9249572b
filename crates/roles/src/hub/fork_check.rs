//! A hub's part in containing a forked log: see [`meridian_protocol::ForkCheck`].
//!
//! Until its log is checked, a hub acts as if cut off. It sends no block to other regions,
//! certifies no new fold over blocks that may be wrong, and casts no vote with a disk that may have
//! forgotten one.
//!
//! Stripe replicas that kept running cannot vouch for hubs that have all restarted: the hubs may
//! have gone on committing while those were out of touch. Hubs that kept running do speak for
//! stripes, since every ack rests on a block. But the stripes may have shipped batches that no block
//! names, and lost them. So those hubs too act as if cut off until the stripes have been compared.

use meridian_model::{BatchNumber, Index, Instant, Peer, Stripe};
use meridian_protocol::disk::TapeId;
use meridian_protocol::planted::Bug;
use meridian_protocol::{Effect, StripeReport, TapeOffer};

use super::{Hub, hubs};

impl Hub {
    /// Whether tapes may pass between this hub and `peer`.
    pub(super) fn may_talk_to(&self, peer: Peer) -> bool {
        let group = &self.logs.sequencer.group;
        let may_name_a_fork =
            || self.lane.has_unchecked_stripe() && !Bug::IgnoreForkedStripe.is_planted();
        peer.region() == self.me.region()
            || (group.is_checked() && !group.awaits_region() && !may_name_a_fork())
    }

    /// Blocks name batches only by number, so the sequencer's log is no better than the stripes'.
    pub(super) fn compare_tails(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let sequencer = &mut self.logs.sequencer;
        if sequencer.group.awaits_region() && self.lane.have_batches(&sequencer.named_batches()) {
            sequencer.group.set_awaits_region(false);
        }
        let remote = hubs(&self.cluster).filter(|hub| hub.region() != self.me.region());
        let may_conclude = self.lane.are_checked() || Bug::IgnoreForkedStripe.is_planted();
        self.logs.sequencer.group.compare_tails(now, remote, may_conclude, effects);
        if self.logs.sequencer.group.is_provisional() && self.has_folded_a_new_block() {
            self.logs.sequencer.group.confirm();
        }
    }

    /// Whether the global log has a block that this region has sealed since this hub started.
    fn has_folded_a_new_block(&self) -> bool {
        let (sequencer, certified) = (&self.logs.sequencer, &self.certifier.layout);
        let last = certified.generations.last(sequencer.origin());
        last.is_some_and(|it| {
            sequencer.group.is_newer_than_boot(it.number.into())
                && sequencer.generations().contains(it)
        })
    }

    /// Whether a stripe's disks are newer than the hubs', and hold a write that follows a lost block.
    /// Nothing more of that stripe is then sealed, and the region must be rebuilt.
    pub(super) fn lacks_prerequisite(&self, stripe: Stripe, report: &StripeReport) -> bool {
        let (recent, history) = (&self.certifier.layout.generations, &self.certifier.history);
        let is_folded = |block| recent.contains(block) || history.has_retired(block);
        self.logs.sequencer.lacks_prerequisite(stripe, report, is_folded)
    }

    /// How far the blocks say that a stripe replica's own tape goes.
    pub(super) fn offer_to(&self, replica: Peer, named: &[BatchNumber]) -> Option<TapeOffer> {
        let Peer::Stripe { stripe, .. } = replica else { return None };
        let tape = TapeId::Batches(self.logs.sequencer.origin());
        Some(TapeOffer { tape, base: Index::ZERO, head: named[stripe.index()].into() })
    }
}
