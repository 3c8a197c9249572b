//! When a link's requests reach the wire. The clock moves only when a test moves it.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it plays a gateway")]

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use meridian_api::frames::{Deframer, PING};
use meridian_model::api::Ack;
use tokio::task::yield_now;
use tokio::time::advance;

use super::*;

/// Timers are rounded up by as much.
const MILLISECOND: Duration = Duration::from_millis(1);

/// A link, and a gateway that answers nothing but its first ping.
struct TestSession {
    link: GatewayLink,
    gateway: TcpStream,
    deframer: Deframer,
    /// Since the first.
    pings: usize,
}

impl TestSession {
    /// With this many requests sent just now, and unanswered.
    async fn with_unanswered(requests: usize) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let timing =
            LinkTiming { delay: Duration::ZERO, timeout: Duration::from_secs(60), linger: None };
        let link = GatewayLink::open(address.into(), Access::Plain, timing);
        let greet = move || {
            let (mut gateway, _) = listener.accept().unwrap();
            let (mut received, mut ping) = (Vec::new(), Vec::new());
            frames::put_ping(&mut ping);
            while !received.ends_with(&ping) {
                let mut byte = [0];
                gateway.read_exact(&mut byte).unwrap();
                received.extend(byte);
            }
            gateway.write_all(&[b"HTTP/1.1 101\r\n\r\n", &ping[..]].concat()).unwrap();
            gateway.set_nonblocking(true).unwrap();
            gateway
        };
        let gateway = tokio::task::spawn_blocking(greet).await.unwrap();
        drop(link.reserve().await.unwrap());
        tokio::time::pause();
        let mut session = Self { link, gateway, deframer: Deframer::default(), pings: 0 };
        advance(WRITE_BATCH_DELAY).await;
        for _ in 0..requests {
            session.queue(write()).await;
        }
        assert_eq!(session.arrivals().await, requests);
        session
    }

    async fn queue(&self, call: Call) {
        let request = CallRequest { call, bookmark: None, timeout: Duration::from_secs(1) };
        drop(
            self.link
                .reserve()
                .await
                .unwrap()
                .send(&request, Stage::Unmarked, request.timeout)
                .unwrap(),
        );
    }

    /// Lets the driver run, and counts the requests that it has sent since the last call.
    async fn arrivals(&mut self) -> usize {
        for _ in 0..10 {
            yield_now().await;
        }
        let (mut count, mut bytes) = (0, Vec::new());
        let _would_block = self.gateway.read_to_end(&mut bytes);
        let tally = |tag, _: &[u8]| {
            *if tag == PING { &mut self.pings } else { &mut count } += 1;
            true
        };
        self.deframer.feed(&bytes, usize::MAX, tally).unwrap();
        count
    }

    async fn arrivals_within(&mut self, time: Duration) -> usize {
        advance(time).await;
        self.arrivals().await
    }
}

fn write() -> Call {
    let (entity, changes) = ("e".into(), Default::default());
    Call::Write { idempotency_key: None, entity, changes, ack: Ack::Global }
}

fn other() -> Call {
    Call::Verify { resume: None }
}

#[tokio::test]
async fn below_the_threshold_every_call_is_sent_at_once() {
    let mut session = TestSession::with_unanswered(0).await;
    for call in [write(), other()].into_iter().cycle().take(BATCH_THRESHOLD - 1) {
        session.queue(call).await;
        assert_eq!(session.arrivals().await, 1);
    }
}

#[tokio::test]
async fn many_writes_go_in_few_packets_and_none_is_left_behind() {
    let (mut session, mut packets) =
        (TestSession::with_unanswered(BATCH_THRESHOLD).await, Vec::new());
    for _ in 0..100 {
        session.queue(write()).await;
        packets.push(session.arrivals_within(WRITE_BATCH_DELAY / 10).await);
    }
    packets.push(session.arrivals_within(WRITE_BATCH_DELAY + MILLISECOND).await);
    packets.retain(|requests| *requests > 0);
    assert!((8..=11).contains(&packets.len()), "{packets:?}");
    assert_eq!(packets.iter().sum::<usize>(), 100);
}

#[tokio::test]
async fn a_batch_is_sent_as_soon_as_its_most_urgent_call_is_due() {
    let mut session = TestSession::with_unanswered(BATCH_THRESHOLD).await;
    for call in [write(), other(), write()] {
        session.queue(call).await;
        assert_eq!(session.arrivals().await, 0);
    }
    assert_eq!(session.arrivals_within(BATCH_DELAY + MILLISECOND).await, 3);
    assert_eq!(session.link.phase(), LinkPhase::Up);
}

#[tokio::test]
async fn a_gateway_that_has_answered_a_ping_is_given_twice_as_long_before_the_next() {
    let mut session = TestSession::with_unanswered(1).await;
    let step = Duration::from_millis(160);
    session.arrivals_within(step).await;
    assert_eq!(session.pings, 1);
    let mut pong = Vec::new();
    frames::put_ping(&mut pong);
    // The driver ends a probe when it reads anything, which shows that it has the pong.
    lock(&session.link.shared.state).probe = PingState::Sent;
    session.gateway.write_all(&pong).unwrap();
    while lock(&session.link.shared.state).probe == PingState::Sent {
        yield_now().await;
    }
    for pings in [1, 2] {
        session.arrivals_within(step).await;
        assert_eq!(session.pings, pings);
    }
}
