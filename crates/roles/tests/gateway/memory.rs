//! A small call can fetch megabytes, and that must count against what a gateway may hold.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::{At, Call, CallRequest, Code, IdempotencyKey};
use meridian_model::cluster::ClusterFile;
use meridian_model::query::{Cell, EntityState, Query, QueryAnswer};
use meridian_model::{
    BlockId, Cluster, ClusterId, Condition, Epoch, Field, Instant, Lane, Peer, Position, Region,
    RequestId, Selection, Shard, Test, Transaction, Value,
};
use meridian_protocol::{
    BootId, CertifierProgress, DiskPressure, Effect, Input, Message, QueryRequest, RegionHealth,
    RegionMetadata, Role,
};
use meridian_roles::gateway::{CallId, Gateway};

const REGION: Region = Region(0);
const NOW: Instant = Instant::ZERO;

/// How many megabytes are held. The rest of 256 is left for smaller calls.
const HELD: usize = 183;

/// Of 300 such calls, how many end at once with `code`. Only the first shard answers, always with
/// a megabyte for each entity, and the log has no leader.
fn ended(call: &Call, code: Code) -> usize {
    let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 3, 2)).unwrap();
    let me = Peer::Gateway { region: REGION, number: 0 };
    let mut gateway = Gateway::new(Arc::new(cluster), me, BootId(1), NOW);
    let mut progress =
        CertifierProgress { folded: vec![BlockId::default()], ..CertifierProgress::default() };
    progress.head.fold.0 = 1;
    let region_metadata = RegionMetadata {
        revision: (BootId(0), 0),
        round_trip: Duration::ZERO,
        epoch: Epoch(0),
        health: RegionHealth::Open,
        sequencer: None,
        stripes: vec![None; 2],
        disk_pressure: DiskPressure::Normal,
        stripe_disk_pressure: Vec::new(),
    };
    for message in [Message::Progress(progress), Message::RegionMetadata(region_metadata)] {
        let from = Peer::Hub { region: REGION, lane: Lane(0) };
        gateway.step(NOW, Input::Message { from, message }, &mut Vec::new());
    }

    let timeout = Duration::from_secs(5);
    for id in 0..300 {
        gateway.call(NOW, CallId(id), CallRequest { call: call.clone(), bookmark: None, timeout });
    }
    let mut effects = Vec::new();
    gateway.step(NOW, Input::Tick, &mut effects);

    let value = Some(Value::Bytes(vec![0; 1 << 20].into()));
    let cells = vec![Cell { attribute: "image".into(), version: Position::ZERO, value }];
    let state = EntityState { cells: cells.into(), removed_at: None };
    let answer = |asked: &QueryRequest| {
        let Query::Get(wanted) = &asked.query else { panic!("it was asked {asked:?}") };
        let entities = vec![state.clone(); wanted.len()];
        (
            asked.correlation_id,
            Ok(QueryAnswer::Entities {
                entities,
                bytes: wanted.len() << 20,
                removals_after: Position::ZERO,
            }),
        )
    };
    for effect in effects {
        if let Effect::Send { to: from, message: Message::Queries(queries) } = effect
            && matches!(from, Peer::Store { shard: Shard(0), .. })
        {
            let answers = queries.iter().map(answer).collect();
            let message = Message::Answers { applied: Position::ZERO, answers };
            gateway.step(NOW, Input::Message { from, message }, &mut Vec::new());
        }
    }
    let codes = gateway.finished().map(|(_, ending)| ending.unwrap_err().code);
    codes.filter(|ended| *ended == code).count()
}

fn key_in(shard: u16) -> String {
    let mut keys = (0..).map(|number| format!("scan/{number}"));
    keys.find(|key| meridian_model::Bucket::of(key).part(2) == shard).unwrap()
}

#[test]
fn an_answer_that_waits_for_another_counts() {
    let entities = [0, 1].map(|shard| (key_in(shard).into(), Selection::All)).into();
    assert_eq!(ended(&Call::Read { entities, at: At::Recent }, Code::Overloaded), 300 - HELD);
}

#[test]
fn inputs_that_are_too_large_are_not_logged_unless_they_may_be_a_resends() {
    let image = |number| {
        let mut keys = (0..).map(|at| format!("scan/{number}/{at}"));
        let key = keys.find(|key| meridian_model::Bucket::of(key).part(2) == 0).unwrap();
        Condition::Test(Field::new(key, "image"), Test::Present)
    };
    let transaction = Transaction { conditions: (0..3).map(image).collect(), ..Default::default() };
    let call =
        |idempotency_key| Call::Transact { idempotency_key, transaction: transaction.clone() };
    assert_eq!(ended(&call(None), Code::Invalid), 300);
    let id = RequestId { client: "depot".into(), sequence: 1 };
    assert_eq!(ended(&call(Some(IdempotencyKey::new(id, 0))), Code::Invalid), 0);
}
