//! A hub's checkpoints, and the trimming of its tapes behind them.
//!
//! No hub needs old verdicts: a checkpoint and the last window stand for them all. So the log is not
//! kept for a hub that has been away for long. See journal/rejoin-from-a-checkpoint.md.

use meridian_model::{FoldNumber, Instant, Peer, Position};
use meridian_protocol::planted::Bug;
use meridian_protocol::records::{self, FoldLayout};
use meridian_protocol::{DiskPressure, Effect, LogCut, Message, SendTo};
use meridian_replication::{CommittedTape, RaftGroup};

use super::{Hub, VerdictStage, hubs, replicas_of};
use crate::{LogRole, RoleBudget, neighbours};

/// A hub that is silent for this many checkpoints' intervals will be sent a checkpoint instead of the
/// log, if the verdict batches are this many times that checkpoint's size.
const ABSENT_INTERVALS: u32 = 6;
const LEAST_SAVING: usize = 4;

impl LogRole for Hub {
    fn log_bytes(&self) -> u64 {
        let mirrors = self.logs.mirrors.iter().flatten().map(|mirror| mirror.tape.bytes());
        let groups = [&self.logs.sequencer.group, &self.merger.group].map(RaftGroup::bytes);
        mirrors.chain(groups).sum::<u64>() + self.certifier.tape.bytes()
    }

    fn set_budget(&mut self, budget: RoleBudget) {
        self.budget = budget;
    }

    fn ends(&self) -> LogCut {
        LogCut::of_hub(self.certifier.tape.head().into(), self.logs.all().map(CommittedTape::head))
    }

    fn purge(&mut self, through: Position, cut: &LogCut) {
        let folds = self.merger.group.committed().base().min(self.certifier.tape.base());
        let is_trimmed = FoldNumber::from(folds) >= cut.fold
            && cut.is_before_blocks(self.logs.all().map(CommittedTape::base));
        if is_trimmed {
            self.disk.purge(through);
        }
    }

    fn lend(&mut self) -> Option<Box<VerdictStage>> {
        self.stage.leaving.take()
    }

    fn take_back(&mut self, now: Instant, stage: Box<VerdictStage>) {
        self.on_stage_run(now, stage);
    }
}

impl Hub {
    pub(super) fn disk_pressure(&self) -> DiskPressure {
        self.budget.disk_pressure(self.log_bytes(), self.low_on_disk)
    }

    pub(super) fn maintenance(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let (log, checkpoint) = (self.log_bytes(), self.certifier.checkpoint_bytes());
        let Some(stage) = &mut self.stage.home else { return };
        let horizon = if let Some((place, state)) = stage.checkpoint.take() {
            self.certifier.tape.set_checkpoint(place.fold.into(), state, &mut self.disk);
            Some(place.horizon)
        } else if stage.checkpoint_at.is_some()
            || !self.checkpoint_schedule.is_due(now, &self.budget, log, checkpoint)
        {
            return;
        } else if self.certifier.tape.head() > self.certifier.checkpointed() {
            stage.checkpoint_at = Some(now);
            return;
        } else {
            None
        };
        self.logs.sequencer.checkpoint(&mut self.disk);
        self.merger.checkpoint(&mut self.disk);
        self.announce_doubtful_times(effects);
        let Some(horizon) = horizon else { return };
        let base = FoldNumber::from(self.certifier.verdict_batches().base());
        let passed_on = if Bug::TrimUnpublished.is_planted() { horizon } else { self.passed_on() };
        for neighbour in neighbours(&self.cluster, self.me) {
            effects.send(neighbour, Message::Trimmable(passed_on));
        }
        // A neighbour's word is older than a reader's, so it is taken only when the space is needed.
        let second_hand = std::mem::take(&mut self.trimmable);
        let through = if self.low_on_disk || self.log_bytes() > self.budget.retain_bytes {
            self.retention.expendable(base.next()).min(passed_on.max(second_hand))
        } else {
            self.unneeded(now, base).min(passed_on)
        };
        self.trim(through.min(horizon));
    }

    fn unneeded(&self, now: Instant, base: FoldNumber) -> FoldNumber {
        let least = self.budget.tail_bytes.max(LEAST_SAVING * self.certifier.checkpoint_bytes());
        let is_worth_skipping = self.certifier.tape.bytes() > least as u64;
        self.retention.unneeded_except(now, base, |reader, heard| {
            is_worth_skipping
                && matches!(reader, Peer::Hub { .. })
                && now - heard.unwrap_or(self.started)
                    >= ABSENT_INTERVALS * self.budget.checkpoint_every
        })
    }

    /// How far the verdict batches would outlive this hub's copy: a majority of each local stripe
    /// has synced its commit batches, and a certifier in another region has them whole.
    fn passed_on(&self) -> FoldNumber {
        let region = self.me.region();
        let by_majority = |stripe| {
            let replicas = replicas_of(&self.cluster, region, stripe);
            let mut done: Vec<_> = replicas.map(|replica| self.retention.done(replica)).collect();
            done.sort_unstable();
            done[done.len() / 2]
        };
        let remote = hubs(&self.cluster).filter(|hub| hub.region() != region);
        let elsewhere = remote.map(|hub| self.retention.done(hub)).max();
        self.cluster.stripes().map(by_majority).chain(elsewhere).min().unwrap_or_default()
    }

    fn trim(&mut self, through: FoldNumber) {
        let Some(verdict_batch) = self.certifier.verdict_batches().get(through) else { return };
        let layout: FoldLayout = records::read_prefix(&verdict_batch);
        for (mirror, folded) in self.logs.mirrors.iter_mut().zip(layout.folded) {
            match mirror {
                Some(mirror) => mirror.tape.trim(folded.number.into(), &mut self.disk),
                None => self.logs.sequencer.group.trim(folded.number.into(), &mut self.disk),
            }
        }
        self.merger.group.trim(through.into(), &mut self.disk);
        self.certifier.tape.trim(through.into(), &mut self.disk);
    }
}
