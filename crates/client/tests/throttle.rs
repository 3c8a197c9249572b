//! What a client keeps from an overloaded gateway. The test plays a gateway that holds every call.

#![allow(clippy::disallowed_methods, reason = "these tests do IO")]

use std::time::Duration;

use meridian_client::{Client, Config, update};
use meridian_flow::{Refusal, Resource, Shared};
use meridian_harness::{GatewayBehaviour, HeldCall, TestCluster};
use meridian_model::api::{At, Call, Code, Error};
use tokio::task::{JoinSet, yield_now};

/// The clock stands still, so no call is tried again.
struct OverloadedClient {
    cluster: TestCluster,
    client: Client,
    gets: JoinSet<Option<Code>>,
}

impl OverloadedClient {
    /// It has so many gets at its gateway, of which one is then refused.
    async fn refused_with(gets: usize, refusal: Error) -> Self {
        Self::failed_with(gets, refusal, Duration::from_secs(5)).await
    }

    async fn failed_with(gets: usize, error: Error, timeout: Duration) -> Self {
        let cluster = TestCluster::start().await;
        let client =
            Client::new(Config::new([cluster.address(0)]).timeout(Duration::from_secs(60)));
        client.get("e").await.unwrap();
        cluster.set([0], GatewayBehaviour::Slow);
        tokio::time::pause();
        // A task that is always ready keeps the paused clock from jumping.
        tokio::spawn(async {
            loop {
                yield_now().await;
            }
        });
        let mut it = Self { cluster, client: client.with_timeout(timeout), gets: JoinSet::new() };
        assert_eq!(it.offer(gets).await, gets);
        let refused = it.cluster.state().held.pop().unwrap();
        refused.responder.send(Err(error.retry_after(Duration::from_secs(60))));
        assert!(it.gets.join_next().await.unwrap().unwrap().is_some());
        it
    }

    /// Returns how many of them reach the gateway. The client holds the others.
    async fn offer(&mut self, gets: usize) -> usize {
        let before = self.cluster.state().held.len();
        for _ in 0..gets {
            let client = self.client.clone();
            self.gets.spawn(async move { client.get("e").await.err().and_then(|it| it.code()) });
        }
        // It follows them on their link, and is of a kind that is never held back.
        let (client, mut marker) = (self.client.clone(), JoinSet::new());
        marker.spawn(async move { client.call(marker_call()).await.is_ok() });
        let is_marker = |it: &HeldCall| it.request.call == marker_call();
        while !self.cluster.state().held.iter().any(is_marker) {
            yield_now().await;
        }
        let held = &mut self.cluster.state().held;
        held.retain(|it| !is_marker(it));
        held.len() - before
    }

    async fn serve(&mut self, gets: usize) {
        let served = Vec::from_iter(self.cluster.state().held.drain(..gets));
        served.into_iter().for_each(|call| self.cluster.state().run(call));
        let mut left = gets;
        while left > 0 {
            left -= usize::from(self.gets.join_next().await.unwrap().unwrap().is_none());
        }
    }
}

fn marker_call() -> Call {
    let (entity, at) = ("e".into(), At::Recent);
    Call::History { entity, limit: 1, page: None, at }
}

fn lack_of(resource: Shared) -> Error {
    Refusal::of(Resource::Shared(resource)).into()
}

#[tokio::test]
async fn after_a_refusal_only_a_little_more_is_sent_than_is_served() {
    let mut it = OverloadedClient::refused_with(17, lack_of(Shared::Cores)).await;
    assert_eq!(it.offer(20).await, 0);
    it.serve(8).await;
    assert_eq!(it.offer(20).await, 9);
}

#[tokio::test]
async fn one_call_at_a_time_is_never_held_back() {
    let mut it = OverloadedClient::refused_with(1, lack_of(Shared::Cores)).await;
    assert_eq!(it.offer(20).await, 1);
}

#[tokio::test]
async fn nothing_is_held_back_once_a_run_of_calls_has_been_served() {
    let mut it = OverloadedClient::refused_with(2, lack_of(Shared::Cores)).await;
    for _ in 0..32 {
        it.serve(1).await;
        assert_eq!(it.offer(1).await, 1);
    }
    assert_eq!(it.offer(20).await, 20);
}

#[tokio::test]
async fn nothing_is_held_back_two_seconds_after_the_last_refusal() {
    let mut it = OverloadedClient::refused_with(1, lack_of(Shared::Cores)).await;
    tokio::time::advance(Duration::from_secs(2)).await;
    assert_eq!(it.offer(20).await, 20);
}

#[tokio::test]
async fn a_refusal_that_other_calls_would_not_meet_holds_none_back() {
    let mut it = OverloadedClient::refused_with(2, lack_of(Shared::IndexApply)).await;
    assert_eq!(it.offer(20).await, 20);
}

#[tokio::test]
async fn a_refusal_that_names_no_resource_holds_none_back() {
    let mut it = OverloadedClient::refused_with(2, Error::new(Code::Overloaded, "hot")).await;
    assert_eq!(it.offer(20).await, 20);
}

#[tokio::test]
async fn refused_gets_hold_back_no_write() {
    let it = OverloadedClient::refused_with(2, lack_of(Shared::Cores)).await;
    it.cluster.set([0], GatewayBehaviour::Healthy);
    let write = |n| it.client.write(update("e").set("n", n));
    let (first, second) = tokio::join!(write(1), write(2));
    assert!(first.is_ok() && second.is_ok());
}

/// One get has ended as `unknown` with this timeout. Returns how many of twenty more are sent.
async fn sent_after_a_timeout_of(ms: u64) -> usize {
    let late = Error::new(Code::Unknown, "late");
    OverloadedClient::failed_with(1, late, Duration::from_millis(ms)).await.offer(20).await
}

#[tokio::test]
async fn a_call_that_runs_out_of_a_short_timeout_counts_as_refused() {
    assert_eq!(sent_after_a_timeout_of(300).await, 1);
}

#[tokio::test]
async fn one_that_runs_out_of_a_long_timeout_shows_a_fault_and_does_not() {
    assert_eq!(sent_after_a_timeout_of(5_000).await, 20);
}
