//! A node knows when its folder is a copy, or can be told.

use std::process::{Command, Stdio};

use meridian_admin::{Survey, wait_for};
use meridian_protocol::Standing;
use meridian_protocol::Standing::{Restored, Unvouched};
use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Demo, PATIENCE, Running, eventually, meridian};

/// Starts one node of a stopped demo. Gives the standing of each of its replicas.
async fn standings_alone(demo: &Demo, node: &str, flag: &str) -> Vec<Standing> {
    let arguments = format!("start --cluster cluster.toml --node {node} --dir {node} {flag}");
    let mut command = meridian(&demo.path(""), &arguments);
    let _running = Running(command.stderr(Stdio::null()).spawn().unwrap());
    let roles = demo.cluster.hosted_by(demo.cluster.node_named(node).unwrap()).count();
    let standings = async || {
        let survey = Survey::take(&demo.cluster).await;
        let groups = survey.roles().flat_map(|(_, status)| status.groups());
        let mut standings: Vec<Standing> = groups.map(|group| group.standing).collect();
        standings.dedup();
        (survey.roles().count() == roles).then_some(standings)
    };
    eventually("the node answers", standings).await
}

#[tokio::test]
async fn copies_are_noticed_and_a_copy_of_the_whole_cluster_still_starts() {
    let mut demo = Demo::start();
    let write = json!({"entity": "crate/1", "set": {"n": 1}});
    demo.gateway("west-1").ok("write", write).await;
    demo.process.stop(Signal::TERM);
    assert_eq!(standings_alone(&demo, "west-1", "").await, [Unvouched]);
    assert_eq!(standings_alone(&demo, "west-1", "--restored").await, [Restored]);
    assert_eq!(standings_alone(&demo, "west-1", "").await, [Restored], "it must not forget");

    let script = "mv meridian-demo original && cp -a original meridian-demo";
    let mut copy = Command::new("sh");
    assert!(copy.args(["-c", script]).current_dir(demo.root.path()).status().unwrap().success());
    assert_eq!(standings_alone(&demo, "east-1", "").await, [Restored]);
    assert_eq!(standings_alone(&demo, "east-1", "--moved").await, [Unvouched]);

    demo.resume();
    wait_for(&demo.cluster, PATIENCE, Survey::is_healthy).await.unwrap();
    assert_eq!(demo.gateway("east-1").get("crate/1", "n").await.0, 1);
}
