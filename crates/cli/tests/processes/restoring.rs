//! A node knows when its folder is a copy, or can be told.

use std::process::{Command, Stdio};

use meridian_admin::{ClusterStatus, wait_for};
use meridian_protocol::ReplicaState;
use meridian_protocol::ReplicaState::{Restored, Unregistered};
use rustix::process::Signal;
use serde_json::json;

use crate::harness::{DemoProcess, RunningCommand, TIMEOUT, eventually, meridian};

/// Starts one node of a stopped demo. Returns the state of each of its replicas.
async fn replica_states_alone(demo: &DemoProcess, node: &str, flag: &str) -> Vec<ReplicaState> {
    let arguments = format!("start --cluster cluster.toml --node {node} --dir {node} {flag}");
    let mut command = meridian(&demo.path(""), &arguments);
    let _running = RunningCommand(command.stderr(Stdio::null()).spawn().unwrap());
    let roles = demo.cluster.hosted_by(demo.cluster.node_named(node).unwrap()).count();
    let states = async || {
        let polled = ClusterStatus::take(&demo.cluster).await;
        let groups = polled.roles().flat_map(|(_, status)| status.groups());
        let mut states: Vec<ReplicaState> = groups.map(|group| group.replica_state).collect();
        states.dedup();
        (polled.roles().count() == roles).then_some(states)
    };
    eventually("the node answers", states).await
}

#[tokio::test]
async fn copies_are_noticed_and_a_copy_of_the_whole_cluster_still_starts() {
    let mut demo = DemoProcess::start();
    let write = json!({"entity": "crate/1", "set": {"n": 1}});
    demo.gateway("west-1").ok("write", write).await;
    demo.process.stop(Signal::TERM);
    assert_eq!(replica_states_alone(&demo, "west-1", "").await, [Unregistered]);
    assert_eq!(replica_states_alone(&demo, "west-1", "--restored").await, [Restored]);
    assert_eq!(replica_states_alone(&demo, "west-1", "").await, [Restored], "it must not forget");

    let script = "mv meridian-demo original && cp -a original meridian-demo";
    let mut copy = Command::new("sh");
    assert!(copy.args(["-c", script]).current_dir(demo.root.path()).status().unwrap().success());
    assert_eq!(replica_states_alone(&demo, "east-1", "").await, [Restored]);
    assert_eq!(replica_states_alone(&demo, "east-1", "--moved").await, [Unregistered]);

    demo.resume();
    wait_for(&demo.cluster, TIMEOUT, ClusterStatus::is_healthy).await.unwrap();
    assert_eq!(demo.gateway("east-1").get("crate/1", "n").await.0, 1);
}
