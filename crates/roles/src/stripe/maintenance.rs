//! A stripe replica's checkpoints, and the trimming of its tapes behind them.
//!
//! Other replicas may skip to any base that this one offers. So **commit batches are dropped only
//! once they are stored twice,** even those that its own feed has had to skip.

use std::collections::{BTreeMap, VecDeque};

use meridian_model::{BatchNumber, FoldNumber, Instant, LogHistory, Position, Region, codec};
use meridian_protocol::records::{self, BatchRun, CommitBatch, Watermark};
use meridian_protocol::{DiskPressure, Effect, LogCut, Message, SendTo};
use meridian_replication::{CommittedTape, DiskQueue, Tape};
use serde::{Deserialize, Serialize};

use super::StripeReplica;
use crate::checkpoint_schedule::GROWTH_PARTS;
use crate::{LogRole, RoleBudget, hubs_of, neighbours};

/// Past this many, every other trim point is dropped.
const TRIM_POINTS: usize = 1_024;
/// Runs are kept until their region's dedup snapshot covers them. Past this many, it is extended.
const UNSNAPSHOTTED_RUNS: usize = 8_192;

/// One region's latest runs, each with its fold. A replica that was away for longer than the log is
/// kept learns its last writes' positions from these. For older ones it fetches a dedup snapshot.
type LastRuns = VecDeque<(FoldNumber, BatchRun)>;

/// The checkpoint of the commit batches' tape.
pub(crate) type StripeCheckpoint =
    (Vec<TrimPoint>, FoldNumber, BTreeMap<Region, LastRuns>, LogHistory);

/// A point at which all the tapes can be cut together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TrimPoint {
    fold: FoldNumber,
    /// For each region.
    batches: Vec<BatchNumber>,
}

/// Saved as the [`StripeCheckpoint`].
#[derive(Debug)]
pub(super) struct TrimPoints {
    passed: Vec<TrimPoint>,
    /// The commit batches through here may name batches that this replica lacks.
    skipped: FoldNumber,
    /// For each region, the batches that have been fed.
    batches: Vec<BatchNumber>,
    last_runs: BTreeMap<Region, LastRuns>,
    /// Through what has been fed. As saved, it reaches past the base of the commit batches.
    pub(super) history: LogHistory,
    /// Points that it has passed while catching up, which count from the next checkpoint on. A tape that
    /// could be cut only where it had caught up would be kept whole for two more windows.
    unsaved: Vec<TrimPoint>,
    /// Of the batches that have been fed since the last point.
    bytes_since_point: u64,
    /// Where the checkpoint that is being made began. It has no later fold's positions.
    saving: Option<TrimPoint>,
    /// Where the tapes are to be cut, once the dedup snapshots reach that far.
    trimming: Option<TrimPoint>,
}

impl TrimPoints {
    pub(super) fn recover(commit_batches: &Tape, regions: usize) -> Self {
        let (passed, skipped, last_runs, history): StripeCheckpoint =
            commit_batches.checkpoint().map(|(_, state)| records::read(state)).unwrap_or_default();
        let batches = passed.last().map(|last| last.batches.clone());
        let batches = batches.unwrap_or_else(|| vec![BatchNumber::ZERO; regions]);
        let (unsaved, bytes_since_point, saving, trimming) = Default::default();
        Self {
            passed,
            skipped,
            batches,
            last_runs,
            history,
            unsaved,
            bytes_since_point,
            saving,
            trimming,
        }
    }

    /// Takes the last runs and the history from the checkpoint that came with a rebase.
    pub(super) fn install(
        &mut self,
        sent: StripeCheckpoint,
        tape: &mut Tape,
        disk: &mut DiskQueue,
    ) {
        (_, _, self.last_runs, self.history) = sent;
        self.save(tape, disk);
    }

    /// The fold after which the feed starts.
    pub(super) fn feed_base(&self, commit_batches: CommittedTape<'_>) -> FoldNumber {
        self.skipped.max(commit_batches.base().into())
    }

    /// Starts the feed after a fold that has been passed.
    pub(super) fn skip(&mut self, through: FoldNumber, tape: &mut Tape, disk: &mut DiskQueue) {
        if through > self.feed_base(tape.committed()) {
            self.skipped = through;
            self.save(tape, disk);
        }
    }

    /// One region's remembered runs through `base`, whose commit batches may be gone.
    pub(super) fn runs(&self, base: FoldNumber, region: Region) -> impl Iterator<Item = &BatchRun> {
        let runs = self.last_runs.get(&region).into_iter().flatten();
        runs.filter(move |(fold, _)| *fold <= base).map(|(_, run)| run)
    }

    /// Where a restarted replica resumes its commit batches: two windows before the last trim
    /// point, which is enough to rebuild its screen.
    pub(super) fn restart_after(&self, commit_batches: CommittedTape<'_>) -> FoldNumber {
        let horizon =
            |fold| Some(CommitBatch::read_header(&commit_batches.get(fold)?).horizon.fold);
        let start = self.passed.last().map(|last| last.fold).and_then(horizon).and_then(horizon);
        start.unwrap_or_default().max(self.feed_base(commit_batches))
    }

    pub(super) fn pass(
        &mut self,
        fold: FoldNumber,
        commit_batch: &CommitBatch,
        budget: &RoleBudget,
    ) {
        self.history.push(commit_batch.hash.at(commit_batch.through));
        for run in &commit_batch.runs {
            let batches = &mut self.batches[run.origin.region.index()];
            *batches = run.growth.to.batches.max(*batches);
            let last = self.last_runs.entry(run.origin.region).or_default();
            if last.back().is_none_or(|(_, known)| known.growth.to.batches < run.growth.to.batches)
            {
                last.push_back((fold, *run));
            }
            self.bytes_since_point += run.growth.bytes();
        }
        if self.bytes_since_point > budget.refuse_bytes / GROWTH_PARTS {
            self.unsaved.push(TrimPoint { fold, batches: self.batches.clone() });
            self.bytes_since_point = 0;
        }
    }

    pub(super) fn fed(&self, region: Region) -> BatchNumber {
        self.batches[region.index()]
    }

    /// The region's batches that would be trimmed, if the feed after `base` might be
    /// through `fold`. A point that it has skipped is never used, so nothing may wait for that.
    pub(super) fn through(
        &self,
        base: FoldNumber,
        fold: FoldNumber,
        region: Region,
    ) -> BatchNumber {
        let passed = &self.passed[..self.passed.partition_point(|point| point.fold <= fold)];
        let usable = passed.last().filter(|point| point.fold > base);
        usable.map_or(BatchNumber::ZERO, |point| point.batches[region.index()])
    }

    /// Drops a region's runs before the last `kept`, as far as they lie within `settled` batches.
    fn forget_runs(&mut self, region: Region, settled: BatchNumber, kept: usize) {
        let last = self.last_runs.entry(region).or_default();
        let settled = last.partition_point(|(_, run)| run.growth.to.batches <= settled);
        last.drain(..settled.min(last.len().saturating_sub(kept)));
    }

    fn add(&mut self, point: TrimPoint, commit_batches: &mut Tape, disk: &mut DiskQueue) {
        let last = self.passed.last().map(|last| last.fold);
        if last >= Some(point.fold) {
            return;
        }
        let earlier = self.unsaved.extract_if(.., |it| it.fold < point.fold);
        self.passed.extend(earlier.filter(|it| Some(it.fold) > last));
        self.bytes_since_point = 0;
        let base = self.feed_base(commit_batches.committed());
        self.passed.retain(|point| point.fold > base);
        if self.passed.len() >= TRIM_POINTS {
            self.passed = self.passed.iter().step_by(2).cloned().collect();
        }
        self.passed.push(point);
        self.save(commit_batches, disk);
    }

    fn save(&self, commit_batches: &mut Tape, disk: &mut DiskQueue) {
        let fold = self.passed.last().map(|last| last.fold).unwrap_or_default();
        let state = codec::encode(&(&self.passed, self.skipped, &self.last_runs, &self.history));
        commit_batches.set_checkpoint(fold.into(), state, disk);
    }
}

impl LogRole for StripeReplica {
    fn log_bytes(&self) -> u64 {
        let mirrors = self.batches.mirrors.iter().flatten().chain([&self.commit_batches]);
        mirrors.map(|mirror| mirror.tape.bytes()).sum::<u64>() + self.batches.log.group.bytes()
    }

    fn set_budget(&mut self, budget: RoleBudget) {
        self.budget = budget;
    }

    fn ends(&self) -> LogCut {
        let heads = self.batches.all().map(CommittedTape::head);
        LogCut::of_stripe(self.commit_batches.tape.head().into(), self.stripe, heads)
    }

    fn purge(&mut self, through: Position, cut: &LogCut) {
        let is_trimmed = FoldNumber::from(self.commit_batches.tape.base()) >= cut.fold
            && cut.is_before_batches(self.stripe, self.batches.all().map(CommittedTape::base));
        if is_trimmed {
            self.disk.purge(through);
        }
    }
}

impl StripeReplica {
    pub(super) fn feed_base(&self) -> FoldNumber {
        self.trim_points.feed_base(self.commit_batches.tape.committed())
    }

    pub(super) fn disk_pressure(&self) -> DiskPressure {
        self.budget.disk_pressure(self.log_bytes(), self.low_on_disk)
    }

    /// Call it on every tick. Returns whether it has left work for the next.
    pub(super) fn maintenance(&mut self, now: Instant, effects: &mut Vec<Effect>) -> bool {
        let (log, checkpoint) = (self.log_bytes(), self.checkpoint_bytes);
        // A backlog that is held waits for a checkpoint, as writes do that are refused.
        let log =
            if self.intake.holds_backlog { log.max(self.budget.refuse_bytes + 1) } else { log };
        // A checkpoint that ends forgets runs, which a snapshot of the one before might still need.
        // So the two are never made at once.
        let home = self.me.region();
        if let Some(last) = self.batches.log.unfolded_checkpoint()
            && last <= self.trim_points.fed(home)
            && self.trim_points.saving.is_none()
        {
            self.start_dedup_snapshot(home, last);
        }
        let is_idle = !self.is_building(home);
        let TrimPoints { saving, trimming, batches, .. } = &mut self.trim_points;
        if saving.is_none()
            && trimming.is_none()
            && is_idle
            && self.checkpoint_schedule.is_due(now, &self.budget, log, checkpoint)
        {
            *saving = Some(TrimPoint { fold: self.fed.fold, batches: batches.clone() });
        }
        if saving.is_some()
            && let step = self.budget.checkpoint_step_bytes
            && let Some(saved) = self.batches.log.continue_checkpoint(step, &mut self.disk)
            && let Some(point) = saving.take()
        {
            self.on_checkpoint(now, point, saved.len(), effects);
        }
        let is_building = self.advance_dedup_snapshots(effects);
        if let Some(point) = self.trim_points.trimming.take_if(|_| !is_building) {
            self.trim(point);
        }
        is_building || self.trim_points.saving.is_some()
    }

    fn on_checkpoint(
        &mut self,
        now: Instant,
        point: TrimPoint,
        checkpoint_bytes: usize,
        effects: &mut Vec<Effect>,
    ) {
        self.drop_old_runs();
        self.feed.is_pressed = self.low_on_disk || self.log_bytes() > self.budget.retain_bytes;
        self.trim_points.add(point, &mut self.commit_batches.tape, &mut self.disk);
        self.checkpoint_bytes = checkpoint_bytes;
        self.ask_for_saves(effects);
        self.fetch_positions(effects);
        let saved =
            Watermark { fold: self.commit_batches.tape.synced().into(), ..Watermark::default() };
        for hub in hubs_of(&self.cluster, self.me.region()) {
            effects.send(hub, Message::Saved(saved));
        }
        let stored_twice = self.saves.stored_twice(&self.cluster, self.stripe);
        for neighbour in neighbours(&self.cluster, self.me) {
            effects.send(neighbour, Message::Trimmable(stored_twice));
        }
        // A neighbour's word is older than a store's, so it is taken only when the space is needed.
        let second_hand =
            Some(std::mem::take(&mut self.trimmable)).filter(|_| self.feed.is_pressed);
        let stored_twice = stored_twice.max(second_hand.unwrap_or_default());
        let base = self.feed_base();
        self.commit_batches.tape.trim(base.min(stored_twice).into(), &mut self.disk);
        let mut ahead = self.trim_points.passed.iter().filter(|point| point.fold > base);
        let Some(nearest) = ahead.clone().next() else { return };
        let wanted = if self.feed.is_pressed {
            self.retention.expendable(nearest.fold)
        } else {
            self.retention.unneeded(now, base)
        };
        let early = match self.intake.waits_for_readers(now) {
            true => self.trims_early_through().min(self.retention.unneeded_by_present(now, base)),
            false => self.trims_early_through(),
        };
        let limit = wanted.min(self.screening.keeps_after().max(early)).min(stored_twice);
        if let Some(point) = ahead.rfind(|point| point.fold <= limit).cloned() {
            for (region, through) in self.cluster.regions().zip(&point.batches) {
                self.start_dedup_snapshot(region, *through);
            }
            self.trim_points.trimming = Some(point);
        }
    }

    /// Stores save when they like until the space is needed. Then none may retain more of the log
    /// than the screen does.
    fn ask_for_saves(&self, effects: &mut Vec<Effect>) {
        if self.is_short_of_room() {
            let fold = self.screening.keeps_after().max(self.trims_early_through());
            self.saves.before(fold).for_each(|store| effects.send(store, Message::Save(fold)));
        }
    }

    fn drop_old_runs(&mut self) {
        for region in self.cluster.regions() {
            let fed = self.trim_points.batches[region.index()];
            if self.trim_points.runs(self.fed.fold, region).count() > UNSNAPSHOTTED_RUNS {
                self.start_dedup_snapshot(region, fed);
            }
            let base = self.batches.of(region).base().into();
            // Runs whose batches are gone are of no use to a dedup snapshot.
            let reach = self.dedup_snapshot_reach(region).filter(|reach| *reach >= base);
            self.trim_points.forget_runs(region, reach.unwrap_or(fed), self.budget.last_runs);
        }
    }

    fn trim(&mut self, TrimPoint { fold, batches }: TrimPoint) {
        self.commit_batches.tape.trim(fold.into(), &mut self.disk);
        for (region, through) in self.cluster.regions().zip(&batches) {
            self.extend_dedup_snapshot(region, *through);
        }
        for (mirror, through) in self.batches.mirrors.iter_mut().zip(batches) {
            match mirror {
                Some(mirror) => mirror.tape.trim(through.into(), &mut self.disk),
                None => self.batches.log.group.trim(through.into(), &mut self.disk),
            }
        }
        self.bases = self.batches.all().map(CommittedTape::base).collect();
    }
}
