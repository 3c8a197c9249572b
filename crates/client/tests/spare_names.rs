//! A request that stays open does not make the cluster keep all of its client's later outcomes.
//! Nothing is sent here, and time moves only when a test says so.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::time::Duration;

use meridian_client::{Client, Config, PreparedRequest, update};
use meridian_model::api::{Ack, IdempotencyKey};
use meridian_model::{LogTime, Stamp, limits};
use meridian_replication::{DedupResult, DedupTable, IDS_KEPT_FOR, MemorySize};
use serde::Serialize;
use tokio::time::advance;

#[derive(Debug, PartialEq, Serialize)]
struct Ran;

impl MemorySize for Ran {}

fn client() -> Client {
    Client::new(Config::new([""; 0]))
}

fn prepare(client: &Client) -> PreparedRequest {
    client.prepare_write(update("e").set("n", 1), Ack::Global).unwrap()
}

/// As a gateway passes it on, for a token whose quota holds 8,000 outcomes.
fn key(prepared: &PreparedRequest) -> IdempotencyKey {
    let key = prepared.request().call.idempotency_key().unwrap().clone();
    let (stamp, quota_kib) = (Some(Stamp::default()), NonZeroU32::new(256));
    IdempotencyKey { stamp, quota_kib, keeps_gaps: true, ..key }
}

/// A client writes 100 times a second for ten minutes, and leaves one request in so many open.
/// Returns how many of those the table has forgotten by then.
async fn forgotten_outcomes(one_in: u32) -> usize {
    let (client, mut table, mut awaited) = (client(), DedupTable::default(), Vec::new());
    table.sweep(LogTime::ZERO, IDS_KEPT_FOR);
    for nth in 0..60_000 {
        let prepared = prepare(&client);
        let mut scoped = key(&prepared);
        scoped.id.client = format!("depots:{}", scoped.id.client).into();
        assert_eq!(table.lookup(&scoped), DedupResult::New);
        table.insert(LogTime::ZERO, &scoped, Ran);
        awaited.extend((nth % one_in == 7).then_some((scoped, prepared)));
        advance(Duration::from_millis(10)).await;
    }
    awaited.iter().filter(|(scoped, _)| table.lookup(scoped) != DedupResult::Seen(&Ran)).count()
}

#[tokio::test(start_paused = true)]
async fn unknown_outcomes_are_remembered_while_their_client_writes_many_times_its_quota() {
    assert_eq!(forgotten_outcomes(10_000).await, 0);
}

/// The client awaits only 100 outcomes, and has settled all the rest.
// Known issue: late-resends-get-too-old.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "awaited outcomes were forgotten")]
async fn unknown_outcomes_are_remembered_for_ten_minutes_though_one_comes_every_six_seconds() {
    let forgotten = forgotten_outcomes(600).await;
    assert!(forgotten == 0, "{forgotten} awaited outcomes were forgotten");
}

#[tokio::test(start_paused = true)]
async fn a_spare_name_is_used_only_while_a_request_is_both_old_and_far_behind() {
    let client = client();
    let next = || {
        let IdempotencyKey { id, settled_below, .. } = key(&prepare(&client));
        (id.client.to_string(), id.sequence, settled_below)
    };
    let (usual, spare) = (client.name().to_owned(), format!("{}.1", &client.name()[..14]));
    let old = prepare(&client);
    advance(limits::DEFAULT_TIMEOUT).await;
    (2..=32).for_each(|sequence| assert_eq!(next(), (usual.clone(), sequence, 1)));
    assert_eq!(next(), (spare, 33, 33));
    drop(old);
    let _young = prepare(&client);
    (35..100).for_each(|sequence| assert_eq!(next(), (usual.clone(), sequence, 34)));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_settles_nothing_takes_no_more_than_sixteen_names() {
    let (client, mut open) = (client(), Vec::new());
    for _ in 0..1_000 {
        open.push(prepare(&client));
        advance(Duration::from_secs(1)).await;
    }
    assert_eq!(BTreeSet::from_iter(open.iter().map(|it| key(it).id.client)).len(), 16);
}
