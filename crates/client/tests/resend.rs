//! When the client sends again, where, and what it then reports.

#![allow(clippy::disallowed_methods, reason = "these tests do IO")]

use std::collections::BTreeSet;
use std::time::Duration;

use meridian_client::{Client, Config, Error, PreparedRequest, update};
use meridian_model::api::{self, Ack, Call, CallRequest, Code, Reply};
use meridian_model::{Position, Region, ValueRef};
use meridian_server::front::fake::{Fake, GatewayBehaviour, region};
use tokio::task::JoinSet;
use tokio::time::Instant;

const LONG: Duration = Duration::from_secs(30);
const EAST: std::ops::Range<usize> = 0..3;

async fn start() -> (Fake, Client) {
    let fake = Fake::start().await;
    let config = Config::for_cluster(&fake.cluster, Region(0)).timeout(LONG);
    (fake, Client::connect(config).await.unwrap())
}

/// The gateway that the client is using.
async fn current(fake: &Fake, client: &Client) -> usize {
    client.get("e").await.unwrap();
    let gateway = fake.state().calls.last().unwrap().0;
    fake.state().calls.clear();
    gateway
}

fn write() -> Call {
    let changes = [("n", Some(ValueRef::Integer(1)))].into_iter().collect();
    Call::Write { idempotency_key: None, entity: "e".into(), changes, ack: Ack::Global }
}

fn refusing(code: Code, hint_ms: u64) -> GatewayBehaviour {
    GatewayBehaviour::Refusing(
        api::Error::new(code, "no").retry_after(Duration::from_millis(hint_ms)),
    )
}

fn regions_called(fake: &Fake) -> BTreeSet<Region> {
    fake.state().calls.iter().map(|(gateway, _)| region(*gateway)).collect()
}

#[tokio::test]
async fn a_write_to_a_gateway_that_pauses_takes_effect_once() {
    let (fake, client) = start().await;
    let paused = current(&fake, &client).await;
    fake.set([paused], GatewayBehaviour::PausesAfterRunning);
    let mut ticket = client.prepare(write());
    let response = client.send(&mut ticket).await.unwrap();
    assert_eq!(response.reply, Reply::Write { position: Some(Position(1)) });
    assert_eq!((ticket.sends(), fake.state().model.log.len()), (2, 1));
    assert_ne!(current(&fake, &client).await, paused);
}

#[tokio::test]
async fn a_preferred_gateway_is_used_whenever_it_answers() {
    let fake = Fake::start().await;
    for preferred in EAST {
        let config = Config::for_cluster(&fake.cluster, Region(0)).prefer(fake.address(preferred));
        assert_eq!(current(&fake, &Client::new(config.timeout(LONG))).await, preferred);
    }
    let config = Config::for_cluster(&fake.cluster, Region(0)).prefer(fake.address(1));
    let client = Client::connect(config.timeout(LONG)).await.unwrap();
    fake.set([1], GatewayBehaviour::Paused);
    assert!([0, 2].contains(&current(&fake, &client).await));
    fake.set([1], GatewayBehaviour::Healthy);
    let began = Instant::now();
    while current(&fake, &client).await != 1 {
        assert!(began.elapsed() < LONG, "it never went back");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn a_killed_gateway_is_passed_over() {
    let (fake, client) = start().await;
    let killed = current(&fake, &client).await;
    fake.set([killed], GatewayBehaviour::Slow);
    let (position, ()) = tokio::join!(client.write(update("e").set("n", 1)), async {
        fake.until(|state| !state.held.is_empty()).await;
        fake.kill(killed);
    });
    assert_eq!(position.unwrap(), Position(1));
    fake.release();
    assert_eq!(fake.state().model.log.len(), 1, "the late original has the resend's id");
}

#[tokio::test]
async fn a_slow_gateway_that_answers_pings_is_waited_for() {
    let (fake, client) = start().await;
    fake.set(EAST, GatewayBehaviour::Slow);
    let mut ticket = client.prepare(write()).with_timeout(Duration::from_secs(1));
    assert_eq!(client.send(&mut ticket).await.unwrap_err().code, Code::Unknown);
    assert_eq!(ticket.sends(), 1);
    let read = client.with_timeout(Duration::from_millis(50)).get("e").await;
    assert_eq!(read.unwrap_err().code(), Some(Code::Unavailable), "a read has no effect");
}

#[tokio::test]
async fn a_write_in_doubt_stays_at_home_and_is_settled_later() {
    let (fake, client) = start().await;
    let first = current(&fake, &client).await;
    fake.set(EAST, refusing(Code::Unavailable, 10));
    fake.set([first], GatewayBehaviour::PausesAfterRunning);
    let hurried = client.with_timeout(Duration::from_millis(1_500));
    let Err(Error::Unknown { mut ticket, .. }) = hurried.write(update("e").set("n", 1)).await
    else {
        panic!("a refusal of the resend says nothing about the first send");
    };
    assert!(ticket.sends() > 1);
    assert_eq!(regions_called(&fake), [Region(0)].into());
    assert_eq!(client.send(&mut ticket).await.unwrap_err().code, Code::Unknown);

    fake.set(EAST, GatewayBehaviour::Healthy);
    let settled = client.send(&mut ticket.with_timeout(LONG)).await.unwrap();
    assert_eq!(settled.reply, Reply::Write { position: Some(Position(1)) });
    assert_eq!(fake.state().model.log.len(), 1);
}

#[tokio::test]
async fn a_write_in_doubt_does_not_leave_a_dead_region_but_a_transaction_does() {
    let (fake, client) = start().await;
    let first = current(&fake, &client).await;
    fake.set(EAST, GatewayBehaviour::Paused);
    fake.set([first], GatewayBehaviour::PausesAfterRunning);
    let (plain, ()) = tokio::join!(client.write(update("e").set("n", 1)), async {
        fake.until(|state| state.model.log.len() == 1).await;
        assert!(client.write_if([], [update("f").set("n", 1)]).await.unwrap().is_committed());
        client.write(update("g").set("n", 1)).await.unwrap();
        fake.set(EAST, GatewayBehaviour::Healthy);
    });
    assert_eq!(plain.unwrap(), Position(1));
    let origins = Vec::from_iter(fake.state().model.log.iter().map(|entry| entry.origin.0));
    assert_eq!(origins, [0, 1, 1], "a write that has yet to be sent may start elsewhere");
    let home = async { while region(current(&fake, &client).await) != Region(0) {} };
    tokio::time::timeout(LONG, home).await.expect("the client goes home when it can");
}

#[tokio::test]
async fn a_cut_off_region_refuses_a_write_and_passes_on_a_transaction() {
    let (fake, client) = start().await;
    fake.set(EAST, refusing(Code::Unavailable, 60_000));
    let refused = client.write(update("e").set("n", 1)).await.unwrap_err();
    assert!(matches!(refused, Error::Failed(error) if error.code == Code::Unavailable));
    assert_eq!(regions_called(&fake), [Region(0)].into());
    assert!(client.write_if([], [update("e").set("n", 1)]).await.unwrap().is_committed());
    assert_eq!(fake.state().model.log[0].origin, Region(1));
}

#[tokio::test]
async fn overload_is_waited_out_by_its_hint_where_it_was_met() {
    let (fake, client) = start().await;
    let busy = current(&fake, &client).await;
    fake.set([busy], refusing(Code::Overloaded, 150));
    let began = Instant::now();
    let (position, ()) = tokio::join!(client.write(update("e").set("n", 1)), async {
        fake.until(|state| state.calls.len() >= 3).await;
        fake.set([busy], GatewayBehaviour::Healthy);
    });
    assert!(position.is_ok() && began.elapsed() >= Duration::from_millis(3 * 150));
    assert!(fake.state().calls.iter().all(|(gateway, _)| *gateway == busy));
}

#[tokio::test]
async fn a_write_that_no_gateway_could_have_taken_is_refused_not_unknown() {
    let fake = Fake::start().await;
    fake.set(EAST, GatewayBehaviour::Paused);
    fake.kill(0);
    let config = Config::for_cluster(&fake.cluster, Region(0)).home_only();
    let client = Client::new(config.timeout(Duration::from_millis(700)));
    let error = client.write(update("e").set("n", 1)).await.unwrap_err();
    assert_eq!((error.code(), fake.state().calls.len()), (Some(Code::Unavailable), 0));
}

#[tokio::test]
async fn a_write_without_an_id_is_sent_once() {
    let (fake, client) = start().await;
    fake.set([current(&fake, &client).await], GatewayBehaviour::PausesAfterRunning);
    let mut ticket =
        PreparedRequest::from(CallRequest { call: write(), bookmark: None, timeout: LONG });
    for _ in 0..2 {
        assert_eq!(client.send(&mut ticket).await.unwrap_err().code, Code::Unknown);
    }
    assert_eq!((ticket.sends(), fake.state().model.log.len()), (1, 1));
}

#[tokio::test]
async fn a_sequence_is_settled_only_when_its_ticket_is_dropped() {
    let (_fake, client) = start().await;
    let idempotency_key = |ticket: &PreparedRequest| match &ticket.request().call {
        Call::Write { idempotency_key: Some(idempotency_key), .. } => {
            (idempotency_key.id.sequence, idempotency_key.settled_below)
        }
        _ => panic!("a write is given a stamp"),
    };
    let (first, second) = (client.prepare(write()), client.prepare(write()));
    assert_eq!((idempotency_key(&first), idempotency_key(&second)), ((1, 1), (2, 1)));
    drop(second);
    assert_eq!(idempotency_key(&client.prepare(write())), (3, 1));
    drop(first);
    assert_eq!(idempotency_key(&client.prepare(write())), (4, 4));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn concurrent_writes_each_land_once_through_a_failover() {
    let (fake, client) = start().await;
    let first = current(&fake, &client).await;
    let mut writes = JoinSet::new();
    for n in 0..3_000 {
        if n == 1_000 {
            fake.until(|state| state.calls.len() >= 500).await;
            fake.set([first], GatewayBehaviour::PausesAfterRunning);
        }
        let client = client.clone();
        writes.spawn(async move { (n, client.write(update("e").set("n", n)).await.unwrap()) });
    }
    for (n, position) in writes.join_all().await {
        let logged = fake.state().model.log[position.0 as usize - 1].writes[0].clone();
        assert_eq!(logged.get("n"), Some(Some(ValueRef::Integer(n))));
    }
    assert_eq!(fake.state().model.log.len(), 3_000);
}

#[tokio::test]
async fn of_many_writes_only_the_open_ones_are_resent_and_doubt_is_kept_for_each() {
    let (fake, client) = start().await;
    fake.set(0..9, GatewayBehaviour::Slow);
    let updates = ["acked", "refused", "lost", "barred"].map(|key| update(key).set("n", 1));
    let writing = tokio::spawn(async move { client.write_many(updates, Ack::Global).await });
    // `None` runs the write.
    let answer = async |codes: &[Option<Code>]| {
        fake.until(|state| state.held.len() == codes.len()).await;
        let state = &mut *fake.state();
        for ((gateway, request, responder), code) in state.held.drain(..).zip(codes) {
            let failure = code.map(|code| Err(api::Error::new(code, "no")));
            responder.send(failure.unwrap_or_else(|| state.model.run(region(gateway), &request)));
        }
    };
    answer(&[None, Some(Code::Overloaded), Some(Code::Unknown), Some(Code::Overloaded)]).await;
    answer(&[None, Some(Code::Forbidden), Some(Code::Forbidden)]).await;
    let Err(Error::Unknown { mut ticket, .. }) = writing.await.unwrap() else { panic!() };

    fake.set(0..9, GatewayBehaviour::Healthy);
    let other = Client::new(Config::for_cluster(&fake.cluster, Region(0)).timeout(LONG));
    let positions = [1, 2, 3, 4].map(|at| Ok(Some(Position(at))));
    assert_eq!(other.send(&mut ticket).await.unwrap().reply, Reply::Writes(positions.into()));
    assert_eq!(fake.state().model.log.len(), 4);
    assert_eq!(regions_called(&fake).len(), 1);
}

#[tokio::test]
async fn many_writes_to_a_gateway_that_pauses_take_effect_once() {
    let (fake, client) = start().await;
    fake.set([current(&fake, &client).await], GatewayBehaviour::PausesAfterRunning);
    let updates = ["a", "b", ""].map(|key| update(key).set("n", 1));
    let mut results = client.write_many(updates, Ack::Global).await.unwrap();
    assert_eq!(results.pop().unwrap().unwrap_err().code, Code::Invalid);
    assert_eq!(results, [1, 2].map(|at| Ok(Some(Position(at)))));
    assert_eq!(client.bookmark().unwrap().position, Position(2));
}
