//! Says since which step of its log a table has had an id ruled out.
//!
//! A caller may be told so only once that step can no longer be lost. **The step that is given is never
//! too early.** Nothing here is stored, so what a checkpoint brings counts as of that checkpoint.

use meridian_model::api::IdempotencyKey;

use super::{DedupTable, MemorySize};

/// Numbers of steps, each 0 until there has been one.
#[derive(Debug, Default)]
pub(super) struct Steps {
    first: u64,
    pub(super) current: u64,
    /// The last in which a horizon may have risen.
    pub(super) forgot: u64,
}

impl<T: MemorySize> DedupTable<T> {
    /// Call it before anything else in each step. Steps are numbered from 1.
    pub fn begin_step(&mut self, number: u64) {
        if std::mem::replace(&mut self.steps.current, number) == 0 {
            self.steps.first = number;
        }
    }

    /// For a key that is [too old](super::DedupResult::TooOld): a step since which no copy of it
    /// could run. `None` if the table has taken no step.
    pub fn ruled_out_since(&self, key: &IdempotencyKey) -> Option<u64> {
        let old = self.before_tokens(key);
        let key = old.as_ref().unwrap_or(key);
        let since = match self.session(key) {
            Some(session) if session.has_forgotten(key.id.sequence) => session.raised,
            _ => self.steps.forgot,
        };
        Some(since.max(self.steps.first.checked_sub(1)?))
    }
}
