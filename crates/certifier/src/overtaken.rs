//! Merges what the gateway, the screens and the certifier each know of writes that overtook a read.

use meridian_model::{Conflict, Key, ListSize};
use meridian_protocol::LastWrite;

use crate::recent::LastWrites;

#[derive(Debug, Default)]
pub(crate) struct ConflictSet(Vec<Conflict>);

impl ConflictSet {
    pub(crate) fn new(known: Vec<Conflict>) -> Self {
        Self(known)
    }

    pub(crate) fn add(&mut self, entity: &Key, touches: LastWrites) {
        let conflict = |attribute, overtaken_at, value| Conflict {
            entity: entity.clone(),
            attribute,
            overtaken_at,
            value,
        };
        self.0.extend(touches.removed_at.map(|position| conflict(None, position, None)));
        for LastWrite { attribute, position, value } in touches.attributes {
            self.0.push(conflict(Some(attribute), position, value));
        }
    }

    /// The last write to each attribute, sorted, and cut short as [`ListSize`] says.
    pub(crate) fn into_conflicts(self) -> Vec<Conflict> {
        let Self(mut found) = self;
        // A removal sorts before its entity's attributes, and a later write before an earlier one.
        found.sort_by(|a, b| {
            (&a.entity, &a.attribute, b.overtaken_at).cmp(&(
                &b.entity,
                &b.attribute,
                a.overtaken_at,
            ))
        });
        let mut conflicts: Vec<Conflict> = Vec::new();
        let (mut removal, mut size) = (None::<usize>, ListSize::default());
        for conflict in found {
            let is_repeat = |last: &Conflict| {
                (&last.entity, &last.attribute) == (&conflict.entity, &conflict.attribute)
            };
            let erases = |removal: &Conflict| {
                removal.entity == conflict.entity && removal.overtaken_at > conflict.overtaken_at
            };
            if conflicts.last().is_some_and(is_repeat)
                || removal.is_some_and(|at| erases(&conflicts[at]))
            {
                continue;
            }
            if conflict.attribute.is_none() {
                removal = Some(conflicts.len());
            }
            let has_room = size.add(&conflict);
            conflicts.push(conflict);
            if !has_room {
                break;
            }
        }
        conflicts
    }
}
