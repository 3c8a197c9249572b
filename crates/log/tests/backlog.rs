//! How far, and how fast, the merger's leader may fold a region that has a backlog.

use std::ops::Range;
use std::time::Duration;

use meridian_log::{BacklogLimiter, Calendar, ClockQuorum, Merger, RegionLog};
use meridian_model::{
    BlockId, BlockNumber, Date, Instant, Lane, LogTime, Origin, Peer, Region, Stripe, StripeOffset,
    codec,
};
use meridian_protocol::disk::{RecoveredDisk, TapeId};
use meridian_protocol::records::{Block, StripeGrowth, StripeLength};
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{Readiness, RegionHealth, SendIntervals};
use meridian_replication::{DiskQueue, Tape};

use crate::support;

const BLOCKS: u64 = 30_000;
const BLOCKS_PER_S: u64 = 100;
const TICK: Duration = Duration::from_millis(5);
const EAST: Range<usize> = 0..3;
const WEST: Range<usize> = 6..9;

/// A leader that folds all that it may. Every region's log has the same blocks.
struct MergerHarness {
    backlogs: BacklogLimiter,
    blocks: Tape,
    /// What each voter reports every heartbeat, unless it is silent.
    reports: Vec<Option<Readiness>>,
    folded: [BlockNumber; 3],
    now: Instant,
}

impl MergerHarness {
    /// The west has just come back, and the others are ready for this much of every log.
    fn after_partition(seconds: u64, ready: u64) -> Self {
        let block = |nth| {
            let to = StripeLength { bytes: 100_000, ..StripeLength::default() };
            let growth =
                vec![StripeGrowth { stripe: Stripe(0), from: StripeLength::default(), to }];
            let time = LogTime::from_micros(nth * 1_000_000 / BLOCKS_PER_S);
            codec::encode(&Block { time, growth, ..Block::default() })
        };
        let empty = RecoveredDisk::empty();
        let mut blocks = Tape::open(TapeId::Folds, &empty, 0);
        blocks.extend((0..BLOCKS).map(block), &mut DiskQueue::default());
        let (health, ready_for) = (RegionHealth::Open, vec![BlockNumber(0); 3]);
        let (
            reach,
            queue,
            borrowed_queue,
            index_queue,
            is_short_of_room,
            log_end,
            date,
            live_timeline,
        ) = Default::default();
        let report = Readiness {
            health,
            ready: ready_for,
            reach,
            queue,
            borrowed_queue,
            index_queue,
            is_short_of_room,
            log_end,
            resigned: None,
            date,
            live_timeline,
        };
        let reports = vec![Some(report.clone()); 9];
        let (backlogs, (folded, now)) = (BacklogLimiter::new(3, 9), Default::default());
        let mut leader = Self { backlogs, blocks, reports, folded, now };
        leader.run(1);
        leader.reports[WEST].fill(None);
        leader.run(seconds);
        leader.set_reports(0..WEST.start, |report| report.ready.fill(BlockNumber(ready)));
        leader.reports[WEST].fill(Some(Readiness { health: RegionHealth::Behind, ..report }));
        leader
    }

    fn set_reports(&mut self, voters: Range<usize>, change: impl Fn(&mut Readiness)) {
        self.reports[voters].iter_mut().flatten().for_each(change);
    }

    /// Returns how far the west is folded.
    fn run(&mut self, seconds: u64) -> u64 {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            if self.now.as_micros().is_multiple_of(HEARTBEAT.as_micros() as u64) {
                for (voter, report) in (0..).zip(self.reports.clone()) {
                    let from = Peer::Hub { region: Region(voter / 3), lane: Lane(voter % 3) };
                    let Some(report) = report else { continue };
                    self.backlogs.on_readiness(self.now, from, report);
                }
                self.backlogs.pace.steer(self.now);
            }
            for (region, folded) in (0..).map(Region).zip(&mut self.folded) {
                let limit =
                    self.backlogs.limit(self.now, region, Some(*folded), self.blocks.committed());
                *folded = limit.unwrap_or(*folded);
            }
            self.now = self.now + TICK;
        }
        self.folded[2].0
    }

    /// Over one second, after some more have passed.
    fn speed_after(&mut self, seconds: u64) -> f64 {
        let before = self.run(seconds);
        (4.0 * (self.run(1) - before) as f64 / BLOCKS_PER_S as f64).round() / 4.0
    }
}

#[test]
fn an_open_region_of_five_that_takes_no_backlog_keeps_no_other_closed() {
    for open in [EAST, 0..WEST.start] {
        let mut leader = MergerHarness::after_partition(60, BLOCKS);
        leader.backlogs = BacklogLimiter::new(5, 15);
        leader.reports.resize(15, leader.reports[WEST.start].clone());
        leader.set_reports(0..15, |report| report.ready = vec![BlockNumber(BLOCKS); 5]);
        leader.set_reports(open.end..15, |report| report.health = RegionHealth::Behind);
        leader.set_reports(EAST, |report| report.ready.fill(BlockNumber(0)));
        assert!(leader.speed_after(15) > 1.0, "the backlog waits for {open:?}");
    }
}

#[test]
fn a_voter_that_falls_silent_or_behind_is_waited_for_but_not_for_ever() {
    let faults: [fn(&mut MergerHarness); 2] = [
        |leader| leader.reports[EAST].fill(None),
        |leader| leader.set_reports(EAST, |report| report.health = RegionHealth::Behind),
    ];
    for fault in faults {
        let mut leader = MergerHarness::after_partition(60, 100);
        assert_eq!(leader.run(2), 100);
        fault(&mut leader);
        leader.set_reports(3..6, |report| report.ready.fill(BlockNumber(200)));
        assert_eq!(leader.run(9), 100);
        assert_eq!(leader.run(3), 200);
    }
}

#[test]
fn it_is_folded_as_far_as_a_quorum_in_each_region_is_ready() {
    for (stragglers, folded) in [(1, 200), (2, 100)] {
        let mut leader = MergerHarness::after_partition(60, 100);
        leader.set_reports(stragglers..6, |report| report.ready.fill(BlockNumber(200)));
        assert_eq!(leader.run(4), folded);
    }
}

#[test]
fn a_region_with_a_brief_outage_waits_neither_for_a_straggler_nor_for_the_one_that_was_away() {
    let mut leader = MergerHarness::after_partition(2, 100);
    leader.set_reports(0..1, |report| report.ready.fill(BlockNumber(50)));
    assert_eq!(leader.run(1), 100);

    let mut leader = MergerHarness::after_partition(60, 100);
    leader.set_reports(EAST, |report| report.health = RegionHealth::Behind);
    leader.run(1);
    assert_eq!(leader.folded[0], BlockNumber(100));
}

#[test]
fn it_gathers_speed_while_there_is_no_queue_and_never_goes_slower_than_it_was_written() {
    let mut leader = MergerHarness::after_partition(60, BLOCKS);
    assert!(leader.speed_after(0) < 2.0, "it starts slowly");
    assert!(leader.speed_after(2) > 4.0);
    leader.backlogs.live_queue = Duration::from_secs(1);
    assert_eq!(leader.speed_after(20), 1.25);
    leader.backlogs.live_queue = Duration::ZERO;
    assert!(leader.speed_after(6) > 2.0);
}

#[test]
fn a_backlog_is_folded_no_faster_than_its_ceiling() {
    let mut leader = MergerHarness::after_partition(60, BLOCKS);
    assert_eq!(leader.speed_after(10), 10.0);
}

#[test]
fn a_backlog_yields_before_plain_writes_do_but_not_to_a_short_queue() {
    for (millis, is_slowed) in [(20, false), (45, true)] {
        let mut leader = MergerHarness::after_partition(60, BLOCKS);
        leader.backlogs.live_queue = Duration::from_millis(millis);
        assert!(leader.speed_after(0) < 1.5);
        let speed = leader.speed_after(4);
        assert!(if is_slowed { speed == 1.25 } else { speed > 4.0 }, "{millis} ms: {speed}");
    }
}

#[test]
fn one_silent_voter_in_each_region_does_not_slow_a_backlog() {
    let mut leader = MergerHarness::after_partition(60, BLOCKS);
    assert!(leader.speed_after(3) > 4.0);
    (leader.reports[0], leader.reports[EAST.end]) = (None, None);
    assert!(leader.speed_after(1) > 4.0);
}

#[test]
fn a_leader_that_is_elected_again_in_the_same_merge_keeps_its_speed() {
    let mut leader = MergerHarness::after_partition(60, BLOCKS);
    assert!(leader.speed_after(3) > 4.0);
    leader.backlogs.limit(leader.now, Region(2), None, leader.blocks.committed());
    leader.folded[2] += 200 * BLOCKS_PER_S;
    let speed = leader.speed_after(1);
    assert!(speed > 4.0, "{speed}");
}

#[test]
fn the_limit_goes_once_the_region_is_caught_up() {
    let mut leader = MergerHarness::after_partition(60, 100);
    leader.set_reports(8..9, |report| report.health = RegionHealth::Open);
    leader.run(1);
    let (folded, blocks) = (Some(leader.folded[2]), leader.blocks.committed());
    assert_eq!(leader.backlogs.limit(leader.now, Region(2), folded, blocks), None);
}

/// How long a lone voter takes to fold a million entries that are ready, and in how many folds.
fn fold_a_million(is_on_credit: bool) -> (Duration, u64) {
    let to = StripeLength { writes: StripeOffset(1_000), ..StripeLength::default() };
    let growth = vec![StripeGrowth { stripe: Stripe(0), from: StripeLength::default(), to }];
    let (me, disk) = (Peer::Hub { region: Region(0), lane: Lane(0) }, &mut DiskQueue::default());
    let mut blocks = Tape::open(TapeId::Folds, &RecoveredDisk::empty(), 0);
    blocks.extend(vec![codec::encode(&Block { growth, ..Block::default() }); 1_000], disk);
    let mut merger = Merger::new(
        support::group_of_one(TapeId::Folds, me, disk),
        ClockQuorum::among([me].into_iter(), me),
        Calendar::among([me].into_iter(), me),
        vec![BlockId { origin: Origin::first(Region(0)), number: BlockNumber::ZERO }],
        SendIntervals::of(&support::cluster(1)),
        Instant::ZERO,
    );
    merger.calendar.set_own(Instant::ZERO, Date::from_micros(1_800_000_000_000_000));
    let all = BlockNumber(1_000);
    let log = RegionLog { blocks: blocks.committed(), ready: all, limit: Some(all), is_on_credit };
    let mut folds = Vec::new();
    for now in (0..100_000).map(|turn| Instant::from_micros(100 * turn)) {
        let before = merger.proposed(0).unwrap_or_default();
        merger.tick(now, &[log], disk, &mut Vec::new());
        support::sync(&mut merger.group, disk, now);
        folds.extend((merger.proposed(0) > Some(before)).then_some(now));
    }
    assert_eq!(merger.proposed(0), Some(all));
    (folds[folds.len() - 1] - folds[0], folds.len() as u64)
}

#[test]
fn a_backlog_that_is_paid_for_waits_for_no_interval_and_its_folds_are_no_larger() {
    let [(unpaid, usual_folds), (paid, folds)] = [false, true].map(fold_a_million);
    assert!(unpaid > Duration::from_secs(1) && paid < unpaid / 10, "{unpaid:?} and {paid:?}");
    assert_eq!(folds, usual_folds);
}
