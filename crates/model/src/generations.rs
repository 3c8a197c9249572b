//! Tells a block from another that has the same number.
//!
//! A region that comes back from snapshots loses its last blocks, and uses their numbers again. It
//! cannot know whether it has. So a sequencer that may have restarted whole begins a **generation**,
//! under a number drawn at random, and every block and every regional ack names its own. Whoever
//! holds the log then knows where each generation ended, and so which acks were lost.

use serde::{Deserialize, Serialize};

use crate::{BlockId, BlockNumber, Origin};

/// How many of each regional log go with every fold. Earlier ones are *retired*, to the
/// [history](crate::LogHistory).
const REMEMBERED: usize = 16;

/// A block that its region has committed.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SealedBlock {
    pub origin: Origin,
    pub number: BlockNumber,
    pub sealer: Sealer,
}

/// Which leader proposed a block.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Sealer {
    pub generation: u32,
    /// A snapshot may hold a deposed leader's blocks, which its successor went on to replace.
    pub term: u64,
}

impl SealedBlock {
    pub fn id(self) -> BlockId {
        BlockId { origin: self.origin, number: self.number }
    }

    pub fn shares_generation(self, other: Self) -> bool {
        (self.origin, self.sealer.generation) == (other.origin, other.sealer.generation)
    }

    /// Whether a log that has this block has `other` too, in the same generation.
    pub fn covers(self, other: Self) -> bool {
        self.shares_generation(other)
            && other.number <= self.number
            && other.sealer.term <= self.sealer.term
    }

    /// The least that covers both, which must share a generation. Number and term each rise by
    /// itself, or a deposed leader's block could hide its successor's lost one.
    #[must_use]
    pub fn join(self, other: Self) -> Self {
        let (number, sealer) = (self.number.max(other.number), self.sealer.max(other.sealer));
        Self { number, sealer, ..self }
    }

    /// Makes a list that has one block for each generation cover this one too.
    pub fn add_to(self, blocks: &mut Vec<Self>) {
        match blocks.iter_mut().find(|known| known.shares_generation(self)) {
            Some(known) => *known = known.join(self),
            None => blocks.push(self),
        }
    }
}

/// The last block so far of each generation of some regional logs, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generations(Vec<SealedBlock>);

impl Generations {
    /// Notes the next block of a log. Returns the last of a generation that this retires.
    pub fn push(&mut self, block: SealedBlock) -> Option<SealedBlock> {
        match self.0.iter_mut().rfind(|last| last.origin == block.origin) {
            Some(last) if last.shares_generation(block) => {
                *last = block;
                None
            }
            _ => {
                self.0.push(block);
                let own = (0..self.0.len()).rev().filter(|at| self.0[*at].origin == block.origin);
                { own }.nth(REMEMBERED).map(|oldest| self.0.remove(oldest))
            }
        }
    }

    pub fn last(&self, log: Origin) -> Option<SealedBlock> {
        self.0.iter().rfind(|last| last.origin == log).copied()
    }

    pub fn contains(&self, block: SealedBlock) -> bool {
        self.0.iter().any(|last| last.covers(block))
    }

    /// Whether the block's generation has ended without it.
    pub fn ends_before(&self, block: SealedBlock) -> bool {
        self.0.iter().any(|last| last.shares_generation(block) && !last.covers(block))
            && self.last(block.origin).is_some_and(|last| !last.shares_generation(block))
    }

    /// Whether the log will never hold the block, unless that is retired. Its whole generation may have been lost, and then
    /// that shows only once another has its number.
    pub fn has_lost(&self, block: SealedBlock) -> bool {
        let has_passed =
            |last: SealedBlock| !last.shares_generation(block) && last.number >= block.number;
        self.ends_before(block)
            || (!self.contains(block) && self.last(block.origin).is_some_and(has_passed))
    }

    /// These, with every block that a log's last generation has yet to have.
    pub fn open_ended(mut self) -> Self {
        if let Some(last) = self.0.last_mut() {
            (last.number, last.sealer.term) = (BlockNumber(u64::MAX), u64::MAX);
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn block(generation: u32, term: u64, number: u64) -> SealedBlock {
        let sealer = Sealer { generation, term };
        SealedBlock { number: BlockNumber(number), sealer, ..SealedBlock::default() }
    }

    /// Whether it is held, and whether it is lost.
    fn fate(log: &[SealedBlock], block: SealedBlock) -> (bool, bool) {
        let mut generations = Generations::default();
        log.iter().for_each(|block| _ = generations.push(*block));
        (generations.contains(block), generations.has_lost(block))
    }

    #[test]
    fn a_block_is_held_awaited_or_lost() {
        let (held, awaited, lost) = ((true, false), (false, false), (false, true));
        let log = [block(7, 1, 1), block(7, 1, 5), block(3, 2, 9)];
        assert_eq!(fate(&log[..2], block(7, 1, 6)), awaited);
        assert_eq!(fate(&log[..2], block(3, 2, 9)), awaited);
        assert_eq!(fate(&log, block(7, 1, 4)), held);
        assert_eq!(fate(&log, block(3, 2, 10)), awaited);
        assert_eq!(fate(&log, block(7, 1, 6)), lost);
        assert_eq!(fate(&log, block(7, 1, 100)), lost);
        assert_eq!(fate(&log, block(7, 2, 5)), lost, "the snapshot had a deposed leader's block");
        assert_eq!(fate(&log, block(8, 2, 9)), lost, "all of its generation was lost");
    }

    #[test]
    fn a_deposed_leaders_block_does_not_hide_a_lost_one_in_a_bookmark() {
        let (kept, lost) = (block(7, 1, 5), block(7, 2, 4));
        let mut bookmark = crate::Bookmark::at(crate::ClusterId(1), crate::Position::ZERO);
        [lost, kept].into_iter().for_each(|block| bookmark.cover(block));
        assert_eq!(fate(&[kept, block(3, 2, 9)], bookmark.unmerged[0]), (false, true));
    }

    #[test]
    fn a_generation_that_is_forgotten_is_never_taken_for_held() {
        let log = Vec::from_iter((0..=REMEMBERED as u32).map(|it| block(it, 1, it.into())));
        assert_eq!([0, 1].map(|at| fate(&log, log[at])), [(false, true), (true, false)]);
    }
}
