//! Builds a rejection's list of conflicts from what the gateway, the screens and the certifier
//! found.

use meridian_model::{Conflict, Key};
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
