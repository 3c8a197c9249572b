//! Finds the cells of some objects that a base must keep.
//!
//! Those are each entity's last removal, and the last write of each attribute since, even one that
//! removes it. The first write that gave an attribute any value is kept too, with its value blanked,
//! since an index that is replayed orders its hits by that.
//!
//! If the last write has an `as_of`, the write that won is kept as well. So is the last one that could
//! not lose, which hides any greater mark before it from a replay that reads more than the survivors.
//!
//! Every erasure's marker is kept, and each attribute's first value after it. A purge drops what comes
//! before a marker, and its indexes then order their hits by what is left.
//!
//! An entity's writes are spread over all the objects. So they are read one range of keys at a time,
//! and the range narrows whenever it outgrows its memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use meridian_model::{Key, Mark, Name, ValueRef, erasure};
use meridian_protocol::planted::Bug;

use crate::Result;
use crate::archive::blob_store::BlobStore;
use crate::archive::columns::ArchiveRow;
use crate::archive::object::ObjectMeta;
use crate::archive::postings::GroupNumber;
use crate::archive::read_ahead::ReadAhead;
use crate::archive::write_buffer::WriteBuffer;

/// No answer ever shows it, since another survivor overwrites or beats it.
const BLANK: ValueRef<'static> = ValueRef::Boolean(false);
/// The memory of an entity and of an attribute in B-trees, beyond their names.
const ENTITY_BYTES: usize = 512;
const ATTRIBUTE_BYTES: usize = 2 * size_of::<(Name, AttributeWrites)>();

/// A row's removal flag, or one of its changes: its row group, and how many of either precede it there.
type Slot = (GroupNumber, usize);

#[derive(Default)]
struct SlotSet(BTreeMap<GroupNumber, Vec<u64>>);

impl SlotSet {
    fn insert(&mut self, (group, nth): Slot) {
        let words = self.0.entry(group).or_default();
        words.resize(words.len().max(nth / 64 + 1), 0);
        words[nth / 64] |= 1 << (nth % 64);
    }

    fn contains(&self, (group, nth): Slot) -> bool {
        let word = self.0.get(&group).and_then(|words| words.get(nth / 64));
        word.is_some_and(|word| word & (1 << (nth % 64)) != 0)
    }
}

#[derive(Default)]
pub(super) struct Survivors {
    kept: SlotSet,
    blanked: SlotSet,
    range: KeyRange,
    is_complete: bool,
}

/// The entities from `first` up to, but not including, `end`, as the objects so far have left them.
#[derive(Default)]
struct KeyRange {
    first: Key,
    end: Option<Key>,
    entities: BTreeMap<Key, EntityWrites>,
    bytes: usize,
    objects_read: usize,
}

#[derive(Default)]
struct EntityWrites {
    removal: Option<Slot>,
    /// Those that have been written since the last erasure, or by it.
    attributes: BTreeMap<Name, AttributeWrites>,
    /// The removals and the markers of its erasures, and the first values before each.
    erasures: Vec<Slot>,
    erased_values: Vec<Slot>,
    bytes: usize,
}

struct AttributeWrites {
    first_value: Option<Slot>,
    last: Slot,
    /// Only once a write has had a mark.
    contest: Option<Box<Contest>>,
}

struct Contest {
    /// The last write that could not lose.
    last_certain: Option<Slot>,
    winner: Slot,
    mark: Option<Mark>,
}

impl Survivors {
    pub(super) fn are_complete(&self) -> bool {
        self.is_complete
    }

    /// Reads one object's part of the present range. After an error it can be called again.
    pub(super) fn step(
        &mut self,
        blobs: &dyn BlobStore,
        objects: &[Arc<ObjectMeta>],
        memory: usize,
    ) -> Result<()> {
        if let Some(object) = objects.get(self.range.objects_read) {
            return self.range.read(blobs, object, memory);
        }
        let KeyRange { end, entities, .. } = std::mem::take(&mut self.range);
        for EntityWrites { removal, attributes, erasures, erased_values, .. } in
            entities.into_values()
        {
            removal.into_iter().chain(erasures).for_each(|slot| self.kept.insert(slot));
            erased_values.into_iter().for_each(|slot| self.blanked.insert(slot));
            for AttributeWrites { first_value, last, contest } in attributes.into_values() {
                first_value.into_iter().for_each(|slot| self.blanked.insert(slot));
                let earlier = contest.map(|it| [it.last_certain, Some(it.winner)]);
                let needed = earlier.into_iter().flatten().flatten().chain([last]);
                needed.filter(|slot| removal < Some(*slot)).for_each(|slot| self.kept.insert(slot));
            }
        }
        (self.is_complete, self.range.first) = (end.is_none(), end.unwrap_or_default());
        Ok(())
    }

    /// What is left of as many of the first objects as will make one new one, and how many that is.
    pub(super) fn gather(
        &self,
        blobs: &dyn BlobStore,
        objects: &[Arc<ObjectMeta>],
        memory: usize,
    ) -> Result<(WriteBuffer, usize)> {
        let (mut writes, mut bytes, mut count) = (WriteBuffer::default(), 0, 0);
        while bytes < memory / 2
            && let Some(object) =
                objects.get(count).filter(|it| it.is_imported() == objects[0].is_imported())
        {
            self.scan(blobs, object, |row| bytes += writes.push(row))?;
            count += 1;
        }
        Ok((writes, count))
    }

    /// Visits what is left of each of an object's rows, if anything is.
    fn scan(
        &self,
        blobs: &dyn BlobStore,
        object: &ObjectMeta,
        mut visit: impl FnMut(ArchiveRow<'_>),
    ) -> Result<()> {
        for (nth, (group, bytes)) in object.read_groups(blobs)?.into_iter().enumerate() {
            let mut slots = slots(object, nth);
            object.scan((&group, bytes), "", None, |row| {
                let removed = slots.next().is_some_and(|slot| self.kept.contains(slot));
                let changes = row.changes.iter().zip(&mut slots).filter_map(|(change, slot)| {
                    let blank = || self.blanked.contains(slot).then_some((change.0, Some(BLANK)));
                    self.kept.contains(slot).then_some(*change).or_else(blank)
                });
                let changes = &Vec::from_iter(changes);
                if removed || !changes.is_empty() {
                    visit(ArchiveRow { provenance: None, removed, changes, ..row });
                }
            })?;
        }
        Ok(())
    }
}

fn slots(object: &ObjectMeta, nth_group: usize) -> impl Iterator<Item = Slot> + use<> {
    std::iter::repeat(object.groups.start.plus(nth_group)).zip(0..)
}

impl KeyRange {
    fn read(&mut self, blobs: &dyn BlobStore, object: &ObjectMeta, memory: usize) -> Result<()> {
        let (groups, mut reader) = (object.directory(blobs)?, ReadAhead::default());
        let later = groups.partition_point(|group| group.first_entity < self.first);
        for (nth, group) in groups.iter().enumerate().skip(later.saturating_sub(1)) {
            if self.ends_by(&group.first_entity) {
                break;
            }
            let bytes =
                reader.read(blobs, (&object.file, group.range()), blobs.sequential_bytes())?;
            let mut slots = slots(object, nth);
            object.scan((group, bytes), "", None, |row| {
                if *row.entity < *self.first || self.ends_by(row.entity) {
                    slots.nth(row.changes.len());
                } else {
                    self.add(row, &mut slots);
                    self.narrow(memory);
                }
            })?;
        }
        self.objects_read += 1;
        Ok(())
    }

    fn ends_by(&self, entity: &str) -> bool {
        self.end.as_ref().is_some_and(|end| **end <= *entity)
    }

    fn add(&mut self, row: ArchiveRow<'_>, slots: &mut impl Iterator<Item = Slot>) {
        let entity = self.entities.entry(row.entity.into()).or_default();
        self.bytes -= entity.bytes;
        entity.bytes = entity.bytes.max(ENTITY_BYTES + row.entity.len());
        entity.removal = slots.next().filter(|_| row.removed).or(entity.removal);
        let is_erasure = row.is_erasure() && !Bug::DropOldMarkers.is_planted();
        if is_erasure {
            let erased = std::mem::take(&mut entity.attributes).into_values();
            entity.erased_values.extend(erased.filter_map(|it| it.first_value));
            entity.erasures.extend(entity.removal);
        }
        for (&(name, value), last) in row.changes.iter().zip(slots) {
            entity.erasures.extend((is_erasure && name == erasure::MARKER).then_some(last));
            let writes = entity.attributes.entry(name.into()).or_insert_with(|| {
                entity.bytes += ATTRIBUTE_BYTES + name.len();
                AttributeWrites { first_value: None, last, contest: None }
            });
            if writes.contest.is_none() && row.precedence.mark().is_some() {
                entity.bytes += size_of::<Contest>();
                let last_certain = Some(writes.last).filter(|earlier| *earlier != last);
                writes.contest = Some(Contest { last_certain, winner: last, mark: None }.into());
            }
            if let Some(contest) = &mut writes.contest {
                if entity.removal > Some(contest.winner) || row.precedence.replaces(contest.mark) {
                    (contest.winner, contest.mark) = (last, row.precedence.mark());
                }
                if !row.precedence.may_lose() {
                    contest.last_certain = Some(last);
                }
            }
            (writes.first_value, writes.last) =
                (writes.first_value.or(value.and(Some(last))), last);
        }
        self.bytes += entity.bytes;
    }

    fn narrow(&mut self, memory: usize) {
        while self.bytes > memory && self.entities.len() > 1 {
            let (last, entity) = self.entities.pop_last().expect("it has several");
            (self.end, self.bytes) = (Some(last), self.bytes - entity.bytes);
        }
    }
}
