//! Without tokens, the ids of a call are charged to the address that it came from.

#![allow(clippy::disallowed_methods, reason = "these tests do IO")]

use std::sync::Arc;

use meridian_model::cluster::ClusterFile;
use meridian_model::{Cluster, ClusterId};
use meridian_server::front::{self, Authenticator, GatewayJob};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

#[tokio::test]
async fn every_call_with_an_id_carries_its_callers_address() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 1, 1)).unwrap();
    let (submit, mut jobs) = mpsc::unbounded_channel();
    let router = front::router(Arc::new(cluster), move |job| drop(submit.send(job)), 1 << 20);
    tokio::spawn(front::serve(listener, router, Authenticator::plain(&address), 10));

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

// Known issue: one-caller-fills-a-plain-node.
#[tokio::test]
#[should_panic(expected = "a new client is kept out")]
async fn one_callers_connections_keep_no_other_out() {
    const PLACES: usize = 10;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(front::serve(listener, axum::Router::new(), Authenticator::plain(""), PLACES));
    let ask = async || {
        let mut socket = TcpStream::connect(&address).await.unwrap();
        socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        socket.read_u8().await.unwrap();
        socket
    };
    let mut idle = Vec::new();
    for _ in 0..2 * PLACES {
        let answer = tokio::time::timeout(std::time::Duration::from_secs(1), ask()).await;
        idle.push(answer.expect("a new client is kept out"));
    }
}
