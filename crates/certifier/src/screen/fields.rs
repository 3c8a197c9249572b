//! One entity's plain writes, indexed by attribute. It is built when a probe asks for that entity.
//!
//! No budget pays for passing over an entity's other attributes, so the index of a busy entity is
//! kept, and each of its writes is indexed only a few times however often it is probed.

use std::ops::Range;

use meridian_model::{Changes, Position, Precedence, RawChange};

use super::writes::{Number, PlainWrites};

/// An index is built with this many fields to a bucket, and built again once it has `MOST`.
const FIELDS_PER_BUCKET: usize = 16;
const MOST_FIELDS_PER_BUCKET: usize = 64;
/// With more, building the index of a flood would miss the CPU cache at every field.
const MOST_BUCKETS: usize = 1 << 14;
/// An index of no more writes and fields than this is cheaper to build again than to keep.
const FEW: usize = 32;

/// One attribute of one write, in the eight bytes that a fold's weight counts for it.
#[derive(Clone, Copy, Debug)]
struct FieldEntry {
    /// An index into [`FieldIndex::writes`].
    write: u32,
    /// More bits of the name's hash, which rule out nearly all the other names in the bucket.
    tag: u8,
    /// Where the attribute starts in its write's changes.
    offset: [u8; 3],
}

#[derive(Debug)]
pub(super) struct FieldIndex {
    /// It has all the entity's writes after `after`, through `through`.
    after: Number,
    through: Number,
    writes: Vec<Number>,
    /// By the hash of the name. Each is in order of write.
    buckets: Vec<Vec<FieldEntry>>,
    fields: usize,
}

impl FieldIndex {
    /// An index of all the entity's writes after one. It extends `old` if it can.
    pub(super) fn of(old: Option<Self>, all: &PlainWrites, entity: &[u8], after: Number) -> Self {
        let mut index = match old {
            None => Self::empty(after),
            // Doubling bounds the work for probes that reach ever further back.
            Some(old) if after < old.after => {
                Self::empty(after.min(old.after.saturating_sub(old.through - old.after)))
            }
            Some(old) => old,
        };
        let mut added = Vec::from_iter(all.of(entity, index.through));
        added.reverse();
        let count = |number: &Number| Changes::split(all.get(*number).1.changes).count();
        index.fields += added.iter().map(count).sum::<usize>();
        let mut indexed = index.writes.len();
        index.writes.append(&mut added);
        index.through = all.last();
        if index.fields.div_ceil(MOST_FIELDS_PER_BUCKET).min(MOST_BUCKETS) > index.buckets.len() {
            let buckets = index.fields.div_ceil(FIELDS_PER_BUCKET).min(MOST_BUCKETS);
            (index.buckets, indexed) = (vec![Vec::new(); buckets], 0);
        }
        let held = index.span(all.forgotten(), all.last());
        (indexed.max(held.start)..held.end).for_each(|nth| index.add_fields(all, nth));
        if held.start == 0 {
            index.after = index.after.max(all.forgotten());
        }
        index
    }

    fn empty(after: Number) -> Self {
        Self { after, through: after, writes: Vec::new(), buckets: Vec::new(), fields: 0 }
    }

    fn add_fields(&mut self, all: &PlainWrites, nth: usize) {
        for RawChange { name, offset, .. } in Changes::split(all.get(self.writes[nth]).1.changes) {
            #[cfg(test)]
            super::tests::count_step();
            assert!(offset < 1 << 24, "a write is no larger than a request");
            let (bucket, tag) = self.locate(all, name).expect("there are buckets for its fields");
            let [low, middle, high, ..] = offset.to_le_bytes();
            let entry = FieldEntry { write: nth as u32, tag, offset: [low, middle, high] };
            self.buckets[bucket].push(entry);
        }
    }

    pub(super) fn is_worth_keeping(&self) -> bool {
        self.writes.len() + self.fields > FEW
    }

    pub(super) fn is_mostly_forgotten(&self, all: &PlainWrites) -> bool {
        self.after.midpoint(self.through) < all.forgotten()
    }

    /// Follows a rollback of `all`. Returns `false` if it has a write that was undone.
    pub(super) fn survives_rollback(&mut self, all: &PlainWrites) -> bool {
        self.through = self.through.min(all.last());
        self.writes.last().is_some_and(|last| *last <= self.through)
    }

    pub(super) fn writes(&self, span: Range<usize>) -> impl DoubleEndedIterator<Item = Number> {
        self.writes[span].iter().copied()
    }

    /// Which of its writes are after one and through another.
    pub(super) fn span(&self, after: Number, through: Number) -> Range<usize> {
        let count = |last| self.writes.partition_point(|number| *number <= last);
        count(after)..count(through.max(after))
    }

    /// The writes to an attribute within a [span](Self::span), newest first.
    pub(super) fn writes_to<'a>(
        &self,
        all: &'a PlainWrites,
        name: &[u8],
        span: &Range<usize>,
    ) -> impl Iterator<Item = (Position, Precedence, RawChange<'a>)> {
        let located = self.locate(all, name).map(|(bucket, tag)| (&self.buckets[bucket][..], tag));
        let (entries, tag) = located.unwrap_or_default();
        let count = |end| entries.partition_point(|entry| (entry.write as usize) < end);
        entries[count(span.start)..count(span.end)].iter().rev().filter_map(move |entry| {
            #[cfg(test)]
            super::tests::count_step();
            let [low, middle, high] = (entry.tag == tag).then_some(entry.offset)?;
            let (position, write) = all.get(self.writes[entry.write as usize]);
            let rest = &write.changes[u32::from_le_bytes([low, middle, high, 0]) as usize..];
            let change = Changes::split(rest).next().expect("an entry is the start of a change");
            (change.name == name).then(|| (position, Precedence::split(write.changes).0, change))
        })
    }

    /// A name's bucket and tag; `None` if the index has no fields.
    fn locate(&self, all: &PlainWrites, name: &[u8]) -> Option<(usize, u8)> {
        let hash = all.hash(name);
        Some(((hash as usize >> u8::BITS).checked_rem(self.buckets.len())?, hash as u8))
    }
}
