//! Lays each fold out over its positions, at the moment when it becomes final.
//!
//! Global acks follow from that moment, so it is also when all that the fold names must be on
//! most of the disks of two regions.

use std::collections::{BTreeMap, VecDeque};

use meridian_model::codec::Trailing;
use meridian_model::{
    BlockId, BlockNumber, Date, Index, LogPoint, LogTime, Origin, Position, Region, Rules, Stripe,
    Timeline,
};
use meridian_protocol::disk::TapeId;
use meridian_protocol::records::{
    Batch, BatchedWrite, Block, Command, FoldRecord, Proposal, StripeGrowth, StripeLength,
};
use serde::de::DeserializeOwned;

use super::Oracle;
use super::records::{FinalRecords, GlobalTapeId};
use super::times::TrueTimes;

#[derive(Debug)]
pub(super) enum LogPosition {
    Write(BatchedWrite),
    Proposal(Proposal),
}

/// One fold's part of the global log: an item for each entry.
#[derive(Debug)]
pub(super) struct FoldSpan {
    pub(super) time: LogTime,
    pub(super) date: Option<Date>,
    pub(super) rules: Option<Rules>,
    pub(super) items: Vec<(Position, Region, LogPosition)>,
}

#[derive(Debug, Default)]
pub(super) struct GlobalLog {
    pub(super) head: Position,
    /// The time and the end of each fold that has a time, and whether it took a position.
    dates: Vec<(Date, Position, bool)>,
    /// The folds that no certifier has yet written a verdict batch for.
    pub(super) uncertified: VecDeque<FoldSpan>,
    /// That of each entry.
    points: Vec<LogPoint>,
    fold: Index,
    time: LogTime,
    /// For each region, the last block that is folded.
    folded: Vec<BlockId>,
    lengths: BTreeMap<(Region, Stripe), StripeLength>,
    lanes: usize,
}

impl GlobalLog {
    pub(super) fn new(regions: usize, lanes: usize) -> Self {
        let start = |region| BlockId { origin: Origin::first(region), number: BlockNumber::ZERO };
        Self {
            folded: (0..).map(Region).take(regions).map(start).collect(),
            lanes,
            ..Self::default()
        }
    }

    pub(super) fn has(&self, point: LogPoint) -> bool {
        self.timeline_of(point.position) == Some(point.timeline)
    }

    pub(super) fn has_skipped(&self, position: Position) -> bool {
        (Position(1)..self.head).contains(&position) && self.timeline_of(position).is_none()
    }

    /// The position just before an entry's counts as being on that entry's timeline, if it has no other.
    fn timeline_of(&self, position: Position) -> Option<Timeline> {
        let next = self.points.get(self.points.partition_point(|it| it.position < position))?;
        (next.position <= position.next()).then_some(next.timeline)
    }

    /// Entries take consecutive positions above their timeline's floor, but for an import that comes first.
    fn append(&mut self, timeline: Timeline, item: &LogPosition) -> Position {
        let is_import =
            matches!(item, LogPosition::Proposal(Proposal { command: Command::Import { .. }, .. }));
        let leaps = self.head < timeline.floor() && !(is_import && self.points.is_empty());
        self.head = if leaps { timeline.floor() } else { self.head }.next();
        assert!(self.head < Position(1 << 53), "JSON cannot hold position {}", self.head);
        self.points.push(LogPoint { position: self.head, timeline });
        self.head
    }

    /// The region's open log.
    pub(super) fn origin(&self, region: Region) -> Origin {
        self.folded[region.index()].origin
    }

    /// The newest fold's time.
    pub(super) fn date(&self) -> Option<Date> {
        self.dates.last().map(|(date, ..)| *date)
    }

    /// `None` for position 0, and for one that the log has yet to reach.
    pub(super) fn time_of(&self, position: Position) -> Option<Date> {
        let fold = self.dates.get(self.dates.partition_point(|(_, end, _)| *end < position));
        fold.filter(|_| position > Position::ZERO).map(|(date, ..)| *date)
    }

    /// The last position that was merged at or before `date`.
    pub(super) fn position_at(&self, date: Date) -> Option<Position> {
        let last =
            self.dates.iter().rfind(|(merged, _, has_entries)| *has_entries && *merged <= date);
        last.map(|(_, end, _)| *end)
    }

    /// How many of a region's blocks are folded.
    pub(super) fn blocks(&self, region: Region) -> BlockNumber {
        self.folded[region.index()].number
    }

    /// How much of a region's stripe is folded.
    pub(super) fn length(&self, region: Region, stripe: Stripe) -> StripeLength {
        self.lengths.get(&(region, stripe)).copied().unwrap_or_default()
    }

    /// Returns the last block of each regional log that the fold closes.
    pub(super) fn fold_is_final(
        &mut self,
        records: &FinalRecords,
        number: Index,
        times: &mut TrueTimes,
    ) -> Vec<BlockId> {
        assert_eq!(number, self.fold.next(), "folds become final in order");
        self.fold = number;
        let FoldRecord(fold, Trailing(rules)) =
            self.durable(records, (TapeId::Folds, None), number);
        let in_order = fold.through.is_empty() || fold.time >= self.time;
        assert!(in_order, "log time goes back in fold {number}");
        self.time = self.time.max(fold.time);
        let (mut items, mut closed) = (Vec::new(), Vec::new());
        for through @ BlockId { origin, number: last } in fold.through {
            let region = origin.region;
            let before = std::mem::replace(&mut self.folded[region.index()], through);
            let folded = before.number;
            if origin != before.origin {
                assert_eq!((origin, last), (before.origin.next(), folded), "a bad end of an epoch");
                closed.push(before);
            }
            assert!(folded <= last, "fold {number} takes r{region} back from {folded} to {last}");
            for index in (folded.0 + 1..=last.0).map(Index) {
                let block: Block = self.durable(records, (TapeId::Blocks(origin), None), index);
                times.block_is_folded(BlockId { origin, number: index.into() });
                for growth in &block.growth {
                    let writes = self.writes(records, origin, growth);
                    items.extend(
                        writes.into_iter().map(|write| (region, LogPosition::Write(write))),
                    );
                }
                items.extend(block.proposals.iter().map(|p| (region, LogPosition::Proposal(p))));
            }
        }
        let place = |(region, item)| (self.append(fold.timeline, &item), region, item);
        let items: Vec<_> = items.into_iter().map(place).collect();
        let date = fold.dates.0.map(|dates| {
            let latest = dates.proposed.max(self.date().unwrap_or_default());
            if dates.merged.is_undated() { latest.next_undated() } else { latest }
        });
        if let Some(date) = date.filter(|_| !items.is_empty()) {
            times.fold_is_final(date, self.head);
        }
        assert!(date.is_some() || items.is_empty(), "the entries of fold {number} have no time");
        self.dates.extend(date.map(|date| (date, self.head, !items.is_empty())));
        self.uncertified.push_back(FoldSpan { time: self.time, date, rules, items });
        closed
    }

    fn writes(
        &mut self,
        records: &FinalRecords,
        origin: Origin,
        growth: &StripeGrowth,
    ) -> Vec<BatchedWrite> {
        let StripeGrowth { stripe, from, to } = *growth;
        let known = self.lengths.insert((origin.region, stripe), to).unwrap_or_default();
        assert_eq!(from, known, "the merge skips or repeats in {origin:?}, stripe {stripe}");
        let tape_id = (TapeId::Batches(origin), Some(stripe));
        let indexes = (from.batches.0 + 1..=to.batches.0).map(Index);
        let writes: Vec<BatchedWrite> = indexes
            .flat_map(|index| self.durable::<Batch>(records, tape_id, index).updates)
            .collect();
        assert_eq!(writes.len() as u64, to.writes - from.writes, "a block miscounts: {growth:?}");
        writes
    }

    fn durable<T: DeserializeOwned + Default>(
        &self,
        records: &FinalRecords,
        tape_id: GlobalTapeId,
        at: Index,
    ) -> T {
        let fold = self.fold;
        let Some(record) = records.get(tape_id, at) else {
            panic!("fold {fold} names {at} of {tape_id:?}, which is not final");
        };
        let regions = records.regions(tape_id, at);
        assert!(
            regions.len() >= self.folded.len().min(2),
            "not durable: fold {fold} is final, but {at} of {tape_id:?} is synced only in {regions:?}"
        );
        let holders = records.holders(tape_id, at);
        let has_most = |region: &&Region| {
            holders.iter().filter(|holder| holder.region() == **region).count() > self.lanes / 2
        };
        assert!(
            regions.iter().filter(has_most).count() >= self.folded.len().min(2),
            "no disk to spare: fold {fold} is final, but only {holders:?} have {at} of {tape_id:?}"
        );
        record
    }
}

impl Oracle {
    /// How many the global log has.
    pub(crate) fn entries(&self) -> u64 {
        self.log.points.len() as u64
    }

    /// A position of the state after so many entries. Where a gap follows, that has two, and an odd
    /// count gets the later.
    pub(crate) fn position_after(&self, entries: u64) -> Position {
        let position = |nth: u64| self.log.points.get(nth as usize).map(|it| it.position);
        let before_next = position(entries).filter(|_| entries % 2 == 1).map(Position::previous);
        before_next.or_else(|| position(entries.checked_sub(1)?)).unwrap_or_default()
    }
}
