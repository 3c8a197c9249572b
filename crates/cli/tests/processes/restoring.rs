//! A node knows when its folder is a copy, or can be told. A region that cannot know waits.

use std::process::{Command, Stdio};

use meridian_admin::{ClusterStatus, wait_for};
use meridian_protocol::ReplicaState;
use meridian_protocol::ReplicaState::{Restored, Unregistered, Vouched};
use rustix::process::Signal;
use serde_json::json;

use crate::harness::{DemoProcess, RunningCommand, TIMEOUT, eventually, meridian};

fn start(demo: &DemoProcess, node: &str, flag: &str) -> RunningCommand {
    let arguments = format!("start --cluster cluster.toml --node {node} --dir {node} {flag}");
    RunningCommand(meridian(&demo.path(""), &arguments).stderr(Stdio::null()).spawn().unwrap())
}

/// Starts one node of a stopped demo. Returns the state of each of its replicas.
async fn replica_states_alone(demo: &DemoProcess, node: &str, flag: &str) -> Vec<ReplicaState> {
    let _running = start(demo, node, flag);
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
    let marker = demo.path("central-1/restored");
    std::fs::write(&marker, "").unwrap();
    assert_eq!(replica_states_alone(&demo, "central-1", "").await, [Restored]);
    assert!(!marker.exists(), "it is for one start");

    let script = "mv meridian-demo original && cp -a original meridian-demo";
    let mut copy = Command::new("sh");
    assert!(copy.args(["-c", script]).current_dir(demo.root.path()).status().unwrap().success());
    assert_eq!(replica_states_alone(&demo, "east-1", "").await, [Restored]);
    assert_eq!(replica_states_alone(&demo, "east-1", "--moved").await, [Vouched]);
    let left_in = replica_states_alone(&demo, "east-1", "--moved").await;
    assert!(!left_in.contains(&Vouched), "a flag that was left in is no word");
    replica_states_alone(&demo, "east-1", "").await;
    assert_eq!(replica_states_alone(&demo, "east-1", "--moved").await, [Vouched]);

    demo.resume();
    wait_for(&demo.cluster, TIMEOUT, ClusterStatus::is_healthy).await.unwrap();
    assert_eq!(demo.gateway("east-1").get("crate/1", "n").await.0, 1);
}

#[tokio::test]
async fn a_region_that_restarts_while_another_is_away_waits_and_status_names_the_command() {
    let demo = DemoProcess::start();
    let [east, central, _] = demo.gateways();
    demo.fault("cut west");
    let _running: Vec<_> =
        demo.fault("kill central").iter().map(|it| start(&demo, it, "")).collect();
    let advises = async || {
        let polled = ClusterStatus::take(&demo.cluster).await;
        let says = demo.command("status").to_string().contains("meridian vouch central");
        (polled.is_complete() && says).then_some(())
    };
    eventually("status names the command", advises).await;
    let write =
        json!({"entity": "crate/1", "set": {"n": 1}, "ack": "regional", "timeout_ms": 3000});
    assert_ne!(central.call("write", &write).await.0, 200);

    demo.command("vouch central");
    central.commit_something().await;
    east.commit_something().await;
}

#[tokio::test]
async fn a_region_with_one_machine_down_and_one_restarted_waits_and_status_names_the_command() {
    let demo = DemoProcess::start();
    let east = demo.gateway("east-1");
    demo.fault("kill east-3");
    demo.fault("kill east-2");
    let _running = start(&demo, "east-2", "");
    let advises = async || {
        let status = demo.command("status").to_string();
        (status.contains("restart of east-2") && status.contains("meridian vouch east"))
            .then_some(())
    };
    eventually("status names the command", advises).await;
    let write =
        json!({"entity": "crate/1", "set": {"n": 1}, "ack": "regional", "timeout_ms": 3000});
    assert_ne!(east.call("write", &write).await.0, 200);

    demo.command("vouch east");
    east.commit_something().await;
    east.ok("write", write).await;
}
