//! The values that a [pipelined](crate::Client::transact_pipelined) run has been given before they
//! have committed. It sees them in place of the snapshot's, and commits on condition that they are there.

use meridian_model::query::{Cell, EntityState};
use meridian_model::{Condition, Field, Position, Read, Selection, Test, Value};

#[derive(Debug, Default)]
pub(crate) struct PendingValues(pub Vec<(Field, Option<Value>)>);

impl PendingValues {
    /// They have no version yet, so they take the snapshot's position, as a run's own writes do.
    pub(crate) fn lay_over(
        &self,
        (entity, selection): (&str, &Selection),
        state: &mut EntityState,
        version: Position,
    ) {
        for (field, value) in self.0.iter().filter(|it| is_selected(&it.0, entity, selection)) {
            put_cell(
                state,
                Cell { attribute: field.attribute.clone(), version, value: value.clone() },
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

pub(crate) fn put_cell(EntityState { cells, .. }: &mut EntityState, new: Cell) {
    match cells.binary_search_by(|cell| cell.attribute.cmp(&new.attribute)) {
        Ok(at) => cells[at] = new,
        Err(at) => cells.insert(at, new),
    }
}

fn is_selected(field: &Field, entity: &str, selection: &Selection) -> bool {
    field.entity == entity && selection.contains(&field.attribute)
}
