//! Tells the region's hubs what a stripe replica holds, with as few messages as will do.
//!
//! Every hub hears from every replica once a heartbeat. News goes at once only to those that are
//! waiting for it: lengths to the sequencer's leader, and holdings to the hub in the same lane. The
//! other hubs hear of holdings soon enough to go round their own lane's replica if that one stalls.

use std::time::Duration;

use meridian_model::{BatchNumber, Cluster, Epoch, Instant, Lane, Peer, Region};
use meridian_protocol::{Effect, Message, Report, SendTo};

/// Well within the round trip by which a batch is ahead of its block. Reports go on the beat, so
/// that those of one machine's replicas travel together.
const OTHER_LANES_PACE: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub(super) struct Reports {
    region: Region,
    lane: Lane,
    /// For each lane, whether its hub leads the sequencer.
    hub_leads: Vec<bool>,
    last: Option<Report>,
    /// When the other lanes are to hear of holdings that they have yet to.
    others_due: Instant,
}

impl Reports {
    pub(super) fn new(cluster: &Cluster, region: Region, lane: Lane) -> Self {
        let hub_leads = vec![false; cluster.lanes().len()];
        Self { region, lane, hub_leads, last: None, others_due: Instant::NEVER }
    }

    pub(super) fn heard(&mut self, from: Peer, leads: bool) {
        if let Peer::Hub { region, lane } = from
            && region == self.region
        {
            self.hub_leads[lane.index()] = leads;
        }
    }

    pub(super) fn tick(
        &mut self,
        now: Instant,
        report: Report,
        is_heartbeat: bool,
        effects: &mut Vec<Effect>,
    ) {
        let last = self.last.as_ref().unwrap_or(&report);
        let state = |report: &Report| {
            (report.leads, report.room, report.is_strained, report.length.turnovers)
        };
        let for_all = is_heartbeat || state(last) != state(&report) || now >= self.others_due;
        let has_grown =
            last.released != report.released || (report.awaits_seal && !last.awaits_seal);
        let for_sequencer = report.leads.is_some() && has_grown;
        let holds_more = !self.held_abroad(last).eq(self.held_abroad(&report));
        for (lane, leads) in (0..).map(Lane).zip(&self.hub_leads) {
            if for_all || (for_sequencer && *leads) || (holds_more && lane == self.lane) {
                let hub = Peer::Hub { region: self.region, lane };
                effects.send(hub, Message::Report(report.clone()));
            }
        }
        if for_all {
            self.others_due = Instant::NEVER;
        } else if holds_more && self.hub_leads.len() > 1 {
            self.others_due = self.others_due.min(now.next_beat(OTHER_LANES_PACE));
        }
        self.last = Some(report);
    }

    pub(super) fn wake_at(&self) -> Instant {
        self.others_due
    }

    fn held_abroad(&self, report: &Report) -> impl Iterator<Item = (Epoch, BatchNumber)> {
        let all = (0..).map(Region).zip(&report.held);
        all.filter(|(region, _)| *region != self.region).map(|(_, held)| *held)
    }
}
