//! When the client sends again, where, and what it then reports.

#![allow(clippy::disallowed_methods, reason = "these tests do IO")]

use std::collections::BTreeSet;
use std::time::Duration;

use meridian_client::{Client, Config, Error, PreparedRequest, Start, update};
use meridian_harness::{EAST, GatewayBehaviour, TestCluster, region, write};
use meridian_model::api::{self, Ack, Call, CallRequest, Code, Reply};
use meridian_model::{Position, Region, RequestId, ValueRef};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::Instant;

const LONG: Duration = Duration::from_secs(30);

async fn start() -> (TestCluster, Client) {
    let cluster = TestCluster::start().await;
    let config = Config::for_cluster(&cluster.file, Region(0)).timeout(LONG);
    (cluster, Client::connect(config).await.unwrap())
}

/// The gateway that the client is using.
async fn current(cluster: &TestCluster, client: &Client) -> usize {
    client.get("e").await.unwrap();
    let gateway = cluster.state().calls.last().unwrap().0;
    cluster.state().calls.clear();
    gateway
}

fn refusing(code: Code, retry_after_ms: u64) -> GatewayBehaviour {
    let wait = Duration::from_millis(retry_after_ms);
    GatewayBehaviour::Refusing(api::Error::new(code, "no").retry_after(wait))
}

fn regions_called(cluster: &TestCluster) -> BTreeSet<Region> {
    cluster.state().calls.iter().map(|(gateway, _)| region(*gateway)).collect()
}

#[tokio::test]
async fn a_write_to_a_gateway_that_pauses_takes_effect_once() {
    let (cluster, client) = start().await;
    let paused = current(&cluster, &client).await;
    cluster.set([paused], GatewayBehaviour::PausesAfterRunning);
    let mut prepared = client.prepare(write());
    let response = client.send(&mut prepared).await.unwrap();
    assert_eq!(response.reply, Reply::Write { position: Some(cluster.nth(1)) });
    assert_eq!((prepared.sends(), cluster.log().await.len()), (2, 1));
    assert_ne!(current(&cluster, &client).await, paused);
}

#[tokio::test]
async fn a_preferred_gateway_is_used_whenever_it_answers() {
    let cluster = TestCluster::start().await;
    for preferred in EAST {
        let config =
            Config::for_cluster(&cluster.file, Region(0)).prefer(cluster.address(preferred));
        assert_eq!(current(&cluster, &Client::new(config.timeout(LONG))).await, preferred);
    }
    let config = Config::for_cluster(&cluster.file, Region(0)).prefer(cluster.address(1));
    let client = Client::connect(config.timeout(LONG)).await.unwrap();
    cluster.set([1], GatewayBehaviour::Paused);
    assert!([0, 2].contains(&current(&cluster, &client).await));
    cluster.set([1], GatewayBehaviour::Healthy);
    let began = Instant::now();
    while current(&cluster, &client).await != 1 {
        assert!(began.elapsed() < LONG, "it never went back");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn a_killed_gateway_is_skipped() {
    let (cluster, client) = start().await;
    let killed = current(&cluster, &client).await;
    cluster.set([killed], GatewayBehaviour::Slow);
    let (position, ()) = tokio::join!(client.write(update("e").set("n", 1)), async {
        cluster.until(|state| !state.held.is_empty()).await;
        cluster.kill(killed);
    });
    assert_eq!(position.unwrap(), cluster.nth(1));
    cluster.release();
    assert_eq!(cluster.log().await.len(), 1, "the late original has the resend's id");
}

#[tokio::test]
async fn a_slow_gateway_that_answers_pings_is_waited_for() {
    let (cluster, client) = start().await;
    cluster.set(EAST, GatewayBehaviour::Slow);
    let mut prepared = client.prepare(write()).with_timeout(Duration::from_secs(1));
    assert_eq!(client.send(&mut prepared).await.unwrap_err().code, Code::Unknown);
    assert_eq!(prepared.sends(), 1);
    let read = client.with_timeout(Duration::from_millis(50)).get("e").await;
    assert_eq!(read.unwrap_err().code(), Some(Code::Unavailable), "a read has no effect");
}

#[tokio::test]
async fn a_write_in_doubt_stays_in_its_region_and_is_settled_later() {
    let (cluster, client) = start().await;
    let first = current(&cluster, &client).await;
    cluster.set(EAST, refusing(Code::Unavailable, 10));
    cluster.set([first], GatewayBehaviour::PausesAfterRunning);
    let impatient = client.with_timeout(Duration::from_millis(1_500));
    let Err(Error::Unknown { mut prepared, .. }) = impatient.write(update("e").set("n", 1)).await
    else {
        panic!("a refusal of the resend says nothing about the first send");
    };
    assert!(prepared.sends() > 1);
    assert_eq!(regions_called(&cluster), [Region(0)].into());
    assert_eq!(client.send(&mut prepared).await.unwrap_err().code, Code::Unknown);

    cluster.set(EAST, GatewayBehaviour::Healthy);
    let settled = client.send(&mut prepared.with_timeout(LONG)).await.unwrap();
    assert_eq!(settled.reply, Reply::Write { position: Some(cluster.nth(1)) });
    assert_eq!(cluster.log().await.len(), 1);
}

#[tokio::test]
async fn a_write_in_doubt_does_not_leave_a_dead_region_but_a_transaction_does() {
    let (cluster, client) = start().await;
    let first = current(&cluster, &client).await;
    cluster.set(EAST, GatewayBehaviour::Paused);
    cluster.set([first], GatewayBehaviour::PausesAfterRunning);
    let (plain, ()) = tokio::join!(client.write(update("e").set("n", 1)), async {
        cluster.until(|state| !state.held.is_empty()).await;
        assert_eq!(cluster.position().await, cluster.nth(1));
        assert!(client.write_if([], [update("f").set("n", 1)]).await.unwrap().is_committed());
        client.write(update("g").set("n", 1)).await.unwrap();
        cluster.set(EAST, GatewayBehaviour::Healthy);
    });
    assert_eq!(plain.unwrap(), cluster.nth(1));
    let regions_sent = |key: &str| {
        let is_for = |call: &Call| match call {
            Call::Write { entity, .. } => entity == key,
            _ => key == "f",
        };
        let state = cluster.state();
        let sent = state.calls.iter().filter(|(_, request)| is_for(&request.call));
        Vec::from_iter(sent.map(|(gateway, _)| region(*gateway).0))
    };
    assert!(regions_sent("e").iter().all(|region| *region == 0));
    assert_eq!(regions_sent("f").last(), Some(&1));
    assert_eq!(regions_sent("g"), [1], "a write that has yet to be sent may start elsewhere");
    assert_eq!(cluster.log().await.len(), 3);
    let home = async { while region(current(&cluster, &client).await) != Region(0) {} };
    tokio::time::timeout(LONG, home).await.expect("the client goes home when it can");
}

#[tokio::test]
async fn a_cut_off_region_refuses_a_write_and_passes_on_a_transaction() {
    let (cluster, client) = start().await;
    cluster.set(EAST, refusing(Code::Unavailable, 60_000));
    let refused = client.write(update("e").set("n", 1)).await.unwrap_err();
    assert!(matches!(refused, Error::Failed(error) if error.code == Code::Unavailable));
    assert_eq!(regions_called(&cluster), [Region(0)].into());
    assert!(client.write_if([], [update("e").set("n", 1)]).await.unwrap().is_committed());
    assert_eq!(region(cluster.state().calls.last().unwrap().0), Region(1));
}

/// The refusal outlasts the call's timeout, so only another gateway can take the write.
#[tokio::test]
async fn a_gateway_that_is_stopping_is_left_however_lately_it_was_dialled() {
    let cluster = TestCluster::start().await;
    cluster.set([0], refusing(Code::Unavailable, 60_000));
    let config = Config::for_cluster(&cluster.file, Region(0)).prefer(cluster.address(0));
    Client::new(config.timeout(LONG)).write(update("e").set("n", 1)).await.unwrap();
    assert!([1, 2].contains(&cluster.state().calls.last().unwrap().0));
}

/// If they all took the next on the list, its load would double.
#[tokio::test]
async fn the_clients_of_a_gateway_that_stops_spread_over_the_others() {
    let cluster = TestCluster::start().await;
    cluster.set([0], refusing(Code::Unavailable, 60_000));
    let config = Config::for_cluster(&cluster.file, Region(0)).prefer(cluster.address(0));
    let mut taken = [0; 3];
    for _ in 0..100 {
        // A write is never hedged, which would spread them too.
        Client::new(config.clone().home_only().timeout(LONG))
            .write(update("e").set("n", 1))
            .await
            .unwrap();
        taken[cluster.state().calls.last().unwrap().0] += 1;
    }
    assert!(taken[1] >= 15 && taken[2] >= 15, "{taken:?}");
}

/// Left to itself, the client would not ask for the list again for a minute.
#[tokio::test]
async fn a_client_that_two_gateways_refuse_learns_at_once_which_are_leaving() {
    let cluster = TestCluster::start().await;
    let config = Config::for_cluster(&cluster.file, Region(0)).prefer(cluster.address(0));
    let client = Client::new(config.home_only().timeout(LONG));
    let began = Instant::now();
    while cluster.state().listings == 0 {
        assert!(began.elapsed() < LONG, "it never asked");
        current(&cluster, &client).await;
    }
    [0, 1].into_iter().for_each(|gateway| cluster.dismiss(gateway));
    cluster.set([0, 1], refusing(Code::Unavailable, 60_000));
    let _ = client.write(update("e").set("n", 1)).await;
    cluster.set([0, 1], GatewayBehaviour::Healthy);
    let moves_on = async { while current(&cluster, &client).await != 2 {} };
    tokio::time::timeout(LONG, moves_on).await.expect("it keeps to those that are leaving");
}

#[tokio::test]
async fn overload_is_waited_out_at_the_gateway_that_refused() {
    let (cluster, client) = start().await;
    let busy = current(&cluster, &client).await;
    cluster.set([busy], refusing(Code::Overloaded, 150));
    let began = Instant::now();
    let (position, ()) = tokio::join!(client.write(update("e").set("n", 1)), async {
        cluster.until(|state| state.calls.len() >= 3).await;
        cluster.set([busy], GatewayBehaviour::Healthy);
    });
    assert!(position.is_ok() && began.elapsed() >= Duration::from_millis(3 * 150));
    assert!(cluster.state().calls.iter().all(|(gateway, _)| *gateway == busy));
}

#[tokio::test]
async fn a_write_that_no_gateway_could_have_taken_is_refused_not_unknown() {
    let cluster = TestCluster::start().await;
    cluster.set(EAST, GatewayBehaviour::Paused);
    cluster.kill(0);
    let config = Config::for_cluster(&cluster.file, Region(0)).home_only();
    let client = Client::new(config.timeout(Duration::from_millis(700)));
    let error = client.write(update("e").set("n", 1)).await.unwrap_err();
    assert_eq!((error.code(), cluster.state().calls.len()), (Some(Code::Unavailable), 0));
}

#[tokio::test]
async fn a_write_without_an_id_is_sent_once() {
    let (cluster, client) = start().await;
    cluster.set([current(&cluster, &client).await], GatewayBehaviour::PausesAfterRunning);
    let mut prepared =
        PreparedRequest::from(CallRequest { call: write(), bookmark: None, timeout: LONG });
    for _ in 0..2 {
        assert_eq!(client.send(&mut prepared).await.unwrap_err().code, Code::Unknown);
    }
    assert_eq!((prepared.sends(), cluster.log().await.len()), (1, 1));
}

#[tokio::test]
async fn a_sequence_is_settled_only_when_its_request_is_dropped() {
    let (_cluster, client) = start().await;
    let sequences = |prepared: &PreparedRequest| match &prepared.request().call {
        Call::Write { idempotency_key: Some(key), .. } => (key.id.sequence, key.settled_below),
        _ => panic!("a write is given an idempotency key"),
    };
    let (first, second) = (client.prepare(write()), client.prepare(write()));
    assert_eq!((sequences(&first), sequences(&second)), ((1, 1), (2, 1)));
    drop(second);
    assert_eq!(sequences(&client.prepare(write())), (3, 1));
    drop(first);
    assert_eq!(sequences(&client.prepare(write())), (4, 4));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn concurrent_writes_each_land_once_through_a_failover() {
    let (cluster, client) = start().await;
    let first = current(&cluster, &client).await;
    let mut writes = JoinSet::new();
    for n in 0..3_000 {
        if n == 1_000 {
            cluster.until(|state| state.calls.len() >= 500).await;
            cluster.set([first], GatewayBehaviour::PausesAfterRunning);
        }
        let client = client.clone();
        writes.spawn(async move { (n, client.write(update("e").set("n", n)).await.unwrap()) });
    }
    let (written, log) = (writes.join_all().await, cluster.log().await);
    for (n, position) in written {
        let logged = &log[log.binary_search_by_key(&position, |it| it.position).unwrap()].writes[0];
        assert_eq!(logged.get("n"), Some(Some(ValueRef::Integer(n))));
    }
    assert_eq!(log.len(), 3_000);
}

#[tokio::test]
async fn of_many_writes_only_the_unsettled_are_resent_and_each_may_stay_unknown() {
    let (cluster, client) = start().await;
    cluster.set(0..9, GatewayBehaviour::Slow);
    let updates = ["acked", "refused", "lost", "barred"].map(|key| update(key).set("n", 1));
    let writing = tokio::spawn(async move { client.write_many(updates, Ack::Global).await });
    // `None` runs the write.
    let answer = async |codes: &[Option<Code>]| {
        cluster.until(|state| state.held.len() == codes.len()).await;
        let mut state = cluster.state();
        for (call, code) in std::mem::take(&mut state.held).into_iter().zip(codes) {
            match code {
                Some(code) => call.responder.send(Err(api::Error::new(*code, "no"))),
                None => state.run(call),
            }
        }
    };
    answer(&[None, Some(Code::Overloaded), Some(Code::Unknown), Some(Code::Overloaded)]).await;
    answer(&[None, Some(Code::Forbidden), Some(Code::Forbidden)]).await;
    let Err(Error::Unknown { mut prepared, .. }) = writing.await.unwrap() else { panic!() };

    cluster.set(0..9, GatewayBehaviour::Healthy);
    let other = Client::new(Config::for_cluster(&cluster.file, Region(0)).timeout(LONG));
    let positions = [1, 2, 3, 4].map(|at| Ok(Some(cluster.nth(at))));
    assert_eq!(other.send(&mut prepared).await.unwrap().reply, Reply::Writes(positions.into()));
    assert_eq!(cluster.log().await.len(), 4);
    assert_eq!(regions_called(&cluster).len(), 1);
}

#[tokio::test]
async fn writes_to_one_entity_keep_their_order_through_refusals_and_doubt() {
    let (cluster, client) = start().await;
    cluster.set(0..9, GatewayBehaviour::Slow);
    let updates = (0..4).map(|n| update("e").set("n", n));
    let writing = tokio::spawn(async move { client.write_many(updates, Ack::Global).await });
    let error = |code| api::Error::new(code, "no");
    let in_part = |results| {
        let bookmark = meridian_model::Bookmark::at(cluster.file.id(), Position::ZERO);
        Some(Ok(api::CallResponse {
            reply: Reply::Writes(results),
            bookmark,
            stamp: None,
            redacted: false,
        }))
    };
    let each = [Code::Unknown, Code::Unknown, Code::Invalid, Code::Overloaded];
    let first_acked =
        vec![Ok(Some(Position(1))), Err(error(Code::Unknown)), Err(error(Code::Overloaded))];
    // `None` runs the writes.
    for (expected, answer) in [
        (&[0, 1, 2, 3][..], Some(Err(error(Code::Overloaded)))),
        (&[0, 1, 2, 3], in_part(each.map(|code| Err(error(code))).into())),
        (&[0, 1, 3], Some(Err(error(Code::Unknown)))),
        (&[0, 1, 3], in_part(first_acked)),
        (&[1, 3], None),
    ] {
        cluster.until(|state| !state.held.is_empty()).await;
        let mut state = cluster.state();
        let call = state.held.remove(0);
        let sent = Vec::from_iter(call.request.call.plain_writes().map(|(.., it)| it.get("n")));
        let expected = Vec::from_iter(expected.iter().map(|n| Some(Some(ValueRef::Integer(*n)))));
        assert_eq!((sent, state.held.len()), (expected, 0));
        match answer {
            Some(answer) => call.responder.send(answer),
            None => state.run(call),
        }
    }
    let results = writing.await.unwrap().unwrap();
    assert_eq!(results[2].as_ref().unwrap_err().code, Code::Invalid);
    let positions = Vec::from_iter(results.into_iter().flatten());
    assert!(positions.len() == 3 && positions.is_sorted(), "{positions:?}");
}

#[tokio::test]
async fn many_writes_to_a_gateway_that_pauses_take_effect_once() {
    let (cluster, client) = start().await;
    cluster.set([current(&cluster, &client).await], GatewayBehaviour::PausesAfterRunning);
    let updates = ["a", "b", ""].map(|key| update(key).set("n", 1));
    let mut results = client.write_many(updates, Ack::Global).await.unwrap();
    assert_eq!(results.pop().unwrap().unwrap_err().code, Code::Invalid);
    assert_eq!(results, [1, 2].map(|at| Ok(Some(cluster.nth(at)))));
    assert_eq!(client.bookmark().unwrap().position, cluster.nth(2));
}

#[tokio::test]
async fn a_resend_keeps_its_stamp_at_any_age_and_an_idle_client_fetches_a_new_one() {
    let changes = [("n", Some(ValueRef::Integer(1)))].into_iter().collect();
    let one = api::PlainWrite { idempotency_key: None, entity: "e".into(), changes };
    for call in [write(), Call::Writes { writes: vec![one], ack: Ack::Global }] {
        let (cluster, client) = start().await;
        let (mut in_doubt, mut refused) = (client.prepare(call.clone()), client.prepare(call));
        cluster.set(0..9, refusing(Code::Overloaded, 60_000));
        assert_eq!(client.send(&mut refused).await.unwrap_err().code, Code::Overloaded);
        cluster.set(0..9, GatewayBehaviour::Slow);
        tokio::select! {
            answer = client.send(&mut in_doubt) => panic!("{answer:?}"),
            () = cluster.until(|state| !state.held.is_empty()) => {}
        }
        cluster.set(0..9, GatewayBehaviour::Healthy);
        cluster.release();
        // The write's answer has a stamp, so it must come before the read's, and before the leap.
        cluster.position().await;
        client.get("e").await.unwrap();

        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(31 * 60)).await;
        tokio::time::resume();
        cluster.state().calls.clear();
        let (first, fetched) = (in_doubt.request().call.clone(), cluster.state().stamps);
        client.send(&mut refused).await.expect("one that never ran may be sent at any age");
        assert_eq!(cluster.state().stamps, fetched + 1);
        client.send(&mut in_doubt).await.unwrap();
        assert_eq!((&in_doubt.request().call, cluster.log().await.len()), (&first, 2));
    }
}

fn too_old() -> GatewayBehaviour {
    let error = api::Error::new(Code::TooOld, "its stamp is stale");
    GatewayBehaviour::Refusing(api::Error { look_after: Some(Position::ZERO), ..error })
}

#[tokio::test]
async fn a_first_send_that_is_too_old_is_given_a_new_stamp() {
    let changes = [("n", Some(ValueRef::Integer(1)))].into_iter().collect();
    let one = api::PlainWrite { idempotency_key: None, entity: "e".into(), changes };
    for call in [write(), Call::Writes { writes: vec![one], ack: Ack::Global }] {
        let (cluster, client) = start().await;
        cluster.set(0..9, too_old());
        let mend = async {
            cluster.until(|state| !state.calls.is_empty()).await;
            cluster.set(0..9, GatewayBehaviour::Healthy);
        };
        tokio::join!(client.call(call), mend).0.unwrap();
        assert!(cluster.state().stamps >= 2);
        assert_eq!(cluster.log().await.len(), 1);
    }
}

#[tokio::test]
async fn the_stream_is_not_searched_for_a_write_that_may_yet_run() {
    let (cluster, client) = start().await;
    cluster.set(0..9, GatewayBehaviour::Slow);
    let mut single = client.prepare(write());
    tokio::select! {
        answer = client.send(&mut single) => panic!("{answer:?}"),
        () = cluster.until(|state| !state.held.is_empty()) => {}
    }
    cluster.state().held.clear();

    // One stripe has forgotten its write, and the other's is still on its way.
    let changes = [("n", Some(ValueRef::Integer(1)))].into_iter().collect();
    let one = api::PlainWrite { idempotency_key: None, entity: "a".into(), changes };
    let writes = vec![one.clone(), api::PlainWrite { entity: "b".into(), ..one }];
    let mut many = client.prepare(Call::Writes { writes, ack: Ack::Global });
    client.stamp(&mut many).await.unwrap();
    let mut many = many.first_sent_at(std::time::SystemTime::now());
    let answer = async |codes: &[Code]| {
        cluster.until(|state| state.held.len() == codes.len()).await;
        for (call, code) in std::mem::take(&mut cluster.state().held).into_iter().zip(codes) {
            call.responder.send(Err(api::Error::new(*code, "no")));
        }
    };
    let answers = async {
        answer(&[Code::TooOld, Code::Unknown]).await;
        answer(&[Code::Forbidden]).await;
    };
    tokio::join!(client.send(&mut many), answers).0.unwrap();

    cluster.set(0..9, GatewayBehaviour::Healthy);
    for prepared in [single, many] {
        let found = client.find_in_stream(&prepared).await;
        assert_eq!(found.map_err(|error| error.code()), Err(Some(Code::Unknown)));
    }
}

/// Its first send had a newer stamp than the resend that was too old, and may still be on its way.
#[tokio::test]
async fn the_stream_does_not_rule_out_a_write_whose_stamp_was_lost() {
    let (cluster, client) = start().await;
    let mut prepared = client.prepare(write()).first_sent_at(std::time::SystemTime::now());
    cluster.set(0..9, too_old());
    assert_eq!(client.send(&mut prepared).await.unwrap_err().code, Code::TooOld);
    cluster.set(0..9, GatewayBehaviour::Healthy);
    let found = client.find_in_stream(&prepared).await;
    assert_eq!(found.map_err(|error| error.code()), Err(Some(Code::Unknown)));
    client.call(prepared.request().call.clone()).await.unwrap();
    assert_eq!(client.find_in_stream(&prepared).await.unwrap(), [Some(cluster.nth(1))]);
}

/// Its position is in a gap, as after a restore.
#[tokio::test]
async fn a_forgotten_outcome_is_found_in_the_stream_though_its_stamp_is_from_a_lost_branch() {
    let (cluster, client) = start().await;
    client.call(write()).await.unwrap();
    let mut stamp = client.last_stamp().unwrap();
    stamp.extent.position = Position(1 << 40);
    let with_id = |sequence| {
        let (mut call, id) = (write(), RequestId { client: "depot".into(), sequence });
        let Call::Write { idempotency_key, .. } = &mut call else { unreachable!() };
        let key = api::IdempotencyKey::new(id, sequence);
        *idempotency_key = Some(api::IdempotencyKey { stamp: Some(stamp), ..key });
        call
    };
    for sequence in [1, 2] {
        client.call(with_id(sequence)).await.unwrap();
    }
    let mut prepared = client.prepare(with_id(1));
    let look_after = client.send(&mut prepared).await.unwrap_err().look_after;
    assert_eq!(look_after, Some(cluster.nth(1).previous()));
    assert_eq!(client.find_in_stream(&prepared).await.unwrap(), [Some(cluster.nth(2))]);
}

#[tokio::test]
async fn a_forgotten_outcome_is_found_in_the_stream() {
    let (cluster, client) = start().await;
    let (mut ran, mut lost) = (client.prepare(write()), client.prepare(write()));
    client.send(&mut ran).await.unwrap();
    cluster.set(0..9, GatewayBehaviour::Slow);
    tokio::select! {
        answer = client.send(&mut lost) => panic!("{answer:?}"),
        () = cluster.until(|state| !state.held.is_empty()) => {}
    }
    cluster.set(0..9, GatewayBehaviour::Healthy);

    // This makes the cluster forget both.
    let (mut settling, id) = (write(), ran.id().unwrap().clone());
    let Call::Write { idempotency_key, .. } = &mut settling else { unreachable!() };
    *idempotency_key = Some(api::IdempotencyKey::new(RequestId { sequence: 9, ..id }, 9));
    client.call(settling).await.unwrap();
    let first = cluster.log().await[0].position;
    for (mut prepared, position) in [(ran, Some(first)), (lost, None)] {
        assert_eq!(client.send(&mut prepared).await.unwrap_err().code, Code::TooOld);
        assert_eq!(client.find_in_stream(&prepared).await.unwrap(), [position]);
    }
}

#[tokio::test]
async fn a_write_stays_in_its_region_though_one_list_has_gateways_of_two() {
    let cluster = TestCluster::start().await;
    let config = Config::new([cluster.address(EAST.end)]).prefer(cluster.address(0));
    let client = Client::connect(config.timeout(LONG)).await.unwrap();
    while current(&cluster, &client).await != 0 {}
    cluster.set([0], GatewayBehaviour::PausesAfterRunning);
    let mut prepared = client.prepare(write()).with_timeout(Duration::from_secs(2));
    let answer = client.send(&mut prepared).await;
    assert_eq!(regions_called(&cluster), [Region(0)].into(), "{answer:?}");

    cluster.set([0], GatewayBehaviour::Healthy);
    client.send(&mut prepared.with_timeout(LONG)).await.unwrap();
    assert_eq!((regions_called(&cluster), cluster.log().await.len()), ([Region(0)].into(), 1));
}

#[tokio::test]
async fn a_write_finds_its_region_again_though_one_address_leads_to_two() {
    let cluster = TestCluster::start().await;
    let balancer = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = Config::new([balancer.local_addr().unwrap().to_string()]);
    let upstreams = [0, EAST.end].map(|gateway| cluster.address(gateway).to_owned());
    let (opened, mut connections) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        for upstream in upstreams.iter().cycle() {
            let (mut near, _) = balancer.accept().await.unwrap();
            let mut far = TcpStream::connect(upstream).await.unwrap();
            let relay = async move { copy_bidirectional(&mut near, &mut far).await };
            opened.send(tokio::spawn(relay)).unwrap();
        }
    });
    let client = Client::connect(config.timeout(LONG)).await.unwrap();
    cluster.set([0, EAST.end], refusing(Code::Unknown, 10));
    let mut prepared = client.prepare(write());
    while prepared.sends() == 0 {
        prepared = prepared.with_timeout(Duration::from_millis(500));
        client.send(&mut prepared).await.unwrap_err();
    }
    cluster.set([0, EAST.end], GatewayBehaviour::Healthy);

    // Its next connection is to the other region.
    std::iter::from_fn(|| connections.try_recv().ok()).for_each(|relay| relay.abort());
    client.send(&mut prepared.with_timeout(LONG)).await.unwrap();
    assert_eq!(regions_called(&cluster).len(), 1);
}

#[tokio::test]
async fn a_watch_leaves_a_gateway_whose_stores_never_answer_in_time() {
    let (cluster, client) = start().await;
    cluster.set([current(&cluster, &client).await], GatewayBehaviour::Slow);
    let refuse_at_deadlines = async {
        for _ in 0..4 {
            let held = loop {
                tokio::time::sleep(Duration::from_millis(10)).await;
                let Some(held) = cluster.state().held.pop() else { continue };
                break held;
            };
            tokio::time::sleep(held.request.timeout).await;
            held.responder.send(Err(api::Error::new(Code::Unavailable, "no store answered")));
        }
    };
    let mut watch = client.watch(Default::default(), meridian_client::Start::Now);
    tokio::select! {
        event = watch.next() => drop(event.unwrap()),
        () = refuse_at_deadlines => panic!("it keeps asking the same gateway"),
    }
}

#[tokio::test]
async fn a_resend_goes_without_a_bookmark_that_the_client_has_forgotten() {
    let (cluster, client) = start().await;
    client.write_regional(update("e").set("n", 1)).await.unwrap();
    let mut prepared = client.prepare(write());
    client.send(&mut prepared).await.unwrap();
    client.forget_bookmark();
    client.send(&mut prepared).await.unwrap();
    assert_eq!(cluster.state().calls.last().unwrap().1.bookmark, None);
}

#[tokio::test]
async fn a_request_covers_what_its_client_wrote_after_preparing_it() {
    let (cluster, client) = start().await;
    let other = Client::new(Config::for_cluster(&cluster.file, Region(0)).timeout(LONG));
    let saved = client.new_id("scanner", 1).await.unwrap();
    let prepare = |by: &Client| by.prepare_write_if([], [update("e").add("n", 1)]);
    for mut early in [prepare(&client), prepare(&client).with_id(&saved), prepare(&other)] {
        let written = client.write(update("e").set("n", 1)).await.unwrap();
        client.send(&mut early).await.unwrap();
        let sent = cluster.state().calls.last().unwrap().1.bookmark.clone();
        assert_eq!(sent.map(|it| it.position), Some(written));
    }
}

#[tokio::test]
async fn a_snapshots_page_that_is_refused_for_time_is_given_longer() {
    let (cluster, client) = start().await;
    cluster.set(0..9, refusing(Code::Unavailable, 10));
    let brief = Duration::from_millis(100);
    let mut watch = client.with_timeout(brief).watch(Default::default(), Start::Snapshot);
    tokio::select! {
        event = watch.next() => panic!("{event:?}"),
        () = cluster.until(|state| state.calls.iter().any(|(_, it)| it.timeout > brief)) => {}
    }
}

#[tokio::test]
async fn a_commit_is_resent_without_a_bookmark_that_the_client_has_forgotten() {
    let (cluster, client) = start().await;
    let lost = meridian_model::Bookmark::at(cluster.file.id(), Position(1 << 60));
    let impatient = client.with_timeout(Duration::from_secs(3));
    let ended = impatient.transact(async |attempt| {
        attempt.get("e", "n").await?;
        client.join_bookmark(&lost)?;
        cluster.set(0..9, GatewayBehaviour::Slow);
        attempt.write(update("e").set("n", 1));
        Ok(())
    });
    let Err(Error::Unknown { prepared, .. }) = ended.await else { panic!("it was answered") };
    cluster.set(0..9, GatewayBehaviour::Healthy);
    client.forget_bookmark();
    client.send(&mut prepared.with_timeout(LONG)).await.unwrap();
    assert_eq!(cluster.log().await.len(), 1);
}
