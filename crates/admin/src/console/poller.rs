//! Polls the cluster for the console, for as long as any page is open.
//!
//! There is at most one round a second, shared by all readers. A round polls every hub (they know
//! each region's health, position and backlog) and a fixed number of the other nodes, round robin.
//! It runs on its own low-priority thread.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use meridian_model::cluster::RoleName;
use meridian_model::{Cluster, Credentials, Token};
use tokio::sync::{mpsc, watch};

use super::ConsoleNode;
use super::overview::Overview;
use super::rates::RateTracker;
use crate::ClusterStatus;

const ROUND: Duration = Duration::from_secs(1);
/// Gateways rotate apart from the other nodes, since a rate needs two samples of each.
const GATEWAYS_PER_ROUND: usize = 16;
const OTHERS_PER_ROUND: usize = 32;
/// After this long with no reader, earlier samples are discarded.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);
const READER_TIMEOUT: Duration = Duration::from_secs(6);

/// An overview as JSON, or why there is none.
type OverviewResult = Result<Bytes, String>;

pub(crate) struct Poller {
    pub(crate) console_node: Arc<ConsoleNode>,
    /// Queues at most one request for a round, with the reader's token. The first starts the
    /// thread.
    requests: OnceLock<mpsc::Sender<Option<Token>>>,
    latest: watch::Sender<OverviewResult>,
}

impl Poller {
    pub(crate) fn new(console_node: ConsoleNode) -> Self {
        let latest = watch::Sender::new(Ok(Bytes::new()));
        Self { console_node: Arc::new(console_node), requests: OnceLock::new(), latest }
    }

    /// Waits for the end of a round.
    pub(crate) async fn next(&self, token: Option<Token>) -> OverviewResult {
        let mut latest = self.latest.subscribe();
        let _ = self.requests.get_or_init(|| self.start()).try_send(token);
        match tokio::time::timeout(READER_TIMEOUT, latest.changed()).await {
            Ok(_) => latest.borrow().clone(),
            Err(_) => Err("this node is too busy to poll the cluster".into()),
        }
    }

    /// If the thread cannot be spawned, readers time out and the node keeps running.
    fn start(&self) -> mpsc::Sender<Option<Token>> {
        let (request, requests) = mpsc::channel(1);
        let rounds = poll_while_read(Arc::clone(&self.console_node), requests, self.latest.clone());
        let _ = std::thread::Builder::new().name("console".into()).spawn(move || {
            meridian_server::lower_priority();
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.map(|runtime| runtime.block_on(rounds))
        });
        request
    }
}

async fn poll_while_read(
    console_node: Arc<ConsoleNode>,
    mut requests: mpsc::Receiver<Option<Token>>,
    latest: watch::Sender<OverviewResult>,
) {
    let (mut state, mut last) = (PollState::new(&console_node.cluster), Instant::now());
    while let Some(token) = requests.recv().await {
        if last.elapsed() > FORGOTTEN_AFTER {
            state = PollState::new(&state.status.cluster);
        }
        last = Instant::now();
        let overview = state.round(&console_node, token).await;
        drop(latest.send_replace(overview.map_err(|error| format!("{error:#}"))));
        tokio::time::sleep_until((last + ROUND).into()).await;
    }
}

/// What has been seen since somebody began to read.
struct PollState {
    status: ClusterStatus,
    rates: RateTracker,
    groups: [PollGroup; 3],
}

impl PollState {
    fn new(cluster: &Arc<Cluster>) -> Self {
        let rates = RateTracker::new(cluster.nodes().len());
        Self { status: ClusterStatus::unpolled(cluster), rates, groups: PollGroup::all(cluster) }
    }

    async fn round(&mut self, console_node: &ConsoleNode, token: Option<Token>) -> Result<Bytes> {
        let credentials = console_node.credentials(token)?;
        let faults = async { console_node.demo.as_ref()?.faults(credentials.as_ref()).await.ok() };
        let (faults, ()) = tokio::join!(faults, self.poll(credentials.as_ref()));
        // Judged by the configuration before, new roles would look like faults.
        if let Some(later) = self.status.later_configuration(credentials.as_ref()).await {
            self.rates.add_nodes(later.nodes().len());
            self.groups = PollGroup::all(&later);
            self.status.reconfigure(later);
        }
        let sweep = self.groups.iter().map(PollGroup::rounds).max().unwrap_or(1);
        let overview = Overview::new(console_node, &self.status, &self.rates, faults, sweep);
        Ok(serde_json::to_vec(&overview)?.into())
    }

    async fn poll(&mut self, credentials: Option<&Credentials>) {
        let asked: Vec<usize> = self.groups.iter_mut().flat_map(PollGroup::next_nodes).collect();
        // Time the samples now: most nodes answer at once, but the round may wait for a dead one.
        let now = Instant::now();
        self.status.refresh(&asked, credentials).await;
        self.rates.record(now, &mut self.status, &asked);
    }
}

/// Nodes that are polled round robin.
struct PollGroup {
    nodes: Vec<usize>,
    per_round: usize,
}

impl PollGroup {
    /// The nodes with a hub, the others with a gateway, and the rest.
    fn all(cluster: &Cluster) -> [Self; 3] {
        let mut groups = [usize::MAX, GATEWAYS_PER_ROUND, OTHERS_PER_ROUND].map(Self::new);
        for node in cluster.present_nodes() {
            let roles = &cluster.nodes()[node].roles;
            let runs = [RoleName::Hub, RoleName::Gateway].map(|role| roles.contains(&role));
            groups[runs.into_iter().take_while(|runs| !runs).count()].nodes.push(node);
        }
        groups
    }

    fn new(per_round: usize) -> Self {
        Self { nodes: Vec::new(), per_round }
    }

    fn next_nodes(&mut self) -> Vec<usize> {
        let batch = self.nodes[..self.per_round.min(self.nodes.len())].to_vec();
        self.nodes.rotate_left(batch.len());
        batch
    }

    /// How many rounds it takes to poll them all.
    fn rounds(&self) -> usize {
        self.nodes.len().div_ceil(self.per_round)
    }
}
