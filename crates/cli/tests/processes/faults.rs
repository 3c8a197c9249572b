//! A fault may cost time, but never an ack.

use std::cell::{Cell, RefCell};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use futures_util::future::{join, join_all};
use meridian_admin::{ClusterStatus, wait_for};
use meridian_model::StoreKind;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::harness::{DemoProcess, HttpGateway, REGIONS, TIMEOUT, eventually};

/// Writes and transactions from every gateway, and the acks that they got.
pub(crate) struct BackgroundLoad {
    /// Each with its region.
    gateways: Vec<(String, HttpGateway)>,
    /// Each entity, with its position unless the ack was regional.
    acks: RefCell<Vec<(String, Value)>>,
    sent: Cell<u64>,
}

impl BackgroundLoad {
    pub(crate) fn new(demo: &DemoProcess) -> Self {
        let gateways = demo
            .cluster
            .nodes()
            .iter()
            .map(|node| (node.region.clone(), HttpGateway(node.api.clone())))
            .collect();
        Self { gateways, acks: RefCell::default(), sent: Cell::new(0) }
    }

    pub(crate) async fn during(&self, scenario: impl Future<Output = ()>) {
        let callers =
            self.gateways.iter().flat_map(|gateway| (0..3).map(|way| self.call(gateway, way)));
        tokio::select! {
            _ = join_all(callers) => {}
            () = scenario => {}
        }
    }

    async fn call(&self, (region, gateway): &(String, HttpGateway), way: u8) {
        loop {
            let entity = format!("load/{region}/{}", self.sent.replace(self.sent.get() + 1));
            let write = json!({"entity": entity, "set": {"name": entity}});
            let (call, body) = match way {
                0 => ("transact", json!({"writes": [write]})),
                1 => ("write", write),
                _ => ("write", json!({"entity": entity, "set": write["set"], "ack": "regional"})),
            };
            match gateway.call(call, &body).await {
                (200, mut ack) => self.acks.borrow_mut().push((entity, ack["position"].take())),
                _ => tokio::time::sleep(TIMEOUT / 1_000).await,
            }
        }
    }

    pub(crate) async fn more_acks(&self, count: usize) {
        let wanted = self.acks.borrow().len() + count;
        eventually("acks come", async || (self.acks.borrow().len() >= wanted).then_some(())).await;
    }

    /// Stops expecting the regional acks that a destroyed region has given so far.
    pub(crate) fn excuse(&self, region: &str) {
        let prefix = format!("load/{region}/");
        let is_kept =
            |(entity, at): &(String, Value)| !(at.is_null() && entity.starts_with(&prefix));
        self.acks.borrow_mut().retain(is_kept);
    }

    /// Every ack is in every region, at the position that it was given.
    pub(crate) async fn check(&self, demo: &DemoProcess) {
        let acks = self.acks.take();
        // A region's global write follows all its earlier regional ones.
        for gateway in demo.gateways() {
            gateway.ok("write", json!({"entity": "fence", "set": {"n": 1}})).await;
        }
        for gateway in demo.gateways() {
            for acks in acks.chunks(500) {
                let entities: Vec<&String> = acks.iter().map(|(entity, _)| entity).collect();
                let read = gateway.ok("read", json!({"entities": entities, "latest": true})).await;
                for (entity, position) in acks {
                    let found = &read["entities"][entity]["name"];
                    assert_eq!(found["value"], **entity, "an ack at {position} was lost");
                    assert!(position.is_null() || found["version"] == *position, "{entity} moved");
                }
            }
        }
    }
}

/// Every node that was not hit commits a transaction.
pub(crate) async fn others_commit(demo: &DemoProcess, hit: &[String]) {
    let others = demo.cluster.nodes().iter().filter(|node| !hit.contains(&node.name));
    join_all(others.map(async |node| demo.gateway(&node.name).commit_something().await)).await;
}

/// Each fault in turn, under load.
async fn survive(demo: &DemoProcess, faults: impl IntoIterator<Item = String>) {
    let load = BackgroundLoad::new(demo);
    let scenario = async {
        for fault in faults {
            eprintln!("{fault}");
            load.more_acks(50).await;
            let hit = demo.fault(&fault);
            others_commit(demo, if fault.starts_with("cut_link") { &[] } else { &hit }).await;
            demo.heal().await;
        }
    };
    load.during(scenario).await;
    load.check(demo).await;
}

#[tokio::test]
async fn with_any_one_node_killed_the_others_commit() {
    let demo = DemoProcess::start();
    survive(&demo, demo.cluster.nodes().iter().map(|node| format!("kill {}", node.name))).await;
}

#[tokio::test]
async fn with_any_one_region_cut_off_the_others_commit() {
    survive(&DemoProcess::start(), REGIONS.map(|region| format!("cut {region}"))).await;
}

#[tokio::test]
async fn with_any_one_link_cut_everyone_commits() {
    let links = ["east-central", "east-west", "central-west"];
    survive(&DemoProcess::start(), links.map(|link| format!("cut_link {link}"))).await;
}

#[tokio::test]
async fn with_one_link_between_two_regions_both_commit_and_the_rest_are_reported() {
    let demo = DemoProcess::start();
    let load = BackgroundLoad::new(&demo);
    let scenario = async {
        load.more_acks(50).await;
        let away = demo.fault("cut west");
        for link in ["east-2:central", "east-3:central", "east-1:central-2", "east-1:central-3"] {
            demo.fault(&format!("cut_link {link}"));
        }
        others_commit(&demo, &away).await;
        let is_named = |it: &String| it.starts_with("east-3 has no good link to central-2");
        let reported = async || demo.problems().await.iter().any(is_named).then_some(());
        eventually("a broken link is reported", reported).await;
        others_commit(&demo, &away).await;
        demo.heal().await;
    };
    load.during(scenario).await;
    load.check(&demo).await;
}

#[tokio::test]
async fn a_region_that_is_cut_off_one_way_stops_only_itself() {
    let demo = DemoProcess::start();
    let [.., west] = demo.gateways();
    for fault in ["mute west", "deafen west"] {
        others_commit(&demo, &demo.fault(fault)).await;
        let global = json!({"entity": "probe", "set": {"n": 1}, "timeout_ms": 500});
        assert_ne!(west.call("write", &global).await.0, 200, "{fault}");
        demo.heal().await;
    }
}

#[tokio::test]
async fn slow_disks_and_slow_links_cost_the_time_that_they_are_given() {
    let demo = DemoProcess::start();
    let [east, ..] = demo.gateways();
    for (faults, ack) in [
        (&["slow_disk east --ms 250"][..], "regional"),
        (&["slow_link east-1:east --ms 125", "slow_link east-2:east-3 --ms 125"], "regional"),
        (&["round_trip east-central --ms 250", "slow_link west --ms 125"], "global"),
    ] {
        faults.iter().for_each(|fault| drop(demo.fault(fault)));
        let started = Instant::now();
        east.ok("write", json!({"entity": "probe", "set": {"n": 1}, "ack": ack})).await;
        assert!(started.elapsed() >= Duration::from_millis(250), "{faults:?}");
        demo.heal().await;
    }
}

#[tokio::test]
async fn leaders_may_be_paused_or_cut_off() {
    let faults =
        ["pause merger", "pause east/log", "cut west/stripe", "power_loss central/certifier"];
    survive(&DemoProcess::start(), faults.map(String::from)).await;
}

#[tokio::test]
async fn nodes_may_return_with_old_or_empty_disks() {
    let faults = ["wipe merger", "old_disk west/log", "wipe central/kv", "old_disk east/stripe"];
    survive(&DemoProcess::start(), faults.map(String::from)).await;
}

#[tokio::test]
async fn a_cut_off_region_takes_regional_writes_and_refuses_the_rest() {
    let demo = DemoProcess::start();
    let [east, _, west] = demo.gateways();
    demo.fault("cut west");
    let global = json!({"entity": "probe", "set": {"n": 1}, "timeout_ms": 200});
    let refused = async || (west.call("write", &global).await.0 == 503).then_some(());
    eventually("a global write is refused", refused).await;
    west.ok("write", json!({"entity": "shipment/3", "set": {"note": "late"}, "ack": "regional"}))
        .await;
    west.ok("read", json!({"entities": ["shipment/3"]})).await;
    assert_eq!(demo.command("status")["regions"][2]["health"], "cut_off");

    demo.heal().await;
    let merged = async || (east.get("shipment/3", "note").await.0 == "late").then_some(());
    eventually("the write is merged", merged).await;
}

#[tokio::test]
async fn a_lagging_store_stops_no_commit_and_catches_up_through_a_crash() {
    let demo = DemoProcess::start();
    let lag = || demo.command("status")["regions"][0]["lag"][StoreKind::Archive.name()].as_u64();
    let hit = demo.fault("lag east/archive");
    others_commit(&demo, &[]).await;
    assert!(lag() > Some(0));
    // A held shard's lag may grow from one snapshot to the next.
    let mut problems = demo.problems().await;
    problems.dedup_by_key(|it| it.split(", with ").next().map(str::to_owned));
    assert_eq!(problems.len(), 2, "both shards are held: {problems:?}");
    assert!(problems.iter().all(|problem| problem.starts_with("archive")), "{problems:?}");
    let cluster_status = ClusterStatus::take(&demo.cluster).await;

    demo.fault(&format!("kill {}", hit[0]));
    demo.heal().await;
    let current =
        |now: &ClusterStatus| (0..9).all(|node| now.is_current(node, cluster_status.head()));
    wait_for(&demo.cluster, TIMEOUT, current).await.unwrap();
}

#[tokio::test]
async fn a_damaged_log_is_set_aside_and_refilled() {
    let demo = DemoProcess::start();
    let load = BackgroundLoad::new(&demo);
    let scenario = async {
        load.more_acks(100).await;
        demo.fault("kill west-2");
        // As if the file after the newest had been lost, and the one after that found.
        let files = std::fs::read_dir(demo.path("west-2/hub")).unwrap().count();
        std::fs::write(demo.path(&format!("west-2/hub/{:016}.raftlog", files + 100)), "").unwrap();
        demo.heal().await;
    };
    load.during(scenario).await;
    assert!(demo.path("west-2/hub.damaged").exists());
    assert_eq!(demo.logged("starts empty").len(), 1);
    // With another replica gone, the refilled one has to vote.
    others_commit(&demo, &demo.fault("kill west-1")).await;
    demo.heal().await;
    load.check(&demo).await;
}

#[tokio::test]
async fn killing_every_process_under_load_loses_no_ack() {
    let demo = DemoProcess::start();
    let load = BackgroundLoad::new(&demo);
    let scenario = async {
        for _ in 0..3 {
            load.more_acks(500).await;
            demo.fault("kill all");
            demo.heal().await;
        }
    };
    load.during(scenario).await;
    load.check(&demo).await;
}

#[tokio::test]
async fn a_demo_that_is_killed_leaves_no_node_behind_and_resumes_with_every_ack() {
    let mut demo = DemoProcess::start();
    let load = BackgroundLoad::new(&demo);
    let scenario = async {
        join(load.more_acks(300), async { demo.fault("pause west-3") }).await;
        demo.process.stop(Signal::KILL);
    };
    load.during(scenario).await;
    let is_up = |node: &meridian_model::cluster::NodeConfig| TcpStream::connect(&node.peer).is_ok();
    let all_gone = async || (!demo.cluster.nodes().iter().any(is_up)).then_some(());
    eventually("every node has gone, even the paused one", all_gone).await;

    demo.resume();
    load.check(&demo).await;
}
