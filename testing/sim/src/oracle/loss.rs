//! What may be lost with a destroyed region, and nothing more: the writes in its log that were not
//! folded when that log was closed. A region that is restored from snapshots may lose
//! only the records of its own log that are then on no disk at all. A bookmark that covers one must be refused.

use meridian_model::{BlockId, Bookmark, Index, Origin, Peer, Region, SealedBlock, Stripe};
use meridian_protocol::disk::{RecoveredDisk, TapeId};
use meridian_protocol::records::Block;
use meridian_replication::Tape;

use super::records::GlobalTapeId;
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
        let is_excused = self.is_off || self.lost_tails.contains(&(hub, last));
        assert!(is_final || is_excused, "{hub} holds {last:?}, which its region has yet to seal");
    }

    /// Whatever is left of the region's log on these disks is still final. The rest never happened.
    pub(crate) fn restored(&mut self, region: Region, disks: &[(Peer, RecoveredDisk)]) {
        self.blocks_restored(region, disks);
        let origin = self.log.origin(region);
        for stripe in self.cluster().stripes() {
            let batches = (TapeId::Batches(origin), Some(stripe));
            let left = self.last_left(batches, disks);
            let folded = self.log.length(region, stripe).batches;
            assert!(left >= folded.into(), "the last copy is gone: {batches:?}");
            self.records.forget_after(batches, left);
            self.forget_writes(region, stripe, left);
        }
    }

    /// The same, for its blocks alone.
    pub(crate) fn blocks_restored(&mut self, region: Region, disks: &[(Peer, RecoveredDisk)]) {
        let origin = self.log.origin(region);
        let blocks = (TapeId::Blocks(origin), None);
        let left = self.last_left(blocks, disks);
        assert!(left >= self.log.blocks(region).into(), "the last copy is gone: {blocks:?}");
        for at in (left.next().0..).map(Index) {
            let Some(Block { sealer, .. }) = self.records.get(blocks, at) else { break };
            self.lost_blocks.insert(SealedBlock { origin, number: at.into(), sealer });
        }
        self.records.forget_after(blocks, left);
        self.sealed.retain(|(home, _), _| *home != region);
        for block in (1..=left.0).filter_map(|at| self.records.get::<Block>(blocks, Index(at))) {
            self.sealed.extend(block.growth.iter().map(|it| ((region, it.stripe), it.to.batches)));
        }
    }

    #[cfg(test)]
    pub(crate) fn expect_lost_tails(&mut self, region: Region, disks: &[(Peer, RecoveredDisk)]) {
        let origin = self.log.origin(region);
        for (hub, disk) in disks.iter().filter(|it| matches!(it.0, Peer::Hub { .. })) {
            let number = Tape::open(TapeId::Blocks(origin), disk, 0).head().into();
            self.lost_tails.insert((*hub, BlockId { origin, number }));
        }
    }

    #[cfg(test)]
    pub(crate) fn assert_no_lost_tails(&self, region: Region, disks: &[(Peer, RecoveredDisk)]) {
        let origin = self.log.origin(region);
        for (holder, disk) in disks.iter().filter(|it| it.0.region() != region) {
            for id in [TapeId::Blocks(origin), TapeId::Batches(origin)] {
                let (tape, id) = (Tape::open(id, disk, 0), records::global_tape_id(*holder, id));
                for at in (tape.base().next().0..=tape.head().0).map(Index) {
                    let is_final =
                        self.records.final_at(id, at) == tape.committed().get(at).as_ref();
                    assert!(is_final, "{holder} has kept a lost record {at} of {id:?}");
                }
            }
        }
    }

    /// The last final record of a tape that any of these disks has.
    pub(super) fn last_left(
        &self,
        tape_id: GlobalTapeId,
        disks: &[(Peer, RecoveredDisk)],
    ) -> Index {
        let holders = disks.iter().filter(|it| records::global_tape_id(it.0, tape_id.0) == tape_id);
        let last_on = |(_, disk): &(Peer, RecoveredDisk)| {
            let tape = Tape::open(tape_id.0, disk, 0);
            let is_final = |at: &Index| {
                let record = tape.committed().get(*at);
                record.is_some_and(|data| self.records.final_at(tape_id, *at) == Some(&data))
            };
            let held = (tape.base().next().0..=tape.head().0).rev().map(Index);
            { held }.find(is_final).unwrap_or(tape.base())
        };
        holders.map(last_on).max().unwrap_or_default()
    }

    /// A write whose block is gone has lost its ack, though its batch may be left and sealed again.
    fn forget_writes(&mut self, region: Region, stripe: Stripe, left: Index) {
        let sealed = self.sealed.get(&(region, stripe)).copied().unwrap_or_default();
        let is_after = |last: Index, (home, on, batch): (Region, Stripe, _)| {
            (home, on) == (region, stripe) && Index::from(batch) > last
        };
        for ack in &mut self.regional_acks[region.index()] {
            let last = left.min(sealed.into());
            ack.take_if(|op| self.operations[op].batch.is_some_and(|it| is_after(last, it)));
        }
        for (op, operation) in &mut self.operations {
            if operation.batch.take_if(|batch| is_after(left, *batch)).is_some() {
                self.lost_writes.insert((region, stripe, op.clone()));
            }
        }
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
        let is_lost = |block: &SealedBlock| {
            self.records.is_lost((TapeId::Blocks(block.origin), None), block.number.into())
                || self.lost_blocks.contains(block)
                || self.is_of_a_fork(*block)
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
        for (op, operation) in &mut self.operations {
            // A resend may now run it. But its stripe knows its id until it hears of this.
            let lost = operation.batch.take_if(|(home, stripe, batch)| {
                *home == region && *batch > self.log.length(region, *stripe).batches
            });
            self.lost_writes.extend(lost.map(|(_, stripe, _)| (region, stripe, op.clone())));
        }
        for ack in &mut self.regional_acks[region.index()] {
            if let Some(op) = ack.take_if(|op| self.operations[op].batch.is_none()) {
                let excused = self.destroyed.contains(&last.origin);
                assert!(excused, "not durable: closing {last:?} lost {op:?} for no good reason");
            }
        }
    }
}
