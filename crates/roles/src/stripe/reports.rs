//! Tells the region's hubs what a stripe replica holds, with as few messages as will do.
//!
//! Every hub hears from every replica once a heartbeat. News goes at once only to those that are
//! waiting for it: lengths to the sequencer's leader, and holdings to the hub in the same lane.

use meridian_model::{Cluster, Instant, Lane, Peer, Region};
use meridian_protocol::timing::SILENCE;
use meridian_protocol::{Effect, Message, Report, SendTo};

#[derive(Clone, Copy, Debug, Default)]
struct Neighbours {
    hub_leads: bool,
    replica_heard: Instant,
}

#[derive(Debug)]
pub(super) struct Reports {
    region: Region,
    lane: Lane,
    lanes: Vec<Neighbours>,
    last: Option<Report>,
}

impl Reports {
    pub(super) fn new(cluster: &Cluster, region: Region, lane: Lane) -> Self {
        Self { region, lane, lanes: vec![Neighbours::default(); cluster.lanes().len()], last: None }
    }

    pub(super) fn heard(&mut self, now: Instant, from: Peer, leads: bool) {
        match from {
            _ if from.region() != self.region => {}
            Peer::Hub { lane, .. } => self.lanes[lane.index()].hub_leads = leads,
            Peer::Stripe { lane, .. } => self.lanes[lane.index()].replica_heard = now,
            Peer::Store { .. } | Peer::Gateway { .. } => {}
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
        let for_all = is_heartbeat || state(last) != state(&report);
        let has_grown = last.length != report.length || (report.awaits_seal && !last.awaits_seal);
        let for_sequencer = report.leads.is_some() && has_grown;
        let mut abroad = (0..report.held.len()).filter(|region| *region != self.region.index());
        let holds_more = abroad.any(|region| last.held.get(region) != report.held.get(region));
        for (lane, neighbours) in (0..).map(Lane).zip(&self.lanes) {
            // A hub whose own replica is silent goes by the other two.
            let relies_on_me = lane == self.lane || now - neighbours.replica_heard >= SILENCE;
            if for_all || (for_sequencer && neighbours.hub_leads) || (relies_on_me && holds_more) {
                let hub = Peer::Hub { region: self.region, lane };
                effects.send(hub, Message::Report(report.clone()));
            }
        }
        self.last = Some(report);
    }
}
