//! Large requests and large pages get through a link that is slow, or that keeps breaking.

#![allow(clippy::disallowed_methods, reason = "these tests do IO")]

use std::time::Duration;

use meridian_client::{Client, Config, Event, Start, update};
use meridian_harness::TestCluster;
use meridian_model::Position;
use meridian_model::api::Ack;
use meridian_model::query::KeyFilter;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

const MINUTE: Duration = Duration::from_secs(60);

/// At a megabit a second.
async fn trickle(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) {
    let mut piece = [0; 2_500];
    while let Ok(count @ 1..) = from.read(&mut piece).await
        && to.write_all(&piece[..count]).await.is_ok()
    {
        sleep(Duration::from_millis(20)).await;
    }
}

async fn far_from(cluster: &TestCluster, timeout: Duration) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, gateway) = (listener.local_addr().unwrap(), cluster.address(0).to_owned());
    tokio::spawn(async move {
        loop {
            let (requests, to_client) = listener.accept().await.unwrap().0.into_split();
            let (answers, to_gateway) = TcpStream::connect(&gateway).await.unwrap().into_split();
            tokio::spawn(trickle(requests, to_gateway));
            tokio::spawn(trickle(answers, to_client));
        }
    });
    Client::new(Config::new([address.to_string()]).timeout(timeout))
}

#[tokio::test]
async fn a_write_that_takes_five_seconds_to_upload_is_acked() {
    let cluster = TestCluster::start().await;
    let photo = update("shipment/1").set("photo", "x".repeat(600_000));
    far_from(&cluster, MINUTE).await.write(photo).await.unwrap();
}

/// Its entities make one page of 450 KB.
async fn with_notes() -> TestCluster {
    let cluster = TestCluster::start().await;
    let writer = Client::new(Config::new([cluster.address(1)]).timeout(MINUTE));
    let notes = (0..100).map(|n| update(format!("shipment/{n}")).set("note", "x".repeat(4_500)));
    assert!(writer.write_many(notes, Ack::Global).await.unwrap().iter().all(Result::is_ok));
    cluster
}

#[tokio::test]
async fn a_watch_goes_on_though_a_page_takes_longer_to_arrive_than_the_timeout() {
    let cluster = with_notes().await;
    let first_event = async |start| {
        let subscriber = far_from(&cluster, Duration::from_secs(1)).await;
        let event = timeout(MINUTE, subscriber.watch(KeyFilter::default(), start).next()).await;
        event.expect("a page arrives").unwrap()
    };
    let events =
        tokio::join!(first_event(Start::After(Position::ZERO)), first_event(Start::Snapshot));
    assert!(matches!(events, (Event::Entry(_), Event::Snapshot { .. })));
}

/// Each connection breaks once it has carried 100 KB of answers, which is twenty entities.
// Known issue: snapshot-never-crosses-a-flaky-link.
#[tokio::test]
#[should_panic(expected = "the same page has broken off again and again")]
async fn a_snapshot_crosses_a_link_that_never_carries_a_whole_page() {
    const CARRIED: u64 = 100_000;
    let (cluster, listener) = (with_notes().await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (address, gateway) = (listener.local_addr().unwrap(), cluster.address(0).to_owned());
    let (breaks, mut seen) = tokio::sync::watch::channel(0);
    tokio::spawn(async move {
        loop {
            let (mut requests, mut to_client) = listener.accept().await.unwrap().0.into_split();
            let (answers, mut to_gateway) =
                TcpStream::connect(&gateway).await.unwrap().into_split();
            let breaks = breaks.clone();
            tokio::spawn(async move {
                let mut answers = answers.take(CARRIED);
                tokio::select! {
                    _ = tokio::io::copy(&mut requests, &mut to_gateway) => {}
                    _ = tokio::io::copy(&mut answers, &mut to_client) => {}
                }
                breaks.send_modify(|count| *count += u32::from(answers.limit() == 0));
            });
        }
    });
    let subscriber = Client::new(Config::new([address.to_string()]).timeout(MINUTE));
    let mut watch = subscriber.watch(KeyFilter::default(), Start::Snapshot);
    tokio::select! {
        event = watch.next() => assert!(matches!(event.unwrap(), Event::Snapshot { .. })),
        _ = seen.wait_for(|count| *count >= 12) => panic!("the same page has broken off again and again"),
    }
}
