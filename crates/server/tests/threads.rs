//! Which thread serves a session.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "these tests do IO")]

use std::collections::HashSet;
use std::thread::{self, ThreadId};

use meridian_api::frames::{self, Deframer};
use meridian_harness::{serve_stub, upgrade, write};
use meridian_model::api::{Call, CallRequest, Error};
use meridian_model::limits;
use meridian_server::front::{BulkThreads, GatewayJob, Responder, Service};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Builder;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

/// Hands each call to the test, with the thread that read it.
struct StubGateway {
    calls: mpsc::UnboundedSender<(ThreadId, Responder)>,
    bulk: BulkThreads,
}

impl Service for StubGateway {
    fn submit(&self, job: GatewayJob) {
        if let GatewayJob::Call(_, responder) = job {
            drop(self.calls.send((thread::current().id(), responder)));
        }
    }

    fn bulk_threads(&self) -> Option<&BulkThreads> {
        Some(&self.bulk)
    }
}

/// The test's thread is the gateway's, and there are two others.
struct StubNode {
    address: String,
    calls: mpsc::UnboundedReceiver<(ThreadId, Responder)>,
    server: JoinHandle<std::convert::Infallible>,
}

impl StubNode {
    async fn start() -> Self {
        let others = [(); 2].map(|()| {
            let runtime = Builder::new_current_thread().enable_all().build().unwrap();
            let handle = runtime.handle().clone();
            thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
            handle
        });
        let (sender, calls) = mpsc::unbounded_channel();
        let gateway = StubGateway { calls: sender, bulk: BulkThreads::new(others).unwrap() };
        let (address, server) = serve_stub(gateway, 64 << 20).await;
        Self { address, calls, server }
    }

    async fn session(&self) -> TcpStream {
        let mut socket = TcpStream::connect(&self.address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        upgrade(&mut socket, "").await;
        socket
    }

    /// Where each session is served, after calls that give it the chance to move. Those are
    /// answered only afterwards, and no answer may be lost on the way.
    async fn threads(&mut self, sessions: &mut [TcpStream], call: Call) -> Vec<ThreadId> {
        let request = CallRequest { call, bookmark: None, timeout: limits::TIMEOUT };
        let mut threads = Vec::new();
        for session in sessions {
            let mut held = Vec::new();
            for tag in 1..=3 {
                let mut frame = Vec::new();
                frames::put_request(tag, &request, request.timeout, &mut frame).unwrap();
                session.write_all(&frame).await.unwrap();
                held.push(self.calls.recv().await.unwrap());
            }
            threads.push(held[2].0);
            held.into_iter().for_each(|(_, responder)| responder.send(Err(Error::invalid("no"))));
            assert_eq!(answers(session, 3).await, [1, 2, 3]);
        }
        threads
    }
}

async fn answers(session: &mut TcpStream, count: usize) -> Vec<u64> {
    let (mut deframer, mut tags) = (Deframer::default(), Vec::new());
    while tags.len() < count {
        let mut piece = [0; 1_024];
        let length = session.read(&mut piece).await.unwrap();
        assert!(length > 0, "the session was closed");
        let note = |tag, _: &[u8]| {
            tags.push(tag);
            true
        };
        deframer.feed(&piece[..length], usize::MAX, note).unwrap();
    }
    tags
}

fn transaction() -> Call {
    Call::Transact { idempotency_key: None, transaction: Default::default() }
}

#[tokio::test]
async fn a_session_is_on_the_gateways_thread_only_while_it_runs_transactions() {
    let (mut node, mut sessions) = (StubNode::start().await, Vec::new());
    for _ in 0..8 {
        sessions.push(node.session().await);
    }
    let (writers, dispatchers) = sessions.split_at_mut(4);
    let own = thread::current().id();
    // What the dispatchers call; the writers and dispatchers on its thread; all threads used.
    for (call, expected) in [(write(), (0, 0, 2)), (transaction(), (0, 4, 3)), (write(), (0, 0, 2))]
    {
        // A session moves only when it has nothing to read, and forgets a transaction slowly.
        for tries in 1.. {
            let writing = node.threads(writers, write()).await;
            let dispatching = node.threads(dispatchers, call.clone()).await;
            let on_own = |threads: &[ThreadId]| threads.iter().filter(|it| **it == own).count();
            let used = HashSet::<_>::from_iter(writing.iter().chain(&dispatching)).len();
            let found = (on_own(&writing), on_own(&dispatching), used);
            if found == expected {
                break;
            }
            assert!(tries < 100, "{found:?} is not {expected:?}");
        }
    }
}

#[tokio::test]
async fn a_session_on_another_thread_ends_with_its_connections_task() {
    let mut node = StubNode::start().await;
    let mut sessions = [node.session().await];
    assert_ne!(node.threads(&mut sessions, write()).await, [thread::current().id()]);
    node.server.abort();
    assert_eq!(sessions[0].read(&mut [0]).await.unwrap(), 0);
}
