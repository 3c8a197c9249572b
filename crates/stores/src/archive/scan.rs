//! Lists the entities at any position, for a scan whose position the key-value store has dropped.
//!
//! Each page replays one range of keys through every object, so it costs a row group of each. The
//! range narrows whenever it outgrows a page, and may begin or end inside an entity.

use std::collections::BTreeMap;

use meridian_model::query::KeyFilter;
use meridian_model::{Key, Name, Write, limits};

use super::blob_store::BlobStore;
use super::cells::{self, Cells};
use super::columns::ArchiveRow;
use super::object::ObjectMeta;
use super::read_ahead::ReadAhead;
use super::snapshot::{ArchiveSnapshot, DECODING_WORK};
use crate::answers::ScanBuilder;
use crate::{AnswerResult, ITEM_WORK, LOOKUP_WORK};

/// A little over a page, so that one pass usually fills it.
const RANGE_BYTES: usize = limits::PAGE_BYTES / 8 * 9;

/// Takes the writes to a range of entities, each entity's in log order. Its end may fall as it does.
pub(super) trait EntityRange {
    fn first(&self) -> &Key;

    /// The last entity that may be in it, wholly or in part.
    fn last(&self) -> Option<&Key>;

    fn overlaps(&self, entity: &str) -> bool;

    fn add(&mut self, row: ArchiveRow<'_>);

    fn replay(&mut self, snapshot: &ArchiveSnapshot<'_>, object: &ObjectMeta) -> AnswerResult<()> {
        let is_past = |range: &Self, entity| range.last().is_some_and(|last| last < entity);
        if object.first_position > snapshot.at || is_past(self, &object.first_entity) {
            return Ok(());
        }
        let groups = object.directory(snapshot.blobs)?;
        snapshot.meter.spend(ITEM_WORK * groups.len())?;
        let later = groups.partition_point(|group| group.first_entity < *self.first());
        let (blobs, mut reader) = (snapshot.blobs, ReadAhead::default());
        for group in &groups[later.saturating_sub(1)..] {
            if is_past(self, &group.first_entity) {
                break;
            }
            snapshot.meter.spend(LOOKUP_WORK + DECODING_WORK * group.stored_bytes())?;
            let (first, end) = (self.first().clone(), self.last().map(|it| it.clone() + "\0"));
            let bytes =
                reader.read(blobs, (&object.file, group.range()), blobs.sequential_bytes())?;
            object.scan((group, bytes), &first, end.as_deref(), |row| {
                if row.position <= snapshot.at && self.overlaps(row.entity) {
                    self.add(row);
                }
            })?;
        }
        Ok(())
    }

    fn replay_unsaved(&mut self, snapshot: &ArchiveSnapshot<'_>) -> AnswerResult<()> {
        let unsaved = snapshot.unsaved.all().take_while(|(position, _)| *position <= snapshot.at);
        for (position, Write { entity, removed, changes }) in unsaved {
            snapshot.meter.spend(ITEM_WORK)?;
            if self.overlaps(&entity) {
                let precedence = changes.precedence();
                let (entity, changes) = (&*entity, &Vec::from_iter(changes.iter()));
                self.add(ArchiveRow {
                    position,
                    provenance: None,
                    entity,
                    removed,
                    precedence,
                    changes,
                });
            }
        }
        Ok(())
    }
}

pub(super) fn scan(
    snapshot: &ArchiveSnapshot<'_>,
    filter: &KeyFilter,
    after: (Option<&Key>, Option<&Name>),
    mut page: ScanBuilder<'_>,
) -> AnswerResult {
    let resume = match after {
        (Some(entity), Some(name)) => (entity.clone(), name.clone() + "\0"),
        (Some(entity), None) => (entity.clone() + "\0", Name::default()),
        (None, _) => CellBound::default(),
    };
    let least = filter.entity.as_ref().unwrap_or(&filter.prefix).clone();
    // No key with the prefix is long enough to sort after this.
    let past_prefix = || filter.prefix.clone() + &char::MAX.to_string().repeat(limits::KEY_BYTES);
    let past = filter.entity.clone().map_or_else(past_prefix, |only| only + "\0");
    let (mut first, end) = (resume.max((least, Name::default())), (past, Name::default()));
    while first < end && !page.is_full() {
        let entities = BTreeMap::new();
        let mut range = CellRange { filter, first, end: end.clone(), entities, bytes: 0 };
        snapshot.catalog.objects.iter().try_for_each(|object| range.replay(snapshot, object))?;
        range.replay_unsaved(snapshot)?;
        for (entity, cells) in &range.entities {
            cells.iter().try_for_each(|(name, cell)| page.push(entity, cell.named(name)))?;
        }
        first = range.end;
    }
    Ok(page.finish())
}

type CellBound = (Key, Name);

/// The attributes that are present or have marks, from `first` up to, but not including, `end`.
struct CellRange<'a> {
    filter: &'a KeyFilter,
    first: CellBound,
    end: CellBound,
    /// None is empty.
    entities: BTreeMap<Key, Cells>,
    bytes: usize,
}

impl EntityRange for CellRange<'_> {
    fn first(&self) -> &Key {
        &self.first.0
    }

    fn last(&self) -> Option<&Key> {
        Some(&self.end.0)
    }

    fn overlaps(&self, entity: &str) -> bool {
        (&*self.first.0..=&*self.end.0).contains(&entity) && self.filter.matches(entity)
    }

    fn add(
        &mut self,
        ArchiveRow { position, entity, removed, precedence, changes, .. }: ArchiveRow<'_>,
    ) {
        let mut cells = self.entities.remove(entity).unwrap_or_default();
        if removed {
            self.bytes -=
                std::mem::take(&mut cells).iter().map(|(name, it)| it.weight(name)).sum::<usize>();
        }
        let bounds = (&*self.first.0, &*self.first.1)..(&*self.end.0, &*self.end.1);
        for &change in changes.iter().filter(|(name, _)| bounds.contains(&(entity, *name))) {
            cells::apply_later(&mut cells, (position, precedence), change, &mut self.bytes);
        }
        if !cells.is_empty() {
            self.entities.insert(entity.into(), cells);
        }
        self.narrow();
    }
}

impl CellRange<'_> {
    /// Drops the last attributes, but never the only one, so that every pass moves on.
    fn narrow(&mut self) {
        while self.bytes > RANGE_BYTES {
            let is_alone = self.entities.len() == 1;
            let mut last = self.entities.last_entry().expect("it holds something");
            if is_alone && last.get().len() == 1 {
                return;
            }
            let (name, cell) = last.get_mut().pop_last().expect("no entity is empty");
            self.bytes -= cell.weight(&name);
            self.end = (last.key().clone(), name);
            if last.get().is_empty() {
                last.remove();
            }
        }
    }
}
