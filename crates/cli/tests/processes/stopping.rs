//! What callers see of a graceful stop.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::Barrier;

use meridian_harness::upgrade_request;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::harness::{HttpGateway, RunningCommand, eventually};
use super::operating::get;

/// Sends a transaction, and returns whether its answer keeps the connection open.
fn transact(connection: &mut BufReader<TcpStream>, address: &str) -> bool {
    let body = json!({"writes": [{"entity": "slot/1", "add": {"moves": 1}}]}).to_string();
    let request = format!(
        "POST /v1/transact HTTP/1.1\r\nHost: {address}\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    connection.get_mut().write_all(request.as_bytes()).expect("a call was dropped");
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        assert!(connection.read_line(&mut head).is_ok_and(|it| it > 0), "a call was dropped");
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    connection.read_exact(&mut vec![0; length.unwrap().parse().unwrap()]).unwrap();
    !head.contains("connection: close")
}

#[test]
fn a_stopping_node_answers_every_call_and_then_closes_its_connection() {
    const CALLERS: usize = 20;
    let root = tempfile::tempdir().unwrap();
    let (mut node, said) = RunningCommand::until_ready(root.path(), "start --listen 127.0.0.1:0");
    let (HttpGateway(address), all_calling) = (HttpGateway::of(&said), Barrier::new(CALLERS + 1));
    std::thread::scope(|scope| {
        for _ in 0..CALLERS {
            scope.spawn(|| {
                let mut connection = BufReader::new(TcpStream::connect(&address).unwrap());
                transact(&mut connection, &address);
                all_calling.wait();
                while transact(&mut connection, &address) {}
            });
        }
        all_calling.wait();
        assert!(node.stop(Signal::TERM));
    });
}

/// A session's first ping would be answered at once, and a client that is looking for a quicker gateway would
/// move to this one.
#[test]
fn a_node_that_refuses_calls_as_it_stops_opens_no_session() {
    let root = tempfile::tempdir().unwrap();
    let (node, said) = RunningCommand::until_ready(root.path(), "start --listen 127.0.0.1:0");
    let HttpGateway(address) = HttpGateway::of(&said);
    // Empty once the node has gone.
    let status_of = |request: &str| {
        let mut line = String::new();
        if let Ok(mut connection) = TcpStream::connect(&address) {
            let _ = connection.write_all(request.as_bytes());
            let _ = BufReader::new(connection).read_line(&mut line);
        }
        line.get(9..12).unwrap_or_default().to_owned()
    };
    let (body, host) = (json!({"entities": ["e"]}).to_string(), format!("Host: {address}\r\n"));
    let read =
        format!("POST /v1/read HTTP/1.1\r\n{host}Content-Length: {}\r\n\r\n{body}", body.len());
    assert_eq!([&read, &upgrade_request(&host)].map(|it| status_of(it)), ["200", "101"]);
    kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
    while !["503", ""].contains(&&*status_of(&read)) {}
    assert_ne!(status_of(&upgrade_request(&host)), "101");
}

#[tokio::test]
async fn during_its_stop_delay_a_node_fails_its_probes_and_still_serves() {
    let (root, start) =
        (tempfile::tempdir().unwrap(), "start --listen 127.0.0.1:0 --stop-delay 1h");
    let (mut node, said) = RunningCommand::until_ready(root.path(), start);
    let gateway = HttpGateway::of(&said);
    kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
    let has_failed = async || (get(&gateway.0, "/servingz").await.0 == 503).then_some(());
    eventually("its probe fails", has_failed).await;
    gateway.commit_something().await;
    assert!(node.stop(Signal::TERM), "a second signal ends the delay");
}
