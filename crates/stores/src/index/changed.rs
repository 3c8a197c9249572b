//! Which entities have an unflushed change in one column, in memory.
//!
//! Listing them passes over every recent change, and there may be millions. So each column's last
//! list is kept, and the next search adds only what has come since.

use std::sync::{Arc, Mutex};

use meridian_model::{Position, UnorderedMap};

use super::column_reader::{ColumnReader, SCAN_WORK, STEP};
use super::doc_set::DocSet;
use super::rows::ColumnId;
use crate::{AnswerResult, lock};

/// A list leaves out the newest of every this many changes, to serve slightly older positions too.
/// It is renewed once it lacks twice that share.
const CHANGES_PER_UNLISTED: usize = 64;

#[derive(Default)]
pub(super) struct ChangedCache(Mutex<UnorderedMap<ColumnId, Arc<ChangedEntities>>>);

/// The entities with a change after `flushed`, and at or before `through`.
struct ChangedEntities {
    flushed: Position,
    through: Position,
    entities: DocSet,
}

impl ColumnReader<'_> {
    pub(super) fn changed_in_memory(&self) -> AnswerResult<DocSet> {
        let (shared, at) = (self.index.retained(self.view)?, self.view.at);
        let (flushed, recent) = (shared.recent.flushed, shared.recent.as_of(at));
        let unlisted = recent.len() / CHANGES_PER_UNLISTED;
        let [through, stale] = [unlisted, 2 * unlisted].map(|back| recent.position_before(back));
        drop(shared);

        let kept = lock(&self.index.changed.0).get(&self.column).cloned();
        let kept = kept.filter(|it| it.flushed == flushed && it.through <= at);
        let mut after = kept.as_ref().map_or(Position::ZERO, |it| it.through);
        self.view.meter.spend(self.entities as usize / 64)?;
        let mut changed = DocSet::empty(self.entities);
        kept.inspect(|it| changed.insert_all(&it.entities));
        if after < stale {
            // If a flush ends meanwhile the list may lack some, but its `flushed` never matches again.
            self.add_changed(after, through, &mut changed)?;
            let listed = ChangedEntities { flushed, through, entities: changed.clone() };
            lock(&self.index.changed.0).insert(self.column, Arc::new(listed));
            after = through;
        }
        self.add_changed(after, at, &mut changed)?;
        Ok(changed)
    }

    fn add_changed(&self, after: Position, through: Position, to: &mut DocSet) -> AnswerResult<()> {
        let mut left = usize::MAX;
        while left > 0 {
            let shared = self.index.retained(self.view)?;
            let recent = shared.recent.as_of(through).since(after);
            self.view.meter.spend(SCAN_WORK * recent.unflushed().min(STEP))?;
            left = recent.visit_changed(self.column, left, STEP, |it| to.insert(it));
        }
        Ok(())
    }
}
