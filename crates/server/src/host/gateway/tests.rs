//! A gateway behind its front end, with a clock that the test moves.

use meridian_flow::{Grant, Rates};
use meridian_model::api::{Ack, PlainWrite};
use meridian_model::cluster::ClusterFile;
use meridian_model::{BlockId, Cluster, ClusterId, Epoch, Lane, Peer, Region, ValueRef};
use meridian_protocol::{
    CertifierProgress, DiskPressure, Input, LeaderHint, Message, RegionHealth, RegionMetadata,
};
use tokio::sync::mpsc;

use super::*;
use crate::front::FrontEnd;
use crate::host::run_once;

const EAST: Region = Region(0);

fn hosted_gateway(cluster: &Arc<Cluster>) -> HostedGateway {
    let (me, now) = (Peer::Gateway { region: EAST, number: 0 }, Instant::ZERO);
    HostedGateway {
        sessions: SessionTables::new(1, Arc::new(drop::<GatewayJob>)).unwrap(),
        threads: Executors::start(crate::Rounds::fixed(Duration::ZERO)).into(),
        is_express: false,
        calls: GatewayCalls {
            role: meridian_roles::gateway::Gateway::new(cluster.clone(), me, BootId(1), now),
            callers: UnorderedMap::default(),
            last_call: 0,
            metrics: CallMetrics::default(),
            recipes: Recipes::default(),
        },
        check_at: now,
        busy: BusyTime::default(),
        keyring: None,
        confirmed_in: None,
        clock: NodeClock::start(cluster, EAST),
        shedding: Arc::default(),
    }
}

/// The hub says that the region is open, and grants nothing.
fn news_of_overload() -> Vec<InboxItem> {
    let grant = Grant { rates: Rates::default(), prepaid_percent: 0, queue: Duration::ZERO };
    let (grant, folded) = (Some(Box::new(grant)), vec![BlockId::default()]);
    let leader = Some(LeaderHint { term: 1, lane: Lane(0) });
    let metadata = RegionMetadata {
        revision: (BootId(0), 1),
        epoch: Epoch(0),
        generations: Default::default(),
        sealed: Default::default(),
        health: RegionHealth::Open,
        round_trip: Duration::ZERO,
        sequencer: leader,
        stripes: vec![leader],
        disk_pressure: DiskPressure::Normal,
        stripe_disk_pressure: Vec::new(),
    };
    let mut progress = CertifierProgress { grant, folded, ..CertifierProgress::default() };
    progress.head.fold.0 = 1;
    let from = Peer::Hub { region: EAST, lane: Lane(0) };
    let item = |message| InboxItem::Input(Input::Message { from, message });
    vec![item(Message::Progress(progress)), item(Message::RegionMetadata(metadata))]
}

/// 4,000 writes come at once, and each iteration of the gateway's loop takes so long. Returns when
/// the last was refused, counting from when the host took them in.
async fn last_refusal(iteration: Duration) -> Duration {
    let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 1, 1)).unwrap();
    let (cluster, (submit, mut jobs)) = (Arc::new(cluster), mpsc::unbounded_channel());
    let front = FrontEnd::new(
        cluster.clone(),
        Arc::new(move |job| drop(submit.send(job))),
        drop,
        256 << 20,
    );
    let mut gateway = hosted_gateway(&cluster);
    let (mut now, mut items) = (Instant::ZERO, Vec::new());
    while now - Instant::ZERO < Duration::from_secs(1) {
        now = now + iteration;
        run_once(&mut gateway, now, &mut news_of_overload(), &mut Vec::new(), &Default::default());
    }

    let changes = || [("a", Some(ValueRef::Integer(1)))].into_iter().collect();
    let write = |n| PlainWrite {
        idempotency_key: None,
        entity: format!("e{n}").into(),
        changes: changes(),
    };
    let call = Call::Writes { writes: (0..1_000).map(write).collect(), ack: Ack::Global };
    let request = CallRequest { call, bookmark: None, timeout: Duration::from_secs(5) };
    for (front, request) in vec![(front, request); 4] {
        tokio::spawn(async move { drop(front.call(request, 0).await) });
    }
    while items.len() < 4_000 {
        items.push(InboxItem::Call(Box::new(jobs.recv().await.unwrap())));
    }

    let (arrived, mut refusals) = (now + iteration, Vec::new());
    while now - arrived < Duration::from_secs(4) {
        now = now + iteration;
        items.extend(news_of_overload());
        run_once(&mut gateway, now, &mut items, &mut Vec::new(), &Default::default());
        for (_, result) in gateway.calls.role.finished() {
            assert_eq!(result.unwrap_err().code, Code::Overloaded);
            refusals.push(now - arrived);
        }
    }
    assert!(refusals.len() > 3_900, "only {} were refused", refusals.len());
    refusals[refusals.len() - 1]
}

/// The documented 1.6 s, and a heartbeat.
const IN_TIME: Duration = Duration::from_millis(1_700);

#[tokio::test]
async fn a_flood_of_writes_is_refused_in_time() {
    let last = last_refusal(Duration::from_millis(1)).await;
    assert!(last <= IN_TIME, "a write was refused after {last:?}");
}

#[tokio::test]
async fn a_flood_of_writes_is_refused_in_time_on_a_busy_core() {
    let last = last_refusal(Duration::from_millis(20)).await;
    assert!(last <= IN_TIME, "a write was refused after {last:?}");
}

#[tokio::test]
async fn a_flood_of_writes_is_refused_in_time_on_a_starved_core() {
    let last = last_refusal(Duration::from_millis(125)).await;
    assert!(last <= IN_TIME, "a write was refused after {last:?}");
}
