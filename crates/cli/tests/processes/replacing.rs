//! Machines that are replaced as an orchestrator does it: one at a time, by a probe's status code.

use meridian_admin::{ClusterStatus, http};
use meridian_lab::local::{FaultKind, FaultSpec, LocalCluster, LocalLayout};
use meridian_protocol::status::Status;
use serde_json::json;
use tempfile::TempDir;

use super::harness::{HttpGateway, REGIONS, TIMEOUT, eventually};

struct Fleet {
    local: LocalCluster,
    _dir: TempDir,
}

impl Fleet {
    async fn start() -> Self {
        let (dir, layout) = (tempfile::tempdir().unwrap(), LocalLayout::light(&REGIONS, 3));
        let options = crate::support::own_cluster(dir.path());
        let local = LocalCluster::start(layout.plan().unwrap(), options).await.unwrap();
        Self { local, _dir: dir }
    }

    fn gateway(&self, node: &str) -> HttpGateway {
        let cluster = self.local.cluster();
        HttpGateway(cluster.nodes()[cluster.node_named(node).unwrap()].api.clone())
    }

    async fn replace(&self, node: &str) {
        let wipe = FaultSpec { kind: FaultKind::Wipe, target: node.into(), ms: None };
        self.local.undo(&self.local.inject(&wipe).await.unwrap()).await.unwrap();
    }

    async fn probe(&self, node: &str, path: &str) -> Option<(u16, String)> {
        let (code, body) = http::request(&self.gateway(node).0, path, None, TIMEOUT).await.ok()?;
        Some((code, String::from_utf8(body.into()).unwrap()))
    }

    async fn until_passes(&self, node: &str, path: &str) {
        let passes = async || self.probe(node, path).await.filter(|(code, _)| *code == 200);
        eventually(&format!("{node} passes {path}"), passes).await;
    }
}

#[tokio::test]
async fn replacing_every_machine_by_the_readiness_probe_loses_nothing() {
    let fleet = Fleet::start().await;
    let write = json!({"entity": "slot/kept", "set": {"n": 1}, "ack": "global"});
    let written = fleet.gateway("east-1").ok("write", write).await["position"].as_u64().unwrap();
    for name in (1..=3).flat_map(|number| REGIONS.map(|region| format!("{region}-{number}"))) {
        fleet.replace(&name).await;
        fleet.until_passes(&name, "/readyz").await;
        let node = fleet.local.cluster().node_named(&name);
        let polled = ClusterStatus::take_of(fleet.local.cluster(), |it| Some(it) == node).await;
        for (peer, status) in polled.roles() {
            let held = match status {
                Status::Store(store) => store.saved.position,
                _ => status.position(),
            };
            assert!(status.is_refilled() && held.0 >= written, "{peer}: {status:?}");
        }
    }
    for region in REGIONS {
        assert_eq!(fleet.gateway(&format!("{region}-1")).get("slot/kept", "n").await.0, 1);
    }
}

#[tokio::test]
async fn a_cut_keeps_an_empty_node_unready_but_serving_and_leaves_the_others_ready() {
    let fleet = Fleet::start().await;
    fleet.until_passes("west-1", "/readyz").await;
    let cut = FaultSpec { kind: FaultKind::Cut, target: "west".into(), ms: None };
    let cut = fleet.local.inject(&cut).await.unwrap();
    let is_cut = async || {
        let (code, body) = fleet.probe("west-1", "/readyz").await?;
        assert_eq!(code, 200, "{body}");
        body.contains("is cut off").then_some(())
    };
    eventually("west-1 notices the cut", is_cut).await;
    fleet.replace("west-2").await;
    fleet.until_passes("west-2", "/servingz").await;
    let (code, body) = fleet.probe("west-2", "/readyz").await.unwrap();
    assert_eq!(code, 503, "{body}");
    fleet.local.undo(&cut).await.unwrap();
    fleet.until_passes("west-2", "/readyz").await;
}

#[tokio::test]
async fn a_node_that_is_cut_off_from_its_region_is_taken_from_the_balancer() {
    let fleet = Fleet::start().await;
    let cut = |target: &str| FaultSpec { kind: FaultKind::Cut, target: target.into(), ms: None };
    fleet.until_passes("east-1", "/servingz").await;
    fleet.local.inject(&cut("west")).await.unwrap();
    let of_node = fleet.local.inject(&cut("east-1")).await.unwrap();
    let fails = async || fleet.probe("east-1", "/servingz").await.filter(|(code, _)| *code == 503);
    let (_, body) = eventually("east-1 fails the probe", fails).await;
    assert!(body.contains("hears no other"), "{body}");
    for node in ["east-2", "west-1"] {
        fleet.until_passes(node, "/servingz").await;
    }
    fleet.local.undo(&of_node).await.unwrap();
    fleet.until_passes("east-1", "/servingz").await;
}
