//! Applies [`crate::intake`] to a hub's mirrors, and tells the stripe replicas that are short of room
//! what the merger needs of theirs.

use meridian_log::BlockHeader;
use meridian_model::{Index, Instant, Peer, Region};
use meridian_protocol::records::Fold;
use meridian_protocol::{Effect, Message, SendTo, TapeDemand};

use super::{Hub, READY_BLOCKS};
use crate::LogRole;
use crate::intake::MirrorUse;

impl Hub {
    pub(super) fn is_short_of_room(&self) -> bool {
        self.budget.is_short(self.log_bytes(), self.low_on_disk)
    }

    /// Call it on every tick.
    pub(super) fn pause_mirrors(&mut self) {
        if !self.is_short_of_room() {
            return self.logs.mirrors.iter_mut().flatten().for_each(|it| it.set_paused(false));
        }
        let (log_bytes, demands) = (self.log_bytes(), self.block_demands());
        let has_backlog = demands[self.me.region().index()].has_backlog;
        let own_backlog = has_backlog.then(|| self.logs.sequencer.group.bytes());
        let mirrors = self.logs.mirrors.iter_mut().zip(demands).filter_map(|(mirror, demand)| {
            let (folded, expired) = (demand.next.previous(), Index::ZERO);
            Some(MirrorUse { mirror: mirror.as_mut()?, demand, folded, expired })
        });
        self.budget.pause_mirrors(log_bytes, own_backlog, mirrors.collect());
    }

    /// Call it every heartbeat.
    pub(super) fn send_demands(&self, now: Instant, effects: &mut Vec<Effect>) {
        let mut short = self.lane.short_of_room(now).peekable();
        if short.peek().is_none() {
            return;
        }
        let batches = |(region, blocks): (Region, TapeDemand)| {
            let through = |last| self.unheld_batches(region, last);
            (blocks.has_backlog, through(blocks.proposed), through(blocks.next))
        };
        let regions = Vec::from_iter(self.cluster.regions().zip(self.block_demands()).map(batches));
        for replica in short {
            let Peer::Stripe { stripe, .. } = replica else { continue };
            let demands = regions.iter().map(|(has_backlog, proposed, next)| TapeDemand {
                has_backlog: *has_backlog,
                proposed: proposed[stripe.index()],
                next: next[stripe.index()],
            });
            effects.send(replica, Message::Demands(demands.collect()));
        }
    }

    /// For each region's blocks.
    fn block_demands(&self) -> Vec<TapeDemand> {
        let voters = &self.merger.group;
        let uncertified = voters.committed().get(self.certifier.head().fold.next());
        let folds = uncertified.as_deref().into_iter().chain(voters.gated_record());
        let folds = Vec::from_iter(folds.map(Fold::of));
        let demand = |region: Region| {
            let folded = self.certifier.layout.folded[region.index()].number;
            let named = folds.iter().filter_map(|fold| fold.through.get(region.index()));
            TapeDemand {
                has_backlog: self.backlogs.has_backlog(region),
                proposed: named.fold(folded, |most, last| most.max(last.number)).into(),
                next: folded.next().into(),
            }
        };
        self.cluster.regions().map(demand).collect()
    }

    /// For each stripe, the last batch in the blocks through `last` that this hub is not ready for.
    fn unheld_batches(&self, region: Region, last: Index) -> Vec<Index> {
        let (blocks, ready) = (self.logs.of(region.index()), self.logs.ready[region.index()]);
        let after = blocks.base().max(ready.into());
        let mut batches = vec![Index::ZERO; self.cluster.stripes().len()];
        for block in blocks.between(after, last.min(blocks.head()).min(after + READY_BLOCKS)) {
            for growth in BlockHeader::of(&block).growth {
                batches[growth.stripe.index()] = growth.to.batches.into();
            }
        }
        batches
    }
}
