//! What may be lost with a destroyed region, and nothing more: the writes in its log that were not
//! folded when that log was closed. A bookmark that covers one must be refused.

use meridian_model::{BlockId, Bookmark, Origin, Peer, Region};
use meridian_protocol::disk::{RecoveredDisk, TapeId};
use meridian_replication::Tape;

use super::{Oracle, records};

impl Oracle {
    /// Every disk of the region is gone, so all that is folded of its log must be on the others.
    pub(crate) fn destroyed(&mut self, region: Region, others: &[(Peer, RecoveredDisk)]) {
        let log = self.log.origin(region);
        self.destroyed.insert(log);
        let blocks = ((TapeId::Blocks(log), None), self.log.blocks(region).into());
        let batches = |stripe| {
            ((TapeId::Batches(log), Some(stripe)), self.log.length(region, stripe).batches.into())
        };
        for (tape_id @ (tape, _), folded) in self.cluster().stripes().map(batches).chain([blocks]) {
            let copies = others
                .iter()
                .filter(|(holder, _)| records::global_tape_id(*holder, tape) == tape_id);
            let left = copies.map(|(_, disk)| Tape::open(tape, disk, 0).head()).max();
            assert!(
                left >= Some(folded),
                "the last copy is gone: {tape_id:?} is folded through {folded}, and left through {left:?}"
            );
        }
    }

    /// A hub's copy of another region's log ends here. In a new epoch, it must have no more of the
    /// old one than was folded: it would vote for the new blocks that take those numbers.
    pub(crate) fn holds_copy(&self, hub: Peer, last: BlockId) {
        let tape_id = (TapeId::Blocks(last.origin), None);
        let is_final =
            last.number.0 == 0 || self.records.final_at(tape_id, last.number.into()).is_some();
        assert!(is_final, "{hub} holds {last:?}, which its region has yet to seal");
    }

    pub(crate) fn is_open(&self, log: Origin) -> bool {
        log == self.log.origin(log.region)
    }

    pub(crate) fn is_yet_to_open(&self, log: Origin) -> bool {
        log > self.log.origin(log.region)
    }

    /// How many regional acks have been lost.
    pub(crate) fn lost_acks(&self) -> usize {
        self.regional_acks.iter().flatten().filter(|ack| ack.is_none()).count()
    }

    pub(crate) fn covers_a_loss(&self, bookmark: Option<&Bookmark>) -> bool {
        let is_lost = |block: &BlockId| {
            self.records.is_lost((TapeId::Blocks(block.origin), None), block.number.into())
        };
        bookmark.is_some_and(|bookmark| bookmark.unmerged.iter().any(is_lost))
    }

    pub(super) fn closed(&mut self, last: BlockId) {
        let next @ Origin { region, .. } = last.origin.next();
        self.records.inherit((TapeId::Blocks(next), None), last.number.into());
        for stripe in self.cluster().stripes() {
            let folded = self.log.length(region, stripe).batches;
            self.records.inherit((TapeId::Batches(next), Some(stripe)), folded.into());
            self.sealed.insert((region, stripe), folded);
        }
        for operation in self.operations.values_mut() {
            // A resend may now run it.
            operation.batch.take_if(|(home, stripe, batch)| {
                *home == region && *batch > self.log.length(region, *stripe).batches
            });
        }
        for ack in &mut self.regional_acks[region.index()] {
            if let Some(op) = ack.take_if(|op| self.operations[op].batch.is_none()) {
                let excused = self.destroyed.contains(&last.origin);
                assert!(excused, "not durable: closing {last:?} lost {op:?} for no good reason");
            }
        }
    }
}
