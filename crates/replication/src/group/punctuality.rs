//! Moves the lead off a machine that keeps stalling.
//!
//! A quorum goes round a slow follower, but everything waits for a slow leader. So each replica
//! counts how often its own timer is late, and a leader that is far worse than a neighbour hands over.
//! If most are late, their machines are overworked, and records are spaced further apart.

use std::time::Duration;

use meridian_model::{Instant, Peer};

use super::Group;

/// A tick that is later than this was held up by more than the thread's own rounds.
const LATE: Duration = Duration::from_millis(5);
/// About how many ticks are averaged: ten seconds' worth.
const TICKS: f32 = 200.0;
/// In hundredths of the ticks. A leader that is late less often has nothing to gain.
const TOLERATED: u8 = 3;
const TIMES_BETTER: u8 = 4;
/// Leading may itself be what makes a replica late. One that has handed over keeps its record for
/// this long, so that the lead does not go round and round.
const REMEMBERED: Duration = Duration::from_secs(120);
/// For every so many hundredths, a pace is longer by its own length, up to the most.
const OVERWORKED: u32 = 6;
const MOST_STRETCH: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct Punctuality {
    share_late: f32,
    record: Option<(u8, Instant)>,
}

impl Punctuality {
    /// Gives the hundredths of its ticks that have been late.
    fn on_tick(&mut self, now: Instant, due: Instant) -> u8 {
        self.share_late += (f32::from(now - due > LATE) - self.share_late) / TICKS;
        self.record.take_if(|(_, at)| now - *at >= REMEMBERED);
        ((100.0 * self.share_late) as u8).max(self.record.map_or(0, |(lateness, _)| lateness))
    }
}

impl Group {
    /// The least time between records, given what it is while the replicas have time to spare.
    pub fn stretched(&self, pace: Duration) -> Duration {
        let late = |least: &u32| {
            let members =
                self.members.iter().filter(|it| u32::from(it.lateness) >= least * OVERWORKED);
            members.count() > self.members.len() / 2
        };
        pace * (1 + (1..MOST_STRETCH).take_while(late).count() as u32)
    }

    pub(super) fn mind_punctuality(&mut self, now: Instant, due: Instant) {
        let mine = self.punctuality.on_tick(now, due);
        self.members[self.me].lateness = mine;
        if !self.is_leader() || mine < TOLERATED || self.punctuality.record.is_some() {
            return;
        }
        let home = self.config.me.region();
        let better = self.members.iter().filter(|member| member.lateness <= mine / TIMES_BETTER);
        let heirs: Vec<Peer> = better.map(|member| member.peer).collect();
        self.hand_over(|peer| peer.region() == home && heirs.contains(&peer));
        if self.node.raft.lead_transferee.is_some() {
            self.punctuality.record = Some((mine, now));
        }
    }
}
