//! Starting, bootstrapping, watching and stopping.

use meridian_admin::{ClusterStatus, http, wait_for};
use meridian_model::cluster::RoleName;
use meridian_model::{Attributes, Cluster};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use super::harness::{
    FREIGHT, HttpGateway, RunningCommand, TIMEOUT, eventually, meridian, own_address, read_cluster,
    run, succeed,
};

pub(crate) async fn get(address: &str, path: &str) -> (u16, String) {
    let (code, body) = http::request(address, path, None, TIMEOUT).await.unwrap();
    (code, String::from_utf8(body.into()).unwrap())
}

#[tokio::test]
async fn a_bare_start_bootstraps_itself_serves_and_resumes() {
    let root = tempfile::tempdir().unwrap();
    let start = || {
        let (node, said) = RunningCommand::until_ready(root.path(), "start --listen 127.0.0.1:0");
        assert_eq!(succeed(root.path(), "status")["regions"][0]["http"], said["http"]);
        (node, HttpGateway::of(&said))
    };
    let (mut node, gateway) = start();
    gateway.ok("write", json!({"entity": "shipment/1", "set": {"status": "loaded"}})).await;
    gateway.commit_something().await;
    assert_eq!(get(&gateway.0, "/livez").await.0, 200);
    assert_eq!(get(&gateway.0, "/servingz").await.0, 200);
    let is_ready = async || (get(&gateway.0, "/readyz").await.0 == 200).then_some(());
    eventually("it is ready", is_ready).await;
    for line in
        ["meridian_position{role=\"hub\"} 2", "meridian_log_sync_seconds_count{role=\"hub\"}"]
    {
        let is_shown = async || get(&gateway.0, "/metrics").await.1.contains(line).then_some(());
        eventually(&format!("the metrics show {line}"), is_shown).await;
    }
    node.stop(Signal::KILL);

    let (mut node, gateway) = start();
    assert_eq!(gateway.get("shipment/1", "status").await.0, "loaded");
    assert!(node.stop(Signal::TERM));
    assert_eq!(run(root.path(), "status").0, 1);
}

#[test]
fn the_machines_that_init_asks_for_are_enough_and_fewer_are_not() {
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    std::fs::write(root.join("peak.toml"), include_str!("../../../../testing/workloads/peak.toml"))
        .unwrap();
    let load = "--workload peak.toml --scale 0.1";
    let mut listed = Vec::new();
    for group in succeed(root, &format!("init --size {load}"))["machines"].as_array().unwrap() {
        for name in group["nodes"].as_array().unwrap() {
            let [region, name] = [&group["region"], name].map(|it| it.as_str().unwrap());
            listed.push(format!("{region}={name}.example/{}", group["cores"]));
        }
    }
    let enough = succeed(root, &format!("init {} {load} --name-by-host", listed.join(" ")));
    assert_eq!(enough["warnings"], serde_json::json!([]));
    assert!(read_cluster(&root.join("cluster.toml")).node_named("east-1.example").is_some());

    let few =
        succeed(root, &format!("init east=a,b,c --cores 1 {load} --cluster few.toml --insecure"));
    assert!(few["warnings"].to_string().contains("cannot keep up"), "{few}");
}

#[tokio::test]
async fn a_bare_start_has_only_the_attributes_that_it_was_first_given() {
    let (root, start) = (tempfile::tempdir().unwrap(), "start --dir data --listen 127.0.0.1:0");
    let root = root.path();
    for flags in ["--indexed colour,size --transactional owner", ""] {
        let (_node, said) = RunningCommand::until_ready(root, &format!("{start} {flags}"));
        let gateway = HttpGateway::of(&said);
        let write = |set| gateway.settle("write", json!({"entity": "a", "set": set}));
        assert_eq!(write(json!({"colour": "red", "holder": 1})).await.0, 200);
        assert_eq!(write(json!({"owner": 1})).await.0, 400);
        let found = gateway.ok("search", json!({"where": {"colour": "red"}, "latest": true})).await;
        assert_eq!(found["entities"], json!(["a"]));
    }
    let (code, said) = run(root, &format!("{start} --text notes"));
    assert!(code == 1 && said.contains("cannot be changed"), "{said}");
    assert_eq!(run(root, "start --cluster c.toml --node a --dir a --text notes").0, 2);
}

#[test]
fn init_gives_a_cluster_only_the_attributes_of_its_flags_and_its_workload() {
    let attributes = |flags: &str| {
        let root = tempfile::tempdir().unwrap();
        let small = include_str!("../../../../testing/workloads/small.toml");
        std::fs::write(root.path().join("small.toml"), small).unwrap();
        succeed(root.path(), &format!("init home=a,b,c --insecure {flags}"));
        read_cluster(&root.path().join("cluster.toml")).attributes().clone()
    };
    assert_eq!(attributes(""), Attributes::default());
    assert_eq!(attributes(FREIGHT), Attributes::freight());
    assert_eq!(attributes("--workload small.toml"), Attributes::freight());
}

/// That is how a crash leaves a folder that has only its owner file.
#[test]
fn a_bare_start_goes_on_from_a_folder_with_no_cluster_file() {
    let (root, start) = (tempfile::tempdir().unwrap(), "start --dir data --listen 127.0.0.1:0");
    let (file, mut ids) = (root.path().join("data/cluster.toml"), Vec::new());
    for _ in 0..2 {
        drop(RunningCommand::until_ready(root.path(), start));
        ids.push(read_cluster(&file).id());
        std::fs::remove_file(&file).unwrap();
    }
    assert_eq!(ids[0], ids[1]);
}

#[tokio::test]
async fn a_cluster_from_init_serves_once_bootstrapped_and_after_its_leader_is_stopped() {
    let root = tempfile::tempdir().unwrap();
    let (root, path) = (root.path(), root.path().join("cluster.toml"));
    succeed(root, "init home=a,b,c,d --cores 1 --insecure --spread");
    let mut file = read_cluster(&path).file().clone();
    for node in &mut file.nodes {
        (node.api, node.peer) = (own_address(), own_address());
    }
    std::fs::write(&path, Cluster::new(file).unwrap().to_toml()).unwrap();
    let cluster = read_cluster(&path);
    let start = |name| format!("start --cluster cluster.toml --node {name} --dir {name}");
    let nodes = cluster.nodes().iter().map(|node| {
        let log = std::fs::File::create(root.join(format!("{}.log", node.name))).unwrap();
        let child = meridian(root, &start(&node.name)).arg("--json").stderr(log).spawn();
        RunningCommand(child.unwrap())
    });
    let mut nodes: Vec<RunningCommand> = nodes.collect();

    wait_for(&cluster, TIMEOUT, ClusterStatus::is_complete).await.unwrap();
    assert!(run(root, "status").1.contains("has not been bootstrapped"));
    assert_eq!(get(&cluster.nodes()[0].api, "/readyz").await.0, 503);
    succeed(root, "init --found");
    for node in cluster.nodes() {
        let is_ready = async || (get(&node.api, "/readyz").await.0 == 200).then_some(());
        eventually(&format!("{} is ready", node.name), is_ready).await;
        let has_gateway = node.roles.contains(&RoleName::Gateway);
        assert_eq!(get(&node.api, "/servingz").await.0, if has_gateway { 200 } else { 503 });
    }

    let leader = ClusterStatus::take_settled(&cluster).await.merger_leader().unwrap();
    let host = cluster.host(leader).unwrap();
    let logged = |message: &str| {
        let log = std::fs::read_to_string(root.join(format!("{}.log", cluster.nodes()[host].name)));
        let whole = log.unwrap().rsplit_once('\n').unwrap().0.to_owned();
        let lines = whole.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        lines.filter(|line| line["message"] == message).collect::<Vec<_>>()
    };
    let says_it_leads =
        |_: &ClusterStatus| logged("leading").iter().any(|line| line["group"] == "merger");
    wait_for(&cluster, TIMEOUT, says_it_leads).await.unwrap();

    kill_process(Pid::from_child(&nodes[host].0), Signal::TERM).unwrap();
    while get(&cluster.nodes()[host].api, "/readyz").await != (503, "stopping\n".into()) {}
    assert!(nodes[host].0.wait().unwrap().success());
    assert!(logged("transferred leadership")[0]["groups"].as_u64() > Some(0));
    let departures = logged("no longer leading");
    assert!(departures.iter().any(|it| it["reason"] == "handover_on_request"), "{departures:?}");
    let successor = ClusterStatus::take(&cluster).await.merger_leader();
    assert!(successor.is_some(), "nobody waits for an election");
    let status = succeed(root, "status");
    assert!(status["problems"][0].as_str().unwrap().contains("does not answer"), "{status}");
    let runbook = &status["findings"][0]["runbook"];
    assert_eq!(runbook, "docs/operations/runbook.md#a-node-is-down", "{status}");
    HttpGateway::of(&status["regions"][0]).commit_something().await;
}

#[tokio::test]
async fn a_role_that_a_change_has_yet_to_start_is_no_reason_to_restart() {
    let demo = super::harness::DemoProcess::start();
    let advises_a_restart = |mut polled: ClusterStatus| {
        polled.nodes.iter_mut().flatten().for_each(|node| node.roles.clear());
        let findings = meridian_admin::diagnose(&polled.cluster, polled.symptoms());
        findings.iter().any(|it| it.advice.contains("same cluster file"))
    };
    let poll = async |is_changed: bool| {
        let polled = ClusterStatus::take(&demo.cluster).await;
        (polled.is_complete() && (polled.cluster.version().number > 0) == is_changed)
            .then_some(polled)
    };
    assert!(advises_a_restart(eventually("all answer", async || poll(false).await).await));
    demo.command("retention set 30d");
    assert!(!advises_a_restart(eventually("it is changed", async || poll(true).await).await));
}
