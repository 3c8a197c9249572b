//! Keeps a backlog from holding up the folds and the verdicts that it shares with other traffic.
//!
//! A region with no voter that is level has a backlog, and three rules hold for it.
//!
//! - **It is folded only as far as the others have said that they are ready,** so no fold waits at
//!   a gate for it. A voter that falls silent or behind is still waited for. Were it left behind,
//!   it would have to make up a tape that already goes as fast as it may.
//! - **It is folded evenly,** by its blocks' own clock. Whatever has piled up would otherwise bury
//!   the key-value stores that transactions read.
//! - **It slows down while the others are strained,** though never so far as to stop.
//!
//! Its last round trip's worth is not waited for, or a region with a distant voter would stay that
//! far behind for ever.
//!
//! So the backlog pays for whatever is slow. Only a lone straggler, or a voter that stays behind
//! even with the backlog held for it, is passed over in the end.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{BlockNumber, Instant, LogTime, Peer, Region};
use meridian_protocol::records::Growth;
use meridian_protocol::timing::SILENCE;
use meridian_protocol::{Health, Readiness, credit};
use meridian_replication::{Decided, Throttle};

use crate::Outline;

/// How long a voter is waited for. A region that was level this recently has had only a hiccup, and
/// is not made to wait as long again for anyone.
const PATIENCE: Duration = Duration::from_secs(10);
/// A little faster than a backlog crosses, so that a wait is made up.
const SPEED: f64 = 4.0;
/// A thin stretch of the log goes at least this fast, however long it took to write.
const LEAST_BYTES_PER_S: f64 = 1e6;
/// The limit runs this far ahead of its pace, so that a late tick loses no time.
const HEAD_START: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub struct Backlogs {
    /// To the furthest voter. Its owner keeps this up.
    pub round_trip: Duration,
    majority: usize,
    voters: BTreeMap<Peer, Voter>,
    /// For each region.
    backlogs: Vec<Option<Backlog>>,
}

#[derive(Debug)]
struct Voter {
    report: Readiness,
    heard: Instant,
    /// When it last said that it was level.
    level_at: Option<Instant>,
    strained_since: Option<Instant>,
}

impl Voter {
    fn is_level(&self, now: Instant) -> bool {
        self.report.health == Health::Open && now - self.heard < SILENCE
    }

    /// Whether it was level long after a region last was, and so has a claim on that one's pace.
    fn has_outlasted(&self, region_level_at: Option<Instant>) -> bool {
        let is_later = self.level_at > region_level_at.map(|at| at + PATIENCE);
        is_later && self.report.health != Health::CutOff
    }

    fn is_awaited(&self, now: Instant, region_level_at: Option<Instant>) -> bool {
        self.is_level(now) || (is_recent(now, self.level_at) && self.has_outlasted(region_level_at))
    }
}

#[derive(Debug)]
struct Backlog {
    /// How far the voters that are waited for are ready; `None` if there are none.
    ready: Option<BlockNumber>,
    /// How far its own region says that it goes.
    end: BlockNumber,
    /// How far all but one of them were at the last two samples, older first.
    bars: [BlockNumber; 2],
    sampled: Instant,
    throttle: Throttle,
    /// The last block that the pace has let through, its log time, and when it is paid for.
    paced: BlockNumber,
    time: Option<LogTime>,
    paid_until: Instant,
    wake_at: Instant,
}

impl Backlogs {
    pub fn new(regions: usize, voters: usize) -> Self {
        let backlogs = (0..regions).map(|_| None).collect();
        Self {
            round_trip: Duration::ZERO,
            majority: voters / 2 + 1,
            voters: BTreeMap::new(),
            backlogs,
        }
    }

    /// Takes in any voter's report, this one's too.
    pub fn on_readiness(&mut self, now: Instant, from: Peer, report: Readiness) {
        let last = self.voters.get(&from);
        let level_at = (report.health == Health::Open).then_some(now);
        let level_at = level_at.or(last.and_then(|voter| voter.level_at));
        let strained_since = (report.queue > credit::BACKLOG.mul_f64(2.3)
            || report.health == Health::Behind)
            .then(|| last.and_then(|voter| voter.strained_since).unwrap_or(now));
        self.voters.insert(from, Voter { report, heard: now, level_at, strained_since });
        for region in (0..self.backlogs.len() as u8).map(Region) {
            self.review(now, region);
        }
    }

    /// How far this voter may now fold a region, if not as far as it can. Call it on every tick,
    /// with how far it has `folded` the region if it leads.
    pub fn limit(
        &mut self,
        now: Instant,
        region: Region,
        folded: Option<BlockNumber>,
        blocks: Decided<'_>,
    ) -> Option<BlockNumber> {
        let backlog = self.backlogs[region.index()].as_mut()?;
        backlog.wake_at = Instant::NEVER;
        folded.into_iter().for_each(|folded| backlog.pace(now, folded, blocks, self.round_trip));
        Some(backlog.paced)
    }

    /// What a voter said last, if that was lately.
    pub fn readiness(&self, now: Instant, voter: Peer) -> Option<&Readiness> {
        self.voters.get(&voter).filter(|it| now - it.heard < SILENCE).map(|it| &it.report)
    }

    pub(crate) fn has_backlog(&self, region: Region) -> bool {
        self.backlogs[region.index()].is_some()
    }

    pub fn wake_at(&self) -> Instant {
        self.backlogs.iter().flatten().map(|it| it.wake_at).min().unwrap_or(Instant::NEVER)
    }

    fn review(&mut self, now: Instant, region: Region) {
        let own = self.voters.iter().filter(|(peer, _)| peer.region() == region);
        if own.clone().any(|(_, voter)| voter.is_level(now)) {
            self.backlogs[region.index()] = None;
            return;
        }
        let is_away = own.clone().all(|(_, voter)| now - voter.heard >= PATIENCE / 2);
        let end = own.clone().filter_map(|(_, it)| it.report.ready.get(region.index())).max();
        let end = end.copied().unwrap_or_default();
        let level_at = own.filter_map(|(_, voter)| voter.level_at).max();
        let awaited = self.voters.values().filter(|voter| voter.is_awaited(now, level_at));
        let mut ready: Vec<BlockNumber> =
            awaited.filter_map(|voter| voter.report.ready.get(region.index()).copied()).collect();
        ready.sort_unstable();
        let is_strained = self.is_strained(now, level_at);

        let backlog = self.backlogs[region.index()].get_or_insert_with(Backlog::new);
        backlog.end = end;
        backlog.throttle.adjust(now, is_strained);
        if is_away && !is_recent(now, level_at) {
            backlog.throttle.close();
        }
        let all_but_one = ready.get(1).copied().filter(|_| ready.len() > self.majority);
        if now - backlog.sampled >= PATIENCE / 2 {
            backlog.bars = [backlog.bars[1], all_but_one.unwrap_or_default()];
            backlog.sampled = now;
        }
        let all = ready.first().copied();
        let skips_one = is_recent(now, level_at) || all < Some(backlog.bars[0]);
        backlog.ready = all_but_one.filter(|_| skips_one).or(all);
    }

    /// One voter that has been strained for long has some other trouble, and reads go round it.
    fn is_strained(&self, now: Instant, region_level_at: Option<Instant>) -> bool {
        let counts = |it: &&Voter| now - it.heard < SILENCE && it.has_outlasted(region_level_at);
        let mut strained = self.voters.values().filter(counts).filter_map(|it| it.strained_since);
        strained.next().is_some_and(|since| now - since < PATIENCE || strained.next().is_some())
    }
}

impl Backlog {
    fn new() -> Self {
        Self {
            ready: None,
            end: BlockNumber::ZERO,
            bars: [BlockNumber::ZERO; 2],
            sampled: Instant::ZERO,
            throttle: Throttle::open(SPEED),
            paced: BlockNumber::ZERO,
            time: None,
            paid_until: Instant::ZERO,
            wake_at: Instant::NEVER,
        }
    }

    fn pace(
        &mut self,
        now: Instant,
        folded: BlockNumber,
        blocks: Decided<'_>,
        round_trip: Duration,
    ) {
        let head = BlockNumber::from(blocks.head());
        let time = |block| Some(Outline::of(&blocks.get(block).filter(|it| !it.is_empty())?).time);
        let is_near_the_end = |ready: &BlockNumber| {
            let left = time(head).zip(time(ready.next())).map(|(last, next)| last - next);
            head >= self.end && left.is_some_and(|left| left <= round_trip + SILENCE)
        };
        let most = self.ready.filter(|ready| !is_near_the_end(ready)).unwrap_or(head);
        self.paced = self.paced.min(most).max(folded);
        while self.paced < most {
            if self.paid_until > now + HEAD_START {
                self.wake_at = self.paid_until;
                return;
            }
            let Some(block) = blocks.get(self.paced.next()) else { return };
            self.paid_until = self.paid_until.max(now) + self.price(&block);
            self.paced += 1;
        }
    }

    fn price(&mut self, block: &[u8]) -> Duration {
        // Raft's own records are empty, and have no time.
        if block.is_empty() {
            return Duration::ZERO;
        }
        let Outline { time, growth, .. } = Outline::of(block);
        let gap = time - self.time.replace(time).unwrap_or(time);
        let bytes = block.len() as u64 + growth.iter().map(Growth::bytes).sum::<u64>();
        self.throttle.time_for(gap).min(Duration::from_secs_f64(bytes as f64 / LEAST_BYTES_PER_S))
    }
}

fn is_recent(now: Instant, at: Option<Instant>) -> bool {
    at.is_some_and(|at| now - at < PATIENCE)
}
