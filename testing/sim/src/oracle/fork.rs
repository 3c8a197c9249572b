//! What a region may do once all its disks are old copies and it is cut off, and nothing more: commit
//! other records under old numbers, and give regional acks that will be lost.
//!
//! Those records never count as final. So if one is copied, folded, certified or fed to a store,
//! the usual checks fail.

use std::collections::BTreeSet;

use bytes::Bytes;
use meridian_model::{Index, Origin, Peer, Region};
use meridian_protocol::disk::TapeId;

use super::records::{self, GlobalTapeId};
use super::{OperationId, Oracle};

#[derive(Debug, Default)]
pub(super) struct Forks {
    /// Those that may fork.
    pub(super) logs: BTreeSet<Origin>,
    /// Those that have.
    tapes: BTreeSet<GlobalTapeId>,
    /// The writes that were given a regional ack meanwhile.
    pub(super) doomed: BTreeSet<OperationId>,
}

impl Oracle {
    pub(crate) fn allow_fork(&mut self, region: Region) {
        self.forks.logs.insert(self.log.origin(region));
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
