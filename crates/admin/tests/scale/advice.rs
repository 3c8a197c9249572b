//! `status` and the console say only what the nodes' answers show, and advise what would help.

use meridian_admin::Finding;
use meridian_model::{Edition, Editions};
use meridian_protocol::hop::Hop;
use meridian_steward::NodeEditions;

use super::*;

const WEST: Region = Region(2);

async fn findings(fake: &FakeCluster) -> Vec<Finding> {
    let status = ClusterStatus::take_settled(&fake.cluster).await;
    meridian_admin::diagnose(&fake.cluster, status.symptoms())
}

async fn headlines(alter: fn(&mut NodeStatus)) -> Vec<String> {
    let found = findings(&FakeCluster::altered(alter).await).await;
    found.into_iter().map(|finding| finding.headline).collect()
}

fn set_health(node: &mut NodeStatus, health: RegionHealth) {
    match &mut node.roles[0].status {
        Some(Status::Hub(hub)) => hub.health = health,
        Some(Status::Gateway(gateway)) => gateway.health = health,
        _ => {}
    }
}

#[tokio::test]
async fn seen_from_inside_a_partition_no_store_is_said_to_have_caught_up() {
    let cut_off = |node: &mut NodeStatus| set_health(node, RegionHealth::CutOff);
    let fake = FakeCluster::serving(&["central", "west"], 1, |_| 500, cut_off).await;
    let mut overview = fake.overview().await;
    while overview["regions"][0]["stages"]["kv"]["position"].is_null() {
        overview = fake.overview().await;
    }
    let east = &overview["regions"][0];
    let claims = [&overview["position"], &east["behind"], &east["stages"]["kv"]["behind"]];
    assert_eq!(claims, [&Value::Null; 3]);
}

/// West has long had no verdict, and the merger's leader has so many of its blocks to fold.
fn leave_west_behind<const READY_BLOCKS: u64>(node: &mut NodeStatus) {
    let is_west = node.roles[0].peer.region() == WEST;
    if is_west {
        set_health(node, RegionHealth::Behind);
    }
    match &mut node.roles[0].status {
        Some(Status::Gateway(gateway)) if is_west => {
            gateway.undecided.push(Undecided { stripe: None, time: Duration::from_secs(15) });
        }
        Some(Status::Hub(hub)) if !is_west => hub.merges.push(MergeStatus {
            region: WEST,
            speed: 3.0,
            ready_blocks: READY_BLOCKS,
            yields_at: Duration::from_millis(100),
            pace: 3.0,
            slowdowns: Vec::new(),
        }),
        _ => {}
    }
}

#[tokio::test]
async fn a_region_whose_backlog_is_being_merged_is_not_said_to_have_stalled() {
    let (stalled, catching_up) =
        ("Transactions are not being decided in west", "west is catching up");
    assert_eq!(headlines(leave_west_behind::<100>).await, [catching_up]);
    assert_eq!(headlines(leave_west_behind::<0>).await, [stalled, catching_up]);
}

#[tokio::test]
async fn a_node_that_has_skipped_a_release_is_not_blamed_on_the_network() {
    let found = headlines(|node| {
        node.editions = NodeEditions { newest: Edition::SECOND, in_force: Editions::default() };
        if node.name == "node-0" {
            let in_force = Editions { required: Edition::OLDEST, written: Edition::OLDEST };
            node.editions = NodeEditions { newest: Edition::NEWEST, in_force };
            set_health(node, RegionHealth::CutOff);
        }
    });
    assert_eq!(found.await, ["A release was skipped on node-0"]);
}

// Known issue: status-misses-slow-disks.
#[tokio::test]
#[should_panic(expected = "only the console says that west's disks are slow")]
async fn status_names_the_slow_disks_that_the_console_does() {
    const ABOUT_400_MS: &str = "184";
    static BLOCKS: AtomicU64 = AtomicU64::new(0);
    let fake = FakeCluster::altered(|node| {
        if let (Peer::Hub { region: WEST, .. }, Some(tallies)) =
            (node.roles[0].peer, &mut node.tallies)
        {
            let times = json!({ABOUT_400_MS: BLOCKS.fetch_add(1, Relaxed)});
            tallies.hops.insert(Hop::Replicate.name(), serde_json::from_value(times).unwrap());
        }
    });
    let (fake, slow) = (fake.await, "west's disks are slow");
    while !fake.overview().await["findings"].to_string().contains(slow) {}
    let found = findings(&fake).await;
    assert!(found.iter().any(|it| it.headline.contains(slow)), "only the console says that {slow}");
}
