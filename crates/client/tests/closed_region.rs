//! What a client does while its region refuses as a whole.

#![allow(clippy::disallowed_methods, reason = "these tests do IO")]

use std::collections::BTreeSet;
use std::time::Duration;

use meridian_client::{Client, Config, Error, update};
use meridian_harness::{EAST, GatewayBehaviour, TestCluster, region};
use meridian_model::Region;
use meridian_model::api::{self, Code};
use tokio::task::JoinSet;

const LONG: Duration = Duration::from_secs(30);

fn closed(retry_after: Duration) -> GatewayBehaviour {
    let refusal = api::Error::new(Code::Unavailable, "cut off").retry_after(retry_after);
    GatewayBehaviour::Refusing(refusal.region_wide())
}

/// Its client has made a write, so it has a link and a stamp.
async fn start(configure: fn(Config) -> Config) -> (TestCluster, Client) {
    let cluster = TestCluster::start().await;
    let client =
        Client::new(configure(Config::for_cluster(&cluster.file, Region(0)).timeout(LONG)));
    client.write(update("e").set("n", 0)).await.unwrap();
    cluster.state().calls.clear();
    (cluster, client)
}

async fn commit(client: Client) -> Result<(), Error> {
    client.write_if([], [update("e").set("n", 1)]).await.map(|it| assert!(it.is_committed()))
}

fn gateways_called(cluster: &TestCluster) -> Vec<usize> {
    cluster.state().calls.iter().map(|(gateway, _)| *gateway).collect()
}

#[tokio::test]
async fn a_client_keeps_its_gateway_and_its_stamp_while_its_region_is_closed() {
    let (cluster, client) = start(Config::home_only).await;
    let stamps = cluster.state().stamps;
    cluster.set(EAST, closed(Duration::from_millis(150)));
    let open = async {
        cluster.until(|state| state.calls.len() >= 4).await;
        cluster.set(EAST, GatewayBehaviour::Healthy);
    };
    tokio::join!(commit(client), open).0.unwrap();
    assert_eq!(BTreeSet::from_iter(gateways_called(&cluster)).len(), 1);
    assert_eq!(cluster.state().stamps, stamps);
}

#[tokio::test]
async fn calls_that_a_closed_region_would_refuse_wait_at_the_client_and_have_no_effect() {
    let (cluster, client) = start(Config::home_only).await;
    cluster.set(EAST, closed(2 * LONG));
    let impatient = client.with_timeout(Duration::from_secs(2));
    commit(impatient.clone()).await.unwrap_err();
    // Any call that reached such a gateway would end as unknown.
    cluster.set(EAST, GatewayBehaviour::Slow);
    for ending in JoinSet::from_iter((0..50).map(|_| commit(impatient.clone()))).join_all().await {
        assert!(matches!(ending, Err(Error::Failed(error)) if error.region_wide));
    }
    assert_eq!(gateways_called(&cluster).len(), 1);

    cluster.set(EAST, GatewayBehaviour::Healthy);
    client.get("e").await.expect("a read is not held");
    client.write_regional(update("e").set("n", 2)).await.expect("a regional write is not held");
}

#[tokio::test]
async fn waiting_calls_try_a_closed_region_one_at_a_time_and_all_go_once_it_opens() {
    let pause = Duration::from_millis(200);
    let (cluster, client) = start(Config::home_only).await;
    cluster.set(EAST, closed(pause));
    let mut calls = JoinSet::from_iter((0..50).map(|_| commit(client.clone())));
    cluster.until(|state| state.calls.len() >= 50).await;
    let began = tokio::time::Instant::now();
    cluster.until(|state| state.calls.len() >= 55).await;
    assert!(began.elapsed() >= 3 * pause, "five resends took only {:?}", began.elapsed());
    cluster.set(EAST, GatewayBehaviour::Healthy);
    while let Some(ending) = calls.join_next().await {
        ending.unwrap().unwrap();
    }
}

#[tokio::test]
async fn a_client_goes_to_another_region_once_that_can_be_reached_and_later_comes_home() {
    let (cluster, client) = start(|config| config).await;
    let last_region = || region(*gateways_called(&cluster).last().unwrap());
    cluster.set(0..9, GatewayBehaviour::Paused);
    cluster.set(EAST, closed(Duration::from_millis(300)));
    let refused = commit(client.with_timeout(Duration::from_secs(2))).await.unwrap_err();
    assert!(matches!(refused, Error::Failed(error) if error.message == "cut off"));

    cluster.set(EAST.end..9, GatewayBehaviour::Healthy);
    commit(client.clone()).await.unwrap();
    assert_ne!(last_region(), Region(0));
    client.write(update("e").set("n", 2)).await.expect("a write that never ran may go too");

    cluster.set(EAST, GatewayBehaviour::Healthy);
    let comes_home = async {
        while last_region() != Region(0) {
            commit(client.clone()).await.unwrap();
        }
    };
    tokio::time::timeout(LONG, comes_home).await.expect("it stays away");
}

#[tokio::test]
async fn a_request_lists_the_regions_that_may_have_run_it() {
    for (at_home, expected) in [(Code::Unavailable, &[1][..]), (Code::Unknown, &[0, 1])] {
        let (cluster, client) = start(|config| config).await;
        cluster.set(EAST, GatewayBehaviour::Slow);
        let mut prepared = client.prepare_write_if([], [update("e").set("n", 1)]);
        let close = async {
            cluster.until(|state| !state.held.is_empty()).await;
            cluster.set(EAST, closed(LONG));
            let held = cluster.state().held.remove(0);
            held.responder.send(Err(api::Error::new(at_home, "cut off").region_wide()));
        };
        tokio::join!(client.send(&mut prepared), close).0.unwrap();
        assert_eq!(Vec::from_iter(prepared.regions().map(|it| it.0)), expected);
    }
}

#[tokio::test]
async fn a_write_that_may_have_run_waits_for_its_closed_region() {
    let (cluster, client) = start(|config| config).await;
    cluster.set(EAST, GatewayBehaviour::Slow);
    let close = async {
        cluster.until(|state| !state.held.is_empty()).await;
        cluster.set(EAST, closed(Duration::from_millis(50)));
        let held = cluster.state().held.remove(0);
        held.responder.send(Err(api::Error::new(Code::Unknown, "no answer")));
        cluster.until(|state| state.calls.len() >= 4).await;
        cluster.set(EAST, GatewayBehaviour::Healthy);
    };
    tokio::join!(client.write(update("e").set("n", 1)), close).0.unwrap();
    assert!(gateways_called(&cluster).iter().all(|gateway| EAST.contains(gateway)));
}
