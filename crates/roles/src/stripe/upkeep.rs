//! A stripe replica's checkpoints, and the trimming of its tapes behind them.

use std::collections::{BTreeMap, VecDeque};

use meridian_model::{BatchNumber, FoldNumber, Instant, Peer, Region, codec};
use meridian_protocol::planted::Bug;
use meridian_protocol::records::{self, Mark, Run, Share};
use meridian_protocol::{Effect, Message, Room, SendTo};
use meridian_replication::{Decided, DiskQueue, Tape};
use serde::{Deserialize, Serialize};

use super::{StripeReplica, stores};
use crate::{Budget, LogRole};

/// Past this many, every other milestone is dropped.
const MILESTONES: usize = 1_024;
/// Runs are kept while their region's testament lacks them. Past this many, it is made to take them.
const UNTESTIFIED_RUNS: usize = 8_192;

/// One region's latest runs, each with its fold. A replica that was away for longer than the log
/// is kept learns from these where its last writes went. For older ones it claims a testament.
type LastRuns = VecDeque<(FoldNumber, Run)>;

/// What is kept beside the shares.
pub(crate) type Checkpoint = (Vec<Milestone>, BTreeMap<Region, LastRuns>);

/// A point at which all the tapes can be cut together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Milestone {
    fold: FoldNumber,
    /// For each region.
    batches: Vec<BatchNumber>,
}

/// They are the checkpoint of the shares' tape.
#[derive(Debug)]
pub(super) struct Milestones {
    passed: Vec<Milestone>,
    /// For each region, the batches that have been fed.
    batches: Vec<BatchNumber>,
    last_runs: BTreeMap<Region, LastRuns>,
    /// Where the tapes are to be cut, once the testaments reach that far.
    trimming: Option<Milestone>,
}

impl Milestones {
    pub(super) fn recover(shares: &Tape, regions: usize) -> Self {
        let (passed, last_runs): Checkpoint =
            shares.checkpoint().map(|(_, state)| records::read(state)).unwrap_or_default();
        let batches = passed.last().map(|last| last.batches.clone());
        let batches = batches.unwrap_or_else(|| vec![BatchNumber::ZERO; regions]);
        Self { passed, batches, last_runs, trimming: None }
    }

    /// Takes the last runs from the checkpoint that came with a rebase.
    pub(super) fn inherit(&mut self, checkpoint: &[u8], shares: &mut Tape, disk: &mut DiskQueue) {
        let decoded = codec::decode::<Checkpoint>(checkpoint);
        self.last_runs = decoded.map(|(_, last_runs)| last_runs).unwrap_or_default();
        self.save(shares, disk);
    }

    /// The runs of one region that are remembered, though their shares are gone.
    pub(super) fn runs_through(
        &self,
        base: FoldNumber,
        region: Region,
    ) -> impl Iterator<Item = &Run> {
        let runs = self.last_runs.get(&region).into_iter().flatten();
        runs.filter(move |(fold, _)| *fold <= base).map(|(_, run)| run)
    }

    /// Where a restarted replica takes up its shares: two windows before the last milestone, so
    /// that its screen knows again all that it did.
    pub(super) fn restart_after(&self, shares: Decided<'_>) -> FoldNumber {
        let horizon = |fold| Some(Share::outline(&shares.get(fold)?).horizon.fold);
        let start = self.passed.last().map(|last| last.fold).and_then(horizon).and_then(horizon);
        start.unwrap_or_default().max(shares.base().into())
    }

    pub(super) fn pass(&mut self, fold: FoldNumber, share: &Share) {
        for run in &share.runs {
            let batches = &mut self.batches[run.origin.region.index()];
            *batches = run.growth.to.batches.max(*batches);
            let last = self.last_runs.entry(run.origin.region).or_default();
            if last.back().is_none_or(|(_, known)| known.growth.to.batches < run.growth.to.batches)
            {
                last.push_back((fold, *run));
            }
        }
    }

    /// Drops a region's runs before the last `kept`, as far as they lie within `settled` batches.
    fn forget_runs(&mut self, region: Region, settled: BatchNumber, kept: usize) {
        let last = self.last_runs.entry(region).or_default();
        let settled = last.partition_point(|(_, run)| run.growth.to.batches <= settled);
        last.drain(..settled.min(last.len().saturating_sub(kept)));
    }

    fn add(&mut self, fold: FoldNumber, shares: &mut Tape, disk: &mut DiskQueue) {
        if self.passed.last().is_some_and(|last| last.fold >= fold) {
            return;
        }
        self.passed.retain(|milestone| milestone.fold > shares.base().into());
        if self.passed.len() >= MILESTONES {
            self.passed = self.passed.iter().step_by(2).cloned().collect();
        }
        self.passed.push(Milestone { fold, batches: self.batches.clone() });
        self.save(shares, disk);
    }

    fn save(&self, shares: &mut Tape, disk: &mut DiskQueue) {
        let fold = self.passed.last().map(|last| last.fold).unwrap_or_default();
        shares.set_checkpoint(fold.into(), codec::encode(&(&self.passed, &self.last_runs)), disk);
    }
}

impl LogRole for StripeReplica {
    fn log_bytes(&self) -> u64 {
        let mirrors = self.batches.mirrors.iter().flatten().chain([&self.shares]);
        mirrors.map(|mirror| mirror.tape.bytes()).sum::<u64>() + self.batches.log.group.bytes()
    }

    fn set_budget(&mut self, budget: Budget) {
        self.budget = budget;
    }
}

impl StripeReplica {
    pub(super) fn room(&self) -> Room {
        self.budget.room(self.disk_bytes(), self.cramped)
    }

    fn disk_bytes(&self) -> u64 {
        let tapes = self.batches.all().chain([self.shares.tape.decided()]);
        self.budget.weigh(self.log_bytes(), tapes.map(Decided::count).sum())
    }

    /// Call it on every tick. Returns whether it has left work for the next.
    pub(super) fn upkeep(&mut self, now: Instant, effects: &mut Vec<Effect>) -> bool {
        if self.milestones.trimming.is_none()
            && self.cadence.take_turn(now, &self.budget, self.disk_bytes(), self.checkpoint_bytes)
        {
            self.checkpoint(now, effects);
        }
        let is_drafting = self.advance_drafts();
        if let Some(milestone) = self.milestones.trimming.take_if(|_| !is_drafting) {
            self.trim(milestone);
        }
        is_drafting
    }

    fn checkpoint(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        self.shed_runs();
        self.feed.is_pressed = self.cramped || self.disk_bytes() > self.budget.retain_bytes;
        self.milestones.add(self.fed.fold, &mut self.shares.tape, &mut self.disk);
        let testament = self.batches.log.checkpoint(&mut self.disk);
        self.checkpoint_bytes = testament.len();
        self.ask_for_saves(effects);
        self.bequeath(&testament, effects);
        self.claim_positions(effects);
        let saved = Mark { fold: self.shares.tape.synced().into(), ..Mark::default() };
        for lane in self.cluster.lanes() {
            effects.send(Peer::Hub { region: self.me.region(), lane }, Message::Saved(saved));
        }
        let base = FoldNumber::from(self.shares.tape.base());
        let mut ahead = self.milestones.passed.iter().filter(|milestone| milestone.fold > base);
        let Some(nearest) = ahead.clone().next() else { return };
        let wanted = if self.feed.is_pressed {
            self.retention.expendable(nearest.fold)
        } else {
            self.retention.unneeded(now, base)
        };
        let limit = wanted.min(self.screening.keeps_after()).min(self.stored_twice());
        if let Some(milestone) = ahead.rfind(|milestone| milestone.fold <= limit).cloned() {
            for (region, through) in self.cluster.regions().zip(&milestone.batches) {
                self.draft_testament(region, *through);
            }
            self.milestones.trimming = Some(milestone);
        }
    }

    /// Stores save at their own pace until the space is wanted. Then none may keep more of the log
    /// than the screen does.
    fn ask_for_saves(&self, effects: &mut Vec<Effect>) {
        if self.cramped || self.disk_bytes() > self.budget.refuse_bytes / 2 {
            let fold = self.screening.keeps_after();
            for (store, _) in self.saved.iter().filter(|(_, saved)| **saved < fold) {
                effects.send(*store, Message::Save(fold));
            }
        }
    }

    fn shed_runs(&mut self) {
        for region in self.cluster.regions() {
            let fed = self.milestones.batches[region.index()];
            if self.milestones.runs_through(self.fed.fold, region).count() > UNTESTIFIED_RUNS {
                self.draft_testament(region, fed);
            }
            let base = self.batches.of(region).base().into();
            // Runs whose batches are gone are of no use to a testament.
            let reach = self.testament_reach(region).filter(|reach| *reach >= base);
            self.milestones.forget_runs(region, reach.unwrap_or(fed), self.budget.last_runs);
        }
    }

    /// How far every shard of every store is saved in two regions (or in the only one). The log
    /// after that is a last safe copy, and is never trimmed.
    fn stored_twice(&self) -> FoldNumber {
        let regions = self.cluster.regions().len();
        let mut shards = BTreeMap::new();
        for store in stores(&self.cluster, self.stripe) {
            let Peer::Store { region, kind, shard, .. } = store else { continue };
            let best =
                shards.entry((kind, shard)).or_insert_with(|| vec![FoldNumber::ZERO; regions]);
            let saved = self.saved.get(&store).copied().unwrap_or_default();
            best[region.index()] = best[region.index()].max(saved);
        }
        let second_best = |mut by_region: Vec<FoldNumber>| {
            by_region.sort_unstable();
            by_region[regions.saturating_sub(if Bug::TrimStoredOnce.is_planted() { 1 } else { 2 })]
        };
        shards.into_values().map(second_best).min().unwrap_or_default()
    }

    fn trim(&mut self, Milestone { fold, batches }: Milestone) {
        self.shares.tape.trim(fold.into(), &mut self.disk);
        for (region, through) in self.cluster.regions().zip(&batches) {
            self.extend_testament(region, *through);
        }
        for (mirror, through) in self.batches.mirrors.iter_mut().zip(batches) {
            match mirror {
                Some(mirror) => mirror.tape.trim(through.into(), &mut self.disk),
                None => self.batches.log.group.trim(through.into(), &mut self.disk),
            }
        }
        self.bases = self.batches.all().map(Decided::base).collect();
    }
}
