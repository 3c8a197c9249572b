//! Applies [`crate::intake`] to a stripe replica's mirrors. Only hubs know which regions have
//! backlogs, and which batches a fold names before it has committed.
//!
//! A replica with less room than the others may be unable to hold even two windows of what they have
//! folded. While it is *overfull*, it takes nothing for as long as two other regions go on without it,
//! and trims what both of those have passed by two windows. No certifier there will ask about such
//! folds again, and the one here can copy their verdicts from either.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use meridian_model::{FoldNumber, Index, Instant, Peer, Region};
use meridian_protocol::disk::TapeId;
use meridian_protocol::{DiskPressure, Heartbeat, RejoinPace, ReplicaState, TapeDemand};

use super::StripeReplica;
use crate::LogRole;
use crate::intake::MirrorUse;

const DEMAND_LIFE: Duration = Duration::from_secs(1);
/// The other regions count as going on for this long after they have fed a fold.
const STALL: Duration = Duration::from_secs(2);
/// An overfull replica waits this long for its slowest reader, and then leaves it behind.
const READER_PATIENCE: Duration = Duration::from_secs(10);

/// The fold that each of the stripe's replicas in other regions has reached.
#[derive(Default)]
struct ProgressAbroad {
    reached: BTreeMap<Peer, FoldNumber>,
    in_two_regions: FoldNumber,
}

impl ProgressAbroad {
    fn hear(&mut self, from: Peer, fold: FoldNumber) {
        self.reached.insert(from, fold);
        let latest = self.reached.iter().max_by_key(|(_, fold)| **fold).map(|(it, _)| it.region());
        let others = self.reached.iter().filter(|(peer, _)| Some(peer.region()) != latest);
        self.in_two_regions = others.map(|(_, fold)| *fold).max().unwrap_or_default();
    }
}

#[derive(Default)]
pub(super) struct Intake {
    /// What each hub last said of each region's tape, and when.
    demands: BTreeMap<Peer, (Instant, Vec<TapeDemand>)>,
    /// What a hub last said of it, and when.
    pub(super) pace: Option<(Instant, RejoinPace)>,
    /// A backlog is waiting for this replica to trim.
    pub(super) holds_backlog: bool,
    /// See [`Heartbeat::expired`].
    expired: ProgressAbroad,
    /// By replicas that have room. After a cut, this moves two windows before anything expires.
    fed: ProgressAbroad,
    others_go_on_until: Instant,
    overfull_since: Option<Instant>,
}

impl Intake {
    /// Or each restart would let in more, before both other regions had been heard.
    pub(super) fn new(now: Instant) -> Self {
        Self { others_go_on_until: now + STALL, ..Self::default() }
    }

    pub(super) fn on_heartbeat(&mut self, now: Instant, from: Peer, heartbeat: &Heartbeat) {
        self.expired.hear(from, heartbeat.expired.unwrap_or_default());
        let feed = heartbeat.tapes.iter().find(|offer| offer.tape == TapeId::Feed);
        let fed = feed.filter(|_| heartbeat.expired.is_some()).map(|offer| offer.head.into());
        let before = self.fed.in_two_regions;
        self.fed.hear(from, fed.unwrap_or_default());
        if self.fed.in_two_regions != before {
            self.others_go_on_until =
                if self.fed.in_two_regions > before { now + STALL } else { now };
        }
    }

    pub(super) fn waits_for_readers(&self, now: Instant) -> bool {
        self.overfull_since.is_some_and(|since| now - since < READER_PATIENCE)
    }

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

    /// How far it may trim without regard to its own screen.
    pub(super) fn trims_early_through(&self) -> FoldNumber {
        let expired = self.intake.expired.in_two_regions.min(self.fed.fold);
        self.intake.overfull_since.map_or(FoldNumber::ZERO, |_| expired)
    }

    /// Replicas that are all overfull must not stop for each other.
    pub(super) fn reported_expiry(&self) -> Option<FoldNumber> {
        self.intake.overfull_since.is_none().then_some(self.screening.expired)
    }

    /// The last of this region's batches that the next commit batch names.
    fn named_next(&self, region: Region) -> Index {
        let runs = self.next.iter().flat_map(|commit_batch| &commit_batch.runs);
        let named = runs.filter(|run| run.origin.region == region);
        named.map(|run| run.growth.to.batches.into()).max().unwrap_or_default()
    }

    /// How many of a tape's batches it takes even when it has stopped. Once it has trimmed all that
    /// it has fed, only feeding the next fold can free anything.
    fn needs_to_free_room(&self, tape: TapeId) -> u64 {
        let TapeId::Batches(origin) = tape else { return 0 };
        let is_trimmed = self.commit_batches.tape.base() >= self.fed.fold.into();
        let mirror = self.batches.mirrors.iter().flatten().find(|it| it.tape.id() == tape);
        mirror
            .filter(|_| is_trimmed)
            .map_or(0, |it| self.named_next(origin.region) - it.tape.head())
    }

    /// Accepts batches until it must stop. Megabytes of them may come before the next tick.
    pub(super) fn while_there_is_room(
        &self,
        now: Instant,
        tape: TapeId,
    ) -> impl FnMut(&Bytes) -> bool + use<> {
        let may_stop = now < self.intake.others_go_on_until;
        let (mut bytes, most) = (self.log_bytes(), self.budget.overfull_bytes());
        let mut needed = self.needs_to_free_room(tape);
        move |batch| {
            let has_room = bytes < most || needed > 0;
            needed = needed.saturating_sub(1);
            bytes += batch.len() as u64;
            has_room || !may_stop
        }
    }

    /// Holds to the pace what comes from a rejoining region, or to one. A replica that copies it from another in
    /// its region is paced by that one, and must be able to catch up with it.
    pub(super) fn pace_mirrors(&mut self, now: Instant) {
        self.intake.pace.take_if(|(heard, _)| now >= *heard + DEMAND_LIFE);
        let (home, pace) = (self.me.region(), self.intake.pace.as_ref().map(|(_, it)| it));
        for (origin, mirror) in self.cluster.regions().zip(&mut self.batches.mirrors) {
            let Some(mirror) = mirror else { continue };
            let is_remote = mirror.follower.source().is_some_and(|it| it.region() != home);
            let pace = pace.filter(|it| {
                is_remote && [home, origin].iter().any(|end| it.regions.contains(end))
            });
            mirror.set_speed(pace.map(|it| f64::from(it.percent.max(100)) / 100.0));
        }
    }

    /// Call it on every tick.
    pub(super) fn pause_mirrors(&mut self, now: Instant) {
        let is_overfull = self.log_bytes() >= self.budget.overfull_bytes();
        let Intake { overfull_since, others_go_on_until, .. } = &mut self.intake;
        *overfull_since = is_overfull.then(|| overfull_since.unwrap_or(now));
        let stops = is_overfull && now < *others_go_on_until;
        // It can trim only what it has fed, so it goes on until it waits for a batch.
        self.commit_batches.set_paused(stops && self.next.is_some());
        if stops || !self.is_short_of_room() {
            for region in 0..self.batches.mirrors.len() {
                let tape = self.batches.mirrors[region].as_ref().map(|it| it.tape.id());
                let is_paused = stops && tape.is_some_and(|it| self.needs_to_free_room(it) == 0);
                self.batches.mirrors[region].iter_mut().for_each(|it| it.set_paused(is_paused));
            }
            self.intake.holds_backlog = stops;
            return;
        }
        // Until a hub has spoken, every mirror keeps to its window.
        let own = self.intake.demand(now, self.me.region());
        let own_bytes = self.batches.log.group.bytes();
        let own_backlog = own.map_or(Some(0), |own| own.has_backlog.then_some(own_bytes));
        let (log_bytes, mut mirrors) = (self.log_bytes(), Vec::new());
        let base = self.feed_base();
        let named = Vec::from_iter(self.cluster.regions().map(|region| self.named_next(region)));
        // In a cut-off region, no fold will ask for what it needs to count in full again.
        let levels = self.batches.log.group.replica_state() == ReplicaState::Unregistered
            && self.disk_pressure() == DiskPressure::Normal;
        for (region, mirror) in self.cluster.regions().zip(&mut self.batches.mirrors) {
            let Some(mirror) = mirror else { continue };
            let mut demand = self.intake.demand(now, region).unwrap_or_default();
            demand.proposed = demand.proposed.max(named[region.index()]);
            if levels {
                demand.proposed = demand.proposed.max(self.neighbours.longest(mirror.tape.id()));
            }
            let folded = self.trim_points.fed(region).into();
            let expired =
                self.trim_points.through(base, self.screening.keeps_after(), region).into();
            mirrors.push(MirrorUse { mirror, demand, folded, expired });
        }
        self.intake.holds_backlog = self.budget.pause_mirrors(log_bytes, own_backlog, mirrors);
    }
}
