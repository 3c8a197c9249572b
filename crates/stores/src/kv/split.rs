//! Large entities, which have a row for each attribute.
//!
//! Plain writes are acked before any store sees them, so nothing can limit an entity's size. Once
//! its image would exceed [`Tuning::split_bytes`](crate::Tuning::split_bytes) it is *split*, and
//! stays so until it is removed. Writing or reading one attribute then costs the same however many
//! others there are. Copies may split at different positions; no answer depends on that.
//!
//! Each split has an id, which prefixes its attributes' keys. A removal touches none of those rows:
//! it only ends the split, and compactions drop the rows once no retained position can see it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use meridian_model::codec::DecodeError;
use meridian_model::{Key, Position, UnorderedMap};
use meridian_storage::engine::{Engine, Rows};

use super::live_view::LiveViews;
use super::row::{ATTRIBUTE, SPLIT};
use crate::{Result, lock};

/// No id is used twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SplitId {
    pub(super) at: Position,
    /// Tells apart the entities that were split at one position.
    pub(super) number: u32,
}

impl SplitId {
    /// The key of the split's own row.
    pub(super) fn key(self) -> Vec<u8> {
        [&[SPLIT][..], &self.at.0.to_be_bytes(), &self.number.to_be_bytes()].concat()
    }

    pub(super) fn attribute_key(self, name: &str) -> Vec<u8> {
        let (at, number) = (self.at.0.to_be_bytes(), self.number.to_be_bytes());
        [&[ATTRIBUTE][..], &at, &number, name.as_bytes()].concat()
    }

    /// Parses a split's own key, or that of one of its attributes.
    pub(super) fn in_key(key: &[u8]) -> Result<Self, DecodeError> {
        let parse = || {
            let (at, rest) = key.get(1..)?.split_first_chunk()?;
            let number = u32::from_be_bytes(*rest.first_chunk()?);
            Some(Self { at: Position(u64::from_be_bytes(*at)), number })
        };
        parse().ok_or(DecodeError::Malformed)
    }
}

/// The rows of every large entity's attributes.
pub(super) fn all_attributes(engine: &dyn Engine) -> Rows {
    engine.range(&[ATTRIBUTE], &[ATTRIBUTE + 1])
}

/// The splits that a retained position can see, each with the removal that ended it, if any.
#[derive(Clone, Default)]
pub(super) struct VisibleSplits(Arc<Mutex<BTreeMap<SplitId, Option<Position>>>>);

impl VisibleSplits {
    pub(super) fn contains(&self, split: SplitId) -> bool {
        lock(&self.0).contains_key(&split)
    }

    /// `oldest` must come from a saved horizon.
    pub(super) fn forget_through(&self, oldest: Position) {
        lock(&self.0).retain(|_, ended| ended.is_none_or(|ended| ended > oldest));
    }
}

/// The writer's map of the entities that are split now. It holds one key for each 64 KiB or more of
/// data, which is less than the engine's Bloom filters and indexes take.
#[derive(Default)]
pub(super) struct Splits {
    pub(super) entities: UnorderedMap<Key, (SplitId, LiveViews)>,
    pub(super) ids: SplitIds,
}

#[derive(Default)]
pub(super) struct SplitIds {
    last: SplitId,
    pub(super) visible: VisibleSplits,
}

impl Splits {
    pub(super) fn open(engine: &dyn Engine) -> Result<Self> {
        let mut splits = Self::default();
        for row in engine.range(&[SPLIT], &[SPLIT + 1]) {
            let (row, visible) = (row?, &splits.ids.visible);
            let split = SplitId::in_key(&row.key)?;
            // The newest row of each split comes first.
            if visible.contains(split) {
                continue;
            }
            lock(&visible.0).insert(split, row.value.is_empty().then_some(row.version));
            if !row.value.is_empty() {
                let entity = Key::from_utf8(&*row.value).map_err(|_| DecodeError::Malformed)?;
                // An entity's live view has a later id than its first split.
                let entry =
                    splits.entities.entry(entity).and_modify(|it| it.1.current = Some(split));
                entry.or_insert((split, LiveViews::default()));
            }
        }
        Ok(splits)
    }

    pub(super) fn begin(
        &mut self,
        engine: &dyn Engine,
        entity: &Key,
        at: Position,
    ) -> &mut (SplitId, LiveViews) {
        let split = self.ids.reserve(at);
        self.ids.record(engine, split, entity, at);
        self.entities.entry(entity.clone()).insert_entry((split, LiveViews::default())).into_mut()
    }

    /// Does nothing unless the entity is split.
    pub(super) fn end(&mut self, engine: &dyn Engine, entity: &str, at: Position) {
        if let Some((split, views)) = self.entities.remove(entity) {
            views.ids().chain([split]).for_each(|id| self.ids.end(engine, id, at));
        }
    }
}

impl SplitIds {
    /// Compactions keep its rows until a restart, or for as long as it is [recorded](Self::record).
    pub(super) fn reserve(&mut self, at: Position) -> SplitId {
        let number = if self.last.at == at { self.last.number + 1 } else { 0 };
        self.last = SplitId { at, number };
        lock(&self.visible.0).insert(self.last, None);
        self.last
    }

    pub(super) fn record(&self, engine: &dyn Engine, split: SplitId, entity: &Key, at: Position) {
        assert!(self.visible.contains(split), "a split is reserved before it is recorded");
        engine.put_version(&split.key(), at, entity.as_bytes());
    }

    pub(super) fn end(&self, engine: &dyn Engine, split: SplitId, at: Position) {
        lock(&self.visible.0).insert(split, Some(at));
        engine.put_version(&split.key(), at, &[]);
    }
}
