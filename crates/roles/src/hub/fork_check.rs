//! A hub's part in containing a forked log: see [`meridian_protocol::ForkCheck`].
//!
//! Until its log is checked, a hub acts as if cut off. It sends no block to other regions,
//! certifies no new fold over blocks that may be wrong, and casts no vote with a disk that may have
//! forgotten one.
//!
//! Stripe replicas that did not restart with the hubs remember how far each hub's tapes went, and so
//! vouch for a hub that still has that much. It takes most of a stripe's replicas, since one may have
//! been out of touch. A sequencer's word speaks for its group, so it must have what any hub had.

use meridian_model::{BatchNumber, Index, Instant, Lane, Peer};
use meridian_protocol::disk::TapeId;
use meridian_protocol::planted::Bug;
use meridian_protocol::{BootId, Effect, Message, ReplicaState, SendTo, TapeOffer};
use meridian_replication::RaftGroup;

use super::{Hub, hubs, stripe_replicas};

impl Hub {
    /// Whether tapes may pass between this hub and `peer`.
    pub(super) fn may_talk_to(&self, peer: Peer) -> bool {
        let group = &self.logs.sequencer.group;
        peer.region() == self.me.region() || (group.is_checked() && !group.awaits_region())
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

        // Where all the voters are counted together, it is each disk that is doubted, and no region.
        let is_by_region = self.cluster.regions().len() > 1 && self.cluster.lanes().len() > 2;
        let voter = self.merger.group.status();
        if voter.replica_state == ReplicaState::Unregistered && is_by_region {
            for replica in stripe_replicas(&self.cluster, self.me.region()) {
                effects.send(replica, Message::RequestTailDigest(TapeId::Folds, voter.boot));
            }
        }
    }

    /// For the stripe replicas to remember, once this hub's disk is known to be good.
    pub(super) fn durable_tapes(&self) -> Option<[TapeOffer; 2]> {
        let groups = [&self.logs.sequencer.group, &self.merger.group];
        let is_good = groups.iter().all(|it| it.replica_state() == ReplicaState::Registered);
        is_good.then(|| groups.map(RaftGroup::durable))
    }

    pub(super) fn on_last_offers(&mut self, from: Peer, boot: BootId, offers: &[TapeOffer]) {
        for group in [&mut self.logs.sequencer.group, &mut self.merger.group] {
            let tape = group.durable().tape;
            let furthest = offers.iter().filter(|it| it.tape == tape).map(|it| it.head).max();
            if group.status().boot == boot && furthest.is_some_and(|it| it <= group.last_index()) {
                self.vouchers.insert((tape, from));
                let vouches = |lane: &Lane| self.vouchers.contains(&(tape, from.in_lane(*lane)));
                if 2 * self.cluster.lanes().filter(vouches).count() > self.cluster.lanes().len() {
                    group.vouch();
                }
            }
        }
    }

    /// How far the blocks say that a stripe replica's own tape goes.
    pub(super) fn offer_to(&self, replica: Peer, named: &[BatchNumber]) -> Option<TapeOffer> {
        let Peer::Stripe { stripe, .. } = replica else { return None };
        let tape = TapeId::Batches(self.logs.sequencer.origin());
        Some(TapeOffer { tape, base: Index::ZERO, head: named[stripe.index()].into() })
    }
}
