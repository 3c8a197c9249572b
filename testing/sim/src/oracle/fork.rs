//! What a region may do once all its disks are old copies and it is cut off, and nothing more: commit
//! other records under old numbers, give regional acks that will be lost, and refuse the bookmarks of
//! blocks that it has forgotten.
//!
//! Those records never count as final. So if one is copied, folded, certified or fed to a store,
//! the usual checks fail.

use std::collections::BTreeSet;

use bytes::Bytes;
use meridian_model::{Index, Origin, Peer, Region, SealedBlock};
use meridian_protocol::disk::{RecoveredDisk, TapeId};
use meridian_protocol::records::Block;

use super::records::{self, GlobalTapeId};
use super::{OpenCall, Oracle};

#[derive(Debug, Default)]
pub(super) struct Forks {
    /// Those that may fork.
    pub(super) logs: BTreeSet<Origin>,
    /// Those that have.
    tapes: BTreeSet<GlobalTapeId>,
    /// The blocks that their hubs no longer had.
    forgotten: BTreeSet<SealedBlock>,
}

impl Oracle {
    pub(crate) fn allow_fork(&mut self, region: Region, disks: &[(Peer, RecoveredDisk)]) {
        let log = self.log.origin(region);
        self.forks.logs.insert(log);
        let blocks = (TapeId::Blocks(log), None);
        let forgotten = (self.last_left(blocks, disks).next().0..).map(Index).map_while(|at| {
            let Block { sealer, .. } = self.records.get(blocks, at)?;
            Some(SealedBlock { origin: log, number: at.into(), sealer })
        });
        self.forks.forgotten.extend(Vec::from_iter(forgotten));
    }

    /// Whether this block was sealed on a fork, under a number that the log has given to another.
    pub(super) fn is_of_a_fork(&self, block: SealedBlock) -> bool {
        let tape_id = (TapeId::Blocks(block.origin), None);
        let first = || self.records.get::<Block>(tape_id, block.number.into());
        self.forks.logs.contains(&block.origin)
            && first().is_some_and(|first| first.sealer != block.sealer)
    }

    /// Whether a forked region would be right to call the bookmark lost, going by its own branch. Once it
    /// has been rebuilt, it has no such excuse.
    pub(super) fn is_lost_on_a_fork(&self, open: &OpenCall) -> bool {
        let at = Origin { region: open.region, epoch: open.epoch };
        let mut blocks = open.bookmark.iter().flat_map(|bookmark| &bookmark.unmerged);
        blocks.any(|block| block.origin == at && self.forks.forgotten.contains(block))
    }

    pub(crate) fn has_forked(&self) -> bool {
        !self.forks.tapes.is_empty()
    }

    pub(super) fn is_on_a_fork(
        &mut self,
        holder: Peer,
        tape: TapeId,
        at: Index,
        data: &Bytes,
    ) -> bool {
        let (TapeId::Batches(log) | TapeId::Blocks(log)) = tape else { return false };
        let tape_id = records::global_tape_id(holder, tape);
        if self.forks.logs.contains(&log) && self.records.has_another(tape_id, at, data) {
            self.forks.tapes.insert(tape_id);
        }
        self.forks.tapes.contains(&tape_id)
    }
}
