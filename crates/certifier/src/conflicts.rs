//! Builds a rejection's list of conflicts from what the gateway, the screens and the certifier
//! found.

use meridian_model::{Conflict, Key, ListSize, Name};
use meridian_protocol::LastWrite;

use crate::recent::LastWrites;

pub(crate) fn add(conflicts: &mut Vec<Conflict>, entity: &Key, found: LastWrites) {
    let mut push = |attribute, overtaken_at, value| {
        conflicts.push(Conflict { entity: entity.clone(), attribute, overtaken_at, value });
    };
    found.removed_at.into_iter().for_each(|position| push(None, position, None));
    for LastWrite { attribute, position, value } in found.attributes {
        push(Some(attribute), position, value);
    }
}

/// Keeps only the last write to each attribute, sorted, and truncated at the [`ListSize`] limits.
pub(crate) fn latest(mut found: Vec<Conflict>) -> Vec<Conflict> {
    // A removal sorts before its entity's attributes, and a later write before an earlier one.
    found.sort_by(|a, b| field(a).cmp(&field(b)).then(b.overtaken_at.cmp(&a.overtaken_at)));
    found.dedup_by(|a, b| field(a) == field(b));
    let mut conflicts: Vec<Conflict> = Vec::new();
    let (mut removal, mut size) = (None::<usize>, ListSize::default());
    for conflict in found {
        let erases = |removal: &Conflict| {
            removal.entity == conflict.entity && removal.overtaken_at > conflict.overtaken_at
        };
        if conflict.attribute.is_none() {
            removal = Some(conflicts.len());
        } else if removal.is_some_and(|at| erases(&conflicts[at])) {
            continue;
        }
        let has_room = size.add(&conflict);
        conflicts.push(conflict);
        if !has_room {
            break;
        }
    }
    conflicts
}

fn field(conflict: &Conflict) -> (&Key, &Option<Name>) {
    (&conflict.entity, &conflict.attribute)
}
