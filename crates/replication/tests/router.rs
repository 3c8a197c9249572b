//! What a relay may and may not deliver. The simulator checks that regions make progress by them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use meridian_model::cluster::{ClusterFile, NodeConfig, RoleName};
use meridian_model::{
    Cluster, ClusterId, Epoch, Index, Instant, Lane, LogId, Origin, Peer, Region,
};
use meridian_protocol::disk::TapeId;
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{BootId, Effect, Message, PeerPing, TapeMessage};
use meridian_replication::{Dissenters, LinkMonitor, Router, spares};

const LOG: Option<LogId> = Some(LogId(7));
const SENDER: Peer = hub(0, 1);
const RECEIVER: Peer = hub(1, 2);
/// The ends of the link that is left.
const BRIDGE: [Peer; 2] = [hub(0, 0), hub(1, 0)];

const fn hub(region: u8, lane: u8) -> Peer {
    Peer::Hub { region: Region(region), lane: Lane(lane) }
}

/// From, to, and what.
type Packet = (Peer, Peer, Message);

/// Nine hubs that do nothing but route, on a network with no delay.
struct Network {
    cluster: Cluster,
    now: Instant,
    hubs: BTreeMap<Peer, (LinkMonitor, Router)>,
    broken: BTreeSet<(Peer, Peer)>,
    /// Every detour that has been sent, hop by hop.
    detours: Vec<Packet>,
    /// What happens to each ping on its way.
    tamper: fn(&mut PeerPing),
}

impl Network {
    fn new() -> Self {
        let file = ClusterFile::compact(ClusterId(1), &["east", "central", "west"], 3, 1);
        let (hubs, broken, detours) = Default::default();
        let cluster = Cluster::new(file).unwrap();
        let mut network =
            Self { cluster, now: Instant::ZERO, hubs, broken, detours, tamper: |_| {} };
        all_hubs().for_each(|hub| network.boot(hub, BootId(1)));
        network.run_for(5);
        network
    }

    fn with_one_link() -> Self {
        let mut network = Self::new();
        network.keep_one_link();
        network.run_for(3);
        network
    }

    /// Of the links between the first two regions, only [`BRIDGE`] works. The third has all of its.
    fn keep_one_link(&mut self) {
        for (near, far) in (0..9).map(|it| (hub(0, it / 3), hub(1, it % 3))) {
            if [near, far] != BRIDGE {
                self.broken.extend([(near, far), (far, near)]);
            }
        }
    }

    fn boot(&mut self, me: Peer, boot: BootId) {
        let links = LinkMonitor::new(me, all_hubs());
        let router = Router::new(&self.cluster, &links, boot, self.now);
        self.hubs.insert(me, (links, router));
    }

    fn run_for(&mut self, seconds: u32) {
        (0..10 * seconds).for_each(|_| self.heartbeat());
    }

    fn heartbeat(&mut self) {
        self.now = self.now + HEARTBEAT;
        for me in all_hubs() {
            let (links, router) = self.hubs.get_mut(&me).unwrap();
            let ping = |(to, ping)| Effect::Send { to, message: Message::Ping(ping) };
            let mut effects = links.heartbeat(self.now).into_iter().map(ping).collect();
            router.heartbeat(self.now, links, &mut effects);
            router.send(self.now, LOG, &mut effects, 0);
            self.carry(packets(me, effects));
        }
    }

    /// Returns what was delivered, apart from pings.
    fn carry(&mut self, packets_sent: Vec<Packet>) -> Vec<(Peer, Peer, Option<LogId>)> {
        let (mut in_flight, mut delivered) = (VecDeque::from(packets_sent), Vec::new());
        while let Some((from, to, message)) = in_flight.pop_front() {
            if matches!(message, Message::Detour(_)) {
                self.detours.push((from, to, message.clone()));
            }
            if self.broken.contains(&(from, to)) {
                continue;
            }
            let ((links, router), mut effects) = (self.hubs.get_mut(&to).unwrap(), Vec::new());
            match router.receive(self.now, (from, message), &Dissenters::default(), &mut effects) {
                Some((from, _, Message::Ping(mut ping))) => {
                    (self.tamper)(&mut ping);
                    router.on_ping(self.now, from, &ping, links);
                }
                Some((from, log, _)) => delivered.push((from, to, log)),
                None => {}
            }
            in_flight.extend(packets(to, effects));
        }
        delivered
    }

    /// The first hop of a message from [`SENDER`] to [`RECEIVER`].
    fn post(&mut self) -> Vec<Packet> {
        let mut effects = vec![Effect::Send { to: RECEIVER, message: Message::Expedite }];
        self.hubs.get_mut(&SENDER).unwrap().1.send(self.now, LOG, &mut effects, 0);
        packets(SENDER, effects)
    }

    fn relayed(&self) -> Vec<Peer> {
        self.hubs[&SENDER].1.relayed(self.now)
    }
}

fn all_hubs() -> impl Iterator<Item = Peer> {
    (0..9).map(|it| hub(it / 3, it % 3))
}

fn packets(from: Peer, effects: Vec<Effect>) -> Vec<Packet> {
    let packet = |effect| match effect {
        Effect::Send { to, message } => (from, to, message),
        other => panic!("a router did {other:?}"),
    };
    effects.into_iter().map(packet).collect()
}

#[test]
fn a_message_crosses_by_the_one_link_with_its_sender_and_its_log() {
    let mut network = Network::with_one_link();
    let posted = network.post();
    network.detours.clear();
    assert_eq!(network.carry(posted), [(SENDER, RECEIVER, LOG)]);
    let hops = network.detours.iter().map(|(_, to, _)| *to);
    assert!(hops.eq([BRIDGE[0], BRIDGE[1], RECEIVER]));
    assert!(network.hubs[&SENDER].0.round_trip(RECEIVER).is_some());
    assert_eq!(network.relayed(), [0, 1, 2].map(|lane| hub(1, lane)));
}

/// The request for them comes with the first echo, and asking again would take another round trip.
#[test]
fn batches_take_a_detour_as_soon_as_their_receiver_is_heard_by_it() {
    let mut network = Network::new();
    network.keep_one_link();
    network.tamper = |ping| ping.echo = ping.echo.filter(|_| !ping.is_relayed);
    network.run_for(2);
    let tape = TapeId::Batches(Origin { region: SENDER.region(), epoch: Epoch(0) });
    let batches = TapeMessage::Records { first: Index(1), parent: None, records: Vec::new() };
    let mut effects = vec![Effect::Send { to: RECEIVER, message: Message::Tape(tape, batches) }];
    network.hubs.get_mut(&SENDER).unwrap().1.send(network.now, LOG, &mut effects, 0);
    assert_eq!(network.carry(packets(SENDER, effects)), [(SENDER, RECEIVER, LOG)]);
}

#[test]
fn nothing_is_relayed_once_every_link_works() {
    let mut network = Network::with_one_link();
    network.broken.clear();
    network.run_for(1);
    network.detours.clear();
    network.run_for(5);
    assert_eq!((network.relayed(), network.detours), (vec![], vec![]));
}

#[test]
fn nothing_goes_through_a_third_region_or_round_in_circles() {
    let mut network = Network::with_one_link();
    network.broken.extend([(BRIDGE[0], BRIDGE[1]), (BRIDGE[1], BRIDGE[0])]);
    network.run_for(2);
    assert!(network.detours.iter().all(|(_, to, _)| to.region() != Region(2)));
    network.detours.clear();
    network.run_for(2);
    assert_eq!(network.hubs[&SENDER].0.round_trip(RECEIVER), None);
    assert_eq!(network.detours, []);
}

#[test]
fn a_later_boot_gets_nothing_that_was_meant_for_an_earlier_one() {
    let mut network = Network::with_one_link();
    let held = network.post();
    network.boot(RECEIVER, BootId(2));
    network.run_for(2);
    assert_eq!(network.carry(held), []);
    let posted = network.post();
    assert_eq!(network.carry(posted).len(), 1);
}

#[test]
fn what_a_paused_relay_has_held_is_dropped_if_its_sender_has_gone() {
    let mut network = Network::with_one_link();
    let held = network.post();
    network.broken.extend(all_hubs().map(|hub| (SENDER, hub)));
    network.run_for(5);
    assert_eq!(network.carry(held), []);
}

#[test]
fn or_has_restarted() {
    let mut network = Network::with_one_link();
    let held = network.post();
    network.boot(SENDER, BootId(2));
    network.run_for(2);
    assert_eq!(network.carry(held), []);
}

/// No detour then tells the receiver of the new boot.
#[test]
fn or_has_restarted_and_is_heard_directly() {
    let mut network = Network::with_one_link();
    let held = network.post();
    network.broken = all_hubs().filter(|it| *it != RECEIVER).map(|it| (it, SENDER)).collect();
    network.boot(SENDER, BootId(2));
    network.run_for(1);
    assert_eq!(network.carry(held), []);
}

/// Otherwise a link that was full of resends would never deliver anything again.
#[test]
fn a_message_that_has_queued_for_long_is_delivered_while_its_sender_runs() {
    let mut network = Network::with_one_link();
    let queued = network.post();
    network.run_for(30);
    assert_eq!(network.carry(queued).len(), 1);
}

#[test]
fn nobody_speaks_for_a_peer_whose_own_link_works() {
    let mut network = Network::with_one_link();
    let mut forged = network.post();
    network.broken.clear();
    network.run_for(5);
    let Message::Detour(detour) = &mut forged[0].2 else { panic!() };
    detour.stamp = Some((BootId(1), network.now + Duration::from_secs(1)));
    assert_eq!(network.carry(forged), []);
}

#[test]
fn a_role_that_is_no_router_cannot_pass_for_a_relay() {
    let mut network = Network::with_one_link();
    let (_, _, Message::Detour(mut detour)) = network.post().remove(0) else { panic!() };
    let gateway = Peer::Gateway { region: RECEIVER.region(), number: 0 };
    detour.path.push(gateway);
    assert_eq!(network.carry(vec![(gateway, RECEIVER, Message::Detour(detour))]), []);
}

/// Timeouts are multiples of round trips, and would overflow.
#[test]
fn an_absurd_distance_gives_no_absurd_round_trip() {
    let mut network = Network::new();
    network.tamper = |ping| ping.distances.iter_mut().for_each(|it| it.round_trip = Duration::MAX);
    network.keep_one_link();
    for _ in 0..30 {
        network.heartbeat();
        let round_trip = network.hubs[&SENDER].0.round_trip(RECEIVER);
        assert!(round_trip <= Some(Duration::from_secs(10)), "{round_trip:?}");
    }
}

#[test]
fn an_absurd_clock_stops_nobody() {
    let mut network = Network::with_one_link();
    network.tamper = |ping| {
        let end = Instant::ZERO + Duration::from_micros(u64::MAX);
        (ping.sent, ping.echo) = (end, Some(end));
    };
    network.run_for(2);
    network.tamper = |_| {};
    network.run_for(6);
    let posted = network.post();
    assert_eq!(network.carry(posted).len(), 1);
}

#[test]
fn a_long_search_for_a_link_tries_each_spare_only_twice_a_second() {
    let mut file = ClusterFile::compact(ClusterId(1), &["east", "central", "west"], 3, 1);
    let (name, region, roles) = ("west-4".into(), "west".into(), vec![RoleName::Gateway]);
    file.nodes.push(NodeConfig { name, region, roles, ..NodeConfig::default() });
    let cluster = Cluster::new(file).unwrap();
    let mut links = LinkMonitor::new(SENDER, all_hubs());
    let mut router = Router::new(&cluster, &links, BootId(1), Instant::ZERO);
    let spare = spares(&cluster, SENDER).into_iter().find(|it| it.region() != SENDER.region());
    let mut pings_in = |beats: Range<u32>| {
        let mut effects = Vec::new();
        beats.for_each(|n| {
            router.heartbeat(Instant::ZERO + n * HEARTBEAT, &mut links, &mut effects)
        });
        packets(SENDER, effects).iter().filter(|(_, to, _)| Some(*to) == spare).count()
    };
    assert_eq!(pings_in(10..50), 40);
    assert_eq!(pings_in(50..150), 20);
}

/// It has lost its address, so it hears nobody, but it can still dial.
#[test]
fn a_replaced_machine_that_runs_on_diverts_nothing_from_its_successor() {
    let mut network = Network::with_one_link();
    for _ in 0..10 {
        network.heartbeat();
        let ping = PeerPing { sent: network.now, boot: BootId(9), ..PeerPing::default() };
        let (links, router) = network.hubs.get_mut(&SENDER).unwrap();
        router.on_ping(network.now, RECEIVER, &ping, links);
        let posted = network.post();
        assert_eq!(network.carry(posted).len(), 1);
    }
}
