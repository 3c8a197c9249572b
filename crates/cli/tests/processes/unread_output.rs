//! A node whose standard output and standard error nobody reads.

use std::io::{self, BufRead, BufReader, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use meridian_model::Peer;
use meridian_protocol::AdminCommand;
use meridian_server::{AdminRequest, COMMAND_PATH};
use rustix::process::{Pid, Signal, kill_process};

use super::harness::{HttpGateway, RunningCommand, TIMEOUT, eventually, meridian, read_cluster};
use super::operating::get;
use crate::support::own_address;

/// Starts a node whose output goes to a stream that is already full. Gives that stream's other end.
async fn start_unread(dir: &std::path::Path, address: &str) -> (RunningCommand, UnixStream) {
    let (mut full, reader) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(b"\n").is_ok() {}
    full.set_nonblocking(false).unwrap();
    let stream = || Stdio::from(OwnedFd::from(full.try_clone().unwrap()));
    let mut command = meridian(dir, &format!("start --listen {address}"));
    command.stdout(stream()).stderr(stream());
    let node = RunningCommand(command.spawn().unwrap());
    let gateway = HttpGateway(address.into());
    tokio::time::timeout(TIMEOUT, gateway.commit_something()).await.expect("it serves");
    (node, reader)
}

#[tokio::test]
async fn a_node_serves_and_obeys_sigterm_while_its_output_is_not_read() {
    let (root, address) = (tempfile::tempdir().unwrap(), own_address());
    let (mut node, _unread) = start_unread(root.path(), &address).await;
    kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
    assert!(eventually("it exits", async || node.0.try_wait().unwrap()).await.success());
}

#[tokio::test]
async fn a_node_counts_the_lines_that_it_drops_and_says_so_once_it_is_read() {
    let (root, address) = (tempfile::tempdir().unwrap(), own_address());
    let (_node, reader) = start_unread(root.path(), &address).await;
    // The node logs each command.
    let cluster = read_cluster(&root.path().join("meridian-data/cluster.toml"));
    let to = cluster.peers().find(|peer| matches!(peer, Peer::Store { .. })).unwrap();
    let command = AdminRequest { cluster: cluster.id(), to, order: AdminCommand::Hold(false) };
    let body = serde_json::to_string(&command).unwrap();
    let headers = format!(
        "Host: {address}\r\nContent-Type: application/json\r\nContent-Length: {}",
        body.len()
    );
    let request = format!("POST {COMMAND_PATH} HTTP/1.1\r\n{headers}\r\n\r\n{body}");
    let mut connection = TcpStream::connect(&address).unwrap();
    let mut answers = connection.try_clone().unwrap();
    std::thread::spawn(move || io::copy(&mut answers, &mut io::sink()));
    connection.write_all(request.repeat(11_000).as_bytes()).unwrap();

    let has_dropped = async || {
        let metrics = get(&address, "/metrics").await.1;
        let count =
            metrics.lines().find_map(|it| it.strip_prefix("meridian_stderr_dropped_lines_total "));
        (count.expect("it has that metric") != "0").then_some(())
    };
    eventually("it drops lines", has_dropped).await;
    reader.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut lines = BufReader::new(reader).lines();
    assert!(lines.any(|line| line.unwrap().contains("since it was not being read")));
}
