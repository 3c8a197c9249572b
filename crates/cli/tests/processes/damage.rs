//! A flipped bit or a truncated file is repaired from a peer, and is never seen in an answer.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use meridian_admin::ClusterStatus;
use meridian_model::Peer;
use meridian_protocol::status::Status;
use serde_json::json;

use super::faults::{BackgroundLoad, others_commit};
use super::harness::{DemoProcess, eventually, noise, paths_in};

const ROLES: [&str; 6] = ["hub", "stripe/0", "kv/0", "index/0", "archive/0", "stream/0"];

#[derive(Clone, Copy, Debug)]
enum Corruption {
    FlipBit,
    Truncate,
}

#[derive(Clone, Copy, PartialEq)]
enum When {
    Running,
    /// A log is damaged at the load's latest write, which may pass for one that a crash tore.
    Down,
    /// A log is damaged at the load's first write, which cannot.
    DownWithLaterWrites,
}

fn files_in(dir: &Path) -> Vec<PathBuf> {
    paths_in(dir).into_iter().filter(|path| path.is_file()).collect()
}

/// The role's node in this region, and its folder.
fn find(demo: &DemoProcess, region: &str, role: &str) -> (String, PathBuf) {
    let mut nodes = demo.cluster.nodes().iter().filter(|node| node.region == region);
    let node = nodes.find(|node| node.roles.iter().any(|it| it.to_string() == role)).unwrap();
    (node.name.clone(), demo.path(&node.name).join(role.replace('/', "-")))
}

/// Corrupts the largest of a role's files: a log at its latest write, and a store a third of the
/// way in. A running log writes its last block again from memory, which would undo the damage; so
/// it is corrupted at the latest write that is a block further back.
fn corrupt(dir: &Path, corruption: Corruption, when: When) {
    let read = |path: PathBuf| fs::read(&path).ok().map(|bytes| (bytes.len(), path, bytes));
    let (length, path, bytes) = files_in(dir).into_iter().filter_map(read).max().unwrap();
    let last_write = |end: usize| bytes[..end].windows(5).rposition(|it| it == b"load/").unwrap();
    let at = match path.extension().is_some_and(|it| it == "raftlog") {
        true if when == When::Down => last_write(length),
        true if when == When::DownWithLaterWrites => {
            // A file opens with copies of its last blocks.
            let head = 16 << 10;
            head + bytes[head..].windows(5).position(|it| it == b"load/").unwrap()
        }
        true => last_write(last_write(length) - (4 << 10)),
        false => length / 3,
    };
    eprintln!("{corruption:?} at {at} of {}", path.display());
    let file = File::options().write(true).open(&path).unwrap();
    match corruption {
        Corruption::FlipBit => file.write_all_at(&[bytes[at] ^ 0x10], at as u64).unwrap(),
        Corruption::Truncate => file.set_len(at as u64).unwrap(),
    }
}

/// On a slow machine the load alone leaves each save almost nothing, once it is compressed.
async fn add_ballast(demo: &DemoProcess) {
    let write = |_| json!({"entity": noise(48), "set": {"carrier": noise(48)}});
    for _ in 0..12 {
        let writes: Vec<_> = (0..64).map(write).collect();
        demo.gateway("east-1").ok("transact", json!({"writes": writes})).await;
    }
}

/// Every kind of store has data in its files, and not only in memory. A file that a save has not
/// finished with does not count: a restart rightly throws it away, damaged or not.
async fn saved(demo: &DemoProcess, region: &str) {
    let has_data = |role: &&str| {
        let sizes = files_in(&find(demo, region, role).1).into_iter().flat_map(fs::metadata);
        sizes.map(|about| about.len()).max() > Some(8 << 10)
    };
    eventually("the stores have saved", async || ROLES.iter().all(has_data).then_some(())).await;
    let written = ClusterStatus::take(&demo.cluster).await.head();
    let is_unsaved = |(peer, status): (Peer, &Status)| {
        let is_here = demo.cluster.region_name(peer.region()) == region;
        is_here && matches!(status, Status::Store(store) if store.saved.position < written)
    };
    let all_saved = async || {
        let polled = ClusterStatus::take(&demo.cluster).await;
        (polled.is_complete() && !polled.roles().any(is_unsaved)).then_some(())
    };
    eventually("those saves have finished", all_saved).await;
}

/// All of the west has restarted. Beside an empty log, its other replicas wait for an operator.
async fn vouch_if_a_log_starts_empty(demo: &DemoProcess) {
    let is_of_a_log =
        |line: &String| ROLES[..2].iter().any(|role| line.contains(&format!("r2/{role}.")));
    let recovers = async || {
        let is_asked_for = || demo.command("status").to_string().contains("meridian vouch west");
        if demo.logged("starts empty").iter().any(is_of_a_log) && is_asked_for() {
            demo.command("vouch west");
        }
        ClusterStatus::take(&demo.cluster).await.is_healthy().then_some(())
    };
    eventually("the west recovers", recovers).await;
}

/// Corrupts one replica or copy of every role in the west.
async fn survive(corruption: Corruption, when: When) {
    let while_running = when == When::Running;
    let demo = DemoProcess::start();
    let load = BackgroundLoad::new(&demo);
    let victims = ROLES.map(|role| find(&demo, "west", role));
    let nodes: BTreeSet<&String> = victims.iter().map(|(node, _)| node).collect();
    let scenario = async {
        add_ballast(&demo).await;
        saved(&demo, "west").await;
        if while_running {
            // The logs are now kept for this node, so the damage is not simply trimmed away.
            demo.fault("pause east-3");
        } else {
            nodes.iter().for_each(|node| drop(demo.fault(&format!("kill {node}"))));
        }
        victims.iter().for_each(|(_, dir)| corrupt(dir, corruption, when));
        if !while_running {
            demo.command("heal");
        }
        // A log whose end is damaged may have been torn by a crash, and is simply caught up.
        for role in &ROLES[if when == When::Down { 2 } else { 0 }..] {
            let is_its = |line: &String| line.contains(&format!("r2/{role}."));
            let found = async || demo.logged("starts empty").iter().any(is_its).then_some(());
            eventually(&format!("the damage to {role} is found"), found).await;
        }
        if !while_running {
            vouch_if_a_log_starts_empty(&demo).await;
        }
        demo.heal().await;
        // With another replica gone, the repaired ones have to vote.
        others_commit(&demo, &demo.fault("kill west-2")).await;
        demo.heal().await;
    };
    load.during(scenario).await;
    load.check(&demo).await;
    demo.command("verify");
    assert!(demo.logged("starts empty").len() <= ROLES.len(), "intact folders are left alone");
}

#[tokio::test]
async fn every_role_repairs_a_bit_that_flipped_while_it_was_down() {
    survive(Corruption::FlipBit, When::Down).await;
}

#[tokio::test]
async fn every_role_repairs_a_file_that_was_truncated_while_it_was_down() {
    survive(Corruption::Truncate, When::Down).await;
}

#[tokio::test]
async fn a_region_that_restarts_with_logs_damaged_before_their_end_recovers_once_vouched_for() {
    survive(Corruption::FlipBit, When::DownWithLaterWrites).await;
}

#[tokio::test]
async fn every_role_repairs_a_bit_that_flips_under_it() {
    survive(Corruption::FlipBit, When::Running).await;
}

#[tokio::test]
async fn every_role_repairs_a_file_that_is_truncated_under_it() {
    survive(Corruption::Truncate, When::Running).await;
}

#[tokio::test]
async fn a_node_whose_owner_file_is_damaged_trusts_none_of_its_folders() {
    let demo = DemoProcess::start();
    let load = BackgroundLoad::new(&demo);
    let scenario = async {
        for (node, corruption) in
            [("west-1", Corruption::FlipBit), ("east-1", Corruption::Truncate)]
        {
            demo.fault(&format!("kill {node}"));
            let (owner_file, marker) =
                (demo.path(node).join("node.stamp"), demo.path(node).join("hub/old"));
            let mut bytes = fs::read(&owner_file).unwrap();
            match corruption {
                Corruption::FlipBit => bytes[0] ^= 1,
                Corruption::Truncate => bytes.clear(),
            }
            fs::write(&owner_file, bytes).unwrap();
            fs::write(&marker, "").unwrap();
            demo.heal().await;
            assert!(!marker.exists(), "{node} kept a folder that may be another's");
        }
    };
    load.during(scenario).await;
    load.check(&demo).await;
    demo.command("verify");
}
