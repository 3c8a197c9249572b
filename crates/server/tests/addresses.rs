//! Without tokens, the ids of a call are charged to the address that it came from. And a full node
//! makes room as best it can, though it cannot tell its callers apart.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "these tests do IO")]

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::{Call, CallResponse, Reply};
use meridian_model::cluster::ClusterFile;
use meridian_model::{Bookmark, Cluster, ClusterId, Position};
use meridian_server::front::{self, Authenticator, GatewayJob};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

const PLACES: usize = 10;
const LONG: Duration = Duration::from_secs(30);
const PAGE: &[u8] = b"GET / HTTP/1.1\r\n\r\n";

/// A node whose gateway the test plays.
async fn start() -> (String, mpsc::UnboundedReceiver<GatewayJob>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 1, 1)).unwrap();
    let (submit, jobs) = mpsc::unbounded_channel();
    let router = front::router(Arc::new(cluster), move |job| drop(submit.send(job)), 1 << 20);
    tokio::spawn(front::serve(listener, router, Authenticator::plain(&address), PLACES));
    (address, jobs)
}

/// It does not yield, so the node finds the request waiting when it accepts the connection.
fn send(address: &str, request: &[u8]) -> TcpStream {
    let mut socket = std::net::TcpStream::connect(address).unwrap();
    socket.write_all(request).and(socket.set_nonblocking(true)).unwrap();
    TcpStream::from_std(socket).unwrap()
}

fn read_of(entity: &str) -> Vec<u8> {
    let body = format!(r#"{{"entities": ["{entity}"]}}"#);
    format!("POST /v1/read HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len()).into()
}

#[tokio::test]
async fn every_call_with_an_id_carries_its_callers_address() {
    let (address, mut jobs) = start().await;
    let write = r#""entity": "e", "set": {"a": 1}"#;
    let id = r#""id": {"client": "desk", "sequence": 1}"#;
    for (path, body) in [
        ("write", format!("{{{write}, {id}}}")),
        ("writes", format!(r#"{{"writes": [{{{write}, {id}}}]}}"#)),
        ("transact", format!(r#"{{"writes": [{{{write}}}], {id}}}"#)),
    ] {
        let (mut socket, length) = (TcpStream::connect(&address).await.unwrap(), body.len());
        let head =
            format!("POST /v1/{path} HTTP/1.1\r\nhost: {address}\r\ncontent-length: {length}");
        socket.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await.unwrap();
        let Some(GatewayJob::Call(mut request, _)) = jobs.recv().await else { panic!("no call") };
        let charged = request.call.idempotency_key_mut().unwrap().address;
        assert_eq!(charged.map(|it| it.to_string()).as_deref(), Some("127.0.0.1"), "{path}");
    }
}

#[tokio::test]
async fn one_callers_connections_keep_no_other_out() {
    let (address, _jobs) = start().await;
    let mut idle = Vec::new();
    for _ in 0..2 * PLACES {
        let mut socket = send(&address, PAGE);
        let answer = timeout(Duration::from_secs(1), socket.read_u8()).await;
        answer.expect("a new client is kept out").unwrap();
        idle.push(socket);
    }
}

#[tokio::test]
async fn nor_do_those_that_send_nothing() {
    let (address, _jobs) = start().await;
    let _silent = Vec::from_iter((0..3 * PLACES).map(|_| send(&address, b"")));
    timeout(LONG, send(&address, PAGE).read_u8()).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_full_node_evicts_no_newcomer_whose_request_it_has_yet_to_read() {
    let (address, _jobs) = start().await;
    for mut socket in Vec::from_iter((0..5 * PLACES).map(|_| send(&address, PAGE))) {
        timeout(LONG, socket.read_u8()).await.unwrap().expect("a newcomer was evicted");
    }
}

#[tokio::test]
async fn a_call_that_holds_a_place_at_a_full_node_is_marked_and_still_answered() {
    let (address, mut jobs) = start().await;
    let mut calls = Vec::new();
    for _ in 0..=PLACES {
        let socket = send(&address, &read_of("e"));
        let Ok(Some(GatewayJob::Call(_, caller))) = timeout(LONG, jobs.recv()).await else {
            panic!("no call")
        };
        calls.push((socket, caller));
    }
    let (mut socket, caller) = calls.remove(0);
    let evicted = async {
        while !caller.is_evicted() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(LONG, evicted).await.unwrap();
    let mut newcomer = send(&address, PAGE);
    drop(caller);
    let mut answer = String::new();
    timeout(LONG, socket.read_to_string(&mut answer)).await.unwrap().unwrap();
    assert!(answer.starts_with("HTTP/1.1 503"), "{answer}");
    timeout(LONG, newcomer.read_u8()).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_quiet_watch_goes_on_at_a_full_node() {
    let (address, mut jobs) = start().await;
    let mut next_call = async || match timeout(LONG, jobs.recv()).await {
        Ok(Some(GatewayJob::Call(_, caller))) => caller,
        _ => panic!("the watch was cut"),
    };
    let no_events = || {
        let reply = Reply::Events { entries: Vec::new(), through: Position(1), more: false };
        Ok(CallResponse {
            reply,
            bookmark: Bookmark::at(ClusterId(1), Position(1)),
            stamp: None,
            redacted: false,
        })
    };
    let _watch = send(&address, b"GET /v1/watch?after=1 HTTP/1.1\r\n\r\n");
    next_call().await.send(no_events());
    let waiting = next_call().await;
    let _silent = Vec::from_iter((0..5 * PLACES).map(|_| send(&address, b"")));
    // Past the grace that a connection has if it has made no request.
    sleep(Duration::from_secs(2)).await;
    waiting.send(no_events());
    assert!(!next_call().await.has_gone());
}

// Known issue: one-caller-fills-a-plain-node.
#[tokio::test]
#[should_panic(expected = "a new client is kept out")]
async fn one_callers_unfinished_calls_keep_no_other_out() {
    let (address, _jobs) = start().await;
    let read = read_of("e");
    let _slow = Vec::from_iter((0..2 * PLACES).map(|_| send(&address, &read[..read.len() - 1])));
    let answer = timeout(Duration::from_secs(1), send(&address, PAGE).read_u8()).await;
    answer.expect("a new client is kept out").unwrap();
}

// Known issue: floods-delay-a-bystander.
#[tokio::test]
#[should_panic(expected = "of the flood went first")]
async fn a_new_client_overtakes_a_flood_of_new_connections() {
    const FLOOD: usize = 5 * PLACES;
    let (address, mut jobs) = start().await;
    let _flood = Vec::from_iter((0..FLOOD).map(|_| send(&address, &read_of("flood"))));
    let _newcomer = send(&address, &read_of("other"));
    let mut ahead = 0;
    while let Some(GatewayJob::Call(request, _)) = timeout(LONG, jobs.recv()).await.unwrap()
        && matches!(request.call, Call::Read { entities, .. } if entities[0].0 == "flood")
    {
        ahead += 1;
    }
    assert!(ahead < FLOOD / 2, "{ahead} of the flood went first");
}
