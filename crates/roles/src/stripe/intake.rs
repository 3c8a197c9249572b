//! Applies [`crate::intake`] to a stripe replica's mirrors. Only hubs know which regions have
//! backlogs, and which batches a fold names before it has committed.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{Index, Instant, Peer, Region};
use meridian_protocol::{DiskPressure, ReplicaState, TapeDemand};

use super::StripeReplica;
use crate::LogRole;
use crate::intake::MirrorUse;

const DEMAND_LIFE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Intake {
    /// What each hub last said of each region's tape, and when.
    demands: BTreeMap<Peer, (Instant, Vec<TapeDemand>)>,
    /// A backlog is waiting for this replica to trim.
    pub(super) holds_backlog: bool,
}

impl Intake {
    pub(super) fn on_demands(&mut self, now: Instant, hub: Peer, demands: Vec<TapeDemand>) {
        self.demands.insert(hub, (now, demands));
    }

    /// The most that any hub asks for. A hub with no link abroad sees backlogs everywhere.
    fn demand(&self, now: Instant, region: Region) -> Option<TapeDemand> {
        let recent = self.demands.values().filter(|(heard, _)| now < *heard + DEMAND_LIFE);
        recent.filter_map(|(_, all)| all.get(region.index()).copied()).reduce(|a, b| TapeDemand {
            has_backlog: a.has_backlog && b.has_backlog,
            proposed: a.proposed.max(b.proposed),
            next: a.next.max(b.next),
        })
    }
}

impl StripeReplica {
    pub(super) fn is_short_of_room(&self) -> bool {
        self.budget.is_short(self.log_bytes(), self.low_on_disk)
    }

    /// Call it on every tick.
    pub(super) fn pause_mirrors(&mut self, now: Instant) {
        if !self.is_short_of_room() {
            self.batches.mirrors.iter_mut().flatten().for_each(|it| it.set_paused(false));
            self.intake.holds_backlog = false;
            return;
        }
        // Until a hub has spoken, every mirror keeps to its window.
        let own = self.intake.demand(now, self.me.region());
        let own_bytes = self.batches.log.group.bytes();
        let own_backlog = own.map_or(Some(0), |own| own.has_backlog.then_some(own_bytes));
        let (log_bytes, mut mirrors) = (self.log_bytes(), Vec::new());
        let base = self.commit_batches.tape.base().into();
        // In a cut-off region, no fold will ask for what it needs to count in full again.
        let levels = self.batches.log.group.replica_state() == ReplicaState::Unregistered
            && self.disk_pressure() == DiskPressure::Normal;
        for (region, mirror) in self.cluster.regions().zip(&mut self.batches.mirrors) {
            let Some(mirror) = mirror else { continue };
            let mut demand = self.intake.demand(now, region).unwrap_or_default();
            let runs = self.next.iter().flat_map(|commit_batch| &commit_batch.runs);
            let named = runs.filter(|run| run.origin.region == region);
            demand.proposed =
                named.map(|run| run.growth.to.batches.into()).fold(demand.proposed, Index::max);
            if levels {
                demand.proposed = demand.proposed.max(self.neighbours.longest(mirror.tape.id()));
            }
            let folded = self.trim_points.fed(region).into();
            let expired = self.trim_points.through(base, self.screening.keeps_after, region).into();
            mirrors.push(MirrorUse { mirror, demand, folded, expired });
        }
        self.intake.holds_backlog = self.budget.pause_mirrors(log_bytes, own_backlog, mirrors);
    }
}
