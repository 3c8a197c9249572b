//! Runs the binary, and calls gateways.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use meridian_admin::{ClusterStatus, POLL, http, wait_for};
pub(crate) use meridian_lab::local::REGIONS;
use meridian_model::{Cluster, Stamp};
use meridian_protocol::Trouble;
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

pub(crate) use crate::support::*;

/// What a bare `start` needs, to have the same attributes as a demo.
pub(crate) const FREIGHT: &str =
    "--indexed status,destination,carrier --text description --transactional slot,truck,holder";

const LEADERLESS: &str = "knows of no leader";
/// The recovery bound of promise 19, without its round trips.
const LONGEST_ELECTION: Duration = Duration::from_secs(3);

/// Takes snapshots until every group has a leader, and gives every other problem that any of them
/// showed. A missing leader counts too, once it has outlasted an election.
async fn problems_but_elections(mut snapshot: impl AsyncFnMut() -> Vec<String>) -> Vec<String> {
    let (started, mut problems) = (Instant::now(), BTreeSet::new());
    loop {
        let is_early = started.elapsed() < LONGEST_ELECTION;
        let (elections, others): (Vec<_>, Vec<_>) =
            snapshot().await.into_iter().partition(|it| is_early && it.ends_with(LEADERLESS));
        problems.extend(others);
        if elections.is_empty() {
            return problems.into_iter().collect();
        }
        tokio::time::sleep(POLL).await;
    }
}

#[tokio::test]
async fn an_election_excuses_no_other_problem() {
    let election = format!("hub on east-1 {}", Trouble::Leaderless);
    let silent = "west-2 does not answer".to_owned();
    let mut snapshots = [vec![election, silent.clone()], vec![]].into_iter();
    assert_eq!(problems_but_elections(async || snapshots.next().unwrap()).await, [silent]);
    assert_eq!(snapshots.next(), None, "it waits for the leader");
}

pub(crate) struct DemoProcess {
    pub(crate) process: RunningCommand,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) root: TempDir,
}

impl DemoProcess {
    pub(crate) fn start() -> Self {
        Self::with("")
    }

    pub(crate) fn with(arguments: &str) -> Self {
        let root = tempfile::tempdir().unwrap();
        let (process, cluster) = Self::launch(root.path(), arguments);
        Self { process, cluster, root }
    }

    /// Every node runs under a library that is compiled from this C, and is told of these paths.
    #[cfg(target_os = "linux")]
    pub(crate) fn under(source: &str, paths: fn(&Path) -> Vec<(&'static str, PathBuf)>) -> Self {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().canonicalize().unwrap();
        std::fs::write(path.join("shim.c"), source).unwrap();
        let mut compile = std::process::Command::new("cc");
        compile.args("-O2 -shared -fPIC -o shim.so shim.c -ldl".split(' ')).current_dir(&path);
        assert!(compile.status().unwrap().success());
        let mut command = meridian(&path, &own_demo("--json"));
        command.env("LD_PRELOAD", path.join("shim.so")).envs(paths(&path));
        let (process, _) = RunningCommand::when_ready(command);
        let cluster = read_cluster(&path.join("meridian-demo/cluster.toml"));
        Self { process, cluster, root }
    }

    pub(crate) fn resume(&mut self) {
        (self.process, self.cluster) = Self::launch(self.root.path(), "");
    }

    /// It resumes with no load.
    pub(crate) fn resume_with(&mut self, variables: &[(&str, &str)]) {
        let mut command = meridian(self.root.path(), &own_demo("--idle --json"));
        command.envs(variables.iter().copied());
        self.process = RunningCommand::when_ready(command).0;
        self.cluster = read_cluster(&self.path("cluster.toml"));
    }

    fn launch(root: &Path, arguments: &str) -> (RunningCommand, Arc<Cluster>) {
        let (process, _) = RunningCommand::until_ready(root, &own_demo(arguments));
        (process, read_cluster(&root.join("meridian-demo/cluster.toml")))
    }

    pub(crate) fn path(&self, inside: &str) -> PathBuf {
        self.root.path().join("meridian-demo").join(inside)
    }

    #[track_caller]
    pub(crate) fn command(&self, arguments: &str) -> Value {
        succeed(self.root.path(), arguments)
    }

    /// Gives the names of the nodes that it hit.
    #[track_caller]
    pub(crate) fn fault(&self, fault: &str) -> Vec<String> {
        let nodes = self.command(&format!("fault {fault}"))["faults"][0]["nodes"].take();
        serde_json::from_value(nodes).unwrap()
    }

    /// Also checks that no node has crashed, since healing would restart it.
    pub(crate) async fn heal(&self) {
        assert_eq!(self.logged("this node is stopping"), [] as [String; 0]);
        self.command("heal");
        wait_for(&self.cluster, TIMEOUT, ClusterStatus::is_healthy).await.unwrap();
    }

    /// Nothing is healed, and a node that is slow to answer counts as harmed. Only a brief
    /// election is allowed for.
    pub(crate) async fn is_unharmed(&self) {
        assert_eq!(self.problems().await, [] as [String; 0]);
        for words in ["this node is stopping", "starts empty"] {
            assert_eq!(self.logged(words), [] as [String; 0]);
        }
    }

    pub(crate) async fn problems(&self) -> Vec<String> {
        problems_but_elections(async || ClusterStatus::take(&self.cluster).await.problems()).await
    }

    pub(crate) fn gateway(&self, node: &str) -> HttpGateway {
        HttpGateway(self.cluster.nodes()[self.cluster.node_named(node).unwrap()].api.clone())
    }

    /// One in each region.
    pub(crate) fn gateways(&self) -> [HttpGateway; 3] {
        REGIONS.map(|region| self.gateway(&format!("{region}-1")))
    }

    /// The lines of every node's log that contain `words`.
    pub(crate) fn logged(&self, words: &str) -> Vec<String> {
        let mut lines = Vec::new();
        for node in self.cluster.nodes() {
            let log = std::fs::read_to_string(self.path(&format!("{}.log", node.name))).unwrap();
            let matching = log.lines().filter(|line| line.contains(words));
            lines.extend(matching.map(|line| format!("{}: {line}", node.name)));
        }
        lines
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_demo_counts_its_ports_from_the_address_that_it_is_given_and_keeps_them_when_resumed() {
    let addresses = |demo: &DemoProcess| -> Vec<SocketAddr> {
        let nodes = demo.cluster.nodes().iter();
        let used = nodes.flat_map(|node| [&node.api, &node.peer, &node.via[REGIONS[0]]]);
        used.map(|address| address.parse().unwrap()).collect()
    };
    let mut demo = DemoProcess::with("--idle");
    let (before, own) = (addresses(&demo), own_address().parse::<SocketAddr>().unwrap());
    let in_a_row = (before[0].port()..).map(|port| SocketAddr::new(own.ip(), port));
    assert_eq!(before, Vec::from_iter(in_a_row.take(27)));
    assert!(demo.process.stop(Signal::TERM));
    demo.resume();
    assert_eq!(addresses(&demo), before);

    let (code, said) = run(demo.root.path(), "demo --listen 0.0.0.0:7400");
    assert!(code == 2 && said.contains("give a loopback address"), "{said}");
}

impl Drop for DemoProcess {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.logged("ERROR").join("\n"));
            eprintln!("{}", run(self.root.path(), "status").1);
        }
        if self.process.0.try_wait().is_ok_and(|ended| ended.is_none()) {
            self.process.stop(Signal::TERM);
        }
    }
}

pub(crate) fn read_cluster(path: &Path) -> Arc<Cluster> {
    Arc::new(Cluster::parse(&std::fs::read_to_string(path).unwrap()).unwrap())
}

/// Its `host:port`.
#[derive(Clone)]
pub(crate) struct HttpGateway(pub(crate) String);

impl HttpGateway {
    /// From the JSON of `start` or `status`, which has its URL under `http`.
    pub(crate) fn of(json: &Value) -> Self {
        Self(json["http"].as_str().unwrap().replace("http://", ""))
    }

    /// The status code is 0 if there was no answer.
    pub(crate) async fn send(&self, call: &str, body: Vec<u8>) -> (u16, Value) {
        match http::request(&self.0, &format!("/v1/{call}"), Some(body), TIMEOUT).await {
            Ok((code, body)) => (code, serde_json::from_slice(&body).expect("answers are JSON")),
            Err(error) => (0, json!(error.to_string())),
        }
    }

    /// A write's id names this gateway's region by its oldest stamp, which every resend then has.
    pub(crate) async fn call(&self, call: &str, body: &Value) -> (u16, Value) {
        let mut body = body.clone();
        if call == "write" && body["id"].is_object() && body["id"]["stamp"].is_null() {
            let (code, answer) = self.send("stamp", b"{}".into()).await;
            let Some(stamp) = answer["stamp"].as_str() else { return (code, answer) };
            let region = stamp.parse::<Stamp>().unwrap().region;
            body["id"]["stamp"] = Stamp { region, ..Stamp::default() }.to_string().into();
        }
        self.send(call, body.to_string().into()).await
    }

    /// Resends, as a client would, until the answer is final. A change is given an id for that.
    pub(crate) async fn settle(&self, call: &str, mut body: Value) -> (u16, Value) {
        if matches!(call, "write" | "transact") {
            body["id"] = json!({"client": rand::random::<u64>().to_string(), "sequence": 1});
        }
        self.resend(call, &body).await
    }

    /// Resends `body` as it is, until the answer is final.
    pub(crate) async fn resend(&self, call: &str, body: &Value) -> (u16, Value) {
        eventually(
            &format!("{call} {body:.200} is answered by {}", self.0, body = body.to_string()),
            async || {
                Some(self.call(call, body).await)
                    .filter(|(code, _)| ![0, 429, 503, 504].contains(code))
            },
        )
        .await
    }

    pub(crate) async fn ok(&self, call: &str, body: Value) -> Value {
        let (code, answer) = self.settle(call, body.clone()).await;
        assert_eq!(code, 200, "{call} {body}: {answer}");
        answer
    }

    /// An attribute's latest value, and the position of the read.
    pub(crate) async fn get(&self, entity: &str, attribute: &str) -> (Value, Value) {
        let mut read = self.ok("read", json!({"entities": [entity], "latest": true})).await;
        (read["entities"][entity][attribute]["value"].clone(), read["position"].take())
    }

    /// Reads and then changes an entity that nobody else touches.
    pub(crate) async fn commit_something(&self) {
        let entity = format!("slot/test-{}", rand::random::<u64>());
        loop {
            let (_, position) = self.get(&entity, "holder").await;
            let (code, verdict) =
                self.settle("transact", swap(&entity, "holder", &position, "x")).await;
            if verdict["outcome"] != "expired" {
                return assert_eq!(code, 200, "{verdict}");
            }
        }
    }
}

/// A transaction that read an attribute at `position`, and sets it.
pub(crate) fn swap(entity: &str, attribute: &str, position: &Value, value: &str) -> Value {
    json!({"reads": [{"entity": entity, "attributes": [attribute], "position": position}],
           "writes": [{"entity": entity, "set": {attribute: value}}]})
}

/// Text that takes about `bytes` even when it is compressed. Each character has six random bits.
pub(crate) fn noise(bytes: usize) -> String {
    let letters = rand::random_iter::<u8>().map(|byte| char::from(b'0' + byte % 64));
    letters.take(bytes * 8 / 6).collect()
}

/// Every file and folder under `dir`.
pub(crate) fn paths_in(dir: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| [paths_in(&path), vec![path]].concat()).collect()
}

/// What is under `dir`, by paths relative to it. A folder has `None`.
pub(crate) fn contents(dir: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let read = |path: PathBuf| (path.strip_prefix(dir).unwrap().into(), std::fs::read(path).ok());
    paths_in(dir).into_iter().map(read).collect()
}
