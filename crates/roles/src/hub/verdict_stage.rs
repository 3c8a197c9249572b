//! The stage of a hub that handles verdicts: it makes or adopts them, splits them among the stripes,
//! sends them to the gateways, and encodes the certifier's checkpoints.
//!
//! It has no disk, timer or inbox, and shares nothing. The hub gives it folds, and then
//! [runs it or lends it](super::lending) to another thread. Either way it takes the same folds in
//! the same order, so verdicts remain a function of the log.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meridian_certifier::{Certification, Certifier, TurnScheduler};
use meridian_model::api::IdempotencyKey;
use meridian_model::{Cluster, Date, FoldNumber, Instant, Outcome, Peer, Position};
use meridian_protocol::flat::FlatVerdictBatch;
use meridian_protocol::records::{FoldLayout, ReplyTo, Watermark};
use meridian_protocol::work::Work;
use meridian_protocol::{BootId, Effect, RegionMetadata};

use super::subscribers::GatewaySubscriptions;
use crate::RoleBudget;

/// Between the steps of the certifier's checkpoint. Each takes about half as long.
const CHECKPOINT_PAUSE: Duration = Duration::from_millis(1);

/// How a committed fold gets its verdicts.
pub(super) enum FoldTask {
    Certify(Box<Certification>),
    Adopt(Bytes),
}

/// How far the stage has got.
#[derive(Default)]
pub(super) struct Certified {
    pub fold: FoldNumber,
    /// False from a rebase until the next verdict batch. The rest is then from before.
    pub is_known: bool,
    pub layout: FoldLayout,
    pub horizon: Watermark,
    /// Of the last verdict batch that has one.
    pub date: Option<Date>,
}

impl Certified {
    pub(super) fn head(&self) -> Watermark {
        Watermark { fold: self.fold, position: self.layout.through, hash: self.layout.hash }
    }
}

/// What the rest of the hub knows, for one run.
pub(super) struct RunInputs {
    pub folds: Vec<FoldTask>,
    pub metadata: RegionMetadata,
    pub fresh_from: Position,
    pub leads_sequencer: bool,
}

/// One fold's results, already encoded.
pub(super) struct DecidedFold {
    pub verdict_batch: Bytes,
    pub verdicts: usize,
    /// For each stripe.
    pub commit_batches: Vec<Bytes>,
}

#[derive(Clone, Copy)]
pub(super) struct CheckpointPlace {
    pub fold: FoldNumber,
    /// The verdict batches after this one must be kept, to rebuild the window.
    pub horizon: FoldNumber,
}

pub struct VerdictStage {
    cluster: Arc<Cluster>,
    budget: RoleBudget,
    pub(super) me: Peer,
    pub(super) core: Certifier,
    /// The fold of the checkpoint that `core` started from.
    restored: FoldNumber,
    pub(super) certified: Certified,
    pub(super) subscribers: GatewaySubscriptions,
    pub(super) turns: TurnScheduler,
    pub(super) is_review_due: bool,
    pub(super) inputs: Option<RunInputs>,
    /// When the next step of a checkpoint is due, if one is wanted.
    pub(super) checkpoint_at: Option<Instant>,
    checkpointing: Option<CheckpointPlace>,
    /// What the hub has yet to take.
    pub(super) decided: Vec<DecidedFold>,
    pub(super) checkpoint: Option<(CheckpointPlace, Bytes)>,
}

impl VerdictStage {
    pub(super) fn new(cluster: Arc<Cluster>, me: Peer, boot: BootId, budget: RoleBudget) -> Self {
        Self {
            budget,
            me,
            core: Certifier::default(),
            restored: FoldNumber::ZERO,
            certified: Certified::default(),
            subscribers: GatewaySubscriptions::new(&cluster, me, boot),
            turns: TurnScheduler::new(me.region()),
            is_review_due: false,
            inputs: None,
            checkpoint_at: None,
            checkpointing: None,
            decided: Vec::new(),
            checkpoint: None,
            cluster,
        }
    }

    /// Call it once for each [loan](crate::LogRole::lend). Its effects are all sends, from the hub.
    pub fn run(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let RunInputs { folds, metadata, fresh_from, leads_sequencer } =
            self.inputs.take().expect("the hub prepares each run");
        folds.into_iter().for_each(|task| self.decide(now, task));
        self.subscribers.tick(now, metadata, (&self.certified, fresh_from), &self.core, effects);
        if std::mem::take(&mut self.is_review_due) {
            self.announce_hot_fields(now, leads_sequencer, effects);
        }
        self.send_turn_signals(now, leads_sequencer, effects);
        // Verdicts leave when the run ends, so a step waits for a run that has none, if one comes.
        let grace = if self.decided.is_empty() { Duration::ZERO } else { CHECKPOINT_PAUSE };
        if self.checkpoint_at.is_some_and(|at| now >= at + grace) {
            self.continue_checkpoint(now);
        }
    }

    pub(super) fn wake_at(&self) -> Instant {
        let checkpoint = self.checkpoint_at.unwrap_or(Instant::NEVER);
        self.subscribers.wake_at.min(self.turns.wake_at()).min(checkpoint)
    }

    /// Starts again after `base`, from a checkpoint of the fold `restored`.
    pub(super) fn restore(&mut self, core: Certifier, restored: FoldNumber, base: FoldNumber) {
        (self.core, self.restored) = (core, restored);
        self.core.set_unstated_rules(self.cluster.unstated_rules());
        self.core.ids_kept_for = Some(self.budget.ids_kept_for);
        (self.certified.fold, self.certified.is_known, self.certified.date) = (base, false, None);
        (self.checkpoint_at, self.checkpointing, self.checkpoint) = (None, None, None);
    }

    pub(super) fn configure(&mut self, cluster: Arc<Cluster>) {
        self.subscribers.configure(&cluster);
        self.core.set_unstated_rules(cluster.unstated_rules());
        self.cluster = cluster;
    }

    /// Takes the next verdict batch as it is, and tells nobody.
    pub(super) fn adopt(&mut self, batch: &FlatVerdictBatch) {
        if self.certified.fold < self.restored {
            self.core.replay_writes(batch);
        } else {
            self.core.adopt(batch);
        }
        self.pass(batch);
    }

    /// Answers a resend if its first verdict is known and shows no value, and returns whether it has.
    pub(super) fn answer_resend(&mut self, caller: ReplyTo, key: &IdempotencyKey) -> bool {
        // After a start or a rebase the checkpoint is ahead of the head, which names the branch.
        let is_passed = |it: &Outcome| it.position() <= self.certified.layout.through;
        // An erasure may have been acked that this hub has yet to certify. Only the log can tell.
        let may_give = |it: &Outcome| is_passed(it) && it.clone().without_values() == *it;
        let first = self.core.first_outcome(key).filter(|it| it.as_ref().is_ok_and(may_give));
        first.is_some_and(|it| {
            self.subscribers.queue_verdict(caller.gateway, caller.correlation_id, it)
        })
    }

    fn decide(&mut self, now: Instant, task: FoldTask) {
        let batch = match task {
            FoldTask::Certify(certification) => {
                let batch = self.core.certify_fold(*certification);
                self.pass(&batch);
                batch
            }
            FoldTask::Adopt(record) => {
                let batch = FlatVerdictBatch::read(record);
                self.adopt(&batch);
                batch
            }
        };
        let commit_batches = batch.commit_batches(&self.cluster);
        let verdicts = batch.verdicts.len();
        Work::VerdictsLearned.count(verdicts);
        self.turns.learn(now, &batch, &self.core);
        self.subscribers.learn(batch.verdicts);
        self.decided.push(DecidedFold { verdict_batch: batch.record, verdicts, commit_batches });
    }

    fn pass(&mut self, batch: &FlatVerdictBatch) {
        self.certified = Certified {
            fold: self.certified.fold.next(),
            is_known: true,
            layout: batch.layout.clone(),
            horizon: batch.horizon,
            date: batch.date.0.or(self.certified.date),
        };
    }

    fn continue_checkpoint(&mut self, now: Instant) {
        if !self.core.has_unfinished_checkpoint() {
            self.core.start_checkpoint();
            let Certified { fold, horizon, .. } = self.certified;
            self.checkpointing = Some(CheckpointPlace { fold, horizon: horizon.fold });
        }
        let state = self.core.continue_checkpoint(self.budget.checkpoint_step_bytes);
        self.checkpoint_at = state.is_none().then(|| now + CHECKPOINT_PAUSE);
        self.checkpoint = self.checkpointing.zip(state);
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::cluster::ClusterFile;
    use meridian_model::{ClusterId, Conflict, Lane, Region, RequestId, codec};
    use meridian_protocol::CorrelationId;
    use meridian_protocol::records::{Verdict, VerdictBatch};

    use super::*;

    #[test]
    fn a_resend_whose_outcome_has_a_value_is_left_to_the_log() {
        let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 1, 1)).unwrap();
        let (cluster, me) = (Arc::new(cluster), Peer::Hub { region: Region(0), lane: Lane(0) });
        let position = Position(2);
        let rejected = |value| {
            let (entity, attribute) = ("person".into(), Some("name".into()));
            Outcome::rejected(
                position,
                vec![Conflict { entity, attribute, overtaken_at: Position(1), value }],
            )
        };
        let outcomes =
            [Outcome::Committed { position }, rejected(None), rejected(Some("Ada".into()))];
        let answered = outcomes.map(|outcome| {
            let mut stage =
                VerdictStage::new(cluster.clone(), me, BootId(1), RoleBudget::default());
            stage.subscribers.renew(Instant::ZERO, 0, Default::default());
            let key = IdempotencyKey::new(RequestId { client: "desk".into(), sequence: 1 }, 0);
            let caller = ReplyTo { gateway: 0, correlation_id: CorrelationId(1), turn_claim: None };
            let (origin, idempotency_key, writes) = (Region(0), key.clone(), Vec::new());
            let verdict =
                Verdict { position, origin, caller, idempotency_key, result: Ok(outcome), writes };
            let layout = FoldLayout { through: position, ..FoldLayout::default() };
            let batch = VerdictBatch { layout, verdicts: vec![verdict], ..VerdictBatch::default() };
            stage.adopt(&FlatVerdictBatch::read(codec::encode(&batch)));
            stage.answer_resend(caller, &key)
        });
        assert_eq!(answered, [true, true, false]);
    }
}
