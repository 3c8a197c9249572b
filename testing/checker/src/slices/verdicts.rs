//! Each verdict is the one that a serial scan of the log gives, and each commit wrote what it must.
//!
//! A partition believes the stream about a write that it cannot work out. That belief is tested here,
//! against the state before it; so by induction along the log, every partition's state is right.

use std::collections::BTreeSet;

use meridian_model::{
    Bucket, Conflict, Decline, Field, Outcome, Position, RequestId, Test, Value, Write, codec,
    limits,
};

use crate::BreachKind::{self, *};
use crate::facts::{Observations, ReportedBy, SendId, VerdictCase};
use crate::findings::{BreachCollector, breach};
use crate::rebuild::coverage::Watches;
use crate::rebuild::timeline::WHOLE;
use crate::record::WriteRef;
use crate::rules::{self, StateBefore};

/// All that the partitions said about one position. It has one case, unless there is a breach.
#[derive(Default)]
pub(super) struct PositionFacts {
    cases: Vec<(SendId, Option<Box<VerdictCase>>, Observations)>,
    pub taken: Vec<Taken>,
}

impl PositionFacts {
    pub(super) fn open(&mut self, who: SendId, case: Box<VerdictCase>) {
        self.of(who).1 = Some(case);
    }

    pub(super) fn add(&mut self, who: SendId, observations: Observations) {
        self.of(who).2.add(observations);
    }

    fn of(&mut self, who: SendId) -> &mut (SendId, Option<Box<VerdictCase>>, Observations) {
        let index = self.cases.iter().position(|case| case.0 == who).unwrap_or_else(|| {
            self.cases.reserve_exact(1);
            self.cases.push((who, None, Observations::default()));
            self.cases.len() - 1
        });
        &mut self.cases[index]
    }

    /// `open` has the ids of transactions that may be at any position.
    pub(super) fn check(
        &self,
        position: Position,
        watches: &Watches,
        open: &BTreeSet<Option<RequestId>>,
        findings: &BreachCollector<SendId>,
    ) {
        for (who, case, observations) in &self.cases {
            let Some(case) = case else { continue };
            let check = VerdictCheck { position, who: *who, case, observations, findings };
            findings.answer(|tally| &mut tally.verdicts);
            findings.note_certainty(check.check(&self.taken, watches), |tally| &mut tally.verdicts);
        }
        for (who, write, reported_by) in self.taken.iter().filter(|_| self.cases.is_empty()) {
            let is_excused = match reported_by {
                Some(ReportedBy::Event(id)) => open.contains(id),
                _ => !open.is_empty(),
            };
            if !is_excused {
                breach!(findings, InventedWrite, [*who], "{write:?} at {position}");
            }
        }
    }
}

struct VerdictCheck<'a> {
    position: Position,
    who: SendId,
    case: &'a VerdictCase,
    observations: &'a Observations,
    findings: &'a BreachCollector<SendId>,
}

type Taken = (SendId, Write, Option<ReportedBy>);

impl VerdictCheck<'_> {
    /// Returns whether nothing that bears on the verdict was in doubt.
    fn check(&self, taken: &[Taken], watches: &Watches) -> bool {
        let (VerdictCase { transaction, outcome, .. }, observations) =
            (self.case, self.observations);
        let look = |field: &Field| observations.needed.get(field).cloned().unwrap_or((None, false));
        let before = StateBefore::new(&look);
        let reads_are_sure = !observations.is_in_doubt
            && observations.entities == rules::entities(transaction).len();
        match outcome {
            None | Some(Outcome::Committed { .. }) => {
                self.check_commit(&before);
                self.check_writes(&StateBefore::new(&look), taken, watches);
            }
            Some(other) => {
                taken.iter().for_each(|it| self.fail(RefusalTookEffect, || format!("{:?}", it.1)));
                match other {
                    Outcome::Rejected { conflicts, values_omitted, .. } => {
                        self.check_rejection(conflicts, *values_omitted, reads_are_sure);
                    }
                    Outcome::Declined { reason, values_omitted, .. } => {
                        self.check_decline(reason, *values_omitted, &before)
                    }
                    _ => return true,
                }
            }
        }
        reads_are_sure && before.is_sure()
    }

    fn fail(&self, kind: BreachKind, say: impl FnOnce() -> String) {
        let (VerdictCase { id, transaction, outcome }, at) = (self.case, self.position);
        let id = id.as_ref().map_or(String::new(), |id| format!("{}#{} ", id.client, id.sequence));
        let say = || format!("{}; {id}at {at} got {outcome:?} for {transaction:?}", say());
        self.findings.breach(kind, &[self.who], say);
    }

    fn check_commit(&self, before: &StateBefore<'_>) {
        if let Some((field, (at, _))) = self.observations.overtaken.first_key_value() {
            self.fail(StaleCommit, || format!("{field} was written at {at}"));
        }
        if self.case.transaction.reads.iter().any(|read| read.position >= self.position) {
            self.fail(StaleCommit, || "it claims a read from its future".into());
        }
        let obstacle = before.obstacle(&self.case.transaction);
        if let Some(obstacle) = obstacle.filter(|_| before.is_sure()) {
            self.fail(FalseCommit, || format!("it is due {obstacle:?}"));
        }
    }

    /// The partitions tell of a commit's writes only if they may disagree about them.
    fn check_writes(&self, before: &StateBefore<'_>, taken: &[Taken], watches: &Watches) {
        let VerdictCase { id, transaction, outcome } = self.case;
        let due = before.writes(transaction).ok().filter(|_| before.is_sure());
        for (_, write, reported_by) in taken {
            if matches!(reported_by, Some(ReportedBy::Event(shown)) if shown != id) {
                self.fail(WrongEvent, || format!("an event with another id has {write:?}"));
            }
            match due.as_ref().map(|due| due.iter().find(|it| it.entity == write.entity)) {
                Some(None) => self.fail(InventedWrite, || format!("{write:?} is no part of it")),
                Some(Some(due)) if !WriteRef::of(due).same_as(WriteRef::of(write)) => {
                    self.fail(AlteredWrite, || format!("it writes {due:?}, not {write:?}"));
                }
                _ => {}
            }
        }
        let were_reported = outcome.is_none() || rules::writes_depend_on_state(transaction);
        for Write { entity, .. } in due.iter().flatten().filter(|_| were_reported) {
            if !taken.iter().any(|(_, write, _)| write.entity == *entity)
                && watches.due(entity, Bucket::of(entity), self.position) > 0
            {
                self.fail(SplitEvent, || format!("no subscriber got its write to {entity}"));
            }
        }
    }

    fn check_rejection(&self, conflicts: &[Conflict], omitted: bool, sure: bool) {
        let Observations { overtaken, excused, may_have_lost, .. } = self.observations;
        if overtaken.is_empty() && sure {
            return self.fail(NeedlessRejection, || "nothing it read was written".into());
        }
        let field =
            |it: &Conflict| Field::new(&*it.entity, it.attribute.as_deref().unwrap_or(WHOLE));
        let listed: Vec<Field> = conflicts.iter().map(field).collect();
        for (index, (field, conflict)) in listed.iter().zip(conflicts).enumerate() {
            let due = overtaken.get(field);
            let right = due.is_some_and(|(at, value)| {
                *at == conflict.overtaken_at && (omitted || *value == conflict.value)
            });
            if !right && !excused.contains(&index) {
                self.fail(WrongConflict, || format!("{field} is due {due:?}"));
            }
        }
        let values = listed.iter().filter_map(|field| overtaken.get(field)?.1.as_ref());
        let values: usize = values.map(Value::size).sum();
        if omitted && sure && !may_have_lost && values <= limits::REMEMBERED_VALUES_BYTES {
            self.fail(WrongConflict, || format!("it omits only {values} bytes of values"));
        }
        // A list stops at the first conflict that takes it past either of its limits.
        let names: usize = listed.iter().map(|it| it.entity.len() + it.attribute.len()).sum();
        let is_cut_short = names + values > limits::REQUEST_BYTES
            || names + listed.len() * limits::CONFLICT_BYTES > limits::CONFLICTS_BYTES;
        let is_implied = |field: &Field, value: &Option<Value>| {
            (value.is_none() || !sure) && listed.contains(&Field::new(&*field.entity, WHOLE))
        };
        let mut unlisted = overtaken.iter().filter(|(field, _)| !listed.contains(field));
        let missing = unlisted.find(|(field, (_, value))| !is_implied(field, value));
        if let Some((field, (at, _))) = missing.filter(|_| !is_cut_short) {
            self.fail(WrongConflict, || format!("it omits {field}, written at {at}"));
        }
    }

    fn check_decline(&self, given: &Decline, omitted: bool, before: &StateBefore<'_>) {
        let transaction = &self.case.transaction;
        let due = before.obstacle(transaction);
        let right = match (given, &due) {
            (Decline::Condition { index, found }, Some(Decline::Condition { index: due, .. })) => {
                let condition = &transaction.conditions[*due as usize];
                let named = rules::tests(condition);
                let named = BTreeSet::from_iter(named.into_iter().map(|(field, _)| field));
                let listed = BTreeSet::from_iter(found.iter().map(|(field, _)| field));
                let is_true = |(field, value): &(Field, _)| {
                    before.get_for(transaction, condition, field) == *value
                };
                let is_whole = || named == listed && found.iter().all(is_true);
                index == due && if omitted { listed.is_subset(&named) } else { is_whole() }
            }
            (Decline::WrongType { field, .. }, Some(Decline::WrongType { field: due, .. }))
                if omitted =>
            {
                field == due
            }
            _ => Some(given) == due.as_ref(),
        };
        let mut tests = transaction.conditions.iter().flat_map(rules::tests);
        let may_assume_wrongly = tests.any(|(field, test)| {
            matches!(test, Test::Pending(assumed)
                if codec::encode(&before.get(field)) != codec::encode(assumed) || !before.is_sure())
        });
        let overtaken = self.observations.overtaken.first_key_value();
        if let Some((field, (at, _))) = overtaken.filter(|_| !may_assume_wrongly) {
            self.fail(WrongDecline, || format!("it is due a rejection, for {field} at {at}"));
        } else if !right && before.is_sure() {
            self.fail(WrongDecline, || format!("it is due {due:?}"));
        }
    }
}
