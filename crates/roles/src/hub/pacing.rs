//! A hub's part in the [pace](meridian_log::Pace) of a rejoin: it times its region's live calls for the
//! merger's leader, and passes the leader's pace on to its region's stripe replicas.

use meridian_log::{Pace, Slowdown};
use meridian_model::{Instant, Peer};
use meridian_protocol::{Effect, FlowMessage, Message, RegionHealth, RejoinPace, SendTo};

use super::{Hub, hubs, stripe_replicas};
use crate::slow_machines::is_understood;

/// After a minute of a cut, the leader repeats the pace just often enough that it does not lapse.
const LONG_CUT_HEARTBEATS: u64 = 600;
const HEARTBEATS_BETWEEN_REPEATS: u64 = 8;

#[derive(Default)]
pub(super) struct LiveCalls {
    /// A get and then a verdict, while the region is open.
    transactions: Slowdown,
    /// All that can be timed while it is closed. They wait for the same threads as its `regional` writes.
    gets: Slowdown,
    /// For how many heartbeats a region has been away, with nothing of it to merge yet.
    cut_heartbeats: u64,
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
        let is_cut = !is_merging && !regions.is_empty();
        let heartbeats = if is_cut { self.live_calls.cut_heartbeats + 1 } else { 0 };
        self.live_calls.cut_heartbeats = heartbeats;
        let is_due = heartbeats < LONG_CUT_HEARTBEATS
            || heartbeats.is_multiple_of(HEARTBEATS_BETWEEN_REPEATS);
        if leader == Some(self.me) && !regions.is_empty() && is_due {
            if is_merging {
                self.backlogs.pace.steer(now);
            }
            let pace = RejoinPace {
                regions,
                percent: (100.0 * self.backlogs.pace.speed()).round() as u16,
            };
            for hub in Vec::from_iter(hubs(&self.cluster)) {
                self.tell(now, hub, FlowMessage::Pace(pace.clone()), effects);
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
