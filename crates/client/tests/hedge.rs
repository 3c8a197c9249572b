//! Failing over from a stalled gateway. The sockets are real, and the clock moves only when they
//! and the node are idle, so the times are the same on a busy machine.

#![allow(clippy::disallowed_methods, reason = "these tests do IO")]

use std::sync::Arc;
use std::time::Duration;

use meridian_client::{Client, Config, update};
use meridian_harness::{EAST, GatewayBehaviour, TestCluster};
use meridian_model::Region;
use meridian_model::api::{Code, Error};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, advance, pause, sleep};

/// A link is given up for its silence only after 350 ms.
const PROMPTLY: Duration = ms(20);

pub(crate) const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub(crate) async fn start() -> (Arc<TestCluster>, Config) {
    let cluster = Arc::new(TestCluster::start().await);
    pause();
    let watched = Arc::clone(&cluster);
    tokio::spawn(async move {
        loop {
            for _ in 0..30 {
                yield_now().await;
                watched.wait_for_node();
            }
            advance(ms(1)).await;
        }
    });
    let config = Config::for_cluster(&cluster.file, Region(0));
    (cluster, config)
}

/// The gateway that the client is using.
pub(crate) async fn current(cluster: &TestCluster, client: &Client) -> usize {
    client.get("e").await.unwrap();
    cluster.state().calls.last().unwrap().0
}

async fn transact(client: &Client) {
    assert!(client.write_if([], [update("e").add("n", 1)]).await.unwrap().is_committed());
}

pub(crate) async fn timed(call: impl Future) -> Duration {
    let began = Instant::now();
    call.await;
    began.elapsed()
}

/// For 100 ms in every 300.
fn keep_freezing(cluster: &Arc<TestCluster>, gateway: usize) -> tokio::task::JoinHandle<()> {
    let cluster = Arc::clone(cluster);
    tokio::spawn(async move {
        loop {
            cluster.set([gateway], GatewayBehaviour::Frozen);
            sleep(ms(100)).await;
            cluster.thaw(gateway);
            sleep(ms(200)).await;
        }
    })
}

#[tokio::test]
async fn a_transaction_fails_over_from_a_stalled_gateway_and_commits_once() {
    let (cluster, config) = start().await;
    let client = Client::new(config);
    cluster.set([current(&cluster, &client).await], GatewayBehaviour::PausesAfterRunning);
    let took = timed(transact(&client)).await;
    assert!(took < PROMPTLY, "{took:?}");
    assert_eq!(cluster.log().await.len(), 1);
}

#[tokio::test]
async fn calls_that_share_a_link_move_together_and_a_plain_write_is_not_sent_twice() {
    let (cluster, config) = start().await;
    let client = Client::new(config);
    let stalled = current(&cluster, &client).await;
    cluster.set([stalled], GatewayBehaviour::Frozen);
    let pings = cluster.state().pings;
    let reads = JoinSet::from_iter((0..50).map(|_| client.clone()).map(|client| async move {
        client.get("e").await.unwrap();
    }));
    let (written, ()) = tokio::join!(client.write(update("e").set("n", 1)), async {
        let took = timed(reads.join_all()).await;
        assert!(took < PROMPTLY, "{took:?}");
        assert_eq!(cluster.state().pings, pings + 2, "one probe, and one new session");
        assert!(cluster.log().await.is_empty());
        cluster.thaw(stalled);
    });
    written.unwrap();
}

#[tokio::test]
async fn clients_leave_a_gateway_that_keeps_freezing_and_spread_over_the_others() {
    let (cluster, config) = start().await;
    keep_freezing(&cluster, 0);
    let clients = JoinSet::from_iter((0..60).map(|number| {
        let client = Client::new(config.clone());
        async move {
            client.ready().await.unwrap();
            for round in 0..18 {
                sleep(ms(150 + (number * 37 + round * 53) % 150)).await;
                let took = timed(transact(&client)).await;
                assert!(took < PROMPTLY, "{took:?}");
            }
        }
    }));
    sleep(ms(2_500)).await;
    cluster.state().calls.clear();
    clients.join_all().await;
    let calls_at = |gateway| cluster.state().calls.iter().filter(|(at, _)| *at == gateway).count();
    let [frozen, second, third] = [0, 1, 2].map(calls_at);
    assert!(frozen * 50 < second + third && second > 0 && third > 0, "{frozen} {second} {third}");
}

/// Overloaded gateways all seem to stall. If it moved each time, no call would stay to be answered.
#[tokio::test]
async fn a_client_with_many_calls_in_progress_does_not_move_again_soon() {
    let (cluster, config) = start().await;
    let client = Client::new(config);
    for moves in [true, false] {
        let stalled = current(&cluster, &client).await;
        cluster.set([stalled], GatewayBehaviour::Frozen);
        let reads = JoinSet::from_iter((0..50).map(|_| client.clone()).map(|client| async move {
            client.get("e").await.unwrap();
        }));
        tokio::join!(reads.join_all(), async {
            sleep(ms(100)).await;
            cluster.thaw(stalled);
        });
        assert_eq!(current(&cluster, &client).await != stalled, moves);
    }
}

#[tokio::test]
async fn a_gateway_that_has_said_that_it_is_overloaded_is_not_soon_given_up_for_its_silence() {
    let (cluster, config) = start().await;
    let client = Client::new(config);
    let busy = current(&cluster, &client).await;
    let refusal = Error::new(Code::Overloaded, "busy").retry_after(ms(60_000));
    cluster.set([busy], GatewayBehaviour::Refusing(refusal));
    client.get("e").await.unwrap_err();
    cluster.set([busy], GatewayBehaviour::Frozen);
    let (written, ()) = tokio::join!(client.write(update("e").set("n", 1)), async {
        sleep(ms(1_000)).await;
        cluster.thaw(busy);
    });
    written.unwrap();
    assert_eq!(current(&cluster, &client).await, busy);
}

/// Each ping would cost it as much as a refusal, and each dial would cost another a handshake.
#[tokio::test]
async fn an_overloaded_gateway_is_neither_pinged_nor_left_for_a_slow_read() {
    let (cluster, config) = start().await;
    let client = Client::new(config);
    let busy = current(&cluster, &client).await;
    let refusal = Error::new(Code::Overloaded, "busy").retry_after(ms(60_000));
    cluster.set([busy], GatewayBehaviour::Refusing(refusal));
    client.get("e").await.unwrap_err();
    cluster.set([busy], GatewayBehaviour::Frozen);
    let pings = cluster.state().pings;
    let (gateway, ()) = tokio::join!(current(&cluster, &client), async {
        sleep(ms(800)).await;
        cluster.thaw(busy);
    });
    assert_eq!((gateway, cluster.state().pings), (busy, pings));
}

#[tokio::test]
async fn a_new_client_stays_with_a_gateway_that_is_merely_busy() {
    let (cluster, config) = start().await;
    let client = Client::connect(config.prefer(cluster.address(0))).await.unwrap();
    for _ in 0..3 {
        cluster.set([0], GatewayBehaviour::Frozen);
        let (gateway, ()) = tokio::join!(current(&cluster, &client), async {
            sleep(ms(9)).await;
            cluster.thaw(0);
        });
        assert_eq!(gateway, 0);
    }
}

#[tokio::test]
async fn a_slow_cluster_moves_nobody_and_is_soon_not_even_pinged() {
    let (cluster, config) = start().await;
    let client = Client::connect(config).await.unwrap();
    cluster.set(EAST, GatewayBehaviour::Slow);
    let mut pings = Vec::new();
    for _ in 0..20 {
        tokio::join!(transact(&client), async {
            sleep(ms(60)).await;
            cluster.release();
        });
        pings.push(cluster.state().pings);
    }
    assert_eq!((cluster.state().calls.len(), pings[19]), (20, pings[3]));
}

#[tokio::test]
async fn when_every_gateway_stalls_few_are_dialled_and_no_call_is_sent_twice() {
    let (cluster, config) = start().await;
    let client = Client::connect(config).await.unwrap();
    let first = current(&cluster, &client).await;
    cluster.state().calls.clear();
    let pings = cluster.state().pings;
    for _ in 0..10 {
        cluster.set(EAST, GatewayBehaviour::Frozen);
        tokio::join!(transact(&client), async {
            sleep(ms(50)).await;
            cluster.thaw(first);
        });
        for _ in 0..8 {
            transact(&client).await;
        }
    }
    let dials = cluster.state().pings - pings - 10;
    assert!((1..=3 + 90 / 20).contains(&dials), "{dials}");
    assert_eq!(cluster.state().calls.len(), 90);
}

#[tokio::test]
async fn a_client_that_is_always_stalled_runs_out_of_dials() {
    let (cluster, config) = start().await;
    let client = Client::new(config);
    let mut moves = 0;
    for _ in 0..5 {
        let stalled = current(&cluster, &client).await;
        cluster.set([stalled], GatewayBehaviour::Frozen);
        let (took, ()) = tokio::join!(timed(transact(&client)), async {
            sleep(ms(100)).await;
            cluster.thaw(stalled);
        });
        moves += usize::from(took < PROMPTLY);
    }
    assert_eq!(moves, 3);
}

#[tokio::test]
async fn a_regions_only_gateway_is_waited_for() {
    let (cluster, _) = start().await;
    let client = Client::new(Config::new([cluster.address(0)]).or_region([cluster.address(3)]));
    client.ready().await.unwrap();
    cluster.set([0], GatewayBehaviour::Frozen);
    tokio::join!(transact(&client), async {
        sleep(ms(100)).await;
        cluster.thaw(0);
    });
    assert_eq!(cluster.state().calls.len(), 1);
}

#[tokio::test]
async fn a_preferred_gateway_that_keeps_freezing_is_tried_less_and_less_but_not_given_up() {
    let (cluster, config) = start().await;
    let client = Client::connect(config.prefer(cluster.address(1))).await.unwrap();
    let freezer = keep_freezing(&cluster, 1);
    let (mut returns, mut last) = (0, 1);
    for _ in 0..300 {
        sleep(ms(70)).await;
        let gateway = current(&cluster, &client).await;
        returns += usize::from(gateway == 1 && last != 1);
        last = gateway;
    }
    assert!(returns <= 2 && last != 1, "{returns}");
    freezer.abort();
    cluster.thaw(1);
    let began = Instant::now();
    while current(&cluster, &client).await != 1 {
        assert!(began.elapsed() < Duration::from_secs(60), "it never went back");
        sleep(ms(500)).await;
    }
}
