//! Runs the [`VerdictStage`], or lends it to the host for another thread to run.
//!
//! The stage is lent whole, with its next folds, and comes back with their results. Meanwhile the hub
//! seals, votes and answers pings, and only proposals on hot fields wait for the stage. There is no
//! queue of folds between the two: the hub picks the next ones when it has the stage back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meridian_flow::Grant;
use meridian_model::api::{IdempotencyKey, PendingValue};
use meridian_model::{Cluster, HistoryLength, Instant, Peer};
use meridian_protocol::flat::PackedProposal;
use meridian_protocol::records::{Proposal, ReplyTo};
use meridian_protocol::status::{DedupStatus, Hotspot};
use meridian_protocol::turns::TurnRequest;
use meridian_protocol::{Effect, Message, Premise, Submission};

use super::Hub;
use super::verdict_stage::{FoldTask, RunInputs, VerdictStage};

/// Past this many waiting notes, resends are left for the log to answer. The other notes come a few
/// to a heartbeat, or one for each caller that is waiting.
const MOST_NOTES: usize = 4_096;
/// Past this much budget, a proposal with a turn claim is not held, and so extends no chain.
const MOST_HELD_BUDGET: u64 = 4 << 20;

/// Something for the stage that takes next to no work.
pub(super) enum StageNote {
    Subscribe(u16, HistoryLength),
    AskFormerLog(u16),
    TurnRequests(u16, Vec<TurnRequest>),
    AnnouncedReads(u16, Vec<(TurnRequest, Vec<PendingValue>)>),
    /// A proposal that may be a resend.
    Proposed(ReplyTo, IdempotencyKey),
    /// With the round trip to the furthest region.
    Heartbeat {
        round_trip: Duration,
    },
    /// For each gateway's next progress.
    Granted {
        grants: BTreeMap<u16, Grant>,
        has_full_shard: bool,
    },
    Configured(Arc<Cluster>),
}

impl VerdictStage {
    fn note(&mut self, now: Instant, note: StageNote) {
        match note {
            StageNote::Subscribe(gateway, known) => self.subscribers.renew(now, gateway, known),
            StageNote::AskFormerLog(gateway) => self.subscribers.want_former_log(gateway),
            StageNote::TurnRequests(gateway, requests) => {
                for request in requests {
                    self.turns.request_turn(now, gateway, request, &self.core);
                }
            }
            StageNote::AnnouncedReads(gateway, reads) => {
                for (request, announced) in reads {
                    self.turns.await_link(now, gateway, &request, &announced);
                }
            }
            StageNote::Proposed(caller, key) => _ = self.answer_resend(caller, &key),
            StageNote::Heartbeat { round_trip } => {
                self.turns.set_round_trip(round_trip);
                self.is_review_due = true;
            }
            StageNote::Granted { grants, has_full_shard } => {
                (self.subscribers.grants, self.subscribers.has_full_shard) =
                    (grants, has_full_shard);
            }
            StageNote::Configured(cluster) => self.configure(cluster),
        }
    }

    fn status(&self) -> (DedupStatus, Vec<Hotspot>) {
        (self.core.ids(), self.turns.hottest().to_vec())
    }
}

pub(super) struct StageSlot {
    /// `None` while it is lent.
    pub(super) home: Option<Box<VerdictStage>>,
    /// Prepared for a run, for the host to take after this tick.
    pub(super) leaving: Option<Box<VerdictStage>>,
    may_lend: bool,
    /// What has come since it was lent.
    notes: Vec<StageNote>,
    /// Submissions with turn claims that have come since then, and their budgets' sum.
    held: (Vec<(Peer, Message)>, u64),
    /// As of the last heartbeat.
    last_status: (DedupStatus, Vec<Hotspot>),
}

impl StageSlot {
    pub(super) fn new(stage: VerdictStage, may_lend: bool) -> Self {
        let (last_status, home) = (stage.status(), Some(Box::new(stage)));
        Self {
            home,
            leaving: None,
            may_lend,
            notes: Vec::new(),
            held: Default::default(),
            last_status,
        }
    }

    pub(super) fn tell(&mut self, now: Instant, note: StageNote) {
        let Some(stage) = &mut self.home else { return self.notes.push(note) };
        if let StageNote::Heartbeat { .. } = note {
            self.last_status = stage.status();
        }
        stage.note(now, note);
    }

    /// Answers a resend at once if its first verdict is known, and returns whether it need not be
    /// logged. So a client whose gateway stalls with the verdict can have it from another within
    /// milliseconds. While the stage is lent, the proposal is logged, and looked up afterwards.
    pub(super) fn answer_resend(&mut self, gateway: u16, submission: &Submission) -> bool {
        let Submission::Proposal(proposal) = submission else { return false };
        let Proposal { caller, idempotency_key, command, .. } = &**proposal;
        // A transaction with a turn claim must go through the log, which is what updates the wait
        // queue.
        if !command.is_transaction() || caller.turn_claim.is_some() {
            return false;
        }
        let caller = ReplyTo { gateway, ..*caller };
        if self.home.is_none() && self.notes.len() < MOST_NOTES {
            self.notes.push(StageNote::Proposed(caller, idempotency_key.clone()));
        }
        self.home.as_mut().is_some_and(|stage| stage.answer_resend(caller, idempotency_key))
    }

    /// Keeps the proposals that `need_stage` until that is home, and returns the other submissions.
    pub(super) fn hold(
        &mut self,
        (from, premise): (Peer, Premise),
        mut submissions: Vec<Submission>,
        need_stage: impl Fn(&PackedProposal) -> bool,
    ) -> Vec<Submission> {
        let (held, budget) = &mut self.held;
        let must_wait = |submission: &mut Submission| match submission {
            Submission::Proposal(proposal) if need_stage(proposal) => {
                *budget += u64::from(proposal.budget) + Proposal::FREE_BYTES as u64;
                *budget <= MOST_HELD_BUDGET
            }
            _ => false,
        };
        let waiting = Vec::from_iter(submissions.extract_if(.., must_wait));
        held.extend((!waiting.is_empty()).then_some((from, Message::Submit(premise, waiting))));
        submissions
    }

    /// What was [held](Self::hold), once the stage is home.
    pub(super) fn release_held(&mut self) -> Vec<(Peer, Message)> {
        if self.home.is_some() { std::mem::take(&mut self.held).0 } else { Vec::new() }
    }

    pub(super) fn status(&self) -> (DedupStatus, Vec<Hotspot>) {
        self.home.as_ref().map_or_else(|| self.last_status.clone(), |stage| stage.status())
    }

    /// Its return brings a tick.
    pub(super) fn wake_at(&self) -> Instant {
        self.home.as_ref().map_or(Instant::NEVER, |stage| stage.wake_at())
    }
}

impl Hub {
    /// A run with no fold and no step of a checkpoint costs less than lending would.
    pub(super) fn run_stage(
        &mut self,
        now: Instant,
        folds: Vec<FoldTask>,
        effects: &mut Vec<Effect>,
    ) {
        let Some(mut stage) = self.stage.home.take() else {
            return assert!(folds.is_empty(), "folds are picked only for a stage that is home");
        };
        let is_heavy = !folds.is_empty() || stage.checkpoint_at.is_some_and(|at| now >= at);
        stage.subscribers.live_timeline = self.merger.live_timeline;
        stage.subscribers.follow_dates(&self.merger);
        stage.inputs = Some(RunInputs {
            folds,
            metadata: self.region_metadata(now, stage.subscribers.revision),
            fresh_from: self.certifier.fresh_from(),
            leads_sequencer: self.logs.sequencer.group.leader() == Some(self.me),
        });
        self.flow.log.on_stage_started(now);
        if is_heavy && self.stage.may_lend {
            self.stage.leaving = Some(stage);
        } else {
            stage.run(now, effects);
            self.on_stage_run(now, stage);
        }
    }

    pub(super) fn on_stage_run(&mut self, now: Instant, mut stage: Box<VerdictStage>) {
        assert!(self.stage.home.is_none(), "a hub has one stage");
        assert!(stage.inputs.is_none(), "a stage returns only once it has run");
        self.flow.log.on_stage_run(now, stage.decided.iter().map(|it| it.verdicts).sum());
        for decided in stage.decided.drain(..) {
            let fold = self.certifier.append(decided.verdict_batch, &mut self.disk);
            self.commit_batches.learn(fold, decided.commit_batches);
        }
        self.certifier.keep_up_with(&stage);
        self.stage.home = Some(stage);
        for note in std::mem::take(&mut self.stage.notes) {
            self.stage.tell(now, note);
        }
        // Before anything goes by the certifier's block numbers, which may now be of a later epoch.
        self.learn_own_epoch_ends(now);
    }
}
