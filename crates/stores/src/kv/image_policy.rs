//! Decides which writes are stored as images, so that no read has to merge a long chain of deltas.
//!
//! It is a heuristic, in fixed memory, and is not saved: any choice gives the same answers.

use meridian_model::Position;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// An entity that keeps its slot gets an image after this many writes.
const DELTAS: u16 = 32;

/// Any other write gets an image at random, which bounds the chains of entities that lose their
/// slots.
const ONE_IN: u64 = 128;

/// A large image is rewritten less often: after one write for each this many of its bytes.
const BYTES_PER_DELTA: usize = 64;

/// A large write counts once more for each this many of its bytes, which bounds the deltas' size.
const BYTES_PER_WRITE: usize = 256;

#[derive(Clone, Copy, Default)]
struct DeltaCounter {
    tag: u16,
    /// Writes until the next image.
    left: u16,
}

pub(super) struct ImagePolicy {
    slots: Vec<DeltaCounter>,
    seed: u64,
}

impl ImagePolicy {
    pub(super) fn within(bytes: usize, seed: u64) -> Self {
        let slots = (bytes / size_of::<DeltaCounter>()).max(1);
        Self { slots: vec![DeltaCounter::default(); slots], seed }
    }

    pub(super) fn prefetch<'a>(&self, entities: impl Iterator<Item = &'a str>) {
        let indexes: smallvec::SmallVec<[usize; 64]> =
            entities.map(|it| self.locate(it).0).collect();
        std::hint::black_box(indexes.iter().fold(0, |sum, at| sum ^ self.slots[*at].tag));
    }

    /// Counts a write of this size, and returns whether it should be an image.
    pub(super) fn wants_image(&mut self, entity: &str, position: Position, bytes: usize) -> bool {
        let writes = u16::try_from(1 + bytes / BYTES_PER_WRITE).unwrap_or(u16::MAX);
        let (seed, (slot, tag)) = (self.seed, self.slot(entity));
        if slot.tag != tag {
            *slot = DeltaCounter { tag, left: DELTAS };
            return xxh3_64_with_seed(&position.0.to_le_bytes(), seed) % ONE_IN < writes.into();
        }
        slot.left = slot.left.saturating_sub(writes);
        slot.left == 0
    }

    pub(super) fn record_image(&mut self, entity: &str, bytes: usize) {
        let earned = u16::try_from(bytes / BYTES_PER_DELTA).unwrap_or(u16::MAX);
        self.slot(entity).0.left = earned.max(DELTAS);
    }

    /// The entity's slot, and its tag.
    fn slot(&mut self, entity: &str) -> (&mut DeltaCounter, u16) {
        let (at, tag) = self.locate(entity);
        (&mut self.slots[at], tag)
    }

    fn locate(&self, entity: &str) -> (usize, u16) {
        // Seeded, to be independent of the hash that chose the shard.
        let hash = xxh3_64_with_seed(entity.as_bytes(), 1);
        (hash as usize % self.slots.len(), (hash >> 48) as u16)
    }
}
