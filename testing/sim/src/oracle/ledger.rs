//! Every final record of every tape, kept for the whole run however soon the disks trim it.
//!
//! A record is final once a replica of its group calls it committed, or, on a tape that no group
//! decides, once anyone writes it. From then on, whoever has a record at that index has that one.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use meridian_model::{Epoch, Index, Peer, Region, Stripe};
use meridian_protocol::disk::{Change, TapeId};
use meridian_protocol::records::{self, Batch};
use serde::de::DeserializeOwned;

/// Names a tape in the whole cluster: each stripe has its own batches and shares.
pub(super) type Reel = (TapeId, Option<Stripe>);

pub(super) fn reel(holder: Peer, tape: TapeId) -> Reel {
    match holder {
        Peer::Stripe { stripe, .. } => (tape, Some(stripe)),
        _ => (tape, None),
    }
}

/// Whether `holder` is in the Raft group that decides this tape, and so may hold a draft of it.
pub(crate) fn decides(holder: Peer, tape: TapeId) -> bool {
    match tape {
        TapeId::Batches(origin) | TapeId::Blocks(origin) => origin.region == holder.region(),
        TapeId::Folds => true,
        TapeId::Rulings | TapeId::Shares | TapeId::Feed => false,
    }
}

#[derive(Debug, Default)]
struct Slot {
    decided: Option<Bytes>,
    /// Everything that has ever been durable at this index, and where.
    synced: Vec<(Peer, Bytes)>,
}

#[derive(Debug, Default)]
pub(super) struct Ledger {
    reels: BTreeMap<Reel, Vec<Slot>>,
    /// For the reels of each rebuilt region, the last record that is really the epoch's before.
    inherited: BTreeMap<Reel, Index>,
}

impl Ledger {
    pub(super) fn inherit(&mut self, reel: Reel, through: Index) {
        self.inherited.insert(reel, through);
    }

    /// Whether this record lies past the end of a log that has been closed.
    pub(super) fn is_lost(&self, (tape, stripe): Reel, index: Index) -> bool {
        let heir = (tape.in_epoch(Epoch(tape.epoch().0 + 1)), stripe);
        self.inherited.get(&heir).is_some_and(|last| index > *last)
    }

    /// Returns whether this is news.
    pub(super) fn decided(&mut self, holder: Peer, tape: TapeId, at: Index, data: &Bytes) -> bool {
        let slot = self.slot(reel(holder, tape), at);
        let Some(decided) = &slot.decided else {
            slot.decided = Some(data.clone());
            return true;
        };
        assert!(decided == data, "one order: {holder} has another record {at} of {tape:?}");
        false
    }

    pub(super) fn has_another(&mut self, reel: Reel, at: Index, data: &Bytes) -> bool {
        self.slot(reel, at).decided.as_ref().is_some_and(|decided| decided != data)
    }

    pub(super) fn synced(&mut self, holder: Peer, change: &Change) {
        if let Change::Append { tape, first, records } = change
            && !matches!(tape, TapeId::Rulings | TapeId::Shares)
        {
            for (index, record) in (first.0..).map(Index).zip(records) {
                self.slot(reel(holder, *tape), index).synced.push((holder, record.data.clone()));
            }
        }
    }

    /// The final record at `index`. One that Raft added for itself reads as the default.
    pub(super) fn get<T: DeserializeOwned + Default>(&self, reel: Reel, index: Index) -> Option<T> {
        let data =
            self.reels.get(&self.first_in(reel, index))?.get(index.0 as usize)?.decided.as_ref()?;
        Some(match reel {
            (TapeId::Batches(_), _) => records::read(&Batch::unpack(data)),
            _ => records::read(data),
        })
    }

    /// The replicas on which the final record at `index` has been durable.
    pub(super) fn holders(&self, reel: Reel, index: Index) -> BTreeSet<Peer> {
        let slot = &self.reels[&self.first_in(reel, index)][index.0 as usize];
        let copies = slot.synced.iter().filter(|(_, data)| Some(data) == slot.decided.as_ref());
        copies.map(|(holder, _)| *holder).collect()
    }

    pub(super) fn regions(&self, reel: Reel, index: Index) -> BTreeSet<Region> {
        self.holders(reel, index).into_iter().map(Peer::region).collect()
    }

    /// The reel on which this record was first written.
    fn first_in(&self, mut reel: Reel, index: Index) -> Reel {
        while self.inherited.get(&reel).is_some_and(|last| index <= *last) {
            reel.0 = reel.0.in_epoch(Epoch(reel.0.epoch().0 - 1));
        }
        reel
    }

    fn slot(&mut self, reel: Reel, index: Index) -> &mut Slot {
        let slots = self.reels.entry(self.first_in(reel, index)).or_default();
        slots.resize_with(slots.len().max(index.0 as usize + 1), Slot::default);
        &mut slots[index.0 as usize]
    }
}
