//! A node never deletes what may be the last copy of its data, and never serves another's folder.

use std::fs::{self, File};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use meridian_model::Cluster;
use meridian_protocol::disk::{DiskChange, SyncId, TapeId, TapeRecord};
use meridian_storage::log::LogStore;
use meridian_storage::space::SpaceMonitor;
use rustix::process::Signal;
use serde_json::json;
use tempfile::TempDir;

use super::faults::BackgroundLoad;
use super::harness::{
    DemoProcess, HttpGateway, RunningCommand, contents, eventually, meridian, read_cluster, run,
};
use super::operating::get;

const START: &str = "start --dir data --listen 127.0.0.1:0";

/// Starts a node, and gives the file that it logs to.
fn spawn(root: &Path, arguments: &str) -> (RunningCommand, PathBuf) {
    let (path, mut command) = (root.join("spawned.log"), meridian(root, arguments));
    let log = File::create(&path).unwrap();
    command.stdout(log.try_clone().unwrap()).stderr(log);
    (RunningCommand(command.spawn().unwrap()), path)
}

async fn until_logged(log: &Path, words: &str) {
    let is_logged = async || fs::read_to_string(log).unwrap().contains(words).then_some(());
    eventually(&format!("it logs {words:?}"), is_logged).await;
}

fn flip_a_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
}

/// The folder of a bare `start` that has acked a write, and stopped.
struct SingleNode(TempDir);

impl SingleNode {
    async fn stopped() -> Self {
        let root = tempfile::tempdir().unwrap();
        let (mut node, ready) = RunningCommand::until_ready(root.path(), START);
        HttpGateway::of(&ready).ok("write", json!({"entity": "slot/7", "set": {"n": 1}})).await;
        assert!(node.stop(Signal::TERM));
        Self(root)
    }

    fn path(&self, inside: &str) -> PathBuf {
        self.0.path().join("data").join(inside)
    }

    async fn serves_its_write(&self) {
        let (_node, ready) = RunningCommand::until_ready(self.0.path(), START);
        assert_eq!(HttpGateway::of(&ready).get("slot/7", "n").await.0, 1);
    }

    /// It must exit with these words, and leave `folder` as it is.
    async fn refuses(&self, words: &str, folder: &str) {
        let before = contents(&self.path(folder));
        let (mut node, log) = spawn(self.0.path(), START);
        let said = || fs::read_to_string(&log).unwrap();
        let exit = eventually("it stops", async || {
            assert!(!said().contains("is ready"), "{}", said());
            node.0.try_wait().unwrap()
        });
        assert_eq!((exit.await.code(), said().contains(words)), (Some(1), true), "{}", said());
        assert!(contents(&self.path(folder)) == before, "{folder} has changed");
    }
}

fn swap(a: &Path, b: &Path) {
    let spare = a.with_added_extension("spare");
    for (from, to) in [(a, &*spare), (b, a), (&*spare, b)] {
        fs::rename(from, to).unwrap();
    }
}

#[tokio::test]
async fn a_single_node_keeps_its_data_when_its_owner_file_is_damaged() {
    let node = SingleNode::stopped().await;
    flip_a_bit(&node.path("node.stamp"));
    node.serves_its_write().await;

    // Nothing now says whose one of the folders is.
    for stamp in ["node.stamp", "kv-0/role.stamp"] {
        fs::write(node.path(stamp), "").unwrap();
    }
    node.refuses("kv-0/role.stamp", "").await;
    fs::remove_file(node.path("kv-0/role.stamp")).unwrap();
    node.serves_its_write().await;
}

#[tokio::test]
async fn a_folder_with_a_damaged_owner_file_and_no_data_is_not_founded_again() {
    let node = SingleNode::stopped().await;
    flip_a_bit(&node.path("node.stamp"));
    role_folders(&node.path("")).iter().for_each(|folder| fs::remove_dir_all(folder).unwrap());
    node.refuses("is missing", "").await;
}

#[tokio::test]
async fn a_role_is_never_given_the_folder_of_another_role_or_cluster() {
    let (node, stranger) = (SingleNode::stopped().await, SingleNode::stopped().await);
    for (ours, theirs, words) in [
        ("kv-0", node.path("stream-0"), "belongs to"),
        ("hub", node.path("stripe-0"), "belongs to"),
        ("archive-0", stranger.path("archive-0"), "another cluster"),
    ] {
        swap(&node.path(ours), &theirs);
        node.refuses(words, "").await;
        swap(&node.path(ours), &theirs);
    }
    node.serves_its_write().await;
}

/// A spool is bounded by the disk's room alone, so none may be in memory.
#[tokio::test]
async fn every_store_has_its_spool_on_the_disk_and_clears_it_of_what_is_no_use() {
    let node = SingleNode::stopped().await;
    let segments = ["kv", "index", "stream", "archive"]
        .map(|kind| node.path(&format!("{kind}-0/spool/900000-900001.feed")));
    for segment in &segments {
        fs::write(segment, "").unwrap_or_else(|error| panic!("{}: {error}", segment.display()));
    }
    let (_node, ready) = RunningCommand::until_ready(node.0.path(), START);
    eventually("they are deleted", async || segments.iter().all(|it| !it.exists()).then_some(()))
        .await;
    HttpGateway::of(&ready).ok("history", json!({"entity": "slot/7"})).await;
}

#[tokio::test]
async fn a_damaged_log_with_no_other_replica_stops_its_node_and_is_left_alone() {
    let node = SingleNode::stopped().await;
    let stray = node.path("hub/0000000000000100.raftlog");
    fs::write(&stray, "").unwrap();
    node.refuses("no other copy", "hub").await;
    fs::remove_file(stray).unwrap();
    node.serves_its_write().await;
}

/// The record has a good checksum, as one that a faulty peer had sent would.
#[tokio::test]
async fn a_record_that_does_not_decode_stops_only_its_role() {
    let demo = DemoProcess::start();
    demo.gateway("west-1").commit_something().await;
    demo.fault("kill west-1");
    let folder = demo.path("west-1");
    let is_free = async || File::open(&folder).unwrap().try_lock().ok();
    eventually("the node has ended", is_free).await;
    let space = SpaceMonitor::watch(&folder, None).unwrap();
    let (log, found) =
        LogStore::open(&folder.join("hub"), &space, false, Default::default(), drop).unwrap();
    let tape = TapeId::VerdictBatches;
    let first = found.tapes.get(&tape).and_then(|it| it.last).unwrap_or_default().next();
    let records =
        vec![TapeRecord { term: 0, context: Default::default(), data: vec![0xff; 3].into() }];
    log.write(vec![DiskChange::Append { tape, first, records }], Some(SyncId::default())).await;
    log.close();

    let node = demo.cluster.node_named("west-1").unwrap();
    demo.command("heal");
    let said = async || demo.logged("does not decode").pop().or(demo.logged("is stopping:").pop());
    let said = eventually("the hub meets the record", said).await;
    assert!(said.contains("trying again"), "{said}");
    let api = &demo.cluster.nodes()[node].api;
    eventually("it serves", async || (get(api, "/servingz").await.0 == 200).then_some(())).await;
    demo.gateway("west-1").commit_something().await;
    assert_eq!(get(api, "/readyz").await.0, 503);
}

#[tokio::test]
async fn a_damaged_store_with_no_other_copy_stops_alone_and_is_left_alone() {
    let node = SingleNode::stopped().await;
    flip_a_bit(&node.path("stream-0/manifest"));
    let before = contents(&node.path("stream-0"));
    let (_running, log) = spawn(node.0.path(), START);
    until_logged(&log, "is damaged").await;
    assert!(contents(&node.path("stream-0")) == before);
    until_logged(&log, "this node serves clients").await;
    let api = read_cluster(&node.path("cluster.toml")).nodes()[0].api.clone();
    assert_eq!(HttpGateway(api).get("slot/7", "n").await.0, 1);
    let (_, status) = run(node.0.path(), "status --cluster data/cluster.toml");
    assert!(status.contains("stream/0 on local-1 has stopped, since its only copy"), "{status}");
}

#[tokio::test]
async fn a_damaged_key_value_store_with_no_other_copy_is_set_aside_and_rebuilt() {
    let node = SingleNode::stopped().await;
    flip_a_bit(&node.path("kv-0/manifest"));
    let before = contents(&node.path("kv-0"));
    node.serves_its_write().await;
    let mut kept = contents(&node.path("kv-0.damaged"));
    kept.remove(Path::new("released"));
    assert!(kept == before);
}

#[tokio::test]
async fn a_node_is_not_ready_from_the_moment_that_a_role_is_closed() {
    let node = SingleNode::stopped().await;
    let (_running, log) = spawn(node.0.path(), START);
    until_logged(&log, "this node serves clients").await;
    let api = read_cluster(&node.path("cluster.toml")).nodes()[0].api.clone();
    eventually("it is ready", async || (get(&api, "/readyz").await.0 == 200).then_some(())).await;
    empty_every_file(&node.path("archive-0/objects"));
    let history = json!({"entity": "slot/7", "timeout_ms": 1_000});
    HttpGateway(api.clone()).call("history", &history).await;
    until_logged(&log, "no other copy").await;
    assert_eq!(get(&api, "/readyz").await.0, 503);
}

fn empty_every_file(folder: &Path) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            empty_every_file(&path);
        } else {
            fs::write(path, "").unwrap();
        }
    }
}

/// Takes no real space.
fn make_large(folder: &Path) {
    File::create(folder.join("ballast")).unwrap().set_len(2 << 30).unwrap();
}

fn role_folders(node: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(node).unwrap().map(|entry| entry.unwrap().path());
    entries.filter(|path| path.is_dir()).collect()
}

/// Each role's folder is larger than the disk, so none can be refilled until all have gone.
#[tokio::test]
async fn damaged_folders_are_kept_on_a_full_disk_until_a_sound_copy_is_known() {
    let demo = DemoProcess::start();
    demo.gateway("west-1").commit_something().await;
    demo.cluster.nodes().iter().for_each(|node| drop(demo.fault(&format!("kill {}", node.name))));
    let mut file = read_cluster(&demo.path("cluster.toml")).file().clone();
    file.nodes[demo.cluster.node_named("west-1").unwrap()].disk_gb = NonZeroU32::new(1);
    fs::write(demo.path("cluster.toml"), Cluster::new(file).unwrap().to_toml()).unwrap();
    let folders = role_folders(&demo.path("west-1"));
    folders.iter().for_each(|folder| make_large(folder));
    flip_a_bit(&demo.path("west-1/node.stamp"));
    let kept = || folders.iter().filter(|it| it.with_extension("damaged").exists()).count();

    let start = "start --cluster cluster.toml --node west-1 --dir west-1";
    let (mut alone, log) = spawn(&demo.path(""), start);
    until_logged(&log, "disk space is now Full").await;
    until_logged(&log, "this node serves clients").await;
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert!(alone.stop(Signal::TERM));
    assert_eq!(kept(), folders.len());

    // The other two have restarted beside an empty disk, so west waits for a word.
    let (_healing, _) = spawn(demo.root.path(), "heal");
    let is_asked_for = async || {
        let problems = demo.problems().await;
        let waiting = problems
            .iter()
            .filter(|it| it.contains("on west") && it.contains("no quorum without it"));
        // A hub and two stripe replicas on each.
        (waiting.count() == 6).then_some(())
    };
    eventually("status asks for it", is_asked_for).await;
    assert_eq!(kept(), folders.len());
    demo.command("vouch west");
    let load = BackgroundLoad::new(&demo);
    load.during(eventually("they are deleted", async || (kept() == 0).then_some(()))).await;
    demo.heal().await;
    demo.command("verify");
}
