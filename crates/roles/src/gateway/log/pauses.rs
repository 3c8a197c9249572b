//! Holds back the calls that write a field without reading it, while its readers are given a gap.
//!
//! A call waits for at most one pause, and for a third of its timeout. It is never refused for that.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::api::PlainWrite;
use meridian_model::{Field, Instant, Key, Name, Selection, Transaction, WriteTarget};
use meridian_protocol::turns::{LONGEST_PAUSE, WHOLE_ENTITY};

/// Any further pause is ignored.
const MAX_ENTITIES: usize = 1_024;

/// When each pause ends. One may be of [all of an entity](WHOLE_ENTITY). It holds until the sweep that
/// lets its calls go, so that no newcomer overtakes them.
#[derive(Default)]
pub(crate) struct WritePauses(BTreeMap<Key, BTreeMap<Name, Instant>>);

impl WritePauses {
    pub(super) fn expire(&mut self, now: Instant) {
        self.0.retain(|_, ends| {
            ends.retain(|_, end| now < *end);
            !ends.is_empty()
        });
    }

    /// Returns whether any pause has been ended early.
    pub(super) fn update(&mut self, now: Instant, pauses: Vec<(Field, Duration)>) -> bool {
        let mut has_ended = false;
        for (Field { entity, attribute }, length) in pauses {
            has_ended |= length.is_zero();
            if self.0.len() < MAX_ENTITIES || self.0.contains_key(&entity) {
                self.0
                    .entry(entity)
                    .or_default()
                    .insert(attribute, now + length.min(LONGEST_PAUSE));
            }
        }
        has_ended
    }

    /// When the last of the pauses that hold back these writes to one entity ends.
    pub(crate) fn end_for_writes(&self, writes: &[PlainWrite]) -> Option<Instant> {
        let ends = self.0.get(&writes.first()?.entity)?;
        let changes = writes.iter().flat_map(|write| write.changes.iter());
        let names = changes.map(|(name, _)| name).chain([WHOLE_ENTITY]);
        names.filter_map(|name| ends.get(name)).max().copied()
    }

    /// The same for what a transaction writes without having read it.
    pub(crate) fn end_for_transaction(&self, transaction: &Transaction) -> Option<Instant> {
        if self.0.is_empty() {
            return None;
        }
        let mut ends = BTreeMap::new();
        for write in &transaction.writes {
            if let WriteTarget::Key(entity) = &write.target
                && let Some(paused) = self.0.get(entity)
            {
                let names = write.edits.iter().map(|(name, _)| &**name);
                let found = names.chain([WHOLE_ENTITY]).filter_map(|it| paused.get_key_value(it));
                let found = found.chain(write.remove.then_some(paused).into_iter().flatten());
                ends.extend(found.map(|(name, end)| ((entity, &**name), *end)));
            }
        }
        for read in transaction.reads.iter().filter(|it| self.0.contains_key(&it.entity)) {
            match &read.attributes {
                Selection::All => ends.retain(|(entity, _), _| **entity != read.entity),
                Selection::Only(names) => {
                    names.iter().for_each(|name| _ = ends.remove(&(&read.entity, &**name)));
                }
            }
        }
        ends.into_values().max()
    }
}
