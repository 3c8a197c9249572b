//! Detects a voter that would leave some region's blocks unfolded if it led the merger. The result
//! goes into its [fitness](meridian_protocol::Fitness).
//!
//! A voter could commit a region's blocks as far as both it and a quorum that it can contact are
//! ready for them. That is its *reach* in the region's log, which it reports to the other voters.
//! Whatever the cause, it lags in one of two ways:
//!
//! - Another voter's reach is further. As leader, this voter would leave that region waiting.
//! - It is ready for more than its reach. As leader, it would propose folds that no quorum can
//!   accept, and leave every region waiting.

use std::time::Duration;

use meridian_model::{BlockNumber, Instant, Peer, Region};
use meridian_protocol::Readiness;
use meridian_replication::{FitnessInputs, LinkMonitor, VoterSet};

use crate::BacklogLimiter;

/// How long a voter may lag, on top of the round trip that its report takes.
const TIMEOUT: Duration = Duration::from_millis(500);
/// For this many round trips after a detour has ended a cut, every voter lags: its stripes must find
/// detours too, and what each side lacks must be offered, asked for, sent and reported. The search
/// has left no time for a second election, so nobody is passed over meanwhile.
const REJOINING: u32 = 3;

#[derive(Debug)]
pub struct MergeLagDetector {
    me: Peer,
    voters: Vec<Peer>,
    voter_set: VoterSet,
    /// For each region.
    reach: Vec<LagTimer>,
    /// For each voter and then each region: its lag behind this voter's readiness.
    lags: Vec<Vec<LagTimer>>,
    /// When this voter was last out of touch with every quorum.
    cut_off_at: Instant,
}

/// Times how long one cursor in a log takes to reach where another was.
#[derive(Clone, Copy, Debug, Default)]
struct LagTimer {
    at: BlockNumber,
    goal: BlockNumber,
    since: Instant,
}

impl LagTimer {
    /// Voters receive a backlog at different rates, so during one any progress resets the timer.
    fn measure(&mut self, now: Instant, [at, ahead]: [BlockNumber; 2], backlog: bool) -> Duration {
        // The voter that set the goal may since have lost those blocks.
        self.goal = self.goal.min(ahead);
        if at >= self.goal || (backlog && at > self.at) {
            (self.goal, self.since) = (ahead, now);
        }
        self.at = at;
        now - self.since
    }
}

impl MergeLagDetector {
    pub fn new(me: Peer, regions: usize, voters: impl Iterator<Item = Peer>) -> Self {
        let voters: Vec<Peer> = voters.collect();
        Self {
            me,
            voter_set: VoterSet::of(voters.iter().copied().enumerate()),
            reach: vec![Default::default(); regions],
            lags: vec![vec![LagTimer::default(); regions]; voters.len()],
            voters,
            cut_off_at: Instant::ZERO,
        }
    }

    /// For each region.
    pub fn reach(&self) -> Vec<BlockNumber> {
        self.reach.iter().map(|reach| reach.at).collect()
    }

    /// Call it every heartbeat, with how far this voter is `ready` in each region's log.
    pub fn review(
        &mut self,
        now: Instant,
        ready: &[BlockNumber],
        links: &LinkMonitor,
        backlogs: &BacklogLimiter,
    ) -> FitnessInputs {
        let report = |voter: &Peer| links.round_trip(*voter).and(backlogs.readiness(now, *voter));
        let reports: Vec<Option<&Readiness>> = self.voters.iter().map(report).collect();
        let ready_of = |at: usize| match reports[at] {
            _ if self.voters[at] == self.me => ready,
            report => report.map_or(&[][..], |report| &report.ready),
        };
        let all_ready: Vec<&[BlockNumber]> = (0..reports.len()).map(ready_of).collect();
        // Nearer voters may answer pings and still accept no fold.
        let working = self.working_voters(now, ready, &all_ready, links, backlogs);
        let to_quorum = self.voter_set.round_trip(|at| links.round_trip(working[at]?));
        let quorum_distance = self.voter_set.round_trip(|at| links.distance(working[at]?));
        let is_in_touch = |at: &usize| !all_ready[*at].is_empty();
        let to_voter = |at: usize| links.round_trip(self.voters[at]).filter(|_| is_in_touch(&at));
        let nearest = self.voter_set.round_trip(to_voter);
        if nearest.is_none() {
            self.cut_off_at = now;
        }
        let timeout = TIMEOUT + to_quorum.or(nearest).unwrap_or_default();

        let mut missing = 0;
        for ((region, lag), own) in (0..).map(Region).zip(&mut self.reach).zip(ready) {
            let ready_at = |at: usize| all_ready[at].get(region.index()).map(|it| *it.min(own));
            let is_committable = |block: &BlockNumber| {
                self.voter_set.includes_quorum(|at| ready_at(at) >= Some(*block))
            };
            let reach = (0..reports.len()).filter_map(ready_at).filter(is_committable).max();
            let reach = reach.unwrap_or_default();
            let is_backlog = region != self.me.region() && backlogs.has_backlog(region);
            let others = reports.iter().flatten().filter_map(|it| it.reach.get(region.index()));
            let best = others.copied().fold(*own, BlockNumber::max);
            missing += u16::from(lag.measure(now, [reach, best], is_backlog) >= timeout);
        }
        let is_rejoining = self.voters.iter().any(|voter| links.is_relayed(*voter))
            && nearest.is_some_and(|it| now - self.cut_off_at < TIMEOUT + REJOINING * it);
        let missing = if is_rejoining { 0 } else { missing.max(u16::from(to_quorum.is_none())) };
        FitnessInputs { missing, to_quorum, quorum_distance, ..FitnessInputs::default() }
    }

    /// Each voter, if it keeps up.
    fn working_voters(
        &mut self,
        now: Instant,
        own: &[BlockNumber],
        all_ready: &[&[BlockNumber]],
        links: &LinkMonitor,
        backlogs: &BacklogLimiter,
    ) -> Vec<Option<Peer>> {
        let if_working =
            |((voter, lags), theirs): ((&Peer, &mut Vec<LagTimer>), &&[BlockNumber])| {
                let each = (0..).map(Region).zip(lags).zip(theirs.iter().zip(own));
                let lags = each.map(|((region, lag), (theirs, own))| {
                    lag.measure(now, [*theirs, *own], backlogs.has_backlog(region))
                });
                let lag = lags.max()?;
                (lag < TIMEOUT + links.round_trip(*voter)?).then_some(*voter)
            };
        let voters = self.voters.iter().zip(&mut self.lags).zip(all_ready);
        voters.map(if_working).collect()
    }
}
