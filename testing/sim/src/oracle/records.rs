//! Every final record of every tape, kept for the whole run however soon the disks trim it.
//!
//! A record is final once a replica of its group calls it committed, or, on a tape that no group
//! decides, once anyone writes it. From then on, whoever has a record at that index has that one.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use meridian_model::{Epoch, Index, Peer, Region, Stripe};
use meridian_protocol::disk::{DiskChange, TapeId};
use meridian_protocol::records::{self, Batch};
use serde::de::DeserializeOwned;

/// Names a tape in the whole cluster: each stripe has its own batches and commit batches.
pub(super) type GlobalTapeId = (TapeId, Option<Stripe>);

pub(super) fn global_tape_id(holder: Peer, tape: TapeId) -> GlobalTapeId {
    match holder {
        Peer::Stripe { stripe, .. } => (tape, Some(stripe)),
        _ => (tape, None),
    }
}

/// Whether `holder` is in the Raft group that decides this tape, and so may hold uncommitted records.
pub(crate) fn decides(holder: Peer, tape: TapeId) -> bool {
    match tape {
        TapeId::Batches(origin) | TapeId::Blocks(origin) => origin.region == holder.region(),
        TapeId::Folds => true,
        TapeId::VerdictBatches | TapeId::CommitBatches | TapeId::Feed => false,
    }
}

#[derive(Debug, Default)]
struct RecordSlot {
    decided: Option<Bytes>,
    /// Everything that has ever been durable at this index, and where.
    synced: Vec<(Peer, Bytes)>,
}

#[derive(Debug, Default)]
pub(super) struct FinalRecords {
    tapes: BTreeMap<GlobalTapeId, Vec<RecordSlot>>,
    /// For each tape of a rebuilt region, the last record that belongs to the previous epoch.
    inherited: BTreeMap<GlobalTapeId, Index>,
}

impl FinalRecords {
    pub(super) fn inherit(&mut self, tape_id: GlobalTapeId, through: Index) {
        self.inherited.insert(tape_id, through);
    }

    /// Whether this record lies past the end of a log that has been closed.
    pub(super) fn is_lost(&self, (tape, stripe): GlobalTapeId, index: Index) -> bool {
        let next = (tape.in_epoch(Epoch(tape.epoch().0 + 1)), stripe);
        self.inherited.get(&next).is_some_and(|last| index > *last)
    }

    /// Returns whether this is the first report of the record.
    pub(super) fn decided(&mut self, holder: Peer, tape: TapeId, at: Index, data: &Bytes) -> bool {
        let slot = self.slot(global_tape_id(holder, tape), at);
        let Some(decided) = &slot.decided else {
            slot.decided = Some(data.clone());
            return true;
        };
        assert!(decided == data, "one order: {holder} has another record {at} of {tape:?}");
        false
    }

    pub(super) fn final_at(&self, tape_id: GlobalTapeId, at: Index) -> Option<&Bytes> {
        self.tapes.get(&self.first_in(tape_id, at))?.get(at.0 as usize)?.decided.as_ref()
    }

    /// These records are gone from every disk, so others may take their numbers.
    pub(super) fn forget_after(&mut self, tape_id: GlobalTapeId, last: Index) {
        let slots = self.tapes.entry(tape_id).or_default().iter_mut();
        slots.skip(last.next().0 as usize).for_each(|slot| slot.decided = None);
    }

    pub(super) fn has_another(&mut self, tape_id: GlobalTapeId, at: Index, data: &Bytes) -> bool {
        self.slot(tape_id, at).decided.as_ref().is_some_and(|decided| decided != data)
    }

    pub(super) fn synced(&mut self, holder: Peer, change: &DiskChange) {
        if let DiskChange::Append { tape, first, records } = change
            && !matches!(tape, TapeId::VerdictBatches | TapeId::CommitBatches)
        {
            for (index, record) in (first.0..).map(Index).zip(records) {
                let slot = self.slot(global_tape_id(holder, *tape), index);
                slot.synced.push((holder, record.data.clone()));
            }
        }
    }

    /// The final record at `index`. One that Raft added for itself reads as the default.
    pub(super) fn get<T: DeserializeOwned + Default>(
        &self,
        tape_id: GlobalTapeId,
        index: Index,
    ) -> Option<T> {
        let data = self.final_at(tape_id, index)?;
        Some(match tape_id {
            (TapeId::Batches(_), _) => records::read(&Batch::unpack(data)),
            _ => records::read(data),
        })
    }

    /// The replicas on which the final record at `index` has been durable.
    pub(super) fn holders(&self, tape_id: GlobalTapeId, index: Index) -> BTreeSet<Peer> {
        let slot = &self.tapes[&self.first_in(tape_id, index)][index.0 as usize];
        let copies = slot.synced.iter().filter(|(_, data)| Some(data) == slot.decided.as_ref());
        copies.map(|(holder, _)| *holder).collect()
    }

    pub(super) fn regions(&self, tape_id: GlobalTapeId, index: Index) -> BTreeSet<Region> {
        self.holders(tape_id, index).into_iter().map(Peer::region).collect()
    }

    /// The tape on which this record was first written.
    fn first_in(&self, mut tape_id: GlobalTapeId, index: Index) -> GlobalTapeId {
        while self.inherited.get(&tape_id).is_some_and(|last| index <= *last) {
            tape_id.0 = tape_id.0.in_epoch(Epoch(tape_id.0.epoch().0 - 1));
        }
        tape_id
    }

    fn slot(&mut self, tape_id: GlobalTapeId, index: Index) -> &mut RecordSlot {
        let slots = self.tapes.entry(self.first_in(tape_id, index)).or_default();
        slots.resize_with(slots.len().max(index.0 as usize + 1), RecordSlot::default);
        &mut slots[index.0 as usize]
    }
}
