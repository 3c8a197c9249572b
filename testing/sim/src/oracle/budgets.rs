//! Whether a certifier had any cause to stop a transaction for its cost.
//!
//! The answer goes by the transaction's own entities alone. So a certifier that defers one for
//! what others in its fold have cost is caught.

use std::collections::BTreeSet;

use meridian_model::{
    Edit, Field, Key, Position, Selection, Transaction, Write, WriteTarget, cost,
};
use meridian_protocol::records::Proposal;

use super::serial::same;
use super::state::OracleState;

/// Whether all that was written to its entities since `since`, or all that it could write, is more
/// than its budget covers.
pub(super) fn may_pass(
    state: &OracleState,
    transaction: &Transaction,
    since: Position,
    position: Position,
    budget: u32,
) -> bool {
    let before = position.previous();
    let overtaking = |entity: &Key, selection: &Selection| -> usize {
        let writes = state.history(entity, before).iter().filter(|(at, _)| *at > since);
        let named = cost::read(entity, selection);
        let most = |(_, write): &(_, Write)| {
            let keys = entity.len() * write.changes.iter().count();
            keys + write.changes.cost() + usize::from(write.removed) * named
        };
        writes.map(most).sum()
    };
    let reads = transaction.reads.iter().map(|read| overtaking(&read.entity, &read.attributes));
    let inputs = transaction.inputs().into_iter();
    let inputs = inputs.map(|it| overtaking(it.entity, &Selection::only([&**it.attribute])));
    let searches = transaction.searches.iter().flat_map(|search| {
        let entries = state.events(&Default::default(), since, before);
        let is_given = |write: &Write| {
            let value = write.get(&search.attribute).flatten();
            value.is_some_and(|value| same(&value.to_owned(), &search.equals))
        };
        let given = entries.into_iter().flat_map(|entry| entry.writes).filter(is_given);
        let entities = BTreeSet::from_iter(given.map(|it| it.entity).chain(search.hits.clone()));
        entities.into_iter().map(|it| overtaking(&it, &Selection::only([&*search.attribute])))
    });
    let found: usize = reads.chain(inputs).chain(searches).sum();

    let size = |field: &Field| state.value(field, before).map_or(0, |value| value.size());
    let mut written = transaction.cost();
    for intent in &transaction.writes {
        if let WriteTarget::From(pointer) = &intent.target {
            written += size(pointer);
        }
        for (_, edit) in &intent.edits {
            written += if let Edit::Copy(source) = edit { size(source) } else { 0 };
        }
    }
    found > budget as usize + Proposal::FREE_BYTES || written > budget as usize
}
