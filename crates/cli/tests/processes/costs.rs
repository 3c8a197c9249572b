//! A small transaction can stand for a great deal of work. It must get an answer, and cost little
//! memory.

use futures_util::future::join_all;
use serde_json::{Map, Value, json};
use tempfile::TempDir;

use super::harness::{FREIGHT, HttpGateway, RunningCommand, eventually};

/// What a node may gain, at its peak.
const GAIN_MIB: u64 = 256;

/// A cluster of one, so that every stage's memory is counted together.
struct SingleNode {
    process: RunningCommand,
    gateway: HttpGateway,
    started_with: u64,
    _root: TempDir,
}

impl SingleNode {
    async fn start() -> Self {
        let _root = tempfile::tempdir().unwrap();
        let start = format!("start --listen 127.0.0.1:0 {FREIGHT}");
        let (process, said) = RunningCommand::until_ready(_root.path(), &start);
        let gateway = HttpGateway::of(&said);
        gateway.commit_something().await;
        Self { started_with: peak_mib(&process), process, gateway, _root }
    }

    /// Everything before this has been certified and applied, and within the limit.
    async fn is_unharmed(&self) {
        self.gateway.commit_something().await;
        let gained = peak_mib(&self.process) - self.started_with;
        assert!(gained <= GAIN_MIB, "it gained {gained} MiB");
    }

    /// Sends them all at once. Those that are left to wait are soon given up.
    async fn burst(&self, count: usize, mut transaction: Value, outcome: &str) {
        transaction["timeout_ms"] = json!(1_000);
        let calls = (0..count).map(|_| self.gateway.call("transact", &transaction));
        for (code, answer) in join_all(calls).await {
            let is_put_off = [429, 503, 504].contains(&code) || answer["outcome"] == "expired";
            assert!(is_put_off || answer["outcome"] == outcome, "{code} {answer}");
        }
        transaction["timeout_ms"].take();
        let is_carried_out = async || {
            let (_, answer) = self.gateway.call("transact", &transaction).await;
            (answer["outcome"] == outcome).then_some(())
        };
        eventually("one by itself is carried out", is_carried_out).await;
    }
}

fn peak_mib(process: &RunningCommand) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", process.0.id())).unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    kib.unwrap().trim().parse::<u64>().unwrap() >> 10
}

fn attributes(numbers: impl Iterator<Item = usize>) -> Map<String, Value> {
    numbers.map(|number| (format!("{number:x}"), json!(1))).collect()
}

/// Each conflict repeats its key, whether the reads repeat a name or the entity has many.
#[tokio::test]
async fn old_reads_of_a_long_key_are_not_multiplied_by_their_attributes() {
    let (node, key) = (SingleNode::start().await, "k".repeat(512));
    let (_, position) = node.gateway.get(&key, "a").await;
    let replace = json!({"entity": key, "remove": true, "set": attributes(0..700)});
    node.gateway.ok("transact", json!({"writes": [replace]})).await;
    // A gateway re-checks reads that are more than two seconds old.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    node.gateway.commit_something().await;

    for names in [json!(["z"; 1_024].as_slice()), json!(["z"; 32].as_slice()), Value::Null] {
        let read = json!({"entity": key, "attributes": names, "position": position});
        let (code, answer) =
            node.gateway.settle("transact", json!({"reads": vec![read; 1_000]})).await;
        assert!([400, 409].contains(&code), "{code} {answer}");
    }
    node.is_unharmed().await;
}

#[tokio::test]
async fn a_burst_of_adds_to_a_long_key_is_taken_a_few_at_a_time() {
    let (node, key) = (SingleNode::start().await, "k".repeat(512));
    let add = |nth| json!({"entity": key, "add": attributes((nth..3_900).step_by(4))});
    let never = json!({"entity": "switch", "attribute": "on", "present": true});
    let transaction = json!({"conditions": [never], "writes": (0..4).map(add).collect::<Value>()});
    node.burst(100, transaction, "declined").await;
    node.is_unharmed().await;
}

#[tokio::test]
async fn a_burst_of_copies_is_taken_a_few_at_a_time() {
    let node = SingleNode::start().await;
    node.gateway
        .ok("write", json!({"entity": "source", "set": {"text": "a ".repeat(1_000)}}))
        .await;
    let source = json!({"entity": "source", "attribute": "text"});
    let copy = |nth| json!({"entity": format!("copy/{nth}"), "copy": {"note": source}});
    node.burst(100, json!({"writes": (0..1_000).map(copy).collect::<Value>()}), "committed").await;
    node.is_unharmed().await;
}
