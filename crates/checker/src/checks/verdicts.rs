//! Each verdict is the one that a serial scan of the log gives.

use std::collections::BTreeMap;

use meridian_model::{
    Condition, Conflict, Decline, Field, Outcome, Position, Selection, Transaction, Value, limits,
};
use rayon::prelude::*;

use crate::findings::{Findings, breach};
use crate::rebuild::log::Log;
use crate::rebuild::timeline::WHOLE;
use crate::rebuild::transactions::{Transactions, outcome_of, transaction_of};
use crate::record::Spot;
use crate::rules::Before;

/// Values of this size in all are far enough from the request limit that it excuses nothing.
const SMALL_BYTES: usize = limits::REQUEST_BYTES / 2;

pub(crate) fn check(log: &Log<'_>, transactions: &Transactions, findings: &Findings) {
    transactions.decided.par_iter().for_each(|&(position, attempt)| {
        let frame = log.record.frame(attempt.request.answer.unwrap_or(attempt.request.first));
        let transaction = transaction_of(&frame);
        let case = Case { log, findings, spot: frame.spot, position, transaction: &transaction };
        // With no outcome of its own, it was seen to commit in an event.
        let sure = match outcome_of(&frame).unwrap_or(Outcome::Committed { position }) {
            Outcome::Committed { .. } => case.check_commit(),
            Outcome::Rejected { conflicts, .. } => case.check_rejection(&conflicts),
            Outcome::Declined { reason, .. } => case.check_decline(&reason),
            Outcome::Expired { .. } => true,
        };
        findings.answer(sure, |tally| &mut tally.verdicts);
    });
}

/// Each check returns whether nothing that bears on the verdict was in doubt.
struct Case<'a> {
    log: &'a Log<'a>,
    findings: &'a Findings,
    spot: Spot,
    position: Position,
    transaction: &'a Transaction,
}

/// The last writes to the fields that were read, where they came after the read.
type Overtaken = BTreeMap<Field, Position>;

impl Case<'_> {
    /// Also returns whether no write in doubt could be among them.
    fn overtaken(&self) -> (Overtaken, bool) {
        let (mut overtaken, mut sure, last) = (Overtaken::new(), true, self.position.previous());
        for read in &self.transaction.reads {
            let entity = self.log.entity(&read.entity);
            let names = match &read.attributes {
                Selection::All => [entity.names(), vec![WHOLE]].concat(),
                Selection::Only(names) => names.iter().map(|name| name.as_str()).collect(),
            };
            for name in names {
                let version = entity.version(name, last);
                if version > read.position {
                    overtaken.insert(Field::new(entity.key, name), version);
                }
                sure &= entity.doubts_in(name, version.max(read.position), last).next().is_none();
            }
        }
        (overtaken, sure)
    }

    fn involving(&self, field: &Field, version: Position) -> Vec<Spot> {
        self.log.entity(&field.entity).involving(self.spot, version)
    }

    fn check_commit(&self) -> bool {
        let (overtaken, sure) = self.overtaken();
        if let Some((field, &at)) = overtaken.first_key_value() {
            let involved = self.involving(field, at);
            breach!(self.findings, StaleCommit, involved, "{field} was written at {at}");
        }
        if self.transaction.reads.iter().any(|read| read.position >= self.position) {
            breach!(self.findings, StaleCommit, [self.spot], "it claims a read from its future");
        }
        let mut before = Before::new(self.log, self.position);
        if let Some(obstacle) = before.obstacle(self.transaction).filter(|_| before.is_sure()) {
            breach!(self.findings, FalseCommit, [self.spot], "it is due {obstacle:?}");
        }
        sure && before.is_sure()
    }

    fn check_rejection(&self, conflicts: &[Conflict]) -> bool {
        let (overtaken, sure) = self.overtaken();
        if overtaken.is_empty() && sure {
            breach!(self.findings, NeedlessRejection, [self.spot], "nothing it read was written");
            return true;
        }
        let mut before = Before::new(self.log, self.position);
        let due: BTreeMap<&Field, (Position, Option<Value>)> =
            overtaken.iter().map(|(field, at)| (field, (*at, before.get(field)))).collect();
        let field =
            |it: &Conflict| Field::new(&*it.entity, it.attribute.as_deref().unwrap_or(WHOLE));
        let listed: Vec<Field> = conflicts.iter().map(field).collect();
        for (field, conflict) in listed.iter().zip(conflicts) {
            let due = due.get(field);
            let right = due == Some(&(conflict.overtaken_at, conflict.value.clone()));
            if !right && !self.could_be_in_doubt(field, conflict) {
                breach!(self.findings, WrongConflict, [self.spot], "{field} is due {due:?}");
            }
        }
        let excused = |field: &Field, value: &Option<Value>| {
            let removed = || listed.contains(&Field::new(&*field.entity, WHOLE));
            ((value.is_none() || !sure) && removed())
                || (before.bytes() > SMALL_BYTES && !listed.is_empty())
        };
        let unlisted =
            due.iter().find(|(it, (_, value))| !listed.contains(it) && !excused(it, value));
        if let Some((field, (at, _))) = unlisted {
            let involved = self.involving(field, *at);
            breach!(self.findings, WrongConflict, involved, "it omits {field}, written at {at}");
        }
        sure
    }

    /// Whether a write with no known position could be the one that `conflict` describes.
    fn could_be_in_doubt(&self, field: &Field, conflict: &Conflict) -> bool {
        let (entity, name, at) =
            (self.log.entity(&field.entity), &field.attribute, conflict.overtaken_at);
        let mut reads = self.transaction.reads.iter().filter(|read| read.entity == field.entity);
        let value = conflict.value.as_ref().map(Value::as_ref);
        reads.any(|read| read.position < at && read.attributes.contains(name))
            && (entity.version(name, self.position.previous()).next()..self.position).contains(&at)
            && entity.doubts_in(name, at.previous(), at).any(|doubt| doubt.admits(value))
    }

    fn check_decline(&self, given: &Decline) -> bool {
        let (overtaken, sure) = self.overtaken();
        let mut before = Before::new(self.log, self.position);
        let due = before.obstacle(self.transaction);
        let right = self.is_right(given, due.as_ref(), &mut before);
        if let Some((field, &at)) = overtaken.first_key_value() {
            let involved = self.involving(field, at);
            breach!(self.findings, WrongDecline, involved, "it is due a rejection, for {field}");
        } else if !right && before.is_sure() {
            breach!(self.findings, WrongDecline, [self.spot], "it is due {due:?}");
        }
        sure && before.is_sure()
    }

    fn is_right(&self, given: &Decline, due: Option<&Decline>, before: &mut Before<'_>) -> bool {
        match (given, due) {
            (Decline::Condition { index, found }, Some(Decline::Condition { index: due, .. })) => {
                let mut fields = Vec::new();
                named_by(&self.transaction.conditions[*due as usize], &mut fields);
                index == due
                    && fields.iter().all(|field| found.iter().any(|(it, _)| it == *field))
                    && found.iter().all(|(field, value)| before.get(field) == *value)
            }
            _ => Some(given) == due,
        }
    }
}

fn named_by<'a>(condition: &'a Condition, fields: &mut Vec<&'a Field>) {
    match condition {
        Condition::Test(field, _) => fields.push(field),
        Condition::All(parts) | Condition::Any(parts) => {
            parts.iter().for_each(|part| named_by(part, fields));
        }
    }
}
