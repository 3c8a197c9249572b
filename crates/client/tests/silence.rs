//! Gateways that are all late together. The clock is that of [`crate::hedge`].

use meridian_client::{Client, Config, update};
use meridian_harness::{GatewayBehaviour, TestCluster};
use tokio::time::sleep;

use crate::hedge::{current, ms, start, timed};

fn config(cluster: &TestCluster, gateways: std::ops::Range<usize>) -> Config {
    Config::new(gateways.map(|it| cluster.address(it))).timeout(ms(30_000))
}

/// Returns how many dials a write costs if all these gateways pause for 12 s.
async fn dials_in_a_pause(gateways: usize) -> usize {
    let (cluster, _) = start().await;
    let client = Client::new(config(&cluster, 0..gateways));
    let first = current(&cluster, &client).await;
    cluster.state().calls.clear();
    let pings = cluster.state().pings;
    cluster.set(0..gateways, GatewayBehaviour::Frozen);
    let (written, dials) = tokio::join!(client.write(update("e").set("n", 1)), async {
        sleep(ms(12_000)).await;
        let dials = cluster.state().pings - pings - 1;
        cluster.thaw(first);
        dials
    });
    written.unwrap();
    assert_eq!(cluster.state().calls.len(), 1, "the write was sent again");
    assert!(timed(current(&cluster, &client)).await < ms(20));
    assert_eq!(cluster.state().pings, pings + 1 + dials, "the link was not kept");
    dials
}

#[tokio::test]
async fn a_pause_of_every_gateway_costs_few_dials_and_no_resend() {
    assert!(dials_in_a_pause(9).await <= 14);
}

#[tokio::test]
async fn a_slow_gateway_that_has_no_rival_keeps_its_calls() {
    assert!(dials_in_a_pause(1).await <= 8);
}

#[tokio::test]
async fn a_region_whose_gateways_are_all_paused_is_left_after_200_ms_for_each() {
    let (cluster, _) = start().await;
    let client = Client::new(config(&cluster, 0..8).or_region([cluster.address(8)]));
    current(&cluster, &client).await;
    // A link that falls silent when it is new has the next ones wait longer.
    sleep(ms(10_000)).await;
    cluster.set(0..8, GatewayBehaviour::Frozen);
    let took = timed(current(&cluster, &client)).await;
    assert!(took <= ms(150 + 8 * 210), "{took:?}");
}
