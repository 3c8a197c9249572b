//! Folds a backlog with the capacity that the other regions have left, and no more.
//!
//! A region with no voter that is level has a backlog, and two rules hold for it.
//!
//! - **It is folded only as far as a quorum in each other region is ready,** so no fold waits at a
//!   gate for it. Its last round trip's worth is exempt, or it would stay that far behind for ever.
//! - **It is folded on [credit](meridian_protocol::credit),** by the longest queue of any voter's lane.
//!
//! A voter that falls silent or behind in the meantime counts as a full queue, since it could never
//! catch up with a log that goes as fast as its peers can take it. But one straggler is passed over
//! in the end.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{BlockNumber, Instant, Peer, Region};
use meridian_protocol::timing::FAILURE_TIMEOUT;
use meridian_protocol::{Readiness, RegionHealth, credit};
use meridian_replication::{CatchUpCredit, CommittedTape};

use crate::BlockHeader;

/// How long a voter is waited for. A region that was level this recently has had only a hiccup, and
/// is not made to wait as long again for anyone.
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub struct BacklogLimiter {
    /// To the furthest voter. Its owner keeps this up.
    pub round_trip: Duration,
    /// Of one region's voters.
    quorum: usize,
    voters: BTreeMap<Peer, VoterReadiness>,
    /// For each region.
    backlogs: Vec<Option<RegionBacklog>>,
}

#[derive(Debug)]
struct VoterReadiness {
    report: Readiness,
    heard: Instant,
    /// When it last said that it was level.
    caught_up_at: Option<Instant>,
    /// When it last had room for more of a backlog.
    had_room: Instant,
}

impl VoterReadiness {
    fn is_caught_up(&self, now: Instant) -> bool {
        self.report.health == RegionHealth::Open && now - self.heard < FAILURE_TIMEOUT
    }

    /// It is level, or lately was, long after the region with the backlog had ceased to be.
    fn is_awaited(&self, now: Instant, region_level_at: Option<Instant>) -> bool {
        let is_later = self.caught_up_at > region_level_at.map(|at| at + TIMEOUT);
        let may_return =
            is_recent(now, self.caught_up_at) && self.report.health != RegionHealth::CutOff;
        self.is_caught_up(now) || (is_later && may_return)
    }

    fn queue(&self, now: Instant) -> Duration {
        if self.is_caught_up(now) { self.report.queue } else { TIMEOUT }
    }
}

#[derive(Debug, Default)]
struct RegionBacklog {
    /// How far the other regions are ready; `None` if none of them is waited for.
    ready: Option<BlockNumber>,
    /// How far its own region says that it goes.
    end: BlockNumber,
    catch_up: CatchUpCredit,
    /// The last block that has been paid for.
    paid: BlockNumber,
    wake_at: Option<Instant>,
}

impl BacklogLimiter {
    pub fn new(regions: usize, voters: usize) -> Self {
        Self {
            round_trip: Duration::ZERO,
            quorum: voters / regions / 2 + 1,
            voters: BTreeMap::new(),
            backlogs: (0..regions).map(|_| None).collect(),
        }
    }

    /// Takes in any voter's report, this one's too.
    pub fn on_readiness(&mut self, now: Instant, from: Peer, report: Readiness) {
        let last = self.voters.get(&from);
        let caught_up_at = (report.health == RegionHealth::Open).then_some(now);
        let caught_up_at = caught_up_at.or(last.and_then(|voter| voter.caught_up_at));
        let full = last.filter(|_| report.queue > credit::BACKLOG);
        let had_room = full.map_or(now, |voter| voter.had_room);
        self.voters.insert(from, VoterReadiness { report, heard: now, caught_up_at, had_room });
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
        blocks: CommittedTape<'_>,
    ) -> Option<BlockNumber> {
        let backlog = self.backlogs[region.index()].as_mut()?;
        backlog.wake_at = None;
        let (folded, ready) = folded.zip(backlog.ready)?;

        let head = BlockNumber::from(blocks.head());
        let time =
            |block| Some(BlockHeader::of(&blocks.get(block).filter(|it| !it.is_empty())?).time);
        let left = || time(head).zip(time(ready.next())).map(|(last, next)| last - next);
        let is_near_the_end = head >= backlog.end
            && left().is_some_and(|left| left <= self.round_trip + FAILURE_TIMEOUT);
        backlog.pay(now, folded, if is_near_the_end { head } else { ready }, blocks);
        Some(backlog.paid)
    }

    /// What a voter said last, if that was lately.
    pub fn readiness(&self, now: Instant, voter: Peer) -> Option<&Readiness> {
        self.voters.get(&voter).filter(|it| now - it.heard < FAILURE_TIMEOUT).map(|it| &it.report)
    }

    pub(crate) fn has_backlog(&self, region: Region) -> bool {
        self.backlogs[region.index()].is_some()
    }

    pub fn wake_at(&self) -> Instant {
        self.backlogs.iter().flatten().filter_map(|it| it.wake_at).min().unwrap_or(Instant::NEVER)
    }

    fn review(&mut self, now: Instant, region: Region) {
        let voters_of = |region| {
            self.voters.iter().filter(move |(peer, _)| peer.region() == region).map(|(_, it)| it)
        };
        if voters_of(region).any(|voter| voter.is_caught_up(now)) {
            self.backlogs[region.index()] = None;
            return;
        }
        let level_at = voters_of(region).filter_map(|voter| voter.caught_up_at).max();
        let is_awaited = |voter: &&VoterReadiness| voter.is_awaited(now, level_at);
        let ready_of = |voter: &VoterReadiness| voter.report.ready.get(region.index()).copied();
        let ready_in = |other| {
            let mut ready: Vec<_> = voters_of(other).filter(is_awaited).map(ready_of).collect();
            ready.sort_unstable();
            ready.into_iter().nth_back(self.quorum - 1).flatten()
        };
        let ready = (0..self.backlogs.len() as u8).map(Region).filter_map(ready_in).min();

        let mut awaited: Vec<&VoterReadiness> = self.voters.values().filter(is_awaited).collect();
        awaited.sort_unstable_by_key(|voter| voter.queue(now));
        awaited.pop_if(|worst| is_recent(now, level_at) || now - worst.had_room >= TIMEOUT);
        let queue = awaited.last().map_or(Duration::ZERO, |worst| worst.queue(now));

        let end = voters_of(region).filter_map(ready_of).max().unwrap_or_default();
        let backlog = self.backlogs[region.index()].get_or_insert_default();
        (backlog.ready, backlog.end) = (ready, end);
        backlog.catch_up.renew(now, queue, is_recent(now, level_at));
    }
}

impl RegionBacklog {
    /// For the blocks after `folded` and through `most`, while its credit lasts.
    fn pay(
        &mut self,
        now: Instant,
        folded: BlockNumber,
        most: BlockNumber,
        blocks: CommittedTape<'_>,
    ) {
        self.paid = self.paid.min(most).max(folded);
        while self.paid < most {
            if now < self.catch_up.credit.opens_at() {
                self.wake_at = Some(self.catch_up.credit.opens_at());
                return;
            }
            let Some(block) = blocks.get(self.paid.next()) else { return };
            self.catch_up.spend(now, &block, block.len() + BlockHeader::of(&block).cost() as usize);
            self.paid += 1;
        }
    }
}

fn is_recent(now: Instant, at: Option<Instant>) -> bool {
    at.is_some_and(|at| now - at < TIMEOUT)
}
