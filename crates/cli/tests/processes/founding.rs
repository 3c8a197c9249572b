//! A bootstrap that is interrupted can be finished, and a folder is bootstrapped only once.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;

use meridian_admin::{ClusterStatus, send_command, wait_for};
use meridian_model::cluster::ClusterFile;
use meridian_model::{Cluster, ClusterId, Edition, Peer, Region};
use meridian_protocol::{AdminCommand, ReplicaState};
use serde_json::json;

use super::harness::{
    HttpGateway, RunningCommand, TIMEOUT, eventually, meridian, own_address, read_cluster, run,
    succeed,
};

const BARE_START: &str = "start --dir data --listen 127.0.0.1:0";

/// Starts every node, with `cluster.toml` in `root` and its folder under the name `dir` gives.
fn start(
    root: &Path,
    regions: &[&str],
    dir: fn(&str) -> &str,
) -> (Arc<Cluster>, Vec<RunningCommand>) {
    start_from(root, ClusterFile::compact(ClusterId(1), regions, regions.len() as _, 1), dir)
}

fn start_from(
    root: &Path,
    mut file: ClusterFile,
    dir: fn(&str) -> &str,
) -> (Arc<Cluster>, Vec<RunningCommand>) {
    for node in &mut file.nodes {
        (node.api, node.peer) = (own_address(), own_address());
    }
    let cluster = Arc::new(Cluster::new(file).unwrap());
    fs::write(root.join("cluster.toml"), cluster.to_toml()).unwrap();
    let nodes = cluster.nodes().iter().map(|node| {
        let line =
            format!("start --cluster cluster.toml --node {} --dir {}", node.name, dir(&node.name));
        let log = fs::File::create(root.join(format!("{}.log", node.name))).unwrap();
        RunningCommand(meridian(root, &line).stderr(log).spawn().unwrap())
    });
    let nodes = nodes.collect();
    (cluster, nodes)
}

/// Does the part of a bootstrap that reached these roles, and waits for what it leads to.
async fn bootstrap_only(cluster: &Arc<Cluster>, reached: impl Fn(Peer) -> bool) {
    let polled = wait_for(cluster, TIMEOUT, ClusterStatus::is_complete).await.unwrap();
    for (peer, status) in polled.roles().filter(|(peer, _)| reached(*peer)) {
        if let Some(group) = status.groups().next() {
            send_command(cluster, peer, AdminCommand::Bootstrap(group.boot)).await.unwrap();
        }
    }
    let have_leaders = |polled: &ClusterStatus| {
        let roles = polled.roles().filter(|(peer, _)| reached(*peer));
        let mut groups = roles.filter_map(|(_, status)| status.groups().next());
        polled.is_complete()
            && groups.all(|it| it.replica_state != ReplicaState::Empty && it.has_history())
    };
    wait_for(cluster, TIMEOUT, have_leaders).await.unwrap();
}

fn is_stripe(peer: Peer) -> bool {
    matches!(peer, Peer::Stripe { .. })
}

#[tokio::test]
async fn a_bootstrap_can_be_finished_from_each_of_its_steps() {
    // How many regions' stripes, and then hubs, it had reached.
    for (stripes, hubs) in [(1, 0), (3, 0), (3, 1), (3, 2)] {
        let root = tempfile::tempdir().unwrap();
        let root = root.path();
        let (cluster, _nodes) = start(root, &["east", "central", "west"], |name| name);
        bootstrap_only(&cluster, |peer| {
            peer.region() < Region(if is_stripe(peer) { stripes } else { hubs })
        })
        .await;
        if hubs < 2 {
            assert!(run(root, "status").1.contains("init --found"));
            succeed(root, "init --found");
        } else {
            wait_for(&cluster, TIMEOUT, ClusterStatus::has_history).await.unwrap();
            assert!(run(root, "init --found").1.contains("already bootstrapped"));
            assert!(run(root, "status").1.contains("meridian rebuild west"));
            assert_eq!(run(root, "rebuild west").0, 0);
        }
        let west = HttpGateway(cluster.nodes().last().unwrap().api.clone());
        west.ok("write", json!({"entity": "e", "set": {"n": 1}})).await;
    }
}

#[tokio::test]
async fn a_bare_start_that_was_killed_after_bootstrapping_its_stripe_goes_on() {
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    let (cluster, nodes) = start(root, &["local"], |_| "data");
    bootstrap_only(&cluster, is_stripe).await;
    drop(nodes);
    fs::rename(root.join("cluster.toml"), root.join("data/cluster.toml")).unwrap();
    fs::write(root.join("data/founding"), "").unwrap();

    let (_node, said) = RunningCommand::until_ready(root, BARE_START);
    HttpGateway::of(&said).commit_something().await;
    assert!(!root.join("data/founding").exists());
}

#[tokio::test]
async fn a_bare_start_does_not_bootstrap_a_folder_that_has_lost_its_log() {
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    drop(RunningCommand::until_ready(root, BARE_START));
    for role in ["hub", "stripe-0"] {
        fs::remove_dir_all(root.join("data").join(role)).unwrap();
    }
    let mut node = RunningCommand(meridian(root, BARE_START).spawn().unwrap());
    let ended = eventually("it stops", async || node.0.try_wait().unwrap()).await;
    assert_eq!(ended.code(), Some(1));
}

#[tokio::test]
async fn a_bare_start_that_is_unhealthy_says_why_and_waits_until_it_is_not() {
    let root = tempfile::tempdir().unwrap();
    let (root, log) = (root.path(), root.path().join("log"));
    drop(RunningCommand::until_ready(root, BARE_START));
    let mut file = read_cluster(&root.join("data/cluster.toml")).file().clone();
    file.nodes[0].disk_gb = Some(1.try_into().unwrap());
    fs::write(root.join("data/cluster.toml"), Cluster::new(file).unwrap().to_toml()).unwrap();
    // It takes no room, but counts against `disk_gb`.
    fs::File::create(root.join("data/filler")).unwrap().set_len(980 << 20).unwrap();

    let output = fs::File::create(&log).unwrap();
    let mut command = meridian(root, BARE_START);
    let _node =
        RunningCommand(command.stdout(output.try_clone().unwrap()).stderr(output).spawn().unwrap());
    let has_said = async |words| fs::read_to_string(&log).unwrap().contains(words).then_some(());
    eventually("a wait has run out", async || has_said("not ready after").await).await;
    fs::remove_file(root.join("data/filler")).unwrap();
    eventually("it is ready", async || has_said("Meridian is ready").await).await;
}

#[tokio::test]
async fn a_file_that_names_no_edition_founds_the_newest() {
    let root = tempfile::tempdir().unwrap();
    let file = ClusterFile::compact(ClusterId(1), &["east"], 3, 1);
    let file = ClusterFile { edition: Edition::default(), ..file };
    let (cluster, _nodes) = start_from(root.path(), file, |name| name);
    assert!(!cluster.to_toml().contains("edition"));
    succeed(root.path(), "init --found");
    assert_eq!(
        meridian_admin::confirm(&cluster).await.unwrap().editions().written,
        Edition::NEWEST
    );
}

#[tokio::test]
async fn a_second_run_takes_the_newest_edition_unless_the_cluster_is_in_use() {
    for (is_in_use, due) in [(false, Edition::NEWEST), (true, Edition::OLDEST)] {
        let root = tempfile::tempdir().unwrap();
        let file = ClusterFile::compact(ClusterId(1), &["east"], 3, 1);
        let file = ClusterFile { edition: Edition::default(), ..file };
        let (cluster, _nodes) = start_from(root.path(), file, |name| name);
        meridian_admin::found(&cluster, TIMEOUT).await.unwrap();
        if is_in_use {
            HttpGateway(cluster.nodes()[0].api.clone()).commit_something().await;
            assert!(run(root.path(), "init --found").1.contains("meridian upgrade finish"));
        } else {
            succeed(root.path(), "init --found");
        }
        assert_eq!(meridian_admin::confirm(&cluster).await.unwrap().editions().written, due);
    }
}

#[tokio::test]
async fn a_node_waits_for_the_one_that_it_joins_through() {
    let root = tempfile::tempdir().unwrap();
    let (root, file) = (root.path(), ClusterFile::compact(ClusterId(1), &["east"], 3, 1));
    let (cluster, nodes) = start_from(root, file, |name| name);
    drop(nodes);
    let join = format!("start --join {} --node east-2 --dir emptied", cluster.nodes()[0].api);
    let log = fs::File::create(root.join("join.log")).unwrap();
    let _joining = RunningCommand(meridian(root, &join).stderr(log).spawn().unwrap());
    let said = || fs::read_to_string(root.join("join.log")).ok();
    let said = eventually("it has tried", async || said().filter(|it| it.contains("join through")));
    assert!(said.await.contains("waiting to join"));
    let seed = "start --cluster cluster.toml --node east-1 --dir east-1";
    let _seed = RunningCommand(meridian(root, seed).stderr(Stdio::null()).spawn().unwrap());
    wait_for(&cluster, TIMEOUT, |status| status.nodes[1].is_ok()).await.unwrap();
}

#[tokio::test]
async fn a_joined_node_whose_configuration_is_damaged_needs_no_seed() {
    let root = tempfile::tempdir().unwrap();
    let (root, file) = (root.path(), ClusterFile::compact(ClusterId(1), &["east"], 3, 1));
    let (cluster, mut nodes) = start_from(root, file, |name| name);
    succeed(root, "init --found");
    drop(nodes.pop());
    let join = async |seed: &str| {
        let mut start = meridian(root, &format!("start --join {seed} --node east-3 --dir joined"));
        let node = RunningCommand(start.stderr(Stdio::null()).spawn().unwrap());
        wait_for(&cluster, TIMEOUT, ClusterStatus::is_healthy).await.unwrap();
        node
    };
    let (joined, saved) = (join(&cluster.nodes()[0].api).await, root.join("joined/configuration"));
    crate::support::complete(root, "retention set 30d").await;
    let mut bytes = eventually("it is saved", async || fs::read(&saved).ok()).await;
    drop(joined);
    bytes[200] ^= 1;
    fs::write(saved, bytes).unwrap();
    let nobody = own_address();
    join(&nobody).await;
}

#[tokio::test]
async fn an_emptied_node_starts_from_a_file_that_was_reordered_after_a_change() {
    let root = tempfile::tempdir().unwrap();
    let (root, file) = (root.path(), ClusterFile::compact(ClusterId(1), &["east"], 3, 1));
    let (cluster, mut nodes) = start_from(root, file, |name| name);
    succeed(root, "init --found");
    crate::support::complete(root, "retention set 30d").await;
    drop(nodes.pop());
    let mut file = cluster.file().clone();
    file.nodes.rotate_left(1);
    fs::write(root.join("tidied.toml"), Cluster::new(file).unwrap().to_toml()).unwrap();
    let log = fs::File::create(root.join("emptied.log")).unwrap();
    let line = "start --cluster tidied.toml --node east-3 --dir emptied";
    let mut emptied = RunningCommand(meridian(root, line).stderr(log).spawn().unwrap());
    let has_caught_up = async || {
        let (exit, said) =
            (emptied.0.try_wait().unwrap(), fs::read_to_string(root.join("emptied.log")));
        assert!(exit.is_none(), "{said:?}");
        ClusterStatus::take(&cluster).await.is_healthy().then_some(())
    };
    eventually("it catches up", has_caught_up).await;
}
