//! What a client keeps from a gateway that has told it a level.

#![allow(clippy::disallowed_methods, reason = "these tests do IO")]

use std::time::Duration;

use meridian_client::{Client, Config, update};
use meridian_harness::{GatewayBehaviour, TestCluster};
use meridian_model::api::{Call, Code, Error};
use meridian_model::shedding::Level;

/// A client that has just heard this level.
async fn told(shares: [u16; 3]) -> (TestCluster, Client) {
    let cluster = TestCluster::start().await;
    let client = Client::new(Config::new([cluster.address(0)]).timeout(Duration::from_secs(60)));
    cluster.state().level = Some(Level(shares));
    client.call(Call::Stamp).await.unwrap();
    (cluster, client)
}

#[tokio::test]
async fn a_shed_call_never_reaches_the_gateway() {
    let (cluster, client) = told([1_000, 0, 0]).await;
    let hasty = client.with_timeout(Duration::from_millis(200));
    let error = hasty.write(update("e").set("n", 1)).await.unwrap_err();
    assert_eq!(error.code(), Some(Code::Overloaded));
    client.get("e").await.unwrap();
    let state = cluster.state();
    assert_eq!((state.calls.len(), state.shed), (1, 0));
}

#[tokio::test]
async fn a_shed_call_with_time_left_waits_and_tries_again() {
    let (cluster, client) = told([1_000, 0, 0]).await;
    cluster.state().level = None;
    client.write(update("e").set("n", 1)).await.unwrap();
}

#[tokio::test]
async fn a_transaction_goes_on_while_gets_are_shed_and_is_never_shed_once_it_has_read() {
    let (cluster, client) = told([1_000, 1_000, 0]).await;
    let moved = client.transact(async |attempt| {
        attempt.get("a", "n").await?;
        cluster.state().level = Some(Level([1_000; 3]));
        attempt.get("b", "n").await?;
        attempt.get("c", "n").await?;
        attempt.write(update("a").set("n", 1));
        Ok::<_, meridian_client::Error>(())
    });
    moved.await.unwrap();
    assert_eq!(cluster.state().shed, 0);
}

#[tokio::test]
async fn a_write_that_may_have_run_stays_in_doubt_when_its_resend_is_shed() {
    let (cluster, client) = told([0; 3]).await;
    cluster.set([0], GatewayBehaviour::Slow);
    let client = client.with_timeout(Duration::from_secs(3));
    let (written, ()) = tokio::join!(client.write(update("e").set("n", 1)), async {
        cluster.until(|state| !state.held.is_empty()).await;
        cluster.state().level = Some(Level([1_000; 3]));
        let held = cluster.state().held.pop().unwrap();
        held.responder.send(Err(Error::new(Code::Unknown, "it was sent to the log")));
    });
    assert_eq!(written.unwrap_err().code(), Some(Code::Unknown));
}

#[tokio::test]
async fn a_refusal_with_no_level_holds_back_no_other_call() {
    let cluster = TestCluster::start().await;
    let client = Client::new(Config::new([cluster.address(0)]).timeout(Duration::from_secs(60)));
    let refusal = Error::new(Code::Overloaded, "too much text").for_lack_of("index_apply");
    cluster.set([0], GatewayBehaviour::Refusing(refusal.retry_after(Duration::from_secs(90))));
    for _ in 0..20 {
        assert_eq!(client.get("e").await.unwrap_err().code(), Some(Code::Overloaded));
    }
    assert_eq!(cluster.state().calls.len(), 20);
}
