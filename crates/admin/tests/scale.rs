//! The status and the overview of a large cluster, whose nodes are stubs that count their polls.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it does IO")]

mod advice;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use axum::routing::get;
use axum::{Json, Router};
use futures_util::future::join_all;
use meridian_admin::console::{ConsoleNode, OVERVIEW_PATH};
use meridian_admin::{ClusterStatus, http};
use meridian_model::cluster::{Change, ClusterFile, NodeConfig, RoleName};
use meridian_model::{
    Cluster, ClusterId, EntryCounts, Epoch, FoldNumber, Index, Lane, Peer, Position, Region,
    StoreKind, Stripe,
};
use meridian_protocol::records::Watermark;
use meridian_protocol::status::*;
use meridian_protocol::{BootId, DiskPressure, ForkCheck, RegionHealth, ReplicaState};
use meridian_server::{
    ConsoleCounters, DiskStatus, NodeStatus, RoleStatus, STATUS_PATH, SpaceLevel,
};
use serde_json::{Value, json};
use tokio::net::TcpListener;

const STRIPES: u16 = 16;
const GATEWAYS: usize = 8;
/// Each gateway's, and the log's in positions and in folds.
const PER_SECOND: f64 = 10_000.0;
const MOST_ASKED_IN_A_ROUND: u64 = 9 + 16 + 32;

struct FakeCluster {
    cluster: Arc<Cluster>,
    console: String,
    polls: Arc<AtomicU64>,
}

impl FakeCluster {
    /// Every role has a node to itself. Those in `silent` regions accept, and never answer.
    async fn start(silent: &[&str]) -> Self {
        let count_after = |time: Duration| (time.as_secs_f64() * PER_SECOND) as u64;
        Self::serving(silent, STRIPES, count_after, |_| ()).await
    }

    /// A small cluster whose log stands still, so that no node seems to lag because it was asked first.
    async fn altered(alter: fn(&mut NodeStatus)) -> Self {
        Self::serving(&[], 1, |_| 500, alter).await
    }

    async fn serving(
        silent: &[&str],
        stripes: u16,
        count_after: fn(Duration) -> u64,
        alter: fn(&mut NodeStatus),
    ) -> Self {
        meridian_server::raise_open_file_limit();
        let mut file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 3, stripes);
        let mut listeners = Vec::new();
        for node in std::mem::take(&mut file.nodes) {
            let more = vec![RoleName::Gateway; GATEWAYS - 1];
            for role in node.roles.iter().copied().chain(more) {
                let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
                let api = listener.local_addr().unwrap().to_string();
                let name = format!("node-{}", listeners.len());
                file.nodes.push(NodeConfig { name, api, roles: vec![role], ..node.clone() });
                listeners.push(listener);
            }
        }
        let cluster = Arc::new(Cluster::new(file).unwrap());
        let (polls, started) = (Arc::new(AtomicU64::new(0)), Instant::now());
        for (index, listener) in listeners.into_iter().enumerate() {
            let is_silent = silent.contains(&cluster.nodes()[index].region.as_str());
            let (cluster, polls) = (Arc::clone(&cluster), Arc::clone(&polls));
            let answer = move || async move {
                polls.fetch_add(1, Relaxed);
                if is_silent {
                    std::future::pending::<()>().await;
                }
                let mut status = status(&cluster, index, count_after(started.elapsed()));
                alter(&mut status);
                Json(status)
            };
            serve(listener, Router::new().route(STATUS_PATH, get(answer)));
        }
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let console = listener.local_addr().unwrap().to_string();
        let console_node =
            ConsoleNode { cluster: Arc::clone(&cluster), node: 0, secrets: None, demo: None };
        serve(listener, meridian_admin::console::routes(console_node));
        Self { cluster, console, polls }
    }

    async fn overview(&self) -> Value {
        http::get(&self.console, OVERVIEW_PATH, Duration::from_secs(60)).await.unwrap()
    }
}

fn serve(listener: TcpListener, routes: Router) {
    tokio::spawn(axum::serve(listener, routes).into_future());
}

/// The status of a healthy node, with every position and counter at `count`.
fn status(cluster: &Cluster, index: usize, count: u64) -> NodeStatus {
    let peer = cluster.hosted_by(index).next().unwrap();
    let mark =
        Watermark { fold: FoldNumber(count), position: Position(count), ..Watermark::default() };
    let (health, disk_pressure, waiting) = (RegionHealth::Open, DiskPressure::Normal, 0);
    let group = GroupStatus {
        suspended: None,
        sponsored: None,
        stands_in: false,
        boot: BootId(1),
        epoch: Epoch::default(),
        replica_state: ReplicaState::Registered,
        abandoned: false,
        outrun: false,
        fork_check: ForkCheck::Checked,
        term: 9,
        leader: Some(peer),
        base: Index(0),
        committed: Index(1),
        last: Index(1),
    };
    let status = match peer {
        Peer::Hub { .. } => Status::Hub(HubStatus {
            time_ahead: None,
            clock_skew: None,
            logged: Default::default(),
            history: Default::default(),
            ids: Default::default(),
            health,
            sequencer: group.clone(),
            merger: group,
            blocks: Vec::new(),
            certified: mark,
            entries: EntryCounts::unbroken(mark.position),
            backlog: 0,
            merges: Vec::new(),
            round_trips: Vec::new(),
            relayed: Vec::new(),
            disk_pressure,
            hottest: Vec::new(),
            resources: Vec::new(),
        }),
        Peer::Stripe { .. } => Status::Stripe(StripeStatus {
            is_orphaned: false,
            relayed: Vec::new(),
            log_check: LogCheck::Confirmed,
            ids: Default::default(),
            group,
            fed: mark,
            backfilled: true,
            waiting,
            undecided: None,
            disk_pressure,
        }),
        Peer::Store { .. } => {
            let (applied, activity) = (mark, StoreActivity::Following);
            Status::Store(StoreStatus {
                unread_for: None,
                state_digest: None,
                compaction_blocked: None,
                replay_blocked: None,
                applied,
                saved: mark,
                activity,
                waiting,
                seedings: 0,
                lacks_donor: false,
                refilled: true,
                continues_in_log: true,
                log_check: LogCheck::Confirmed,
            })
        }
        Peer::Gateway { .. } => Status::Gateway(GatewayStatus {
            admitting: 0,
            has_full_shard: false,
            refused: Vec::new(),
            queue: Default::default(),
            health,
            head: mark.position,
            date: None,
            restore: None,
            caveats: None,
            waiting,
            queued: 0,
            hedges: 0,
            slow_nodes: Vec::new(),
            sends_clients_away: false,
            undecided: Vec::new(),
        }),
    };
    let writes = matches!(peer, Peer::Gateway { .. }).then(|| ("write".to_owned(), count));
    NodeStatus {
        is_unconfirmed: false,
        configuration: cluster.version(),
        version: String::new(),
        editions: Default::default(),
        disk_use: None,
        kept_folders: Default::default(),
        impasses: Vec::new(),
        name: cluster.nodes()[index].name.clone(),
        cluster: cluster.id(),
        config_hash: cluster.config_hash(),
        usage: Default::default(),
        disk: DiskStatus { bytes: 1, free_bytes: 1, level: SpaceLevel::Normal },
        slow_sync: None,
        secrets: None,
        roles: vec![RoleStatus { peer, status: Some(status), is_damaged: false }],
        tallies: Some(ConsoleCounters {
            calls: writes.into_iter().collect(),
            ..Default::default()
        }),
    }
}

fn regions(overview: &Value) -> impl Iterator<Item = &Value> {
    overview["regions"].as_array().unwrap().iter()
}

#[tokio::test]
async fn many_readers_see_hundreds_of_nodes_for_a_fixed_number_of_polls_a_second() {
    let fake = FakeCluster::start(&[]).await;
    assert!(fake.cluster.nodes().len() > 400);
    assert_eq!(fake.polls.load(Relaxed), 0, "with no reader, nobody is asked");
    let started = Instant::now();
    let overview = loop {
        let overview = join_all([(); 20].map(|()| fake.overview())).await.remove(0);
        let nodes = regions(&overview).flat_map(|it| it["nodes"].as_array().unwrap());
        if nodes.filter(|node| node["state"] == "unseen").count() == 0 {
            break overview;
        }
        let is_silent = |finding: &Value| finding["details"].to_string().contains("not asked");
        assert!(!overview["findings"].as_array().unwrap().iter().any(is_silent), "{overview}");
        assert!(started.elapsed() < Duration::from_secs(60), "some nodes are never asked");
    };
    let rounds = started.elapsed().as_secs() + 1;
    assert!(fake.polls.load(Relaxed) <= rounds * MOST_ASKED_IN_A_ROUND);

    for region in regions(&overview) {
        assert_eq!(region["is_measured"], true);
        let share = region["calls"]["write"].as_f64().unwrap() / PER_SECOND / (3 * GATEWAYS) as f64;
        assert!((0.75..1.25).contains(&share), "{share}");
        // Most answers are many seconds old, which is not the same as being that far behind.
        let behind = region["stages"]["kv"]["behind"].as_f64().unwrap();
        assert!(behind < 2.0 * PER_SECOND, "{behind}");
    }
}

#[tokio::test]
async fn an_isolated_region_still_shows_its_own_progress() {
    let fake = FakeCluster::start(&["central", "west"]).await;
    let (before, after) = (fake.overview().await, fake.overview().await);
    let healths: Vec<_> = regions(&after).map(|region| &region["health"]).collect();
    assert_eq!(healths, [&json!("open"), &Value::Null, &Value::Null]);
    assert!(after["position"].as_u64() > before["position"].as_u64());
    assert!(after["findings"][0]["headline"].as_str().unwrap().contains("nodes of central"));
}

/// What `status` finds wrong with a small cluster.
async fn problems(alter: fn(&mut NodeStatus)) -> String {
    let fake = FakeCluster::altered(alter).await;
    ClusterStatus::take_settled(&fake.cluster).await.problems().join("\n")
}

fn is_index(role: &RoleStatus) -> bool {
    matches!(role.peer, Peer::Store { kind: StoreKind::Index, .. })
}

#[tokio::test]
async fn a_new_shard_that_is_unconfirmed_is_a_problem_only_if_its_folder_is_of_a_lost_branch() {
    let fake = FakeCluster::altered(|_| ()).await;
    let mut found = ClusterStatus::take_settled(&fake.cluster).await;
    let mut plan = meridian_steward::Placement::new(&fake.cluster, [], []);
    plan.build(StoreKind::Kv, 1, Default::default()).unwrap();
    let copy = plan.cluster.copies_in(plan.cluster.eventual_set(StoreKind::Kv)).next().unwrap();
    let host = plan.cluster.host(copy).unwrap();
    let mut new = status(&fake.cluster, host, 1 << 40).roles.remove(0);
    let Some(Status::Store(store)) = &mut new.status else { panic!("it has no store") };
    (new.peer, store.log_check) = (copy, LogCheck::Unconfirmed);
    found.nodes[host].as_mut().unwrap().roles.push(new);
    found.cluster = Arc::new(plan.cluster);
    assert_eq!(found.problems(), [""; 0]);
    for role in found.nodes.iter_mut().flatten().flat_map(|it| &mut it.roles) {
        if let Some(Status::Hub(hub)) = &mut role.status {
            hub.certified.hash.timeline = meridian_model::Timeline(1 << 32);
        }
    }
    let problems = found.problems().join("\n");
    assert!(problems.contains("kv/1") && problems.contains("ahead of its log"), "{problems}");
}

#[tokio::test]
async fn a_role_that_its_node_does_not_run_is_a_problem() {
    let found = problems(|node| node.roles.retain(|role| !is_index(role))).await;
    assert!(found.contains("does not run index/0"), "{found}");
}

#[tokio::test]
async fn a_node_with_another_cluster_file_is_a_problem() {
    let found = problems(|node| node.config_hash += 1).await;
    assert!(found.contains("started from a cluster file with other regions"), "{found}");
}

#[tokio::test]
async fn a_store_that_stands_still_a_little_behind_the_log_is_a_problem() {
    let found = problems(|node| {
        let mark = |position| Watermark {
            fold: FoldNumber(9),
            position: Position(position),
            ..Watermark::default()
        };
        let is_stuck = is_index(&node.roles[0]);
        match &mut node.roles[0].status {
            Some(Status::Hub(hub)) => hub.certified = mark(90),
            Some(Status::Stripe(stripe)) => stripe.fed = mark(90),
            Some(Status::Store(store)) => store.applied = mark(if is_stuck { 7 } else { 90 }),
            Some(Status::Gateway(gateway)) => gateway.head = Position(90),
            None => {}
        }
    });
    let found = found.await;
    assert!(found.contains("is behind the log, and has stayed at 7"), "{found}");
}

#[tokio::test]
async fn a_hub_that_lags_is_a_problem_of_its_own_and_its_backlog_is_not_its_regions() {
    let fake = FakeCluster::altered(|node| {
        let lags = node.roles[0].peer == Peer::Hub { region: Region(0), lane: Lane(2) };
        if let Some(Status::Hub(hub)) = &mut node.roles[0].status
            && lags
        {
            (hub.health, hub.backlog) = (RegionHealth::Behind, 40_000_000);
            hub.certified = Watermark::default();
        }
    });
    let overview = fake.await.overview().await;
    let east = &overview["regions"][0];
    assert_eq!((&east["health"], &east["backlog"]), (&json!("open"), &json!(0)));
    let findings = overview["findings"].to_string();
    assert!(findings.contains("A hub is behind") && !findings.contains("east is catching up"));
}

/// The advice after a restart, if this many replicas of each stripe lack records that were copied.
async fn advice_with_short_logs<const REPLICAS: u8, const IS_COMPARED: bool>() -> String {
    let fake = FakeCluster::altered(|node| {
        let is_short = node.roles[0].peer.lane().is_some_and(|lane| lane.0 < REPLICAS);
        if let Some(Status::Stripe(StripeStatus { group, .. })) = &mut node.roles[0].status {
            (group.replica_state, group.leader) = (ReplicaState::Unregistered, None);
            group.fork_check = if IS_COMPARED { ForkCheck::Checked } else { ForkCheck::Unchecked };
            group.outrun = is_short;
        }
    });
    let cluster = fake.await.cluster;
    let findings =
        meridian_admin::diagnose(&cluster, ClusterStatus::take(&cluster).await.symptoms());
    findings.into_iter().map(|finding| finding.advice).collect()
}

#[tokio::test]
async fn a_replica_that_lagged_when_the_power_failed_is_no_reason_to_rebuild() {
    let names = |advice: String| ["vouch east", "rebuild east"].map(|it| advice.contains(it));
    assert_eq!(names(advice_with_short_logs::<1, false>().await), [true, false]);
    assert_eq!(names(advice_with_short_logs::<3, false>().await), [false, true]);
    // As when the group's third machine has yet to come back.
    assert_eq!(names(advice_with_short_logs::<1, true>().await), [false, false]);
    assert_eq!(names(advice_with_short_logs::<3, true>().await), [false, true]);
}

async fn advice_with_empty_disks<const REPLICAS: u8>() -> String {
    let fake = FakeCluster::altered(|node| {
        let is_empty = node.roles[0].peer.lane().is_some_and(|lane| lane.0 < REPLICAS);
        if let Some(Status::Stripe(StripeStatus { group, .. })) = &mut node.roles[0].status {
            group.leader = None;
            if is_empty {
                group.replica_state = ReplicaState::Empty;
            }
        }
    });
    let cluster = fake.await.cluster;
    let findings =
        meridian_admin::diagnose(&cluster, ClusterStatus::take(&cluster).await.symptoms());
    findings.into_iter().map(|finding| finding.advice).collect()
}

#[tokio::test]
async fn nobody_is_told_to_wait_for_a_group_whose_disks_are_mostly_empty() {
    let names = |advice: String| ["Wait, ", "rebuild east"].map(|it| advice.contains(it));
    assert_eq!(names(advice_with_empty_disks::<1>().await), [true, false]);
    assert_eq!(names(advice_with_empty_disks::<2>().await), [false, true]);
    assert_eq!(names(advice_with_empty_disks::<3>().await), [false, true]);
}

#[tokio::test]
async fn a_group_whose_moving_replica_can_be_given_back_is_no_reason_to_rebuild() {
    let fake = FakeCluster::altered(|node| {
        let peer = node.roles[0].peer;
        if let Some(Status::Stripe(StripeStatus { group, .. })) = &mut node.roles[0].status
            && peer.region() == Region(0)
        {
            let is_intact = peer.lane() == Some(Lane(2));
            let state = if is_intact { ReplicaState::Unregistered } else { ReplicaState::Empty };
            (group.replica_state, group.leader, group.outrun) = (state, None, is_intact);
        }
    });
    let mut found = ClusterStatus::take(&fake.await.cluster).await;
    let role = Peer::Stripe { region: Region(0), stripe: Stripe(0), lane: Lane(0) };
    let mut moving = Cluster::clone(&found.cluster);
    let (from, to) =
        (moving.host(role).unwrap(), moving.host(moving.gateways(Region(0))[0]).unwrap());
    moving.apply(&Change::Queue { role, to, is_repair: false }).unwrap();
    (0..3).for_each(|_| moving.apply(&Change::Advance(role)).unwrap());
    let moved = found.nodes[from].as_mut().unwrap().roles.remove(0);
    found.nodes[to].as_mut().unwrap().roles.push(moved);
    found.cluster = Arc::new(moving);
    let findings = meridian_admin::diagnose(&found.cluster, found.symptoms());
    assert!(findings[0].advice.contains("`meridian vouch central` and `meridian vouch west`"));
    assert!(findings.iter().all(|it| !it.advice.contains("rebuild")), "{findings:?}");
}

#[tokio::test]
async fn a_group_that_is_short_of_a_quorum_has_its_suspended_and_its_empty_member_named() {
    let fake = FakeCluster::altered(|node| {
        let peer = node.roles[0].peer;
        if let Some(Status::Stripe(StripeStatus { group, .. })) = &mut node.roles[0].status {
            match peer.lane() {
                Some(Lane(0)) => group.suspended = Some(peer.in_lane(Lane(1))),
                Some(Lane(2)) => group.replica_state = ReplicaState::Empty,
                _ => {}
            }
        }
    });
    let problems = ClusterStatus::take(&fake.await.cluster).await.problems();
    assert!(
        problems[0].contains("was presumed dead") && problems[0].ends_with("is empty"),
        "{problems:?}"
    );
}

/// The headlines and details, if the index's copies in the first so many regions find no donor, and
/// so do the archive's.
async fn findings_without_donors<const INDEX: u8, const ARCHIVE: u8>() -> String {
    let fake = FakeCluster::altered(|node| {
        let waits = match node.roles[0].peer {
            Peer::Store { kind: StoreKind::Index, region, .. } => region.0 < INDEX,
            Peer::Store { kind: StoreKind::Archive, region, .. } => region.0 < ARCHIVE,
            _ => false,
        };
        if let (true, Some(Status::Store(store))) = (waits, &mut node.roles[0].status) {
            (store.activity, store.lacks_donor) = (StoreActivity::Seeding, true);
        }
    });
    let cluster = fake.await.cluster;
    let findings =
        meridian_admin::diagnose(&cluster, ClusterStatus::take(&cluster).await.symptoms());
    findings.iter().map(|it| format!("{}: {}\n", it.headline, it.details.join("; "))).collect()
}

#[tokio::test]
async fn a_shard_has_no_copy_left_only_if_every_copy_waits_for_another() {
    for some in [findings_without_donors::<2, 0>().await, findings_without_donors::<3, 2>().await] {
        assert!(some.contains("finds no copy to be seeded from") && !some.contains("no copy left"));
    }
    let lost = "has no copy left: the log has been trimmed past all 3 of them";
    assert_eq!(
        findings_without_donors::<2, 3>().await,
        format!("A shard has no copy left: archive/0 {lost}\n")
    );
    assert_eq!(
        findings_without_donors::<3, 3>().await,
        format!("A shard has no copy left: index/0 {lost}; archive/0 {lost}\n")
    );
}
