//! Rules on transactions, in log order.
//!
//! A fold is judged in two steps, so that several can be with the screens at once. A [`Trial`]
//! lists what the screens must be asked; [`Judge::rule`] takes their answers. A ruling depends on
//! the log alone, so [`Judge::adopt`] can take one from any other judge instead.

use std::collections::VecDeque;

use bytes::Bytes;
use meridian_log::{Case, Closings};
use meridian_model::api::Stamp;
use meridian_model::{Field, FieldRef, Outcome, Position, Target, Value, Write};
use meridian_protocol::needs::{Need, Needs};
use meridian_protocol::planted::Bug;
use meridian_protocol::records::{self, Closing, Motion, Proposal, Ruling, Verdict};
use meridian_protocol::status::IdsStatus;
use meridian_protocol::{Denial, Touch};
use serde::{Deserialize, Serialize};

use crate::allowance::{Allowance, Spent};
use crate::evaluate::{Inputs, Obstacle};
use crate::outcomes::Outcomes;
use crate::overtaken::Overtaken;
use crate::recent::Recent;
use crate::trial::Trial;

/// The cases that are decoded together. They fit in a core's nearest cache.
const PREFETCHED: usize = 16;

/// What a judge cannot rebuild from the rulings inside its window.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lasting {
    outcomes: Outcomes,
    /// The recipe of `S(0)`.
    imported: Option<String>,
    closings: Closings,
}

/// The circumstances of one case.
struct Hearing {
    position: Position,
    horizon: Position,
    overdue: bool,
    budget: u32,
    /// What the screens found, and what they charged for it.
    screened: Vec<(Need, Touch)>,
    charged: usize,
}

type Decision = Result<(Outcome, Vec<Write>), Denial>;

#[derive(Debug, Default)]
pub struct Judge {
    recent: Recent,
    lasting: Lasting,
}

impl Judge {
    /// A judge that knows what `checkpoint` does. Before it can rule it must [`Judge::recall`] the
    /// rulings from the checkpoint's horizon to the checkpoint.
    pub fn restore(checkpoint: &[u8]) -> Self {
        Self { recent: Recent::default(), lasting: records::read(checkpoint) }
    }

    /// Starts a checkpoint of what it knows now, whatever it learns before that is finished.
    pub fn start_checkpoint(&mut self) {
        let Lasting { outcomes, imported, closings } = &mut self.lasting;
        outcomes.start_snapshot(&(imported, closings));
    }

    /// One may be abandoned, once in a minute at most.
    pub fn has_unfinished_checkpoint(&self) -> bool {
        self.lasting.outcomes.has_snapshot()
    }

    /// Encodes about this much more of the checkpoint, and returns it if it is finished.
    pub fn continue_checkpoint(&mut self, bytes: usize) -> Option<Bytes> {
        self.lasting.outcomes.continue_snapshot(bytes).map(Bytes::from)
    }

    /// Oldest first.
    pub fn closings(&self) -> &[Closing] {
        self.lasting.closings.all()
    }

    /// What a transaction with this stamp gets without being judged: its first outcome, or a denial
    /// because its id is forgotten or was another request's. `None` if its id is new.
    pub fn remembered(&self, stamp: &Stamp) -> Option<Result<Outcome, Denial>> {
        self.lasting.outcomes.recall(stamp)
    }

    pub fn ids(&self) -> IdsStatus {
        self.lasting.outcomes.status()
    }

    /// Whether a recent transaction wrote to the field at this position, as far as a short look can tell.
    pub(crate) fn committed_to(&self, field: &Field, position: Position) -> bool {
        self.recent.wrote(field, position, &mut Allowance::new(0)).unwrap_or(false)
    }

    /// Rules on the next fold, once every screen has answered.
    pub fn rule(&mut self, trial: Trial) -> Ruling {
        assert!(trial.unanswered().is_empty(), "a verdict needs every screen's answer");
        let Trial { mut docket, horizon, mut touches, charged, .. } = trial;
        let layout = std::mem::take(&mut docket.layout);
        touches.sort_by_key(|(case, need, _)| (*case, *need));
        let mut touches = VecDeque::from(touches);
        self.recent.forget_through(horizon.position);
        self.lasting.closings.pass(&layout);
        self.lasting.outcomes.sweep(layout.time);
        let count = docket.proposals.iter().map(|(.., it)| it.count as usize).sum();
        let mut ruling =
            Ruling { layout, horizon, verdicts: Vec::with_capacity(count), import: None };
        let (mut cases, mut next) = (docket.cases(), Vec::with_capacity(count.min(PREFETCHED)));
        while ruling.verdicts.len() < count {
            next.extend(cases.by_ref().take(PREFETCHED));
            self.prefetch(&next);
            for case in next.drain(..) {
                let at = ruling.verdicts.len();
                let count = touches.partition_point(|(case, ..)| *case == at);
                let screened = touches.drain(..count).map(|(_, need, touch)| (need, touch));
                let hearing = Hearing {
                    position: case.position,
                    horizon: horizon.position,
                    overdue: ruling.layout.time > case.proposal.deadline,
                    budget: case.proposal.budget,
                    screened: screened.collect(),
                    charged: charged.get(&at).copied().unwrap_or(0),
                };
                self.add_verdict(case, hearing, &mut ruling);
            }
        }
        ruling
    }

    fn add_verdict(&mut self, case: Case, hearing: Hearing, ruling: &mut Ruling) {
        let Case { position, origin, proposal } = case;
        let (result, writes) = match self.decide(hearing, &proposal) {
            Ok((outcome, writes)) => (Ok(outcome), writes),
            Err(denial) => (Err(denial), Vec::new()),
        };
        if Bug::RejectedWriteConflicts.is_planted() {
            self.remember_rejected(position, &proposal.motion, &result);
        }
        if let (Motion::Import { recipe }, true) =
            (proposal.motion, result == Ok(Outcome::Committed { position }))
        {
            ruling.import = Some(recipe.clone());
            self.lasting.imported = Some(recipe);
        }
        let (caller, stamp) = (proposal.caller, proposal.stamp);
        let verdict = Verdict { position, origin, caller, stamp, result, writes };
        self.remember_writes(&verdict);
        self.lasting.outcomes.learn(ruling.layout.time, &verdict);
        ruling.verdicts.push(verdict);
    }

    /// Takes in the next ruling, as if this judge had made it.
    pub fn adopt(&mut self, ruling: &Ruling) {
        self.recall(ruling);
        self.lasting.closings.pass(&ruling.layout);
        self.lasting.outcomes.sweep(ruling.layout.time);
        if ruling.import.is_some() {
            self.lasting.imported.clone_from(&ruling.import);
        }
        ruling
            .verdicts
            .iter()
            .for_each(|verdict| self.lasting.outcomes.learn(ruling.layout.time, verdict));
    }

    /// Takes in a ruling that the checkpoint already covers.
    pub fn recall(&mut self, ruling: &Ruling) {
        self.recent.forget_through(ruling.horizon.position);
        ruling.verdicts.iter().for_each(|verdict| self.remember_writes(verdict));
    }

    /// Most of a verdict's time is spent waiting for memory. In a tight loop those waits overlap.
    fn prefetch(&self, cases: &[Case]) {
        for Case { proposal, .. } in cases {
            if let Motion::Transact { transaction, .. } = &proposal.motion {
                transaction.reads.iter().for_each(|read| self.recent.prefetch(&read.entity));
                for intent in &transaction.writes {
                    if let Target::Key(entity) = &intent.target {
                        self.recent.prefetch(entity);
                    }
                }
            }
        }
        for Case { proposal, .. } in cases {
            std::hint::black_box(self.remembered(&proposal.stamp));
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
        motion: &Motion,
        result: &Result<Outcome, Denial>,
    ) {
        if let (Motion::Transact { transaction, .. }, Ok(Outcome::Rejected { .. })) =
            (motion, result)
            && transaction.inputs().is_empty()
        {
            let writes = Inputs { fields: &[], values: Vec::new() }.evaluate(transaction, u32::MAX);
            writes.into_iter().flatten().for_each(|write| self.recent.remember(position, write));
        }
    }

    fn decide(&self, hearing: Hearing, proposal: &Proposal) -> Decision {
        let Proposal { caller, stamp, motion, .. } = proposal;
        match motion {
            // The id comes first: a resend would otherwise conflict with its own first copy.
            Motion::Transact { .. } if let Some(first) = self.remembered(stamp) => {
                Ok((first?, Vec::new()))
            }
            Motion::Transact { transaction, evidence } => {
                let decision = self.certify(hearing, &Needs::of(transaction, evidence.as_ref()));
                let result = decision.as_ref().map(|(outcome, _)| outcome);
                let is_admitted = self.lasting.outcomes.admits(stamp, caller.ticket, result);
                if is_admitted { decision } else { Err(Denial::OverQuota) }
            }
            Motion::Import { recipe }
                if hearing.position == Position(1)
                    || self.lasting.imported.as_ref() == Some(recipe) =>
            {
                Ok((Outcome::Committed { position: Position(1) }, Vec::new()))
            }
            Motion::Import { .. } => Err(Denial::NotEmpty),
        }
    }

    fn certify(&self, hearing: Hearing, needs: &Needs<'_>) -> Decision {
        let Hearing { position, budget, .. } = hearing;
        let reads = &needs.transaction.reads;
        let mut seen_at =
            reads.iter().map(|read| read.position).chain(needs.evidence.map(|e| e.position));
        let no_effect = |outcome| Ok((outcome, Vec::new()));
        if seen_at.clone().any(|seen| seen >= position) {
            return Err(Denial::Malformed);
        }
        // A read at 0 may have seen the empty state that the import then replaced.
        let before_import =
            self.lasting.imported.is_some() && seen_at.any(|seen| seen == Position::ZERO);
        if hearing.overdue
            || before_import
            || needs.base().is_some_and(|base| base < hearing.horizon)
        {
            return no_effect(Outcome::Expired { position });
        }
        let values = needs.evidence.map_or(&[][..], |evidence| &evidence.inputs);
        if values.len() != needs.inputs.len() {
            return Err(Denial::TooLarge);
        }
        // If no budget will do, too much has happened since it read, which is as good as being late.
        let over_budget = |spent: Spent| match spent.next_budget(budget) {
            Some(budget) => Err(Denial::OverBudget(budget)),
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
        match (Inputs { fields: &needs.inputs, values }).evaluate(needs.transaction, budget) {
            Ok(writes) => Ok((Outcome::Committed { position }, writes)),
            Err(Obstacle::Declined(reason)) => no_effect(Outcome::declined(position, reason)),
            Err(Obstacle::TooLarge) => Err(Denial::TooLarge),
            Err(Obstacle::OverBudget(spent)) => over_budget(spent),
        }
    }

    /// Finds what overtook the reads, and what the inputs have become, just before its position.
    fn bring_up_to(
        &self,
        Hearing { position, budget, screened, charged, .. }: Hearing,
        needs: &Needs<'_>,
        mut values: Vec<Option<Value>>,
    ) -> Result<(Overtaken, Vec<Option<Value>>), Spent> {
        let mut allowance = Allowance::new(budget);
        allowance.copy(charged)?;
        let known = needs.evidence.and_then(|evidence| evidence.overtaken.clone());
        let mut overtaken = Overtaken::new(known.unwrap_or_default());
        let (mut screened, mut search) = (screened.into_iter().peekable(), self.recent.search());
        needs.try_each(|need, entity, attributes, after| {
            let mut touches =
                search.touches(entity, attributes, (after, position), &mut allowance)?;
            while let Some((_, touch)) = screened.next_if(|(owner, _)| *owner == need) {
                touches.attributes.push(touch);
            }
            match need {
                Need::Read(_) => overtaken.add(entity, touches),
                Need::Inputs(first) => {
                    // The judge and a screen may each have found a write, and the later one stands.
                    touches.attributes.sort_by_key(|touch| touch.position);
                    for Touch { attribute, value, .. } in touches.attributes {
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
