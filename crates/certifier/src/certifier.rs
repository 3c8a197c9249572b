//! Rules on transactions, in log order.
//!
//! A fold is judged in two steps, so that several can be with the screens at once. A
//! [`Certification`] lists what the screens must be asked; [`Certifier::certify_fold`] takes their
//! answers. A verdict batch depends on the log alone, so [`Certifier::adopt`] can take one from any
//! other certifier instead.

use std::collections::VecDeque;

use bytes::Bytes;
use meridian_log::{EpochEnds, PositionedProposal};
use meridian_model::api::IdempotencyKey;
use meridian_model::{Field, FieldRef, Outcome, Position, Value, Write, WriteTarget};
use meridian_protocol::dependencies::{Dependencies, DependencyKind};
use meridian_protocol::planted::Bug;
use meridian_protocol::records::{self, Command, EpochEnd, Proposal, Verdict, VerdictBatch};
use meridian_protocol::status::DedupStatus;
use meridian_protocol::{DenialReason, LastWrite};
use serde::{Deserialize, Serialize};

use crate::budget::{BudgetExceeded, TransactionBudget};
use crate::certification::Certification;
use crate::evaluate::{AbortReason, InputValues};
use crate::outcomes::Outcomes;
use crate::overtaken::ConflictSet;
use crate::recent::RecentWrites;

/// The cases that are decoded together. They fit in a core's nearest cache.
const PREFETCHED: usize = 16;

/// What a certifier cannot rebuild from the verdict batches inside its window.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct CertifierCheckpoint {
    outcomes: Outcomes,
    /// The recipe of `S(0)`.
    imported: Option<String>,
    epoch_ends: EpochEnds,
}

/// The circumstances of one case.
struct ProposalContext {
    position: Position,
    horizon: Position,
    overdue: bool,
    budget: u32,
    /// What the screens found, and what they charged for it.
    screened: Vec<(DependencyKind, LastWrite)>,
    charged: usize,
}

type Decision = Result<(Outcome, Vec<Write>), DenialReason>;

#[derive(Debug, Default)]
pub struct Certifier {
    recent: RecentWrites,
    durable: CertifierCheckpoint,
}

impl Certifier {
    /// A certifier that knows what `checkpoint` does. Before it can rule it must
    /// [`Certifier::replay_writes`] the verdict batches from the checkpoint's horizon to the
    /// checkpoint.
    pub fn restore(checkpoint: &[u8]) -> Self {
        Self { recent: RecentWrites::default(), durable: records::read(checkpoint) }
    }

    /// Starts a checkpoint of what it knows now, whatever it learns before that is finished.
    pub fn start_checkpoint(&mut self) {
        let CertifierCheckpoint { outcomes, imported, epoch_ends } = &mut self.durable;
        outcomes.start_snapshot(&(imported, epoch_ends));
    }

    /// One may be abandoned, once in a minute at most.
    pub fn has_unfinished_checkpoint(&self) -> bool {
        self.durable.outcomes.has_snapshot()
    }

    /// Encodes about this much more of the checkpoint, and returns it if it is finished.
    pub fn continue_checkpoint(&mut self, bytes: usize) -> Option<Bytes> {
        self.durable.outcomes.continue_snapshot(bytes).map(Bytes::from)
    }

    /// Oldest first.
    pub fn epoch_ends(&self) -> &[EpochEnd] {
        self.durable.epoch_ends.all()
    }

    /// What a transaction with this stamp gets without being judged: its first outcome, or a denial
    /// because its id is forgotten or was another request's. `None` if its id is new.
    pub fn remembered_outcome(
        &self,
        idempotency_key: &IdempotencyKey,
    ) -> Option<Result<Outcome, DenialReason>> {
        self.durable.outcomes.lookup(idempotency_key)
    }

    pub fn ids(&self) -> DedupStatus {
        self.durable.outcomes.status()
    }

    /// Whether a recent transaction wrote to the field at this position, as far as a short look can tell.
    pub(crate) fn committed_to(&self, field: &Field, position: Position) -> bool {
        self.recent.wrote(field, position, &mut TransactionBudget::new(0)).unwrap_or(false)
    }

    /// Rules on the next fold, once every screen has answered.
    pub fn certify_fold(&mut self, certification: Certification) -> VerdictBatch {
        assert!(certification.unanswered().is_empty(), "a verdict needs every screen's answer");
        let Certification { mut proposal_batch, horizon, mut last_writes, charged, .. } =
            certification;
        let layout = std::mem::take(&mut proposal_batch.layout);
        last_writes.sort_by_key(|(case, need, _)| (*case, *need));
        let mut last_writes = VecDeque::from(last_writes);
        self.recent.forget_through(horizon.position);
        self.durable.epoch_ends.pass(&layout);
        self.durable.outcomes.sweep(layout.time);
        let count = proposal_batch.proposals.iter().map(|(.., it)| it.count as usize).sum();
        let mut verdict_batch =
            VerdictBatch { layout, horizon, verdicts: Vec::with_capacity(count), import: None };
        let (mut cases, mut next) =
            (proposal_batch.positioned(), Vec::with_capacity(count.min(PREFETCHED)));
        while verdict_batch.verdicts.len() < count {
            next.extend(cases.by_ref().take(PREFETCHED));
            self.prefetch(&next);
            for case in next.drain(..) {
                let at = verdict_batch.verdicts.len();
                let count = last_writes.partition_point(|(case, ..)| *case == at);
                let screened = last_writes.drain(..count).map(|(_, need, touch)| (need, touch));
                let hearing = ProposalContext {
                    position: case.position,
                    horizon: horizon.position,
                    overdue: verdict_batch.layout.time > case.proposal.deadline,
                    budget: case.proposal.budget,
                    screened: screened.collect(),
                    charged: charged.get(&at).copied().unwrap_or(0),
                };
                self.add_verdict(case, hearing, &mut verdict_batch);
            }
        }
        verdict_batch
    }

    fn add_verdict(
        &mut self,
        case: PositionedProposal,
        hearing: ProposalContext,
        verdict_batch: &mut VerdictBatch,
    ) {
        let PositionedProposal { position, origin, proposal } = case;
        let (result, writes) = match self.certify_proposal(hearing, &proposal) {
            Ok((outcome, writes)) => (Ok(outcome), writes),
            Err(denial) => (Err(denial), Vec::new()),
        };
        if Bug::RejectedWriteConflicts.is_planted() {
            self.remember_rejected(position, &proposal.command, &result);
        }
        if let (Command::Import { recipe }, true) =
            (proposal.command, result == Ok(Outcome::Committed { position }))
        {
            verdict_batch.import = Some(recipe.clone());
            self.durable.imported = Some(recipe);
        }
        let (caller, idempotency_key) = (proposal.caller, proposal.idempotency_key);
        let verdict = Verdict { position, origin, caller, idempotency_key, result, writes };
        self.remember_writes(&verdict);
        self.durable.outcomes.learn(verdict_batch.layout.time, &verdict);
        verdict_batch.verdicts.push(verdict);
    }

    /// Takes in the next verdict batch, as if this certifier had made it.
    pub fn adopt(&mut self, verdict_batch: &VerdictBatch) {
        self.replay_writes(verdict_batch);
        self.durable.epoch_ends.pass(&verdict_batch.layout);
        self.durable.outcomes.sweep(verdict_batch.layout.time);
        if verdict_batch.import.is_some() {
            self.durable.imported.clone_from(&verdict_batch.import);
        }
        verdict_batch
            .verdicts
            .iter()
            .for_each(|verdict| self.durable.outcomes.learn(verdict_batch.layout.time, verdict));
    }

    /// Takes in a verdict batch that the checkpoint already covers.
    pub fn replay_writes(&mut self, verdict_batch: &VerdictBatch) {
        self.recent.forget_through(verdict_batch.horizon.position);
        verdict_batch.verdicts.iter().for_each(|verdict| self.remember_writes(verdict));
    }

    /// Most of a verdict's time is spent waiting for memory. In a tight loop those waits overlap.
    fn prefetch(&self, cases: &[PositionedProposal]) {
        for PositionedProposal { proposal, .. } in cases {
            if let Command::Transact { transaction, .. } = &proposal.command {
                transaction.reads.iter().for_each(|read| self.recent.prefetch(&read.entity));
                for intent in &transaction.writes {
                    if let WriteTarget::Key(entity) = &intent.target {
                        self.recent.prefetch(entity);
                    }
                }
            }
        }
        for PositionedProposal { proposal, .. } in cases {
            std::hint::black_box(self.remembered_outcome(&proposal.idempotency_key));
        }
    }

    fn remember_writes(&mut self, verdict: &Verdict) {
        verdict
            .writes
            .iter()
            .for_each(|write| self.recent.remember(verdict.position, write.clone()));
    }

    /// The mistake that a certifier sharded by key makes. It is here only to be planted.
    fn remember_rejected(
        &mut self,
        position: Position,
        command: &Command,
        result: &Result<Outcome, DenialReason>,
    ) {
        if let (Command::Transact { transaction, .. }, Ok(Outcome::Rejected { .. })) =
            (command, result)
            && transaction.inputs().is_empty()
        {
            let writes =
                InputValues { fields: &[], values: Vec::new() }.evaluate(transaction, u32::MAX);
            writes.into_iter().flatten().for_each(|write| self.recent.remember(position, write));
        }
    }

    fn certify_proposal(&self, hearing: ProposalContext, proposal: &Proposal) -> Decision {
        let Proposal { caller, idempotency_key, command, .. } = proposal;
        match command {
            // The id comes first: a resend would otherwise conflict with its own first copy.
            Command::Transact { .. }
                if let Some(first) = self.remembered_outcome(idempotency_key) =>
            {
                Ok((first?, Vec::new()))
            }
            Command::Transact { transaction, pre_read } => {
                let decision = self.certify_transaction(
                    hearing,
                    &Dependencies::of(transaction, pre_read.as_ref()),
                );
                let result = decision.as_ref().map(|(outcome, _)| outcome);
                let is_admitted =
                    self.durable.outcomes.admits(idempotency_key, caller.correlation_id, result);
                if is_admitted { decision } else { Err(DenialReason::OverQuota) }
            }
            Command::Import { recipe }
                if hearing.position == Position(1)
                    || self.durable.imported.as_ref() == Some(recipe) =>
            {
                Ok((Outcome::Committed { position: Position(1) }, Vec::new()))
            }
            Command::Import { .. } => Err(DenialReason::NotEmpty),
        }
    }

    fn certify_transaction(&self, hearing: ProposalContext, needs: &Dependencies<'_>) -> Decision {
        let ProposalContext { position, budget, .. } = hearing;
        let reads = &needs.transaction.reads;
        let mut seen_at =
            reads.iter().map(|read| read.position).chain(needs.pre_read.map(|e| e.position));
        let no_effect = |outcome| Ok((outcome, Vec::new()));
        if seen_at.clone().any(|seen| seen >= position) {
            return Err(DenialReason::Malformed);
        }
        // A read at 0 may have seen the empty state that the import then replaced.
        let before_import =
            self.durable.imported.is_some() && seen_at.any(|seen| seen == Position::ZERO);
        if hearing.overdue
            || before_import
            || needs.base().is_some_and(|base| base < hearing.horizon)
        {
            return no_effect(Outcome::Expired { position });
        }
        let values = needs.pre_read.map_or(&[][..], |pre_read| &pre_read.inputs);
        if values.len() != needs.inputs.len() {
            return Err(DenialReason::TooLarge);
        }
        // If no budget will do, too much has happened since it read, which is as good as being late.
        let over_budget = |spent: BudgetExceeded| match spent.next_budget(budget) {
            Some(budget) => Err(DenialReason::OverBudget(budget)),
            None => no_effect(Outcome::Expired { position }),
        };
        let (overtaken, values) = match self.bring_up_to(hearing, needs, values.to_vec()) {
            Ok(found) => found,
            Err(spent) => return over_budget(spent),
        };
        let conflicts = overtaken.into_conflicts();
        if !conflicts.is_empty() {
            return no_effect(Outcome::rejected(position, conflicts));
        }
        match (InputValues { fields: &needs.inputs, values }).evaluate(needs.transaction, budget) {
            Ok(writes) => Ok((Outcome::Committed { position }, writes)),
            Err(AbortReason::Declined(reason)) => no_effect(Outcome::declined(position, reason)),
            Err(AbortReason::TooLarge) => Err(DenialReason::TooLarge),
            Err(AbortReason::OverBudget(spent)) => over_budget(spent),
        }
    }

    /// Finds what overtook the reads, and what the inputs have become, just before its position.
    fn bring_up_to(
        &self,
        ProposalContext { position, budget, screened, charged, .. }: ProposalContext,
        needs: &Dependencies<'_>,
        mut values: Vec<Option<Value>>,
    ) -> Result<(ConflictSet, Vec<Option<Value>>), BudgetExceeded> {
        let mut allowance = TransactionBudget::new(budget);
        allowance.copy(charged)?;
        let known = needs.pre_read.and_then(|pre_read| pre_read.overtaken.clone());
        let mut overtaken = ConflictSet::new(known.unwrap_or_default());
        let (mut screened, mut search) = (screened.into_iter().peekable(), self.recent.search());
        needs.try_each(|need, entity, attributes, after| {
            let mut touches =
                search.last_writes(entity, attributes, (after, position), &mut allowance)?;
            while let Some((_, touch)) = screened.next_if(|(owner, _)| *owner == need) {
                touches.attributes.push(touch);
            }
            match need {
                DependencyKind::Read(_) => overtaken.add(entity, touches),
                DependencyKind::Inputs(first) => {
                    // The certifier and a screen may each have found a write, and the later one
                    // stands.
                    touches.attributes.sort_by_key(|touch| touch.position);
                    for LastWrite { attribute, value, .. } in touches.attributes {
                        let field = FieldRef { entity, attribute: &attribute };
                        if let Ok(at) = needs.inputs[first..].binary_search(&field) {
                            values[first + at] = value;
                        }
                    }
                }
            }
            Ok(())
        })?;
        Ok((overtaken, values))
    }
}
