//! Agrees on folds, in one wide-area round trip.
//!
//! The leader folds whatever its own hub is *ready* for: the blocks, and the batches that they
//! name, are on disks in its lane. Each voter takes a fold only once it is ready for it too. Any
//! quorum spans two regions, so **a committed fold names only data that is durable in two
//! regions**, without the data having had to make a round trip of its own first.
//!
//! Voters tell each other what they hold, so a region learns of a commit without waiting for the
//! leader. It may even know before the leader does.
//!
//! A destroyed region's log is closed by a fold that moves the region to its next epoch. Every
//! fold is made from the one before it, so none that commits later can name the old log again.

use std::time::Duration;

use meridian_model::{BlockId, BlockNumber, Index, Instant, Origin, codec};
use meridian_protocol::planted::Bug;
use meridian_protocol::records::{self, Fold};
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{Effect, SendIntervals, TimeCheck};
use meridian_replication::{CommittedTape, DiskQueue, RaftGroup};

use crate::sequencer::MOST_BLOCK_BYTES;
use crate::{BlockHeader, ClockQuorum};

/// The least time between folds.
const INTERVAL: Duration = Duration::from_millis(3);
/// The same when only plain writes wait. A fold is three dozen messages, which under a light load are
/// most of what small machines do, and the transactions would queue behind them.
const QUIET_INTERVAL: Duration = Duration::from_millis(15);
/// More blocks than this from one region are a backlog.
const QUIET_BLOCKS: u64 = 3;
/// An idle merger still folds this often, which keeps log time moving.
const IDLE_INTERVAL: Duration = Duration::from_millis(500);
const UNDECIDED_FOLDS: u64 = 200;
/// A fold takes blocks from one region until it has this many entries, so that a backlog is mixed
/// in with the other regions' traffic instead of going ahead of it.
const REGION_ENTRIES: u64 = 2_000;
/// Folds that are far apart take more, or a backlog would never be cleared.
const REGION_ENTRIES_PER_MS: u64 = 500;
const REGION_BLOCKS: u64 = 256;
/// Or until they [cost](BlockHeader::cost) this much, since a certifier rules on a fold in one
/// step, and its verdict batch and each of its feeds is one message.
const REGION_BYTES: u64 = 4 << 20;
/// A fold that has come to this much takes no more regions. So however many of them have a backlog
/// of large blocks, it holds no more than this, one region's helping, and one block.
const FOLD_BYTES: u64 = 4 * REGION_BYTES;
/// The most that a fold can cost, but for the plain writes in its last block.
pub const MAX_FOLD_BYTES: usize = (FOLD_BYTES + REGION_BYTES) as usize + MOST_BLOCK_BYTES;

/// One regional log as a hub holds it.
#[derive(Clone, Copy)]
pub struct RegionLog<'a> {
    pub blocks: CommittedTape<'a>,
    /// The hub holds these blocks, and its lane holds the batches that they name.
    pub ready: BlockNumber,
    /// See [`crate::BacklogLimiter::limit`].
    pub limit: Option<BlockNumber>,
}

impl RegionLog<'_> {
    fn foldable(&self) -> BlockNumber {
        self.limit.map_or(self.ready, |limit| limit.min(self.ready))
    }

    fn goes_past(&self, block: BlockId) -> bool {
        block.origin.epoch == self.blocks.epoch() && block.number < self.foldable()
    }

    /// A hub learns of a closing only once it is committed, and until then is ready for no more of
    /// the next epoch than it shares with this one. A fold from an earlier epoch than the hub's
    /// either lies within what they share, or can never commit.
    fn covers(&self, block: BlockId, closed: &[BlockId]) -> bool {
        let held = Origin { epoch: self.blocks.epoch(), ..block.origin };
        let end = closed.iter().find(|last| last.origin == held);
        block.number <= self.ready && end.is_none_or(|last| block.number <= last.number)
    }
}

struct MergerLeader {
    term: u64,
    /// The last fold proposed, and when.
    fold: Fold,
    at: Instant,
    /// How long after that the next is due.
    interval: Duration,
    /// A regional log that the next fold is to close.
    epoch_end: Option<Origin>,
    /// The region that the last fold had no room for, which goes first in the next.
    passed_over: usize,
}

pub struct Merger {
    pub group: RaftGroup,
    pub clock_quorum: ClockQuorum,
    applied: Index,
    /// The last committed fold, and when this voter learned of it.
    last: (Fold, Instant),
    lead: Option<MergerLeader>,
    intervals: SendIntervals,
    /// The least time between folds, as of the last tick.
    interval: Duration,
}

impl Merger {
    /// `start` has each region's log before its first block.
    pub fn new(
        group: RaftGroup,
        clock_quorum: ClockQuorum,
        start: Vec<BlockId>,
        intervals: SendIntervals,
        now: Instant,
    ) -> Self {
        let last = (Fold { through: start, ..Fold::default() }, now);
        Self {
            group,
            clock_quorum,
            applied: Index::ZERO,
            last,
            lead: None,
            intervals,
            interval: INTERVAL,
        }
    }

    pub fn tick(
        &mut self,
        now: Instant,
        supplies: &[RegionLog<'_>],
        disk: &mut DiskQueue,
        effects: &mut Vec<Effect>,
    ) {
        let gate = |fold: &[u8]| {
            is_ready_for(&records::read(fold), supplies) || Bug::IgnoreGate.is_planted()
        };
        self.group.tick(now, gate, disk, effects);
        self.apply(now);
        let term = self.group.elected();
        if term != self.lead.as_ref().map(|lead| lead.term) {
            let (fold, at) = (self.last_taken(), self.last.1);
            self.lead = term.map(|term| MergerLeader {
                term,
                fold,
                at,
                interval: IDLE_INTERVAL,
                epoch_end: None,
                passed_over: 0,
            });
        }
        if let Some(lead) = &mut self.lead {
            // At any quicker pace, a distant quorum would use up the room and then leave a gap.
            let spread = 2 * self.group.round_trip() / UNDECIDED_FOLDS as u32;
            self.interval = INTERVAL.max(self.intervals.folds).max(spread);
            lead.interval = interval_after(&lead.fold, supplies).max(self.interval);
            let check = TimeCheck { term: lead.term, time: lead.fold.time };
            self.clock_quorum.check(now, check, HEARTBEAT, effects);
        }
        if now >= self.next_fold() {
            self.fold(now, supplies);
            self.group.flush(disk, effects);
        }
    }

    /// Does nothing unless this voter leads, and that log is still open.
    pub fn close(&mut self, log: Origin) {
        if let Some(lead) = &mut self.lead {
            lead.epoch_end = Some(log);
        }
    }

    /// How far this voter has folded a region's log, if it leads.
    pub fn proposed(&self, region: usize) -> Option<BlockNumber> {
        Some(self.lead.as_ref()?.fold.through[region].number)
    }

    pub fn wake_at(&self) -> Instant {
        self.group.wake_at().min(self.next_fold())
    }

    pub fn checkpoint(&mut self, disk: &mut DiskQueue) {
        self.group.checkpoint(self.applied, codec::encode(&self.last.0), disk);
    }

    fn apply(&mut self, now: Instant) {
        let folds = self.group.committed();
        if let Some(state) = folds.restore(&mut self.applied) {
            self.last = (records::read(state), now);
        }
        if let Some(fold) =
            folds.between(self.applied, folds.head()).filter(|f| !f.is_empty()).last()
        {
            self.last = (records::read(&fold), now);
        }
        self.applied = self.applied.max(folds.head());
    }

    /// The last fold on the tape, decided or not. A new leader goes on from there without waiting,
    /// since its own folds cannot commit unless that one does.
    fn last_taken(&self) -> Fold {
        let undecided = (self.applied.next().0..=self.group.last_index().0).rev();
        let mut folds = undecided.filter_map(|index| self.group.peek_uncommitted(Index(index)));
        let last = folds.find(|(_, fold)| !fold.is_empty());
        last.map_or_else(|| self.last.0.clone(), |(_, fold)| records::read(&fold))
    }

    fn next_fold(&self) -> Instant {
        match &self.lead {
            Some(lead) if self.group.has_room(UNDECIDED_FOLDS) => lead.at + lead.interval,
            _ => Instant::NEVER,
        }
    }

    fn fold(&mut self, now: Instant, supplies: &[RegionLog<'_>]) {
        let lead = self.lead.as_mut().expect("only a leader folds");
        lead.fold.time = self.clock_quorum.advance(lead.fold.time, now - lead.at);
        lead.at = now;
        let epoch_end = lead.epoch_end.take();
        let closed = lead.fold.through.iter().position(|through| Some(through.origin) == epoch_end);
        if let Some(through) = closed.map(|region| &mut lead.fold.through[region]) {
            lead.fold.closed.push(*through);
            through.origin = through.origin.next();
        }
        let regions = (0..supplies.len()).map(|nth| (lead.passed_over + nth) % supplies.len());
        let regions = regions.filter(|region| Some(*region) != closed);
        lead.passed_over = extend(&mut lead.fold, regions, supplies, self.interval).unwrap_or(0);
        lead.interval = interval_after(&lead.fold, supplies).max(self.interval);
        self.group.propose(crate::record(&lead.fold));
    }
}

fn is_ready_for(fold: &Fold, supplies: &[RegionLog<'_>]) -> bool {
    fold.through.iter().zip(supplies).all(|(through, supply)| supply.covers(*through, &fold.closed))
}

fn interval_after(fold: &Fold, supplies: &[RegionLog<'_>]) -> Duration {
    let interval = |(through, supply): (&BlockId, &RegionLog<'_>)| {
        let waiting = through.number.next().0..=supply.foldable().0;
        let mut blocks = waiting.filter_map(|number| supply.blocks.get(Index(number)));
        let is_backlog = supply.foldable() - through.number > QUIET_BLOCKS;
        let is_urgent = is_backlog || blocks.any(|block| BlockHeader::of(&block).proposals > 0);
        if is_urgent { INTERVAL } else { QUIET_INTERVAL }
    };
    let grown = fold.through.iter().zip(supplies).filter(|(last, supply)| supply.goes_past(**last));
    grown.map(interval).min().unwrap_or(IDLE_INTERVAL)
}

/// Gives the fold a helping of each of these regions in turn. Returns the first that found it full.
fn extend(
    fold: &mut Fold,
    regions: impl Iterator<Item = usize>,
    supplies: &[RegionLog<'_>],
    interval: Duration,
) -> Option<usize> {
    let mut bytes = 0;
    for region in regions {
        let (through, supply) = (&mut fold.through[region], &supplies[region]);
        if bytes >= FOLD_BYTES {
            return Some(region);
        } else if supply.goes_past(*through) {
            let cost;
            (through.number, cost) = region_portion(through.number, supply, interval);
            bytes += cost;
        }
    }
    None
}

/// How far the next fold goes in a regional log that is folded through `folded`, and what that costs.
fn region_portion(
    folded: BlockNumber,
    supply: &RegionLog<'_>,
    interval: Duration,
) -> (BlockNumber, u64) {
    if Index::from(folded) < supply.blocks.base() {
        // Others have ruled past this leader's last fold, so it has been deposed.
        return (folded, 0);
    }
    let most = supply.foldable().min(folded + REGION_BLOCKS);
    let most_entries = REGION_ENTRIES.max(REGION_ENTRIES_PER_MS * interval.as_millis() as u64);
    let (mut through, mut entries, mut bytes) = (folded, 0, 0);
    for block in supply.blocks.between(folded.into(), most.into()) {
        through += 1;
        let outline = BlockHeader::of(&block);
        entries += outline.entries();
        bytes += outline.cost();
        if entries >= most_entries || bytes >= REGION_BYTES {
            break;
        }
    }
    (through, bytes)
}

#[cfg(test)]
mod tests {

    use meridian_model::{Stripe, StripeOffset};
    use meridian_protocol::disk::{RecoveredDisk, TapeId};
    use meridian_protocol::records::{Block, StripeGrowth, StripeLength};
    use meridian_replication::Tape;

    use super::*;

    /// Of a thousand blocks, each with this many writes and bytes, and this much budget.
    fn backlog(writes: u64, bytes: u64, budget: u64) -> Tape {
        let to = StripeLength { writes: StripeOffset(writes), bytes, ..StripeLength::default() };
        let growth = vec![StripeGrowth { stripe: Stripe(0), from: StripeLength::default(), to }];
        let block = codec::encode(&Block { growth, budget, ..Block::default() });
        let empty = RecoveredDisk::empty();
        let mut tape = Tape::open(TapeId::Folds, &empty, 0);
        tape.extend(vec![block; 1_000], &mut DiskQueue::default());
        tape
    }

    fn supply(tape: &Tape) -> RegionLog<'_> {
        RegionLog { blocks: tape.committed(), ready: BlockNumber(1_000), limit: None }
    }

    fn blocks_in_a_fold(writes: u64, bytes: u64, interval: Duration) -> u64 {
        region_portion(BlockNumber::ZERO, &supply(&backlog(writes, bytes, 0)), interval).0.0
    }

    #[test]
    fn a_backlog_is_folded_in_helpings() {
        assert_eq!(blocks_in_a_fold(1, 100, INTERVAL), REGION_BLOCKS);
        assert_eq!(blocks_in_a_fold(500, 100, INTERVAL), 4);
        assert_eq!(blocks_in_a_fold(500, 100, Duration::from_millis(12)), 12);
        assert_eq!(blocks_in_a_fold(1, 2 << 20, INTERVAL), 2);
        assert_eq!(blocks_in_a_fold(1, 30 << 20, INTERVAL), 1);
    }

    #[test]
    fn small_blocks_of_costly_transactions_fill_a_fold_and_the_regions_left_out_go_next() {
        let tape = backlog(0, 0, 10 << 20);
        let mut fold = Fold { through: vec![BlockId::default(); 5], ..Fold::default() };
        assert_eq!(extend(&mut fold, 0..5, &[supply(&tape); 5], INTERVAL), Some(2));
        assert!(fold.through.iter().map(|last| last.number.0).eq([1, 1, 0, 0, 0]));
    }
}
