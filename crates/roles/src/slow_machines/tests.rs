use meridian_model::cluster::{ClusterFile, NodeConfig, RoleName};
use meridian_model::{ClusterId, Region};
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{Effect, GatewayPing, Message};

use super::*;

/// One hub, and a gateway on each of some machines.
struct Rig {
    cluster: Cluster,
    detector: OutlierDetector,
    now: Instant,
}

/// A gateway's round trip in milliseconds, and the thousandths of the time for which it runs.
type Load = (u64, u16);
const QUICK: Load = (1, 100);
const SLOW: Load = (30, 100);

impl Rig {
    fn new(gateways: usize, edition: Edition) -> Self {
        let mut file = ClusterFile { edition, ..ClusterFile::example(ClusterId(1), &["a"], 1, 1) };
        file.nodes.extend((1..gateways).map(|number| {
            let (name, roles) = (format!("gateway-{number}"), vec![RoleName::Gateway]);
            NodeConfig { name, region: "a".into(), roles, ..NodeConfig::default() }
        }));
        let (cluster, now) = (Cluster::new(file).unwrap(), Instant::ZERO + Duration::from_secs(60));
        Self { cluster, detector: OutlierDetector::default(), now }
    }

    /// After so many heartbeats: the nodes that are named, and the gateways that may send clients away.
    fn run(&mut self, heartbeats: u32, loads: &[Load]) -> (Vec<u32>, Vec<u16>) {
        let mut effects = Vec::new();
        for _ in 0..heartbeats {
            self.now = self.now + HEARTBEAT;
            for (number, &(round_trip, running)) in (0..).zip(loads) {
                let echo = Some(Instant::from_micros(self.now.as_micros() - 1_000 * round_trip));
                let ping = Message::GatewayPing(GatewayPing { echo, running, busy: running });
                self.detector.hear(self.now, Peer::Gateway { region: Region(0), number }, &ping);
            }
            effects.clear();
            self.detector.heartbeat(self.now, &self.cluster, &mut effects);
        }
        let (mut nodes, mut leaving) = (Vec::new(), Vec::new());
        for effect in effects {
            let Effect::Send {
                to: Peer::Gateway { number, .. },
                message: Message::SlowMachines(it),
            } = effect
            else {
                panic!("{effect:?}")
            };
            leaving.extend(it.may_send_clients_away.then_some(number));
            nodes = it.nodes;
        }
        (nodes, leaving)
    }
}

fn after_ten_seconds(loads: &[Load]) -> (Vec<u32>, Vec<u16>) {
    Rig::new(loads.len(), Edition::THIRD).run(100, loads)
}

#[test]
fn a_machine_is_named_for_being_slower_than_its_peers_and_not_for_being_slow() {
    assert_eq!(after_ten_seconds(&[QUICK, SLOW, QUICK]), (vec![1], vec![1]));
    assert_eq!(after_ten_seconds(&[SLOW, (60, 100), SLOW]), (vec![], vec![]));
    assert_eq!(after_ten_seconds(&[QUICK, SLOW]), (vec![], vec![]));
}

#[test]
fn one_long_round_trip_names_nobody() {
    let mut rig = Rig::new(3, Edition::THIRD);
    rig.run(100, &[QUICK; 3]);
    assert_eq!(rig.run(1, &[QUICK, (5_000, 100), QUICK]), (vec![], vec![]));
}

/// It answers only the latest ping when it wakes, so no round trip shows how long it was stopped.
#[test]
fn a_machine_is_named_for_stopping_again_and_again_but_not_for_stopping_once() {
    let mut rig = Rig::new(3, Edition::THIRD);
    rig.run(100, &[QUICK; 3]);
    let mut stop_the_last = || {
        rig.run(5, &[QUICK; 2]);
        rig.run(5, &[QUICK; 3]).0
    };
    assert!(stop_the_last().is_empty());
    assert_eq!((0..5).map(|_| stop_the_last()).last(), Some(vec![2]));
}

#[test]
fn a_machine_that_hovers_about_the_limit_stays_named_until_it_is_well() {
    let mut rig = Rig::new(3, Edition::THIRD);
    rig.run(100, &[QUICK, (9, 100), QUICK]);
    assert_eq!(rig.run(600, &[QUICK, (6, 100), QUICK]).0, [1]);
    assert_eq!(rig.run(90, &[QUICK; 3]).0, [1]);
    assert_eq!(rig.run(30, &[QUICK; 3]), (vec![], vec![]));
}

#[test]
fn no_more_than_an_eighth_of_the_machines_are_named() {
    assert_eq!(after_ten_seconds(&[&[QUICK; 11][..], &[SLOW; 5]].concat()).0.len(), 2);
}

#[test]
fn clients_stay_if_the_other_gateways_have_no_room_for_them() {
    let mut rig = Rig::new(3, Edition::THIRD);
    rig.run(100, &[(1, 700); 3]);
    assert_eq!(rig.run(100, &[(1, 700), (30, 700), (1, 700)]), (vec![1], vec![]));
    assert_eq!(rig.run(100, &[(1, 500), (30, 500), (1, 500)]), (vec![1], vec![1]));
    // Their work has moved, and is not counted twice.
    assert_eq!(rig.run(100, &[(1, 800), (30, 500), (1, 800)]), (vec![1], vec![1]));
    assert_eq!(rig.run(100, &[(1, 990), (30, 500), (1, 990)]), (vec![1], vec![]));
}

#[test]
fn a_gateway_that_is_flooded_does_not_pass_the_flood_on() {
    assert_eq!(after_ten_seconds(&[QUICK, (30, 950), QUICK]), (vec![1], vec![]));
}

#[test]
fn nothing_is_sent_while_a_node_may_run_the_last_release() {
    let mut rig = Rig::new(3, Edition::SECOND);
    assert_eq!(rig.run(100, &[QUICK, SLOW, QUICK]), (vec![], vec![]));
}

#[test]
fn one_hub_of_three_names_nobody_and_what_two_say_lapses() {
    let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["a"], 3, 1)).unwrap();
    let (mut machines, now) = (SlowMachines::default(), Instant::ZERO);
    let mut named_after = |lane, node, now| {
        let report = SlowMachineReport { nodes: vec![node], ..SlowMachineReport::default() };
        machines.hear(now, Lane(lane), report);
        machines.review(now, &cluster);
        Vec::from_iter(machines.nodes())
    };
    assert!(named_after(0, 2, now).is_empty());
    assert!(named_after(1, 0, now).is_empty());
    assert_eq!(named_after(2, 0, now), [0]);
    assert!(named_after(2, 0, now + REPORT_LIFE).is_empty());
}
