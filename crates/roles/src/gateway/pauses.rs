//! Holds back the calls that write a field without reading it, while its readers are given a gap.
//!
//! A call waits for at most one pause, and for a third of its timeout. It is never refused for that.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::api::Call;
use meridian_model::{Field, Instant, Key, Name, Selection, WriteTarget};
use meridian_protocol::turns::{LONGEST_PAUSE, WHOLE_ENTITY};

use super::{Gateway, Task, TaskStage};

/// Any further pause is ignored.
const MAX_ENTITIES: usize = 1_024;

/// When each pause ends. One may be of [all of an entity](WHOLE_ENTITY). It holds until the sweep that
/// lets its calls go, so that no newcomer overtakes them.
#[derive(Default)]
pub(super) struct WritePauses(BTreeMap<Key, BTreeMap<Name, Instant>>);

impl WritePauses {
    pub(super) fn expire(&mut self, now: Instant) {
        self.0.retain(|_, ends| {
            ends.retain(|_, end| now < *end);
            !ends.is_empty()
        });
    }

    /// When the last of the pauses that hold back this call ends.
    pub(super) fn end_for(&self, call: &Call) -> Option<Instant> {
        match call {
            _ if self.0.is_empty() => None,
            Call::Write { .. } | Call::Writes { .. } => {
                let ends = self.0.get(call.plain_writes().next()?.1)?;
                let changes = call.plain_writes().flat_map(|(.., changes)| changes.iter());
                let names = changes.map(|(name, _)| name).chain([WHOLE_ENTITY]);
                names.filter_map(|name| ends.get(name)).max().copied()
            }
            Call::Transact { transaction, .. } => {
                let mut ends = BTreeMap::new();
                for write in &transaction.writes {
                    if let WriteTarget::Key(entity) = &write.target
                        && let Some(paused) = self.0.get(entity)
                    {
                        let names = write.edits.iter().map(|(name, _)| &**name);
                        let found =
                            names.chain([WHOLE_ENTITY]).filter_map(|it| paused.get_key_value(it));
                        let found =
                            found.chain(write.remove.then_some(paused).into_iter().flatten());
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
            _ => None,
        }
    }
}

impl Gateway {
    pub(super) fn on_pauses(&mut self, now: Instant, pauses: Vec<(Field, Duration)>) {
        let mut has_ended = false;
        for (Field { entity, attribute }, length) in pauses {
            has_ended |= length.is_zero();
            if self.pauses.0.len() < MAX_ENTITIES || self.pauses.0.contains_key(&entity) {
                let ends = self.pauses.0.entry(entity).or_default();
                ends.insert(attribute, now + length.min(LONGEST_PAUSE));
            }
        }
        if has_ended {
            self.pauses.expire(now);
            self.sweep_pauses(now);
            self.end_pauses_if(now, |gateway, task| {
                matches!(&task.stage, TaskStage::Paused(wait) if wait.is_blind)
                    && gateway.pauses.end_for(&task.call).is_none()
            });
        }
    }

    /// Returns whether the task must now wait for a pause to end.
    pub(super) fn await_pause(&mut self, now: Instant, task: &mut Task) -> bool {
        let end = self.pauses.end_for(&task.call);
        end.inspect(|end| self.pause_blind(task, (now + (task.deadline - now) / 3).min(*end)))
            .is_some()
    }
}
