//! The pre-read: what a gateway looks up in the key-value store before it submits a transaction.
//!
//! The certifier remembers only seconds of the log. The store supplies the rest: the values that
//! conditions start from, and the versions that show whether an old read still holds. The gateway
//! only reports what it found. Even a doomed transaction goes to the certifier, because it may be
//! the resend of one that committed.

use meridian_model::query::{CellRef, EntityState};
use meridian_model::{
    Conflict, FieldRef, Key, Position, Read, Selection, Transaction, ValueRef, cost, limits,
};
use meridian_protocol::records::PreRead;
use smallvec::SmallVec;

/// What the conflicts that a re-check finds may cost. There is room for any two values.
const OVERTAKEN_COST: usize = 2 * limits::REQUEST_BYTES;

pub(super) fn has_stale_read(transaction: &Transaction, fresh_from: Position) -> bool {
    transaction.reads.iter().any(|read| read.position < fresh_from)
}

/// The inputs, an entity at a time; and then, with `recheck`, the reads.
pub(super) fn lookups(transaction: &Transaction, recheck: bool) -> Vec<(Key, Selection)> {
    let fields = transaction.inputs();
    let inputs = by_entity(&fields).map(|fields| {
        (fields[0].entity.clone(), Selection::only(fields.iter().map(|it| it.attribute.clone())))
    });
    let reads = transaction.reads.iter().filter(|_| recheck);
    inputs.chain(reads.map(|read| (read.entity.clone(), read.attributes.clone()))).collect()
}

/// From the answers to [`lookups`]. `None` if the inputs are too large to attach.
pub(super) fn gather(
    transaction: &Transaction,
    position: Position,
    found: &[EntityState],
    removals_after: Position,
) -> Option<PreRead> {
    let (fields, mut found) = (transaction.inputs(), found.iter());
    let (mut inputs, mut room) = (Vec::with_capacity(fields.len()), limits::REQUEST_BYTES);
    for (fields, state) in by_entity(&fields).zip(&mut found) {
        let cells = NamedCells::of(state);
        for field in fields {
            let value = cells.get(field.attribute).and_then(|(.., value)| value);
            room = room.checked_sub(value.map_or(0, ValueRef::size))?;
            inputs.push(value.map(ValueRef::to_owned));
        }
    }
    // Where a re-check cannot be completed the read keeps its age, and will probably expire.
    let mut recheck = Recheck { removals_after, conflicts: Vec::new(), room: OVERTAKEN_COST };
    let mut reads = transaction.reads.iter().zip(found);
    let is_complete =
        reads.len() > 0 && reads.all(|(read, state)| recheck.read(read, state).is_some());
    Some(PreRead { position, inputs, overtaken: is_complete.then_some(recheck.conflicts) })
}

fn by_entity<'a, 'b>(fields: &'a [FieldRef<'b>]) -> impl Iterator<Item = &'a [FieldRef<'b>]> {
    fields.chunk_by(|a, b| a.entity == b.entity)
}

/// The cells of an entity that were asked for by name, in that order.
struct NamedCells<'a>(SmallVec<[CellRef<'a>; 4]>);

impl<'a> NamedCells<'a> {
    fn of(state: &'a EntityState) -> Self {
        let mut cells: SmallVec<[_; 4]> = state.cell_refs().collect();
        cells.sort_unstable_by_key(|(name, ..)| *name);
        Self(cells)
    }

    fn get(&self, attribute: &str) -> Option<CellRef<'a>> {
        Some(self.0[self.0.binary_search_by_key(&attribute, |(name, ..)| name).ok()?])
    }
}

/// Lists the writes that conflict with some reads. Each conflict repeats its key, and reads may
/// overlap, so each is charged before it is built.
struct Recheck {
    removals_after: Position,
    conflicts: Vec<Conflict>,
    room: usize,
}

impl Recheck {
    /// `None` if there is no room, or if a removal since the read may have been forgotten.
    fn read(&mut self, read: &Read, state: &EntityState) -> Option<()> {
        let without_cell: Vec<Option<&str>> = match &read.attributes {
            Selection::All => vec![None],
            Selection::Only(names) => {
                let cells = NamedCells::of(state);
                names.iter().filter(|it| cells.get(it).is_none()).map(|it| Some(&**it)).collect()
            }
        };
        if read.position < self.removals_after && !without_cell.is_empty() {
            return None;
        }
        if let Some(removal) = state.removed_at.filter(|removal| *removal > read.position) {
            without_cell.into_iter().try_for_each(|name| self.note(read, name, removal, None))?;
        }
        let mut newer = state.cell_refs().filter(|(_, version, _)| *version > read.position);
        newer.try_for_each(|(name, version, value)| self.note(read, Some(name), version, value))
    }

    fn note(
        &mut self,
        Read { entity, .. }: &Read,
        name: Option<&str>,
        overtaken_at: Position,
        value: Option<ValueRef<'_>>,
    ) -> Option<()> {
        let cost = entity.len() + cost::attribute(name.unwrap_or_default(), value);
        self.room = self.room.checked_sub(cost)?;
        let (attribute, value) = (name.map(Into::into), value.map(ValueRef::to_owned));
        self.conflicts.push(Conflict { entity: entity.clone(), attribute, overtaken_at, value });
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A store that has forgotten a removal shows the entity just as if it had never been written.
    #[test]
    fn a_read_from_before_the_removals_that_a_store_remembers_is_not_cleared() {
        for attributes in [Selection::All, Selection::only(["holder"])] {
            let read = Read { entity: "slot/7".into(), attributes, position: Position(5) };
            let transaction = Transaction { reads: vec![read], ..Transaction::default() };
            let overtaken = |removals_after| {
                let pre_read =
                    gather(&transaction, Position(9), &[EntityState::default()], removals_after);
                pre_read.expect("it has no inputs").overtaken
            };
            assert_eq!(overtaken(Position(5)), Some(Vec::new()));
            assert_eq!(overtaken(Position(6)), None);
        }
    }
}
