//! Notices a voter that, if it led the merger, would leave some region's blocks unfolded.
//!
//! A voter could commit a region's blocks as far as a quorum that it reaches, itself among them, is
//! ready for them. That is its **reach** into the region's log, and it tells the other voters. It
//! falls short in two ways, whatever the cause:
//!
//! - Another voter's reach is further. As leader, this one would leave that region waiting.
//! - It is ready for more than its reach. As leader, it would propose folds that no quorum can take,
//!   and leave every region waiting.

use std::time::Duration;

use meridian_model::{BlockNumber, Instant, Peer, Region};
use meridian_replication::{Electorate, Links};

use crate::Backlogs;

/// How long its reach may lag, beyond the round trip in which it hears from a quorum.
const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub struct Shortfall {
    me: Peer,
    voters: Vec<Peer>,
    electorate: Electorate,
    /// For each region.
    logs: Vec<Log>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Log {
    reach: BlockNumber,
    /// How far it should reach, and since when.
    goal: (BlockNumber, Instant),
}

impl Shortfall {
    pub fn new(me: Peer, regions: usize, voters: impl Iterator<Item = Peer>) -> Self {
        let voters: Vec<Peer> = voters.collect();
        let electorate = Electorate::of(voters.iter().copied().enumerate());
        Self { me, voters, electorate, logs: vec![Log::default(); regions] }
    }

    /// For each region.
    pub fn reach(&self) -> Vec<BlockNumber> {
        self.logs.iter().map(|log| log.reach).collect()
    }

    /// Call it every heartbeat, with how far this voter is `ready` in each region's log. Returns the
    /// number of regions in which it falls short.
    pub fn review(
        &mut self,
        now: Instant,
        ready: &[BlockNumber],
        (links, round_trip): (&Links, Duration),
        backlogs: &Backlogs,
    ) -> u16 {
        let heard = |voter: &Peer| links.round_trip(*voter).and(backlogs.readiness(now, *voter));
        let reports: Vec<_> = self.voters.iter().map(heard).collect();
        let mut short = 0;
        for ((region, log), own) in (0..).map(Region).zip(&mut self.logs).zip(ready) {
            let ready_at = |at: usize| match reports[at] {
                _ if self.voters[at] == self.me => Some(*own),
                report => report?.ready.get(region.index()).copied().min(Some(*own)),
            };
            let is_committable = |block: &BlockNumber| {
                self.electorate.includes_quorum(|at| ready_at(at) >= Some(*block))
            };
            let reach = (0..reports.len()).filter_map(ready_at).filter(is_committable).max();
            let reach = reach.unwrap_or_default();
            // A backlog comes to each region at a pace of its own, so any progress will do.
            let is_draining =
                reach > log.reach && region != self.me.region() && backlogs.has_backlog(region);
            if reach >= log.goal.0 || is_draining {
                log.goal = (BlockNumber::ZERO, now);
            }
            let others = reports.iter().flatten().filter_map(|it| it.reach.get(region.index()));
            let best = others.copied().fold(*own, BlockNumber::max);
            // Whoever set the goal may since have lost what it had.
            log.goal.0 = if log.goal.1 == now { best } else { log.goal.0.min(best) };
            log.reach = reach;
            short += u16::from(now - log.goal.1 >= PATIENCE + round_trip);
        }
        short
    }
}
