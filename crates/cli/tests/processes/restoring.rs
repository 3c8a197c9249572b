//! A node knows when its folder is a copy, or can be told. A region that cannot know waits.

use std::process::Command;

use meridian_admin::{ClusterStatus, wait_for};
use meridian_model::Region;
use meridian_protocol::ReplicaState::{Restored, Unregistered};
use meridian_protocol::{ForkCheck, ReplicaState};
use rustix::process::Signal;
use serde_json::json;

use super::harness::{DemoProcess, RunningCommand, TIMEOUT, eventually, meridian, run};

fn start(demo: &DemoProcess, node: &str, flag: &str) -> RunningCommand {
    let arguments = format!("start --cluster cluster.toml --node {node} --dir {node} {flag}");
    RunningCommand(meridian(&demo.path(""), &arguments).spawn().unwrap())
}

/// Starts one node of a stopped region. Returns the state of each of its replicas.
async fn replica_states_alone(demo: &DemoProcess, node: &str, flag: &str) -> Vec<ReplicaState> {
    let _running = start(demo, node, flag);
    let node = demo.cluster.node_named(node).unwrap();
    let roles = demo.cluster.hosted_by(node).count();
    let states = async || {
        let polled = ClusterStatus::take_of(&demo.cluster, |it| it == node).await;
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
async fn a_region_that_restarts_beside_an_empty_disk_does_not_blame_the_other_regions() {
    let demo = DemoProcess::start();
    demo.gateway("east-1").commit_something().await;
    let nodes = demo.fault("kill east");
    std::fs::remove_dir_all(demo.path("east-3")).unwrap();
    let _running = Vec::from_iter(nodes.iter().map(|it| start(&demo, it, "")));
    let is_compared = async || {
        let polled = ClusterStatus::take(&demo.cluster).await;
        let in_east = polled.roles().filter(|(peer, _)| peer.region() == Region(0));
        let groups = in_east.filter_map(|(_, status)| status.groups().next());
        let compared = groups.filter(|it| {
            (it.replica_state, it.fork_check) == (Unregistered, ForkCheck::Provisional)
        });
        // A hub and two stripe replicas on each intact disk.
        (compared.count() == 6).then_some(())
    };
    eventually("the other regions have answered", is_compared).await;
    let advises = async || {
        let advice = run(demo.root.path(), "status").1;
        let is_right = advice.contains("Waiting for a missing replica");
        (is_right && !advice.contains("Waiting for the other regions")).then_some(())
    };
    eventually("status names the missing replica", advises).await;

    demo.command("vouch east");
    demo.gateway("east-1").commit_something().await;
}

/// A flag can be left in a service file, and would then speak for a backup too.
#[test]
fn no_flag_of_start_vouches_for_a_folder() {
    let empty = tempfile::tempdir().unwrap();
    let arguments = "start --cluster cluster.toml --node east-1 --dir east-1 --moved";
    let said = meridian(empty.path(), arguments).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("unexpected argument '--moved'"));
}

#[tokio::test]
async fn a_word_for_a_moved_region_does_not_hold_for_its_backup() {
    let demo = DemoProcess::start();
    demo.fault("cut central");
    let nodes = demo.fault("kill west");
    let backup = |node: &str| demo.path(&format!("{node}.backup"));
    nodes.iter().for_each(|it| std::fs::rename(demo.path(it), backup(it)).unwrap());
    let copy = |node: &String| {
        let copied = Command::new("cp").arg("-a").args([backup(node), demo.path(node)]).status();
        assert!(copied.unwrap().success());
    };
    nodes.iter().for_each(copy);
    let running = Vec::from_iter(nodes.iter().map(|it| start(&demo, it, "")));
    wait_for(&demo.cluster, TIMEOUT, ClusterStatus::is_complete).await.unwrap();
    demo.command("vouch west");
    demo.gateway("west-1").commit_something().await;

    drop(running);
    std::fs::remove_dir_all(demo.path(&nodes[0])).unwrap();
    copy(&nodes[0]);
    let states = replica_states_alone(&demo, &nodes[0], "").await;
    assert_eq!(states[0], Restored);
}

#[tokio::test]
async fn a_region_with_one_machine_down_and_one_restarted_waits_and_status_names_the_command() {
    let demo = DemoProcess::start();
    let east = demo.gateway("east-1");
    // A member that has died is suspended in half a second, and a silent one only after a minute.
    demo.fault("pause east-3");
    assert!(demo.problems().await.iter().any(|it| it.contains("east-3 does not answer")));
    demo.fault("kill east-2");
    demo.fault("kill east-3");
    let _running = start(&demo, "east-2", "");
    let advises = async || {
        let status = demo.command("status").to_string();
        let parts = ["your word, on east-2", "on east-2 has restarted", "meridian vouch east"];
        parts.iter().all(|part| status.contains(part)).then_some(())
    };
    eventually("status names the command", advises).await;
    let write =
        json!({"entity": "crate/1", "set": {"n": 1}, "ack": "regional", "timeout_ms": 3000});
    assert_ne!(east.call("write", &write).await.0, 200);

    demo.command("vouch east");
    east.commit_something().await;
    east.ok("write", write).await;
}

#[tokio::test]
async fn a_suspended_replica_takes_the_place_only_of_one_that_is_said_to_be_stopped() {
    let demo = DemoProcess::start();
    demo.fault("kill east-3");
    let is_suspended = async || {
        let polled = ClusterStatus::take(&demo.cluster).await;
        let in_east = polled.roles().filter(|(peer, _)| peer.region() == Region(0));
        let sponsors = in_east.filter_map(|(_, status)| status.groups().next()?.sponsored);
        // A hub and two stripe replicas on each survivor.
        (sponsors.count() == 6).then_some(())
    };
    eventually("the survivors sponsor each other", is_suspended).await;
    demo.gateway("east-2").commit_something().await;
    demo.fault("pause east-1");
    let _running = start(&demo, "east-3", "");
    let is_asked_for = async || {
        let problems = demo.problems().await;
        let waiting = problems.iter().filter(|it| it.contains("on east-3 has restarted, and its"));
        (waiting.count() == 3).then_some(())
    };
    eventually("status asks for a word", is_asked_for).await;
    // East-3 is behind only because it was down.
    let advises = async || {
        let advice = run(demo.root.path(), "status").1;
        (advice.contains("meridian vouch east") && !advice.contains("rebuild east")).then_some(())
    };
    eventually("status names the command, and no rebuild", advises).await;
    let is_refused = async |arguments, reason: &str| {
        let said = meridian(demo.root.path(), arguments).output().unwrap();
        (!said.status.success() && String::from_utf8_lossy(&said.stderr).contains(reason))
            .then_some(())
    };
    eventually("it asks", async || is_refused("vouch east", "--stopped east-1").await).await;
    let wrong = "vouch east --stopped east-1 --stopped east-2";
    eventually("it objects", async || is_refused(wrong, "east-2 is running").await).await;
    // East-1 would not have it when it thawed, and could then vouch for an old disk.
    let write =
        json!({"entity": "crate/1", "set": {"n": 1}, "ack": "regional", "timeout_ms": 3000});
    assert_ne!(demo.gateway("east-2").call("write", &write).await.0, 200);

    demo.fault("kill east-1");
    eventually("status gives the same advice beside a dead node", advises).await;
    eventually("it still asks", async || is_refused("vouch east", "--stopped east-1").await).await;
    let has_leaders = async || {
        meridian(demo.root.path(), "vouch east --stopped east-1").output().unwrap();
        let polled = ClusterStatus::take(&demo.cluster).await;
        let hosted = demo.cluster.hosted_by(demo.cluster.node_named("east-3").unwrap());
        let mut replicas = hosted.filter(|it| it.lane().is_some());
        replicas.all(|it| polled.leader_beside(it).is_some()).then_some(())
    };
    eventually("the word is taken", has_leaders).await;
    demo.gateway("east-2").commit_something().await;
}
