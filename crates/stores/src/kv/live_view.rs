//! Lets a whole read of a large entity pass over the attributes that have been removed.
//!
//! A tombstone is kept for an hour, so an entity that is used as a queue has far more of those than
//! values. Such an entity is given a *live view*: a second [split](super::split) that starts as a
//! copy of the attributes that exist or have marks, with their versions, and takes every later write too. Whole
//! gets and scans walk the view. Whatever needs tombstones, or names its attributes, reads the
//! first split, which stays complete.
//!
//! A view gathers tombstones as well, and is then replaced. The next is copied a step at a time,
//! each paid for by removals, and no reader sees it until it is whole. A restart abandons one that
//! is half copied. Copies of a shard may have different views; no value or version depends on that.

use meridian_model::{Key, Position};
use meridian_storage::engine::prefix_end;

use super::Kv;
use super::merge::RowMerger;
use super::read::EntityIterator;
use super::row::{self, RawCell};
use super::split::{SplitId, Splits};
use crate::{AnswerResult, QueryMeter};

/// What a row weighs besides its bytes.
const ROW_WEIGHT: usize = 96;
/// A step passes over rows of this many times the weight of the removals since the last.
const STEP_FACTOR: usize = 8;

/// What the writer knows of one large entity's views. Only `current` outlasts a restart.
#[derive(Default)]
pub(super) struct LiveViews {
    pub(super) current: Option<SplitId>,
    /// The view that is being copied, and the key of the current one that it has come to.
    next: Option<(SplitId, Vec<u8>)>,
    /// How many attributes were copied to the newest view, and how many removals it has taken.
    copied: usize,
    removed: usize,
    /// The weight of the removals since the last step.
    unspent: usize,
}

impl LiveViews {
    /// Each write to the entity goes to these too.
    pub(super) fn ids(&self) -> impl Iterator<Item = SplitId> + use<> {
        self.current.into_iter().chain(self.next.as_ref().map(|(id, _)| *id))
    }

    pub(super) fn count(&mut self, cell: &RawCell<'_>) {
        if cell.is_tombstone() {
            self.removed += 1;
            self.unspent += ROW_WEIGHT + cell.whole.len();
        }
    }
}

impl Kv {
    /// Copies some of the entity's next view, if that is due. It must follow the entity's write at `at`.
    pub(super) fn renew_view(
        &self,
        splits: &mut Splits,
        entity: &Key,
        at: Position,
    ) -> AnswerResult<()> {
        let Splits { entities, ids } = splits;
        let (split, views) = entities.get_mut(entity).expect("only a split entity has views");
        if views.unspent < self.live_view_bytes {
            return Ok(());
        }
        let mut allowance = STEP_FACTOR * std::mem::take(&mut views.unspent);
        // Until then, a new view would be little quicker to walk.
        if views.next.is_none() && views.removed < views.copied / 2 {
            return Ok(());
        }
        let source = views.current.unwrap_or(*split).attribute_key("");
        let (next, start) = views.next.take().unwrap_or_else(|| {
            (views.copied, views.removed) = (0, 0);
            (ids.reserve(at), source.clone())
        });
        let (meter, mut image) = (QueryMeter::default(), Vec::new());
        let mut walk =
            EntityIterator::over(self.engine.range(&start, &prefix_end(&source)), at, &meter);
        while let Some(key) = walk.next_key(|_| true)? {
            if allowance == 0 {
                views.next = Some((next, key.to_vec()));
                return Ok(());
            }
            allowance = allowance.saturating_sub(ROW_WEIGHT + walk.merge.bytes());
            for (version, mark, mut whole) in walk.merge.cells() {
                let cell = RawCell::take(version, mark, &mut whole)?;
                if !cell.is_tombstone() {
                    self.write_attribute([next].into_iter(), at, &cell, &mut image)?;
                    views.copied += 1;
                }
            }
        }
        ids.record(&*self.engine, next, entity, at);
        if let Some(old) = views.current.replace(next) {
            ids.end(&*self.engine, old, at);
        }
        let (mut merge, key) = (RowMerger::default(), row::key(entity));
        self.merge(&mut merge, (&key, at), &meter, |_| true)?;
        row::write_viewed_image(merge.removed_at, [*split, next], &mut image);
        self.engine.put_version(&key, at, &image);
        Ok(())
    }
}
