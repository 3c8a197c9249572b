//! Outlier detection: one hub's comparison of its region's machines, by their mean round trips.
//!
//! Pings wait for the role's thread, so a round trip shows a stalled process, a stolen core and a late link
//! alike. A machine is as quick as its quickest role, since one that is merely busy says nothing of it.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{Cluster, Instant, Peer};
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{Effect, GatewayPing, Message, PeerPing, SendTo, SlowMachineReport};

use super::{REPORT_LIFE, is_understood};

/// About this many heartbeats are averaged.
const AVERAGED: u32 = 24;
/// A machine is slow if its round trip is this many times the median machine's, and this much more.
const FACTOR: u32 = 3;
const MARGIN: Duration = Duration::from_millis(4);
/// One round trip counts for at most this many times that limit, so a single pause names nobody.
const LONGEST_SAMPLE: u32 = 4;
/// A role that is silent for this long has missed pings. The silence then counts as this many round trips.
const STALL: Duration = Duration::from_millis(250);
const STALL_WEIGHT: u32 = 3;
/// A machine stays named for this long after it was last over two thirds of the limit.
const NAMED_FOR: Duration = Duration::from_secs(10);
/// At most one machine in so many is named, or one in a smaller region.
const MACHINES_PER_OUTLIER: usize = 8;
/// The other gateways may become this busy, in thousandths, by taking a slow one's clients.
const BUSIEST: f64 = 900.0;
/// A gateway is crowded if it is this busy, and the others are on average less so by this many thousandths.
/// A real one's calls begin to wait well before its thread is full.
const CROWDED: f64 = 600.0;
const CROWDED_MARGIN: f64 = 150.0;
/// A gateway that runs this many times as much as the others, plus these thousandths, is late because of its
/// clients. They would do the same to any other.
const OWN_LOAD_FACTOR: f64 = 1.5;
const OWN_LOAD_MARGIN: f64 = 100.0;

#[derive(Debug, Default)]
struct RoleRecord {
    heard: Instant,
    /// The longest round trip since the hub's heartbeat, and its weight. A burst of late pings counts once.
    sample: Option<(Duration, u32)>,
    mean_round_trip: Option<Duration>,
    /// The means of a gateway's [`GatewayPing::running`] and [`GatewayPing::busy`].
    running: f64,
    busy: f64,
    may_send_clients_away: bool,
    is_crowded: bool,
}

#[derive(Debug, Default)]
pub(crate) struct OutlierDetector {
    roles: BTreeMap<Peer, RoleRecord>,
    /// The round trip beyond which a machine is slow, as of the last heartbeat.
    limit: Duration,
    /// Each slow machine, and when it last looked so.
    named: BTreeMap<usize, Instant>,
}

impl OutlierDetector {
    /// Sees every message from the hub's own region.
    pub(crate) fn hear(&mut self, now: Instant, from: Peer, message: &Message) {
        let direct_echo = |ping: &PeerPing| ping.echo.filter(|_| !ping.is_relayed);
        let (echo, load) = match message {
            Message::Ping(ping) => (direct_echo(ping), None),
            Message::Heartbeat(heartbeat) => (direct_echo(&heartbeat.ping), None),
            Message::GatewayPing(ping) => (ping.echo, Some(*ping)),
            _ => return,
        };
        let role =
            self.roles.entry(from).or_insert(RoleRecord { heard: now, ..Default::default() });
        let silence = now - std::mem::replace(&mut role.heard, now);
        let stall = (silence >= STALL).then(|| (silence - HEARTBEAT, STALL_WEIGHT));
        role.sample = role.sample.max(stall.or(echo.map(|echo| (now - echo, 1))));
        if let Some(GatewayPing { running, busy, .. }) = load {
            role.running += (f64::from(running) - role.running) / f64::from(AVERAGED);
            role.busy += (f64::from(busy) - role.busy) / f64::from(AVERAGED);
        }
    }

    /// Compares the machines, and tells their roles. Call it every heartbeat.
    pub(crate) fn heartbeat(&mut self, now: Instant, cluster: &Cluster, effects: &mut Vec<Effect>) {
        self.roles.retain(|peer, role| now - role.heard < REPORT_LIFE && cluster.has(*peer));
        if !is_understood(cluster) {
            return;
        }
        let round_trips = self.round_trips_of_machines(cluster);
        self.name_outliers(now, round_trips);
        self.find_room_for_clients(cluster);
        let nodes = Vec::from_iter(self.named.keys().map(|node| *node as u32));
        for (&peer, &RoleRecord { may_send_clients_away, is_crowded, .. }) in &self.roles {
            let is_told = match peer {
                Peer::Gateway { .. } => true,
                Peer::Stripe { .. } => !nodes.is_empty(),
                Peer::Hub { .. } | Peer::Store { .. } => false,
            };
            if is_told {
                let nodes = nodes.clone();
                let report =
                    SlowMachineReport { sent: now, nodes, may_send_clients_away, is_crowded };
                effects.send(peer, Message::SlowMachines(report));
            }
        }
    }

    /// Adds this heartbeat's samples to the means. Returns each machine's, quickest first.
    fn round_trips_of_machines(&mut self, cluster: &Cluster) -> Vec<(usize, Duration)> {
        let (mut machines, longest) = (BTreeMap::new(), LONGEST_SAMPLE * self.limit.max(MARGIN));
        for (peer, role) in &mut self.roles {
            if let Some((sample, weight)) = role.sample.take() {
                // A role that is new starts from zero, so that it is named only on evidence.
                let mean = role.mean_round_trip.get_or_insert_default();
                *mean = (*mean * (AVERAGED - weight) + sample.min(longest) * weight) / AVERAGED;
            }
            if let Some((machine, mean)) = cluster.host(*peer).zip(role.mean_round_trip) {
                let least: &mut Duration = machines.entry(machine).or_insert(mean);
                *least = mean.min(*least);
            }
        }
        let mut machines = Vec::from_iter(machines);
        machines.sort_by_key(|(_, round_trip)| *round_trip);
        machines
    }

    fn name_outliers(&mut self, now: Instant, machines: Vec<(usize, Duration)>) {
        self.named.retain(|_, last_slow| now - *last_slow < NAMED_FOR);
        // Of two in the middle it takes the slower, so one of two machines is never named.
        let Some(&(_, median)) = machines.get(machines.len() / 2) else { return };
        self.limit = FACTOR * median + MARGIN;
        let most = (machines.len() / MACHINES_PER_OUTLIER).max(1);
        for (machine, round_trip) in machines.into_iter().rev() {
            let is_slow = match self.named.contains_key(&machine) {
                true => 3 * round_trip > 2 * self.limit,
                false => round_trip > self.limit && self.named.len() < most,
            };
            if is_slow {
                self.named.insert(machine, now);
            }
        }
    }

    /// Decides which slow gateways may send their clients away, and which gateways are crowded. Clients move
    /// only among the gateways of one kind, express or ordinary.
    fn find_room_for_clients(&mut self, cluster: &Cluster) {
        let is_named = |peer| cluster.host(peer).is_some_and(|it| self.named.contains_key(&it));
        for is_express in [false, true] {
            let mut gateways = Vec::from_iter(self.roles.iter_mut().filter(|(peer, _)| {
                matches!(peer, Peer::Gateway { .. }) && cluster.is_express(**peer) == is_express
            }));
            let Some(region) = gateways.first().map(|(peer, _)| peer.region()) else { continue };
            let listed = cluster.listed_gateways(region);
            let has_room = |peer: &Peer| listed.contains(peer) && !is_named(*peer);
            let takers = || gateways.iter().filter(|(peer, _)| has_room(peer)).map(|it| it.1.busy);
            let (total, takers) = (takers().sum::<f64>(), takers().count() as f64);
            for (peer, gateway) in &mut gateways {
                let own = f64::from(u8::from(has_room(peer)));
                let elsewhere = (total - own * gateway.busy) / (takers - own);
                gateway.is_crowded =
                    takers > own && gateway.busy >= CROWDED.max(elsewhere + CROWDED_MARGIN);
                gateway.may_send_clients_away &= is_named(**peer);
            }
            let (slow, mut others): (Vec<_>, Vec<_>) =
                gateways.into_iter().partition(|it| is_named(*it.0));
            others.retain(|(peer, _)| has_room(peer));

            let (count, are_most) = (others.len() as f64, others.len() >= slow.len());
            let usual_running = others.iter().map(|(_, it)| it.running).sum::<f64>() / count;
            let mut room = others.iter().map(|(_, it)| BUSIEST - it.busy).sum::<f64>();
            for (_, gateway) in slow {
                let has_usual_load =
                    gateway.running <= OWN_LOAD_FACTOR * usual_running + OWN_LOAD_MARGIN;
                // Once its clients have begun to move, the others' figures include their work.
                let needed = if gateway.may_send_clients_away { 0.0 } else { gateway.running };
                gateway.may_send_clients_away = are_most && has_usual_load && needed <= room;
                room -= needed;
            }
        }
    }
}
