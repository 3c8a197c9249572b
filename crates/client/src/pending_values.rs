//! The values that a [pipelined](crate::Client::transact_pipelined) run has been given before they
//! have committed. It sees them in place of the snapshot's, and commits on condition that they are there.

use std::collections::BTreeMap;

use meridian_model::api::{Call, CallResponse, Rehearsal, Reply};
use meridian_model::query::{Cell, EntityState};
use meridian_model::{
    Condition, Decline, Edit, Field, Outcome, Position, Read, Selection, Test, Transaction, Value,
    WriteIntent, WriteTarget, cost,
};

use crate::{Client, Error};

const ANNOUNCED_COST: usize = 8 << 10;

#[derive(Debug, Default)]
pub(crate) struct PendingValues(pub Vec<(Field, Option<Value>)>);

impl PendingValues {
    /// They have no version yet, so they take one that is later than any in the snapshot.
    pub(crate) fn lay_over(
        &self,
        (entity, selection): (&str, &Selection),
        state: &mut EntityState,
        snapshot: Position,
    ) {
        let version = snapshot.next();
        for (field, value) in self.0.iter().filter(|it| is_selected(&it.0, entity, selection)) {
            put_cell(
                state,
                Cell {
                    attribute: field.attribute.clone(),
                    version,
                    value: value.clone(),
                    mark: None,
                },
            );
        }
    }

    /// Takes those that were read out of `reads`, and returns the condition that stands in for them.
    pub(crate) fn assume(&self, reads: &mut Vec<Read>) -> Option<Condition> {
        let is_read = |field| reads.iter().any(|it| is_selected(field, &it.entity, &it.attributes));
        let used = Vec::from_iter(self.0.iter().filter(|(field, _)| is_read(field)).cloned());
        if used.is_empty() {
            return None;
        }
        reads.retain_mut(|Read { entity, attributes, .. }| {
            let Selection::Only(names) = attributes else { return true };
            names.retain(|name| {
                !used.iter().any(|(it, _)| it.entity == *entity && it.attribute == *name)
            });
            !names.is_empty()
        });
        let tests = used.into_iter().map(|(field, it)| Condition::Test(field, Test::Pending(it)));
        Some(Condition::All(tests.collect()))
    }
}

impl Client {
    /// Sends a transaction whose first condition is an assumption. Its verdict never shows that, even if
    /// it is settled later.
    pub(crate) async fn call_assuming(&self, call: Call) -> Result<CallResponse, Error> {
        let mut answer = self.call(call).await;
        match &mut answer {
            Ok(response) => hide_assumption(&mut response.reply),
            Err(Error::Unknown { prepared, .. }) => prepared.has_assumption = true,
            Err(_) => {}
        }
        answer
    }
}

/// Takes a transaction's first condition out of its verdict, since that is the [assumption], which the
/// caller knows nothing of.
///
/// [assumption]: PendingValues::assume
pub(crate) fn hide_assumption(reply: &mut Reply) {
    if let Reply::Transact(outcome) = reply
        && let Outcome::Declined { position, reason: Decline::Condition { index, .. }, .. } =
            outcome
    {
        match index.checked_sub(1) {
            Some(own) => *index = own,
            None => *outcome = Outcome::Expired { position: *position },
        }
    }
}

/// What a transaction sets of the attributes that it reads by name. A rehearsal announces that.
pub fn announcement(Transaction { reads, writes, .. }: &Transaction) -> Rehearsal {
    let mut values = BTreeMap::new();
    for WriteIntent { target, edits, .. } in writes {
        let WriteTarget::Key(entity) = target else { continue };
        let named =
            reads.iter().filter(|it| it.entity == *entity && it.attributes != Selection::All);
        let named = Vec::from_iter(named);
        for (name, edit) in
            edits.iter().filter(|(name, _)| named.iter().any(|it| it.attributes.contains(name)))
        {
            let field = Field::new(entity.clone(), name.clone());
            _ = match edit {
                Edit::Set(value) => values.insert(field, Some(value.clone())),
                Edit::Remove => values.insert(field, None),
                _ => values.remove(&field),
            };
        }
    }
    // A chain would not hand on a large transaction's values, and they could make the read too large.
    let values = Vec::from_iter(values);
    let is_small = values.iter().map(cost::pending_value).sum::<usize>() <= ANNOUNCED_COST;
    let is_valid =
        !values.iter().any(|it| matches!(it.1, Some(Value::Float(it)) if !it.is_finite()));
    if is_small && is_valid && !values.is_empty() {
        Rehearsal::Done(values)
    } else {
        Rehearsal::None
    }
}

pub(crate) fn put_cell(EntityState { cells, .. }: &mut EntityState, new: Cell) {
    match cells.binary_search_by(|cell| cell.attribute.cmp(&new.attribute)) {
        Ok(at) => cells[at] = new,
        Err(at) => cells.insert(at, new),
    }
}

fn is_selected(field: &Field, entity: &str, selection: &Selection) -> bool {
    field.entity == entity && selection.contains(&field.attribute)
}
