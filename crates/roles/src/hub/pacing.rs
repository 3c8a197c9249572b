//! A hub's part in the [pace](meridian_log::Pace) of a rejoin: it times its region's live calls for the
//! merger's leader, and passes the leader's pace on to its region's stripe replicas.

use std::time::Duration;

use meridian_log::{Pace, Slowdown};
use meridian_model::{Instant, Peer};
use meridian_protocol::{Effect, FlowMessage, Message, RegionHealth, RejoinPace, SendTo};

use super::{Hub, hubs, stripe_replicas};
use crate::slow_machines::is_understood;

/// A pace that has stood this long in a cut is repeated only often enough that it does not lapse.
const LONG_CUT: Duration = Duration::from_secs(60);
const REPEATED_AFTER: Duration = Duration::from_millis(800);

struct Announcement {
    pace: RejoinPace,
    first_at: Instant,
    last_at: Instant,
}

#[derive(Default)]
pub(super) struct LiveCalls {
    /// A get and then a verdict, while the region is open.
    transactions: Slowdown,
    /// All that can be timed while it is closed. They wait for the same threads as its `regional` writes.
    gets: Slowdown,
    announced: Option<Announcement>,
}

impl LiveCalls {
    /// Whether the leader should send this pace now. If so, it is taken to have been sent.
    fn announces(&mut self, now: Instant, pace: &RejoinPace, is_merging: bool) -> bool {
        match &mut self.announced {
            Some(last) if last.pace == *pace => {
                let is_long_cut = !is_merging && now - last.first_at >= LONG_CUT;
                if is_long_cut && now - last.last_at < REPEATED_AFTER {
                    return false;
                }
                last.last_at = now;
            }
            other => {
                *other = Some(Announcement { pace: pace.clone(), first_at: now, last_at: now })
            }
        }
        true
    }
}

impl Hub {
    /// Call it every heartbeat.
    pub(super) fn pace_rejoin(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let (is_open, get) = (self.health() == RegionHealth::Open, self.flow.get_time());
        let is_merging = !self.backlogs.merging(now).is_empty();
        let LiveCalls { transactions, gets, .. } = &mut self.live_calls;
        gets.observe(get, is_merging);
        let verdict = self.flow.log.verdict_time.filter(|_| is_open);
        verdict.inspect(|verdict| transactions.observe(get.saturating_add(*verdict), is_merging));
        let slowdown = if is_open { verdict.and(transactions.ratio()) } else { gets.ratio() };

        let (regions, leader) = (self.backlogs.paced(now), self.merger.group.leader());
        if !is_merging {
            self.backlogs.pace = Pace::default();
        } else if let Some((leader, slowdown)) = leader.zip(slowdown) {
            self.tell(now, leader, FlowMessage::Slowdown((100.0 * slowdown) as u16), effects);
        }
        // It is announced during the cut too, or the first half second would be shipped at any speed.
        if leader == Some(self.me) && !regions.is_empty() {
            if is_merging {
                self.backlogs.pace.steer(now);
            }
            let pace = RejoinPace {
                regions,
                percent: (100.0 * self.backlogs.pace.speed()).round() as u16,
            };
            if self.live_calls.announces(now, &pace, is_merging) {
                for hub in Vec::from_iter(hubs(&self.cluster)) {
                    self.tell(now, hub, FlowMessage::Pace(pace.clone()), effects);
                }
            }
        }
    }

    pub(super) fn on_flow(
        &mut self,
        now: Instant,
        from: Peer,
        message: FlowMessage,
        effects: &mut Vec<Effect>,
    ) {
        match (from, message) {
            (Peer::Hub { .. }, FlowMessage::Slowdown(percent)) => {
                self.backlogs.pace.on_slowdown(now, from, f64::from(percent) / 100.0);
            }
            (Peer::Hub { .. }, FlowMessage::Pace(pace)) => {
                self.backlogs.pace.follow(f64::from(pace.percent) / 100.0);
                for replica in Vec::from_iter(stripe_replicas(&self.cluster, self.me.region())) {
                    self.tell(now, replica, FlowMessage::Pace(pace.clone()), effects);
                }
            }
            (_, message) => self.flow.hear(now, from, message),
        }
    }

    /// Until edition 3 is written, the leader goes by its own calls, and shipping is not paced.
    fn tell(&mut self, now: Instant, to: Peer, message: FlowMessage, effects: &mut Vec<Effect>) {
        if to == self.me {
            self.on_flow(now, to, message, effects);
        } else if is_understood(&self.cluster) {
            effects.send(to, Message::Flow(message));
        }
    }
}
