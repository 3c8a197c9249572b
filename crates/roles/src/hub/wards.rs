//! Which gateways a hub keeps up to date between heartbeats.
//!
//! Each has one keeper: the hub on its own machine, if there is one. While that is silent or unwell
//! the others stand in, or every read that waits for the log would wait for a heartbeat too.

use std::collections::BTreeMap;

use meridian_model::{Cluster, Instant, Peer};
use meridian_protocol::Health;
use meridian_protocol::timing::SILENCE;

#[derive(Debug)]
pub(super) struct Wards {
    /// For each gateway.
    keepers: BTreeMap<Peer, Peer>,
    /// Until when each other hub is taken to be well.
    well_until: BTreeMap<Peer, Instant>,
}

impl Wards {
    pub(super) fn new(cluster: &Cluster, me: Peer) -> Self {
        let region = me.region();
        let hubs: Vec<Peer> = cluster.lanes().map(|lane| Peer::Hub { region, lane }).collect();
        let assign = |(turn, gateway): (usize, Peer)| {
            let beside = hubs.iter().find(|hub| cluster.host(**hub) == cluster.host(gateway));
            (gateway, *beside.unwrap_or(&hubs[turn % hubs.len()]))
        };
        let keepers = cluster.gateways(region).into_iter().enumerate().map(assign).collect();
        let others = hubs.iter().filter(|hub| **hub != me);
        Self { keepers, well_until: others.map(|hub| (*hub, Instant::ZERO)).collect() }
    }

    pub(super) fn on_health(&mut self, now: Instant, hub: Peer, health: Health) {
        if let Some(until) = self.well_until.get_mut(&hub) {
            *until = if health == Health::Open { now + SILENCE } else { now };
        }
    }

    pub(super) fn includes(&self, now: Instant, gateway: Peer) -> bool {
        let another = self.keepers.get(&gateway).and_then(|keeper| self.well_until.get(keeper));
        another.is_none_or(|until| now >= *until)
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::cluster::ClusterFile;
    use meridian_model::{ClusterId, Lane, Region};

    use super::*;

    #[test]
    fn a_hub_stands_in_for_a_neighbour_that_is_silent_or_behind() {
        let cluster = Cluster::new(ClusterFile::compact(ClusterId(1), &["east"], 3, 1)).unwrap();
        let hub = |lane| Peer::Hub { region: Region(0), lane: Lane(lane) };
        let (mut wards, now) = (Wards::new(&cluster, hub(0)), Instant::ZERO);
        let kept = |wards: &Wards, now| {
            [0, 1, 2].map(|number| wards.includes(now, Peer::Gateway { region: Region(0), number }))
        };
        wards.on_health(now, hub(1), Health::Open);
        wards.on_health(now, hub(2), Health::Open);
        assert_eq!(kept(&wards, now), [true, false, false]);
        wards.on_health(now, hub(2), Health::Behind);
        assert_eq!(kept(&wards, now), [true, false, true]);
        assert_eq!(kept(&wards, now + SILENCE), [true; 3]);
    }
}
