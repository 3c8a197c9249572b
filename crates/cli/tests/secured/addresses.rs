//! Nodes that listen on one address, and are known by another.

use std::fs::{self, File};
use std::net::SocketAddr;

use meridian_admin::http::{self, HttpEndpoint};
use meridian_admin::new_cluster_id;
use meridian_api::trust::Secrets;
use meridian_lab::local::Port;
use meridian_model::Cluster;
use meridian_model::cluster::ClusterFile;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};

use crate::support::{RunningCommand, TIMEOUT, eventually, meridian, run, succeed};

const UNREACHABLE: &str = "no other machine can reach this node";

/// A folder with a cluster file whose addresses are reserved ports on loopback.
struct Site {
    dir: TempDir,
    file: ClusterFile,
    ports: Vec<Port>,
}

impl Site {
    fn new(regions: &[&str], replicas: u8) -> Self {
        let file = ClusterFile::compact(new_cluster_id(), regions, replicas, 1);
        let mut site = Self { dir: tempfile::tempdir().unwrap(), file, ports: Vec::new() };
        for index in 0..site.file.nodes.len() {
            let [api, peer] = [site.reserve(), site.reserve()].map(|it| it.to_string());
            let node = &mut site.file.nodes[index];
            (node.api, node.peer, node.cores) = (api, peer, Some(1));
        }
        site
    }

    fn reserve(&mut self) -> SocketAddr {
        self.ports.push(Port::reserve("").unwrap());
        self.ports.last().unwrap().address
    }

    fn save(&self) {
        let text = Cluster::new(self.file.clone()).unwrap().to_toml();
        fs::write(self.dir.path().join("cluster.toml"), text).unwrap();
    }

    fn start_command(&self, index: usize, flags: &str) -> String {
        let name = &self.file.nodes[index].name;
        format!("start --cluster cluster.toml --node {name} --dir {name} {flags}")
    }

    fn start(&self, index: usize, flags: &str) -> RunningCommand {
        let log = File::create(self.dir.path().join(format!("{index}.log"))).unwrap();
        let mut command = meridian(self.dir.path(), &self.start_command(index, flags));
        RunningCommand(command.stderr(log).spawn().unwrap())
    }

    async fn log_with(&self, index: usize, text: &str) -> String {
        let log = || fs::read_to_string(self.dir.path().join(format!("{index}.log"))).unwrap();
        eventually(text, async || Some(log()).filter(|log| log.contains(text))).await
    }
}

/// Passes connections on, as address translation does.
async fn forward(from: &str, to: SocketAddr) {
    let listener = TcpListener::bind(from).await.unwrap();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            tokio::spawn(async move {
                copy_bidirectional(&mut near, &mut TcpStream::connect(to).await?).await
            });
        }
    });
}

/// The same port, at an address that is not loopback but leads to no other machine.
fn off_loopback(address: &str) -> String {
    address.replace("127.0.0.1", "0.0.0.0")
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_behind_forwarded_ports_form_a_cluster_and_list_the_addresses_in_its_file() {
    let mut site = Site::new(&["east", "central", "west"], 1);
    site.file.secure = true;
    site.save();
    succeed(site.dir.path(), "secrets create --cluster cluster.toml");
    let mut nodes = Vec::new();
    for (index, node) in site.file.nodes.clone().iter().enumerate() {
        let (api, peer) = (site.reserve(), site.reserve());
        forward(&node.api, api).await;
        forward(&node.peer, peer).await;
        nodes.push(site.start(index, &format!("--listen {api} --listen-peers {peer}")));
    }
    let dir = site.dir.path();
    for command in ["init --found", "write a n=1", "verify"] {
        succeed(dir, &format!("{command} --cluster cluster.toml"));
    }

    let token = succeed(dir, "token depot --write a --cluster cluster.toml")["token"].clone();
    let token = token.as_str().unwrap().parse().unwrap();
    let credentials = Secrets::at(dir.join("secrets")).credentials(Some(token)).unwrap();
    let regions = site.file.nodes.iter().map(|node| {
        let url = format!("https://{}", node.api);
        json!({"name": node.region, "gateways": [{"url": url, "express": false}]})
    });
    let expected = json!({"regions": Vec::from_iter(regions)});
    for node in &site.file.nodes {
        let server = HttpEndpoint { address: &node.api, credentials: Some(&credentials) };
        let (code, body) = http::request(server, "/v1/gateways", None, TIMEOUT).await.unwrap();
        assert_eq!((code, &serde_json::from_slice::<Value>(&body).unwrap()), (200, &expected));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plain_cluster_can_be_secured_after_its_configuration_has_changed() {
    let mut site = Site::new(&["east", "central", "west"], 1);
    let dir = site.dir.path().to_owned();
    let command = |words: &str| succeed(&dir, &format!("{words} --cluster cluster.toml"));
    site.save();
    let nodes = [0, 1, 2].map(|index| site.start(index, ""));
    command("init --found");
    command("retention set 90d");
    for node in &site.file.nodes {
        let saved = dir.join(&node.name).join("configuration");
        eventually("the change is saved", async || saved.exists().then_some(())).await;
    }
    drop(nodes);

    site.file.secure = true;
    site.save();
    command("secrets create");
    let join = format!("--join {}", site.file.nodes[0].api);
    let _nodes = [site.start(0, ""), site.start(1, ""), site.start(2, &join)];
    let operator = Secrets::at(dir.join("secrets")).credentials(None).unwrap();
    for next in ["retention set 91d", "write a n=1", "verify"] {
        for (index, node) in site.file.nodes.iter().enumerate() {
            site.log_with(index, "serves clients").await;
            let server = HttpEndpoint { address: &node.api, credentials: Some(&operator) };
            let (code, body) = http::request(server, "/v1/gateways", None, TIMEOUT).await.unwrap();
            let body = String::from_utf8_lossy(&body);
            assert!(code == 200 && !body.contains("http://"), "{code}: {body}");
        }
        command(next);
    }
}

#[test]
fn a_node_without_tls_is_neither_bound_nor_advertised_beyond_loopback() {
    let mut site = Site::new(&["east"], 1);
    let assert_refused = |site: &Site, flags: &str| {
        site.save();
        let (code, printed) = run(site.dir.path(), &site.start_command(0, flags));
        assert!(code == 1 && printed.contains("pass --insecure"), "{flags}: {printed}");
    };
    assert_refused(&site, "--listen 0.0.0.0 --listen-peers 127.0.0.1");
    assert_refused(&site, "--listen-peers 0.0.0.0");
    let local = site.file.nodes[0].clone();
    site.file.nodes[0].api = off_loopback(&local.api);
    assert_refused(&site, "--listen 127.0.0.1");
    (site.file.nodes[0].api, site.file.nodes[0].peer) = (local.api, off_loopback(&local.peer));
    assert_refused(&site, "--listen 127.0.0.1");
}

#[tokio::test]
async fn a_node_without_tls_that_listens_elsewhere_still_refuses_strange_host_names() {
    let mut site = Site::new(&["east"], 1);
    site.save();
    let api = site.reserve();
    let _node = site.start(0, &format!("--listen {api}"));
    site.log_with(0, "serves clients").await;
    assert!(TcpStream::connect(&site.file.nodes[0].api).await.is_err());
    assert!(TcpStream::connect(&site.file.nodes[0].peer).await.is_ok());
    for (host, status) in [("localhost", "HTTP/1.1 200"), ("rebound.example", "HTTP/1.1 403")] {
        let (mut socket, mut answer) = (TcpStream::connect(api).await.unwrap(), [0; 12]);
        let request = format!("GET /livez HTTP/1.1\r\nhost: {host}\r\n\r\n");
        socket.write_all(request.as_bytes()).await.unwrap();
        socket.read_exact(&mut answer).await.unwrap();
        assert_eq!(answer, status.as_bytes(), "{host}");
    }
}

#[tokio::test]
async fn a_node_says_when_its_name_is_loopback_and_the_others_are_elsewhere() {
    let mut site = Site::new(&["east"], 3);
    let nodes = &mut site.file.nodes;
    nodes[0].peer = nodes[0].peer.replace("127.0.0.1", "localhost");
    nodes[2].peer = off_loopback(&nodes[2].peer);
    site.save();
    let _told = site.start(1, "--listen 127.0.0.1");
    site.log_with(1, "serves clients").await;
    let _untold = site.start(0, "");
    let log = site.log_with(0, &format!("{UNREACHABLE} at {}", site.file.nodes[0].peer)).await;
    assert!(log.contains("--listen 0.0.0.0") && log.contains(&site.file.nodes[2].peer), "{log}");
    assert!(!site.log_with(1, "serves clients").await.contains(UNREACHABLE));
}

#[test]
fn a_malformed_address_to_listen_on_is_a_usage_error() {
    let site = Site::new(&["east"], 1);
    for address in [":7400", "::1", "localhost:", "localhost:65536", "http://localhost:7400"] {
        for flag in ["--listen", "--listen-peers"] {
            let (code, printed) =
                run(site.dir.path(), &site.start_command(0, &format!("{flag} {address}")));
            assert!(code == 2 && printed.contains(address), "{flag} {address}: {printed}");
        }
    }
}
