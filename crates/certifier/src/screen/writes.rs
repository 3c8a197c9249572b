//! The plain writes that a screen remembers, left in their batches and chained by entity.
//!
//! Adding a write hashes its key and moves one chain's head. Its changes are not looked at. The
//! hash is seeded at random, so callers cannot flood one chain; it affects only how long a search
//! takes.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::quality::RandomState;
use meridian_model::Position;
use meridian_protocol::{UnpackedBatch, WriteSlice};

/// A screen numbers its writes from 1. A number may refer to a write that has been forgotten.
pub(super) type Number = u64;

/// Nearly every search goes back a fraction of a second, in which fewer writes than this arrive.
const CHAINS: usize = 1 << 15;

/// The first `writes` writes of a batch, at consecutive positions.
#[derive(Debug)]
pub struct PlacedBatch {
    pub first: Position,
    pub writes: usize,
    pub batch: Arc<UnpackedBatch>,
}

#[derive(Clone, Copy, Debug)]
struct Link {
    /// How far back the next older write in the same chain is; 0 if none is held.
    back: u32,
    /// Its low bits choose the chain, and the others rule out nearly all the chain's other entities.
    hash: u32,
}

impl Link {
    fn previous(self, own: Number) -> Number {
        if self.back == 0 { 0 } else { own - Number::from(self.back) }
    }
}

#[derive(Debug)]
pub(super) struct PlainWrites {
    /// Each with the number of its first write. None is empty.
    batches: VecDeque<(Number, PlacedBatch)>,
    /// One for each write after `forgotten`.
    links: VecDeque<Link>,
    forgotten: Number,
    heads: Box<[Number]>,
    hasher: RandomState,
    /// Tests clear some, so that hashes collide.
    pub(super) hash_bits: u32,
}

impl Default for PlainWrites {
    fn default() -> Self {
        let (batches, links, hasher) = Default::default();
        let heads = vec![0; CHAINS].into();
        Self { batches, links, forgotten: 0, heads, hasher, hash_bits: u32::MAX }
    }
}

impl PlainWrites {
    pub(super) fn forgotten(&self) -> Number {
        self.forgotten
    }

    pub(super) fn last(&self) -> Number {
        self.forgotten + self.links.len() as u64
    }

    pub(super) fn last_position(&self) -> Option<Position> {
        self.batches.back().map(|(_, last)| last.first + (last.writes as u64 - 1))
    }

    pub(super) fn push(&mut self, placed: PlacedBatch) {
        assert!(self.last_position() < Some(placed.first), "writes are remembered in order");
        assert!(placed.writes > 0, "an empty batch has no position");
        let first = self.last() + 1;
        for (number, nth) in (first..).zip(0..placed.writes) {
            let hash = self.hash(placed.batch.write(nth).entity);
            let previous = std::mem::replace(&mut self.heads[self.chain(hash)], number);
            let back = if previous > self.forgotten { number - previous } else { 0 };
            let back = back.try_into().expect("a window's weight bounds its writes");
            self.links.push_back(Link { back, hash });
        }
        self.batches.push_back((first, placed));
    }

    /// Undoes the batches from position `first` on.
    pub(super) fn roll_back(&mut self, first: Position) {
        while let Some((start, _)) = self.batches.pop_back_if(|(_, it)| it.first >= first) {
            for number in (start..=self.last()).rev() {
                let link = self.links.pop_back().expect("each write has a link");
                self.heads[self.chain(link.hash)] = link.previous(number);
            }
        }
        assert!(self.last_position() < Some(first), "a fold begins with a batch");
    }

    /// Drops the batches that have no later write.
    pub(super) fn forget_through(&mut self, position: Position) {
        let is_old = |it: &PlacedBatch| it.first + (it.writes as u64 - 1) <= position;
        while let Some((_, oldest)) = self.batches.pop_front_if(|(_, it)| is_old(it)) {
            self.links.drain(..oldest.writes);
            self.forgotten += oldest.writes as u64;
        }
        self.links.shrink_to(4 * self.links.len().next_power_of_two());
    }

    /// The last write that is forgotten, or at or before `position`.
    pub(super) fn last_through(&self, position: Position) -> Number {
        let begun = self.batches.partition_point(|(_, it)| it.first <= position);
        begun.checked_sub(1).map_or(self.forgotten, |nth| {
            let (start, placed) = &self.batches[nth];
            start + position.distance_from(placed.first).min(placed.writes as u64 - 1)
        })
    }

    /// Panics unless the write is held.
    pub(super) fn get(&self, number: Number) -> (Position, WriteSlice<'_>) {
        assert!(number > self.forgotten, "a search stays within what is remembered");
        let begun = self.batches.partition_point(|(start, _)| *start <= number);
        let (start, placed) = &self.batches[begun - 1];
        (placed.first + (number - start), placed.batch.write((number - start) as usize))
    }

    /// The entity's writes after one, newest first.
    pub(super) fn of(&self, entity: &[u8], after: Number) -> impl Iterator<Item = Number> {
        let (hash, after) = (self.hash(entity), after.max(self.forgotten));
        let follow = move |number: Number| {
            #[cfg(test)]
            super::tests::count_step();
            (number > after).then(|| (number, self.links[(number - self.forgotten - 1) as usize]))
        };
        let newest = follow(self.heads[self.chain(hash)]);
        std::iter::successors(newest, move |(own, link)| follow(link.previous(*own)))
            .filter(move |(number, link)| link.hash == hash && self.get(*number).1.entity == entity)
            .map(|(number, _)| number)
    }

    /// Of a key or a name.
    pub(super) fn hash(&self, text: &[u8]) -> u32 {
        self.hasher.hash_one(text) as u32 & self.hash_bits
    }

    fn chain(&self, hash: u32) -> usize {
        hash as usize & (self.heads.len() - 1)
    }
}
