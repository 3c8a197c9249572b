//! Runs the binary, and calls gateways.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use meridian_admin::{ClusterStatus, http, wait_for};
use meridian_model::Cluster;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

/// Only a test that is going to fail waits this long.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);
/// What a bare `start` needs, to have the same attributes as a demo.
pub(crate) const FREIGHT: &str =
    "--indexed status,destination,carrier --text description --transactional slot,truck,holder";
pub(crate) const REGIONS: [&str; 3] = ["east", "central", "west"];

pub(crate) fn meridian(dir: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meridian"));
    command.args(arguments.split_whitespace()).current_dir(dir).env_remove("MERIDIAN_CLUSTER");
    command
}

/// The exit code, and everything that was printed.
pub(crate) fn run(dir: &Path, arguments: &str) -> (i32, String) {
    let output = meridian(dir, arguments).output().unwrap();
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (output.status.code().expect("it exits by itself"), printed)
}

#[track_caller]
pub(crate) fn succeed(dir: &Path, arguments: &str) -> Value {
    let (code, printed) = run(dir, &format!("{arguments} --json"));
    assert_eq!(code, 0, "{arguments}: {printed}");
    serde_json::from_str(&printed).unwrap()
}

/// A process that is killed when it is dropped.
pub(crate) struct RunningCommand(pub(crate) Child);

impl RunningCommand {
    /// Gives the line in which it says that it is ready.
    pub(crate) fn until_ready(dir: &Path, arguments: &str) -> (Self, Value) {
        Self::when_ready(meridian(dir, &format!("{arguments} --json")))
    }

    pub(crate) fn when_ready(mut command: Command) -> (Self, Value) {
        let mut running = Self(command.stdout(Stdio::piped()).spawn().unwrap());
        let mut line = String::new();
        BufReader::new(running.0.stdout.take().unwrap()).read_line(&mut line).unwrap();
        let said: Value = serde_json::from_str(&line).unwrap();
        assert_eq!(said["status"], "ready", "{line}");
        (running, said)
    }

    /// Whether it then exited with success.
    pub(crate) fn stop(&mut self, signal: Signal) -> bool {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        self.0.wait().unwrap().success()
    }
}

impl Drop for RunningCommand {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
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

    pub(crate) fn resume(&mut self) {
        (self.process, self.cluster) = Self::launch(self.root.path(), "");
    }

    fn launch(root: &Path, arguments: &str) -> (RunningCommand, Arc<Cluster>) {
        let (process, _) = RunningCommand::until_ready(root, &format!("demo {arguments}"));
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

    /// Nothing is healed, and a node that is slow to answer counts as harmed. Like `status`, this
    /// allows only for an election that ends within the recovery bound.
    pub(crate) async fn is_unharmed(&self) {
        assert_eq!(ClusterStatus::take_settled(&self.cluster).await.problems(), [] as [String; 0]);
        for words in ["this node is stopping", "starts empty"] {
            assert_eq!(self.logged(words), [] as [String; 0]);
        }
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
    /// The status code is 0 if there was no answer.
    pub(crate) async fn send(&self, call: &str, body: Vec<u8>) -> (u16, Value) {
        match http::request(&self.0, &format!("/v1/{call}"), Some(body), TIMEOUT).await {
            Ok((code, body)) => (code, serde_json::from_slice(&body).expect("answers are JSON")),
            Err(error) => (0, json!(error.to_string())),
        }
    }

    pub(crate) async fn call(&self, call: &str, body: &Value) -> (u16, Value) {
        self.send(call, body.to_string().into()).await
    }

    /// Resends, as a client would, until the answer is final. A change is given an id for that.
    pub(crate) async fn settle(&self, call: &str, mut body: Value) -> (u16, Value) {
        if matches!(call, "write" | "transact") {
            body["id"] = json!({"client": rand::random::<u64>().to_string(), "sequence": 1});
        }
        eventually(&format!("{call} {body} is answered by {}", self.0), async || {
            Some(self.call(call, &body).await)
                .filter(|(code, _)| ![0, 429, 503, 504].contains(code))
        })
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

pub(crate) async fn eventually<T>(what: &str, mut check: impl AsyncFnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = check().await {
            return found;
        }
        assert!(started.elapsed() < TIMEOUT, "it never came about that {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
