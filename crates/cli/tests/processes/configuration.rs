//! Nodes and commands go by the log's configuration, and not by a stale or a lost one.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use meridian_admin::{ClusterStatus, fetch_configuration, http, wait_for};
use meridian_lab::local::{FaultKind, FaultSpec, LocalCluster};
use meridian_model::cluster::{Change, ClusterFile, NodeConfig};
use meridian_model::{Cluster, ClusterId, Edition, Peer, Position};
use meridian_protocol::status::Status;
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::harness::{
    DemoProcess, HttpGateway, RunningCommand, TIMEOUT, complete, eventually, meridian, own_address,
    run,
};

pub(super) const EVERYTHING: &str = "gateway hub stripe/0 kv/0 index/0 archive/0 stream/0";
const LOG: &str = "gateway hub stripe/0";
const STORES: &str = "kv/0 index/0 archive/0 stream/0";

/// In the oldest edition, since none of this may wait for an upgrade to be finished.
fn one_region(roles: &[&str]) -> ClusterFile {
    let hubs = roles.iter().filter(|it| it.contains("hub")).count();
    let node = |(nth, roles): (usize, &&str)| NodeConfig {
        name: format!("n{nth}"),
        region: "east".into(),
        roles: roles.split_whitespace().map(|it| it.to_owned().try_into().unwrap()).collect(),
        ..NodeConfig::default()
    };
    let (nodes, edition) = (roles.iter().enumerate().map(node).collect(), Edition::OLDEST);
    ClusterFile { nodes, edition, ..ClusterFile::compact(ClusterId(1), &["east"], hubs as u8, 1) }
}

/// One region, whose nodes are started and stopped by number.
pub(super) struct Site {
    pub running: BTreeMap<usize, RunningCommand>,
    pub cluster: Arc<Cluster>,
    pub root: TempDir,
}

impl Site {
    async fn found(roles: &[&str]) -> Self {
        Self::found_in(Edition::OLDEST, roles).await
    }

    pub(super) async fn found_in(edition: Edition, roles: &[&str]) -> Self {
        let mut file = ClusterFile { edition, ..one_region(roles) };
        for node in &mut file.nodes {
            (node.api, node.peer) = (own_address(), own_address());
        }
        let cluster = Arc::new(Cluster::new(file).unwrap());
        let root = tempfile::tempdir().unwrap();
        fs::write(root.path().join("cluster.toml"), cluster.to_toml()).unwrap();
        let mut site = Self { running: BTreeMap::new(), cluster, root };
        site.start(0..roles.len());
        wait_for(&site.cluster, TIMEOUT, ClusterStatus::is_complete).await.unwrap();
        site.command("init --found").await;
        site.until_ready(0..roles.len()).await;
        site
    }

    pub(super) fn start(&mut self, nodes: impl IntoIterator<Item = usize>) {
        nodes.into_iter().for_each(|node| self.start_with(node, &[]));
    }

    pub(super) fn start_with(&mut self, node: usize, variables: &[(&str, &str)]) {
        let line = format!("start --cluster cluster.toml --node n{node} --dir n{node}");
        let mut command = meridian(self.root.path(), &line);
        let process = command.envs(variables.iter().copied()).stderr(Stdio::null()).spawn();
        self.running.insert(node, RunningCommand(process.unwrap()));
    }

    pub(super) fn gateway(&self, node: usize) -> HttpGateway {
        HttpGateway(self.cluster.nodes()[node].api.clone())
    }

    pub(super) fn folder(&self, node: usize) -> PathBuf {
        self.root.path().join(format!("n{node}"))
    }

    fn shell(&self, script: &str) {
        let status = Command::new("sh").args(["-c", script]).current_dir(&self.root).status();
        assert!(status.unwrap().success(), "{script}");
    }

    pub(super) async fn command(&self, arguments: &str) -> Value {
        complete(self.root.path(), arguments).await
    }

    pub(super) async fn configuration(&self, node: usize) -> Cluster {
        let api = &self.cluster.nodes()[node].api;
        eventually("it answers", async || fetch_configuration(api.into()).await.ok()).await
    }

    async fn readiness(&self, node: usize) -> Option<u16> {
        let answer = http::request(&self.cluster.nodes()[node].api, "/readyz", None, TIMEOUT).await;
        Some(answer.ok()?.0)
    }

    pub(super) async fn until_ready(&self, nodes: impl IntoIterator<Item = usize>) {
        for node in nodes {
            let passes = async || self.readiness(node).await.filter(|code| *code == 200);
            eventually(&format!("n{node} is ready"), passes).await;
        }
    }
}

#[tokio::test]
async fn an_emptied_node_is_not_ready_until_it_has_the_roles_that_were_moved_to_it() {
    let mut site = Site::found(&[EVERYTHING, EVERYTHING, EVERYTHING, ""]).await;
    site.command("node remove n0").await;
    site.running.clear();
    fs::remove_dir_all(site.folder(3)).unwrap();
    site.start([3]);
    assert_eq!(eventually("it answers", async || site.readiness(3).await).await, 503);
    site.start([1, 2]);
    let has_its_roles =
        async || (!site.configuration(3).await.nodes()[3].roles.is_empty()).then_some(());
    eventually("it has learnt of its roles", has_its_roles).await;
    wait_for(&site.cluster, TIMEOUT, ClusterStatus::is_complete).await.unwrap();
    site.command("vouch east").await;
    site.until_ready(1..4).await;
}

#[tokio::test]
async fn a_node_that_was_not_put_back_loses_its_configuration_and_does_not_spread_it() {
    let mut site = Site::found(&[EVERYTHING, EVERYTHING, EVERYTHING, "gateway"]).await;
    site.running.clear();
    site.shell("mkdir copies && cp -a n0 n1 n2 copies");
    site.start(0..4);
    site.until_ready(0..4).await;
    site.command("retention set 1s").await;
    eventually("the gateway hears of it", async || site.configuration(3).await.retention()).await;
    eventually("it saves it", async || fs::metadata(site.folder(3).join("configuration")).ok())
        .await;
    site.running.clear();
    site.shell("rm -r n0 n1 n2 && mv copies/* .");
    site.start([3, 0, 1, 2]);
    site.until_ready(0..4).await;
    for node in 0..4 {
        assert_eq!(site.configuration(node).await.retention(), None, "n{node}");
    }
}

#[tokio::test]
async fn a_retention_that_the_log_has_lost_deletes_nothing_though_every_node_has_it() {
    let mut site = Site::found(&[EVERYTHING]).await;
    let gateway = HttpGateway(site.cluster.nodes()[0].api.clone());
    for step in 0..3 {
        gateway.ok("write", json!({"entity": "crate/1", "set": {"step": step}})).await;
    }
    site.running.clear();
    site.shell("cp -a n0 copy");
    site.start([0]);
    site.until_ready([0]).await;
    site.command("retention set 1s").await;
    let saved = site.folder(0).join("configuration");
    eventually("the node saves it", async || fs::metadata(&saved).ok()).await;
    site.running.clear();
    site.shell("mv n0/configuration copy && rm -r n0 && mv copy n0");
    site.start([0]);
    let is_lifted = async || site.configuration(0).await.retention().is_none().then_some(());
    eventually("the log's retention is back", is_lifted).await;
    site.until_ready([0]).await;
    let history = gateway.ok("history", json!({"entity": "crate/1", "latest": true})).await;
    assert_eq!(history["changes"].as_array().unwrap().len(), 3, "{history}");
}

/// Only n3 has the last write, and it is stopped.
async fn put_back_beside(stores: &str) -> Site {
    let mut site = Site::found(&[EVERYTHING, EVERYTHING, EVERYTHING, stores, ""]).await;
    (0..3).for_each(|node| drop(site.running.remove(&node)));
    site.shell("mkdir copies && cp -a n0 n1 n2 copies");
    site.start(0..3);
    site.until_ready(0..3).await;
    let gateway = HttpGateway(site.cluster.nodes()[0].api.clone());
    let lost = gateway.ok("write", json!({"entity": "a", "set": {"n": 1}})).await;
    let lost = Position(lost["position"].as_u64().unwrap());
    wait_for(&site.cluster, TIMEOUT, |it| it.is_current(3, lost)).await.unwrap();
    site.running.remove(&3).unwrap().stop(Signal::TERM);
    site.running.clear();
    site.shell("rm -r n0 n1 n2 && mv copies/* .");
    site
}

async fn queue_moves_from_n3(site: &Site) -> Cluster {
    let queue = |now: &Cluster| {
        let due = now.hosted_by(3).filter(|role| now.eventual_host(*role) == Some(3));
        Ok(Vec::from_iter(due.map(|role| Change::Queue { role, to: 4, is_repair: false })))
    };
    meridian_admin::amend(&site.cluster, queue).await.unwrap()
}

/// A steward moves the roles of a node that is down, whatever that last said.
async fn move_from_n3_while_it_is_down(site: &mut Site) {
    site.running.remove(&3);
    let queued = queue_moves_from_n3(site).await;
    wait_for(&queued.into(), TIMEOUT, |it| it.cluster.moves().is_empty()).await.unwrap();
    site.start([3]);
    site.until_ready([3]).await;
}

#[tokio::test]
async fn a_store_that_has_what_its_log_lost_keeps_its_folder_after_its_role_has_moved() {
    let mut site = put_back_beside("kv/0").await;
    site.start(0..5);
    let marker = site.folder(3).join("kv-0.disputed");
    eventually("the store learns that its log lacks it", async || fs::metadata(&marker).ok()).await;
    move_from_n3_while_it_is_down(&mut site).await;
    site.command("node remove n3").await;
    assert!(site.folder(3).join("kv-0").exists(), "the last copy of a write has been deleted");
}

#[tokio::test]
async fn so_does_one_that_has_not_run_since_the_log_was_put_back() {
    let mut site = put_back_beside("kv/0 archive/0").await;
    site.start([0, 1, 2, 4]);
    site.until_ready([0, 1, 2, 4]).await;
    move_from_n3_while_it_is_down(&mut site).await;
    let folders = ["kv-0", "archive-0"].map(|it| site.folder(3).join(it));
    let are_kept = || folders.iter().all(|it| it.exists());
    let is_decided = |it: &ClusterStatus| {
        let is_named = |it: &&String| it.contains("n3's old folder of");
        it.problems().iter().filter(is_named).count() == folders.len() || !are_kept()
    };
    wait_for(&site.cluster, TIMEOUT, is_decided).await.unwrap();
    site.command("node remove n3").await;
    assert!(are_kept(), "the last copy of a write has been deleted");
}

#[tokio::test]
async fn the_folder_of_a_set_that_the_log_has_lost_stops_no_later_change() {
    let mut site = Site::found(&[LOG, LOG, LOG, STORES]).await;
    site.running.clear();
    site.shell("mkdir copies && cp -a n0 n1 n2 n3 copies");
    site.start(0..4);
    site.until_ready(0..4).await;
    site.command("index add colour").await;
    site.running.clear();
    site.shell("mv n3/index-1 copies/n3 && rm -r n0 n1 n2 n3 && mv copies/* .");
    site.start(0..4);
    site.until_ready(0..4).await;
    site.command("index add size").await;
    assert!(site.folder(3).join("index-1.lost/manifest").exists());
}

#[tokio::test]
async fn a_store_of_a_lost_set_stops_when_the_log_has_given_its_number_to_another() {
    let mut site = Site::found(&[LOG, LOG, LOG, STORES]).await;
    let gateway = HttpGateway(site.cluster.nodes()[0].api.clone());
    gateway.ok("write", json!({"entity": "a", "set": {"size": "large"}})).await;
    site.running.clear();
    site.shell("mkdir copies lost && cp -a n0 n1 n2 n3 copies");
    site.start(0..4);
    site.until_ready(0..4).await;
    site.command("index add colour").await;
    site.running.clear();
    site.shell("mv n3/index-1 n3/configuration lost && rm -r n0 n1 n2 n3 && mv copies/* .");
    site.start(0..4);
    site.until_ready(0..4).await;
    site.command("index add size").await;
    site.running.remove(&3);
    site.shell("rm -r n3/index-1 && mv lost/* n3");
    site.start([3]);
    let aside = site.folder(3).join("index-1.lost");
    eventually("the lost index is set aside", async || fs::metadata(&aside).ok()).await;
    let search = json!({"where": {"size": "large"}, "latest": true});
    let answers = async || Some(gateway.call("search", &search).await).filter(|it| it.0 == 200);
    let (_, found) = eventually("the other is built", answers).await;
    assert_eq!(found["entities"].as_array().map(Vec::len), Some(1), "{found}");
}

/// Only n3 has the last write, in a stripe replica that the log has not moved there. It is stopped.
async fn put_back_to_before_a_replica_moved() -> Site {
    let mut site = Site::found(&[EVERYTHING, EVERYTHING, EVERYTHING, ""]).await;
    site.running.clear();
    site.shell("mkdir copies && cp -a n0 n1 n2 copies");
    site.start(0..4);
    site.until_ready(0..4).await;
    let role = site.cluster.hosted_by(0).find(|it| matches!(it, Peer::Stripe { .. })).unwrap();
    let queue = |now: &Cluster| {
        let is_due = now.eventual_host(role) == Some(0);
        Ok(Vec::from_iter(is_due.then_some(Change::Queue { role, to: 3, is_repair: false })))
    };
    let queued = meridian_admin::amend(&site.cluster, queue).await.unwrap();
    wait_for(&queued.into(), TIMEOUT, |it| it.cluster.moves().is_empty()).await.unwrap();
    let gateway = HttpGateway(site.cluster.nodes()[1].api.clone());
    let lost = gateway.ok("write", json!({"entity": "a", "set": {"n": 1}})).await;
    let lost = Position(lost["position"].as_u64().unwrap());
    wait_for(&site.cluster, TIMEOUT, |it| it.is_current(3, lost)).await.unwrap();
    let saved = || meridian_server::saved_configuration(&site.folder(3)).unwrap();
    let has_ended = async || saved().filter(|it| it.moves().is_empty());
    eventually("n3 has saved the end of the move", has_ended).await;
    site.running.clear();
    site.shell("rm -r n0 n1 n2 && mv copies/* .");
    site.start(0..3);
    site.until_ready(0..3).await;
    site
}

async fn assert_that_n3_keeps_its_replica(mut site: Site) {
    site.start([3]);
    let [folder, aside] = ["stripe-0", "stripe-0.lost"].map(|it| site.folder(3).join(it));
    eventually("its folder goes", async || (!folder.exists()).then_some(())).await;
    assert!(aside.exists(), "the last copy of a write has been deleted");
    let is_named = |it: &ClusterStatus| {
        it.finding_on_kept_folders().is_some_and(|it| it.details == ["n3 has kept stripe-0.lost"])
    };
    wait_for(&site.cluster, TIMEOUT, is_named).await.unwrap();
}

#[tokio::test]
async fn a_replica_that_only_a_lost_change_moved_is_set_aside() {
    assert_that_n3_keeps_its_replica(put_back_to_before_a_replica_moved().await).await;
}

#[tokio::test]
async fn a_lost_replica_is_set_aside_though_the_log_has_made_more_changes_than_it_lost() {
    let site = put_back_to_before_a_replica_moved().await;
    let lost = meridian_server::saved_configuration(&site.folder(3)).unwrap().unwrap().version();
    for days in 0..=lost.number {
        site.command(&format!("retention set {}d", days + 1)).await;
    }
    for node in 0..3 {
        let has_them = async || site.configuration(node).await.version().includes(lost);
        eventually("it has heard of them", async || has_them().await.then_some(())).await;
    }
    assert_that_n3_keeps_its_replica(site).await;
}

#[tokio::test]
async fn status_names_a_new_shard_that_does_not_open() {
    let site = Site::found(&[LOG, LOG, LOG, STORES]).await;
    // Opening it never ends, as on a disk that hangs.
    site.shell("mkdir n3/index-1 && mkfifo n3/index-1/manifest");
    let adding = meridian(site.root.path(), "index add colour").stderr(Stdio::null()).spawn();
    let _adding = RunningCommand(adding.unwrap());
    let is_named = |it: &ClusterStatus| {
        it.problems().iter().any(|it| it == "index/1 on n3 is starting or stuck")
    };
    wait_for(&site.cluster, TIMEOUT, is_named).await.unwrap();
}

#[tokio::test]
async fn commands_find_a_cluster_on_its_files_nodes_though_they_remember_only_others() {
    let site = Site::found(&[EVERYTHING]).await;
    let mut lost = site.cluster.file().clone();
    let mut heir = lost.nodes[0].clone();
    (heir.api, heir.peer) = (own_address(), own_address());
    heir.name = "heir".into();
    lost.nodes.insert(0, heir);
    lost.nodes[1].roles.clear();
    let mut lost = Cluster::new(lost).unwrap();
    let retire = [Change::Dismiss(1), Change::Remove(1)];
    retire.iter().for_each(|change| lost.apply(change).unwrap());
    let (name, region, api) = ("spare".into(), "east".into(), own_address());
    let spare = NodeConfig { name, region, peer: api.clone(), api, ..NodeConfig::default() };
    lost.apply(&Change::Admit(spare.into())).unwrap();
    fs::write(site.root.path().join("cluster.latest.json"), lost.encode()).unwrap();
    let finds_it = async || (run(site.root.path(), "retention show").0 == 0).then_some(());
    eventually("the command finds it", finds_it).await;
}

#[tokio::test]
async fn commands_do_not_take_the_word_of_a_cut_off_region() {
    let demo = DemoProcess::with("--idle");
    demo.fault("cut west");
    demo.command("retention set 30d");
    demo.fault("kill east");
    demo.fault("kill central");
    std::thread::scope(|scope| {
        for command in ["retention set forever", "retention show", "index list"] {
            let root = demo.root.path();
            scope.spawn(move || {
                let (code, printed) = run(root, command);
                assert!(code == 1 && printed.contains("cannot confirm"), "{command}: {printed}");
            });
        }
    });
    demo.heal().await;
    assert_eq!(demo.command("retention show")["retention_s"], 30 * 86_400);
    assert_eq!(demo.command("retention set forever")["retention_s"], Value::Null);
}

#[tokio::test]
async fn a_node_that_reaches_no_other_holds_up_no_change() {
    let (demo, machine) = (DemoProcess::with("--idle"), own_address());
    complete(demo.root.path(), &format!("node add east={machine} --spare")).await;
    // Which node a command hears from last is up to chance.
    for days in 30..38 {
        demo.fault("cut east-4");
        assert_eq!(demo.command(&format!("retention set {days}d"))["retention_s"], days * 86_400);
        demo.heal().await;
        let has_heard = async || {
            let retention = fetch_configuration((&machine).into()).await.ok()?.retention();
            retention.filter(|it| it.as_secs() == days * 86_400)
        };
        eventually("the spare has heard of it", has_heard).await;
    }
}

/// One region, whose links can be cut.
async fn linked(roles: &[&str]) -> (LocalCluster, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let options = crate::support::own_cluster(dir.path());
    (LocalCluster::start(one_region(roles), options).await.unwrap(), dir)
}

fn fault(kind: FaultKind, target: &str) -> FaultSpec {
    FaultSpec { kind, target: target.into(), ms: None }
}

#[tokio::test]
async fn a_zone_that_is_cut_off_with_one_hub_and_no_store_is_taken_from_the_balancer() {
    let (local, _dir) = linked(&[EVERYTHING, EVERYTHING, "gateway hub stripe/0", "gateway"]).await;
    let until_probe_is = async |code: u16, node: usize| {
        let api = &local.cluster().nodes()[node].api.clone();
        let probe = async || http::request(api, "/servingz", None, TIMEOUT).await.ok();
        let what = format!("n{node} answers the probe with {code}");
        eventually(&what, async || probe().await.filter(|it| it.0 == code)).await;
    };
    let mut cuts = Vec::new();
    until_probe_is(200, 3).await;
    for link in ["n0:n2", "n0:n3", "n1:n2", "n1:n3"] {
        cuts.push(local.inject(&fault(FaultKind::CutLink, link)).await.unwrap());
    }
    for (code, node) in [(503, 2), (503, 3), (200, 0)] {
        until_probe_is(code, node).await;
    }
    for cut in &cuts {
        local.undo(cut).await.unwrap();
    }
    until_probe_is(200, 3).await;
}

#[tokio::test]
async fn an_idle_gateway_that_reaches_a_store_and_one_hub_is_kept_in_the_balancer() {
    let log = "hub stripe/0";
    let mut site = Site::found(&[log, log, log, STORES, "gateway"]).await;
    let api = site.cluster.nodes()[4].api.clone();
    let until_probe_is = async |code: u16| {
        let probe = async || http::request(&api, "/servingz", None, TIMEOUT).await.ok();
        let what = format!("the probe is answered with {code}");
        eventually(&what, async || probe().await.filter(|it| it.0 == code)).await;
    };
    site.running.retain(|node, _| [2, 4].contains(node));
    until_probe_is(503).await;
    site.start([3]);
    until_probe_is(200).await;
}

#[tokio::test]
async fn an_archive_that_has_not_heard_that_the_retention_is_lifted_deletes_nothing_newer() {
    let (local, dir) =
        linked(&["hub", "gateway stripe/0 kv/0 index/0 stream/0", "archive/0"]).await;
    let gateway = HttpGateway(local.cluster().nodes()[1].api.clone());
    complete(dir.path(), "retention set 1s").await;
    let saved = dir.path().join("n2/configuration");
    eventually("the archive's node has it", async || fs::metadata(&saved).ok()).await;
    local.inject(&fault(FaultKind::CutLink, "n0:n2")).await.unwrap();
    complete(dir.path(), "retention set forever").await;
    for step in 0..3 {
        gateway.ok("write", json!({"entity": "crate/1", "set": {"step": step}})).await;
    }
    let time = |status: &ClusterStatus| {
        status
            .roles()
            .find_map(|(_, role)| if let Status::Gateway(it) = role { it.date } else { None })
    };
    // Each start saves, and each save is followed by any trim that is due.
    for _ in 0..3 {
        local.undo(&local.inject(&fault(FaultKind::Kill, "n2")).await.unwrap()).await.unwrap();
        let is_up =
            |it: &ClusterStatus| it.is_complete() && it.roles().all(|it| it.1.is_refilled());
        let expiry = time(&local.wait_for(is_up).await.unwrap()).unwrap() + Duration::from_secs(2);
        local.wait_for(|status| time(status) > Some(expiry)).await.unwrap();
    }
    let history = gateway.ok("history", json!({"entity": "crate/1", "latest": true})).await;
    assert_eq!(history["changes"].as_array().unwrap().len(), 3, "{history}");
}

#[tokio::test]
async fn a_gateway_that_has_missed_an_index_does_not_search_the_old_one() {
    let (local, dir) =
        linked(&["hub", "gateway stripe/0 kv/0 index/0 archive/0 stream/0", "gateway"]).await;
    let [current, stale] = [1, 2].map(|it| HttpGateway(local.cluster().nodes()[it].api.clone()));
    complete(dir.path(), "index add description --kind text").await;
    stale.ok("write", json!({"entity": "crate/1", "set": {"notes": "frozen fish"}})).await;
    stale.get("crate/1", "notes").await;
    let cut = local.inject(&fault(FaultKind::CutLink, "n0:n2")).await.unwrap();
    let pause = local.inject(&fault(FaultKind::Pause, "n2")).await.unwrap();
    complete(dir.path(), "index add notes --kind text").await;
    let found = current.ok("search", json!({"text": "fish", "latest": true})).await;
    local.undo(&pause).await.unwrap();
    let again = json!({"text": "fish", "bookmark": found["bookmark"], "timeout_ms": 2000});
    let (code, answer) = stale.call("search", &again).await;
    assert!([503, 504].contains(&code), "{answer}");
    local.undo(&cut).await.unwrap();
    assert_eq!(stale.ok("search", again).await["entities"], json!(["crate/1"]));
}

#[tokio::test]
async fn an_index_is_added_beside_a_node_that_answers_the_command_but_hears_of_no_change() {
    let (local, dir) =
        linked(&["hub", "gateway stripe/0 kv/0 index/0 archive/0 stream/0", "gateway"]).await;
    let [current, stale] = [1, 2].map(|it| HttpGateway(local.cluster().nodes()[it].api.clone()));
    complete(dir.path(), "index add description --kind text").await;
    stale.ok("write", json!({"entity": "crate/1", "set": {"notes": "frozen fish"}})).await;
    local.inject(&fault(FaultKind::Cut, "n2")).await.unwrap();
    complete(dir.path(), "index add notes --kind text").await;
    let found = current.ok("search", json!({"text": "fish", "latest": true})).await;
    let again = json!({"text": "fish", "bookmark": found["bookmark"], "timeout_ms": 500});
    let (code, answer) = stale.call("search", &again).await;
    assert!([503, 504].contains(&code), "{answer}");
}

/// Returns the command, which goes on, once it has said these words.
async fn until_said(dir: &Path, arguments: &str, words: &str) -> RunningCommand {
    let log = tempfile::NamedTempFile::new().unwrap();
    let command = meridian(dir, arguments).stderr(log.reopen().unwrap()).spawn().unwrap();
    let command = RunningCommand(command);
    let has_said = async || fs::read_to_string(&log).unwrap().contains(words).then_some(());
    eventually(&format!("`{arguments}` says {words:?}"), has_said).await;
    command
}

#[tokio::test]
async fn a_command_that_waits_names_the_node_that_holds_it_up() {
    let (local, dir) =
        linked(&["hub", "gateway stripe/0 kv/0 index/0 stream/0", "archive/0"]).await;
    local.inject(&fault(FaultKind::Pause, "n2")).await.unwrap();
    until_said(dir.path(), "reshard --archive 2", "No answer from n2").await;
}

#[tokio::test]
async fn a_folder_that_cannot_be_renamed_is_named_by_a_move_and_holds_up_no_removal() {
    let site = Site::found(&[EVERYTHING, EVERYTHING, EVERYTHING, ""]).await;
    // Not even root can give a folder a name of over 255 bytes, and every shorter one is taken.
    for count in 1..25 {
        let taken = site.folder(0).join(format!("stripe-0{}", ".discarded".repeat(count)));
        fs::write(taken, "").unwrap();
    }
    let amend = async |change: &dyn Fn(&Cluster) -> Option<Change>| {
        meridian_admin::amend(&site.cluster, |now| Ok(Vec::from_iter(change(now)))).await.unwrap()
    };
    let role = site.cluster.hosted_by(0).find(|it| matches!(it, Peer::Stripe { .. })).unwrap();
    let queue = |to| {
        move |now: &Cluster| {
            let is_due = now.eventual_host(role) != Some(to);
            is_due.then_some(Change::Queue { role, to, is_repair: false })
        }
    };
    amend(&queue(3)).await;
    let has_moved = |it: &ClusterStatus| it.cluster.moves().is_empty();
    wait_for(&amend(&|_| None).await.into(), TIMEOUT, has_moved).await.unwrap();
    amend(&queue(0)).await;
    let is_named = |it: &ClusterStatus| {
        it.problems().iter().any(|it| it.contains("n0 cannot rename its old folder of stripe/0"))
    };
    wait_for(&site.cluster, TIMEOUT, is_named).await.unwrap();
    site.command("node remove n0").await;
    assert!(site.folder(0).join("stripe-0").exists());
}

#[tokio::test]
async fn status_names_a_role_that_has_left_its_node_and_does_not_close() {
    let mut site = Site::found(&[EVERYTHING, EVERYTHING, EVERYTHING, "kv/0", ""]).await;
    site.running.remove(&3);
    // Opening it never ends, as on a disk that hangs.
    site.shell("rm n3/kv-0/manifest && mkfifo n3/kv-0/manifest");
    site.start([3]);
    site.configuration(3).await;
    queue_moves_from_n3(&site).await;
    let is_named = |it: &ClusterStatus| {
        it.problems().iter().any(|it| it.contains("n3 starts no role until its old kv/0"))
    };
    wait_for(&site.cluster, TIMEOUT, is_named).await.unwrap();
}

#[tokio::test]
async fn a_node_whose_configuration_is_damaged_learns_its_lanes_again() {
    let mut site = Site::found(&[EVERYTHING, EVERYTHING, EVERYTHING, ""]).await;
    site.command("retention set 30d").await;
    let saved = site.folder(2).join("configuration");
    let mut bytes = eventually("it is saved", async || fs::read(&saved).ok()).await;
    site.running.remove(&2);
    bytes[200] ^= 1;
    fs::write(saved, bytes).unwrap();
    // As after two repairs, the cluster file gives it other lanes than it has.
    let mut file = site.cluster.file().clone();
    file.nodes[3].roles = std::mem::take(&mut file.nodes[0].roles);
    let toml = Cluster::new(file).unwrap().to_toml();
    fs::write(site.root.path().join("cluster.toml"), toml).unwrap();
    site.start([2]);
    site.until_ready([2]).await;
}
