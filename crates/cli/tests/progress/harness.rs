//! A cluster with three hubs and three workers in each region, and a client at each gateway.

use std::time::{Duration, Instant};

use futures_util::future::{join, join_all};
use meridian_admin::{ClusterStatus, diagnose, send_command};
use meridian_client::{Client, Config, update, when};
use meridian_lab::local::{FaultSpec, LocalCluster, LocalLayout, REGIONS};
use meridian_model::api::{Ack, Call, Reply};
use meridian_model::cluster::{ClusterFile, NodeConfig, RoleName};
use meridian_model::{
    Cluster, Outcome, Peer, Position, Read, Region, Selection, Transaction, ValueRef,
};
use meridian_protocol::AdminCommand;
use tempfile::TempDir;

/// The longest round trip of a local cluster.
pub(crate) const USUAL_ROUND_TRIP_MS: u64 = 120;
const NODES: u16 = 6;
/// Between one client's rounds of calls. It does not wait for their answers.
const INTERVAL: Duration = Duration::from_millis(200);
/// For this long past the bound, progress must last.
const LASTING: Duration = Duration::from_secs(2);

pub(crate) struct ProgressHarness {
    local: LocalCluster,
    /// Who led what before the faults.
    status: ClusterStatus,
    dir: TempDir,
}

/// What became of one call. Times are since the faults began.
struct CallOutcome {
    what: String,
    sent: Duration,
    latency: Duration,
    /// Why it was neither acked nor committed.
    failure: Option<String>,
}

impl ProgressHarness {
    pub(crate) async fn start() -> Self {
        Self::launch(false).await
    }

    pub(crate) async fn secured() -> Self {
        Self::launch(true).await
    }

    async fn launch(secure: bool) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let layout = LocalLayout { fewest_stripes: 3, ..LocalLayout::light(&REGIONS, NODES) }
            .plan()
            .unwrap();
        let options = crate::support::own_cluster(dir.path());
        let local = LocalCluster::start(ClusterFile { secure, ..layout }, options).await.unwrap();
        let mut harness = Self { status: local.status().await, local, dir };
        for outcome in harness.call(&harness.all(), Duration::ZERO, Duration::from_secs(60)).await {
            assert_eq!(outcome.failure, None);
        }
        harness.status = harness.local.wait_for(is_settled).await.unwrap();
        harness
    }

    /// Has the merger's leader lead its region's sequencer too, so that more depends on it.
    pub(crate) async fn with_one_hub_leading_both(mut self) -> Self {
        let merger = self.merger_leader();
        let hand_over = AdminCommand::HandOverTo(merger.lane().unwrap());
        send_command(self.cluster(), self.leader_beside(merger), hand_over).await.unwrap();
        let leads_both = |now: &ClusterStatus| {
            is_settled(now) && [now.merger_leader(), now.leader_beside(merger)] == [Some(merger); 2]
        };
        self.status = self.local.wait_for(leads_both).await.unwrap();
        self
    }

    fn cluster(&self) -> &Cluster {
        self.local.cluster()
    }

    pub(crate) fn all(&self) -> Vec<Region> {
        self.cluster().regions().collect()
    }

    pub(crate) fn all_but(&self, sick: Region) -> Vec<Region> {
        self.cluster().regions().filter(|region| *region != sick).collect()
    }

    pub(crate) fn merger_leader(&self) -> Peer {
        self.status.merger_leader().unwrap()
    }

    pub(crate) fn leader_beside(&self, replica: Peer) -> Peer {
        self.status.leader_beside(replica).unwrap()
    }

    /// The other replicas of its group in its region.
    pub(crate) fn neighbours(&self, replica: Peer) -> [Peer; 2] {
        let group = |peer: Peer| (peer.region(), RoleName::from(peer));
        let others =
            self.cluster().peers().filter(|it| group(*it) == group(replica) && *it != replica);
        others.collect::<Vec<_>>().try_into().unwrap()
    }

    /// Of the node that runs it.
    pub(crate) fn name(&self, peer: Peer) -> &str {
        self.status.host_name(peer)
    }

    /// Each fault is `KIND TARGET [MS]`. No call to any gateway of the `served` regions may wait
    /// longer than the bound, and once that has passed none may be refused.
    pub(crate) async fn expect_progress(
        &self,
        faults: &[String],
        served: &[Region],
        round_trip_ms: u64,
    ) {
        let bound = Duration::from_millis(3_000 + 5 * round_trip_ms);
        let logged = self.logs_since(&[]);
        for fault in faults {
            let words: Vec<&str> = fault.split(' ').collect();
            let (kind, ms) =
                (words[0].parse().unwrap(), words.get(2).map(|ms| ms.parse().unwrap()));
            self.local.inject(&FaultSpec { kind, target: words[1].into(), ms }).await.unwrap();
        }
        let refused_in_time = async {
            tokio::time::sleep(bound).await;
            self.refusals(served).await
        };
        let calls = self.call(served, bound + LASTING, bound + LASTING);
        let (outcomes, refused_in_time) = join(calls, refused_in_time).await;
        let refused_late = self.refusals(served).await - refused_in_time;
        let longest = outcomes.iter().map(|outcome| outcome.latency).max().unwrap();
        println!("\n{}: recovered in {longest:.2?}, of {bound:?} allowed", faults.join(", "));

        let is_breach =
            |outcome: &&CallOutcome| outcome.latency > bound || outcome.failure.is_some();
        let breaches: Vec<&CallOutcome> = outcomes.iter().filter(is_breach).collect();
        let sample = breaches.iter().step_by(breaches.len() / 20 + 1);
        for CallOutcome { what, sent, latency, failure } in sample {
            println!("  {what} at {sent:.1?} waited {latency:.1?}: {failure:?}");
        }
        let status = self.local.status().await;
        assert!(
            breaches.is_empty() && refused_late == 0,
            "{} of {} calls failed or were late, and {refused_late} were refused late\n{:#?}\n{}",
            breaches.len(),
            outcomes.len(),
            status.problems(),
            self.logs_since(&logged).join("\n"),
        );
        assert_eq!(self.local.crashes(), [] as [String; 0]);
        for region in served {
            let alarm = format!("decided in {}", self.cluster().region_name(*region));
            let findings = diagnose(self.cluster(), status.symptoms());
            assert!(!findings.iter().any(|it| it.headline.ends_with(&alarm)), "{findings:#?}");
        }
    }

    /// By the gateways of these regions, since they started.
    async fn refusals(&self, regions: &[Region]) -> u64 {
        let (cluster, mut status) = (self.cluster(), self.status.clone());
        let gateways = regions.iter().flat_map(|region| cluster.gateways(*region));
        let nodes: Vec<usize> = gateways.filter_map(|gateway| cluster.host(gateway)).collect();
        status.refresh(&nodes, cluster.credentials()).await;
        let tallies =
            nodes.iter().map(|node| status.nodes[*node].clone().unwrap().tallies.unwrap());
        tallies.map(|tallies| tallies.refusals).sum()
    }

    /// What the nodes have logged besides these lines, which are sorted too.
    fn logs_since(&self, before: &[String]) -> Vec<String> {
        let mut lines = Vec::new();
        for NodeConfig { name, .. } in self.cluster().nodes() {
            let log = std::fs::read_to_string(self.dir.path().join(format!("{name}.log"))).unwrap();
            lines.extend(log.lines().map(|line| format!("{line} node={name}")));
        }
        lines.retain(|line| before.binary_search(line).is_err());
        lines.sort();
        lines
    }

    /// At every gateway of these regions, for as long as `span`: both kinds of write to each
    /// stripe, and a transaction that needs each stripe's screen and a key-value store.
    async fn call(
        &self,
        regions: &[Region],
        span: Duration,
        timeout: Duration,
    ) -> Vec<CallOutcome> {
        let (cluster, began, position) = (self.cluster(), Instant::now(), self.status.head());
        let gateways = regions.iter().flat_map(|region| cluster.gateways(*region));
        let mut calls = Vec::new();
        for node in gateways.map(|gateway| &cluster.nodes()[cluster.host(gateway).unwrap()]) {
            let mut config = Config::new([&node.api]).timeout(timeout);
            if let Some(credentials) = cluster.credentials() {
                config = config.credentials(credentials);
            }
            for due in (0..).map(|round| INTERVAL * round).take_while(|due| *due <= span) {
                // A new one, since a client's ids may be forgotten once it has sent 64 later ones.
                let client = Client::new(config.clone());
                for (what, call) in round_of_calls(cluster, position) {
                    let what = format!("{what} at {}", node.name);
                    calls.push(settle(client.clone(), what, call, began, due));
                }
            }
        }
        join_all(calls).await
    }
}

/// The merger's leadership moves to the region in the middle, and must not escape a fault by doing so.
fn is_settled(status: &ClusterStatus) -> bool {
    status.is_healthy() && status.merger_leader().map(Peer::region) == Some(Region(1))
}

async fn settle(
    client: Client,
    what: String,
    call: Call,
    began: Instant,
    sent: Duration,
) -> CallOutcome {
    tokio::time::sleep_until((began + sent).into()).await;
    let failure = match client.call(call).await.map(|response| response.reply) {
        Ok(Reply::Write { .. } | Reply::Transact(Outcome::Committed { .. })) => None,
        other => Some(format!("{other:?}")),
    };
    CallOutcome { what, sent, latency: began.elapsed() - sent, failure }
}

/// On entities that no other call touches.
fn round_of_calls(cluster: &Cluster, position: Position) -> Vec<(String, Call)> {
    let fresh = |stripe| {
        let mut keys = rand::random_iter::<u64>().map(|number| format!("trial/{number}"));
        keys.find(|key| cluster.stripe_of(key) == stripe).unwrap()
    };
    let kinds = cluster.stripes().flat_map(|it| [(it, Ack::Global), (it, Ack::Regional)]);
    let writes = kinds.map(|(stripe, ack)| {
        let changes = [("n", Some(ValueRef::Integer(1)))].into_iter().collect();
        let write =
            Call::Write { idempotency_key: None, entity: fresh(stripe).into(), changes, ack };
        (format!("a write to stripe {stripe} ({ack:?})"), write)
    });
    let keys: Vec<String> = cluster.stripes().map(fresh).collect();
    let read = |key: &String| Read { entity: key.into(), attributes: Selection::All, position };
    let transaction = Transaction {
        reads: keys.iter().map(read).collect(),
        conditions: keys.iter().map(|key| when(key, "n").is_absent()).collect(),
        writes: vec![update(&keys[0]).set("n", 1).into()],
        ..Transaction::default()
    };
    let transact = Call::Transact { idempotency_key: None, transaction };
    writes.chain([("a transaction".to_owned(), transact)]).collect()
}
