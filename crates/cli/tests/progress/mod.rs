//! Promise 19 on real processes: whatever the fault, every region that should still be served makes
//! progress again within 3 s plus five round trips.
//!
//! The hubs have nodes of their own, since a hub that shares one with its lane's stripes can never
//! lose them. These tests go by the clock, so they are ignored unless asked for, and
//! `cargo xtask test progress` runs them one at a time, on cores of their own.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "these tests do IO")]

mod harness;

use meridian_model::{Lane, Peer, Region, Stripe};

use self::harness::{ProgressHarness, USUAL_ROUND_TRIP_MS};

#[tokio::test]
#[ignore = "it goes by the clock"]
async fn the_mergers_leader_has_one_worker_paused_and_cannot_reach_another() {
    let harness = ProgressHarness::start().await;
    let (region, leader) = (harness.merger_leader().region(), harness.merger_leader());
    let [paused, lost] = two_workers(&harness, leader);
    let faults = [format!("pause {paused}"), format!("cut_link {}:{lost}", harness.name(leader))];
    harness.expect_progress(&faults, &harness.all_but(region), USUAL_ROUND_TRIP_MS).await;
}

#[tokio::test]
#[ignore = "it goes by the clock"]
async fn a_sequencers_leader_cannot_reach_two_replicas_of_a_stripe() {
    let harness = ProgressHarness::start().await;
    let region = harness.all_but(harness.merger_leader().region())[0];
    let leader = harness.leader_beside(Peer::Hub { region, lane: Lane(0) });
    part_from_two_workers(&harness, leader).await;
}

#[tokio::test]
#[ignore = "it goes by the clock"]
async fn the_leader_of_a_sequencer_and_the_merger_cannot_reach_two_replicas_of_a_stripe() {
    let harness = ProgressHarness::start().await.with_one_hub_leading_both().await;
    part_from_two_workers(&harness, harness.merger_leader()).await;
}

async fn part_from_two_workers(harness: &ProgressHarness, hub: Peer) {
    let faults = two_workers(harness, hub).map(|it| format!("cut_link {}:{it}", harness.name(hub)));
    harness.expect_progress(&faults, &harness.all(), USUAL_ROUND_TRIP_MS).await;
}

/// The one in the hub's own lane, and another.
fn two_workers(harness: &ProgressHarness, hub: Peer) -> [&str; 2] {
    let own = Peer::Stripe { region: hub.region(), stripe: Stripe(0), lane: hub.lane().unwrap() };
    [own, harness.neighbours(own)[0]].map(|replica| harness.name(replica))
}

#[tokio::test]
#[ignore = "it goes by the clock"]
async fn one_region_is_away_and_the_others_are_640_ms_apart() {
    let faults = ["round_trip east-west 640", "cut central"].map(String::from);
    ProgressHarness::start().await.expect_progress(&faults, &[Region(0), Region(2)], 640).await;
}

#[tokio::test]
#[ignore = "it goes by the clock"]
async fn the_mergers_leader_alone_is_334_ms_further_from_everyone() {
    let harness = ProgressHarness::start().await.with_one_hub_leading_both().await;
    let faults = [format!("slow_link {} 334", harness.name(harness.merger_leader()))];
    harness.expect_progress(&faults, &harness.all(), USUAL_ROUND_TRIP_MS).await;
}

#[tokio::test]
#[ignore = "it goes by the clock"]
async fn every_round_trip_becomes_two_seconds() {
    let harness = ProgressHarness::start().await;
    let links = ["east-central", "east-west", "central-west"];
    let faults = links.map(|link| format!("round_trip {link} 2000"));
    harness.expect_progress(&faults, &harness.all(), 2_000).await;
}

/// Whoever takes over has connections to make, each with a TLS handshake.
#[tokio::test]
#[ignore = "it goes by the clock"]
async fn one_region_dies_and_the_others_are_two_seconds_apart() {
    let faults = ["round_trip east-west 2000", "kill central"].map(String::from);
    ProgressHarness::secured().await.expect_progress(&faults, &[Region(0), Region(2)], 2_000).await;
}
