//! Samples every node's status, at random moments throughout a run. All the load machines draw the
//! same moments, and each polls some of the nodes in the regions that it loads.
//!
//! Visibility, catching up, cores and memory are all worked out afterwards from these samples, in
//! the same way for a local cluster as for any other.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use meridian_admin::http::{AdminConnection, HttpEndpoint};
use meridian_model::{Cluster, EntryCounts, Peer, Position};
use meridian_protocol::status::Status;
use meridian_server::{COUNTERS_PATH, ConsoleCounters, NodeStatus, STATUS_PATH, Usage};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::team::Team;
use crate::local::nodes_of;
use crate::lock;

/// The gaps are random, so that samples cannot fall in step with a store's own rhythm.
const GAP: std::ops::Range<Duration> = Duration::from_millis(20)..Duration::from_millis(180);
/// With more nodes than this the gaps grow in proportion, so that the samples fit in memory.
const NODES: usize = 250;
/// One sample in this many also has the nodes' counters, which are far larger than the rest.
const COUNTED_EVERY: usize = 20;
const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub(crate) struct ClusterSample {
    /// When it was due, since the load began.
    pub at: Duration,
    /// In the order of the cluster file; `None` if the node did not answer.
    pub nodes: Vec<Option<NodeSample>>,
}

/// One machine's part of a sample: when it was due, and the nodes that answered.
pub(crate) type PartialSample = (Duration, Vec<(usize, NodeSample)>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeSample {
    /// When the answer came.
    pub at: Duration,
    pub usage: Usage,
    /// Every role answered, and is fit for its full duties.
    pub is_healthy: bool,
    /// Entries of its region's log that have no position yet, if it runs a hub.
    pub backlog: u64,
    pub positions: Vec<(Peer, Position)>,
    /// Of the global log, if it runs a hub.
    pub entries: EntryCounts,
    pub counters: Option<Box<ConsoleCounters>>,
}

impl ClusterSample {
    /// The furthest that any role has come.
    pub(crate) fn head(&self) -> Position {
        let positions = self.nodes.iter().flatten().flat_map(|node| &node.positions);
        positions.map(|(_, position)| *position).max().unwrap_or_default()
    }

    /// How many entries the furthest certifier has after this position.
    pub(crate) fn entries_after(&self, position: Position) -> u64 {
        self.nodes.iter().flatten().map(|node| node.entries.after(position)).max().unwrap_or(0)
    }
}

impl NodeSample {
    fn new(node: &NodeStatus, at: Duration) -> Self {
        let roles =
            || node.roles.iter().filter_map(|role| Some((role.peer, role.status.as_ref()?)));
        let backlog = |(_, status): (_, &Status)| match status {
            Status::Hub(hub) => hub.backlog,
            _ => 0,
        };
        let entries = |(_, status): (_, &Status)| match status {
            Status::Hub(hub) => Some(hub.entries.clone()),
            _ => None,
        };
        Self {
            at,
            usage: node.usage,
            is_healthy: roles().filter(|(_, role)| role.trouble().is_none()).count()
                == node.roles.len(),
            backlog: roles().map(backlog).sum(),
            entries: roles().find_map(entries).unwrap_or_default(),
            counters: node.tallies.clone().map(Box::new),
            positions: roles().map(|(peer, status)| (peer, status.position())).collect(),
        }
    }

    /// How far its slowest role has come.
    pub(crate) fn position(&self) -> Position {
        self.positions.iter().map(|(_, position)| *position).min().unwrap_or_default()
    }
}

/// The samples that every machine completed, in order.
pub(crate) fn join(machines: Vec<Vec<PartialSample>>, nodes: usize) -> Vec<ClusterSample> {
    let (count, mut samples) = (machines.len(), BTreeMap::new());
    for (at, answers) in machines.into_iter().flatten() {
        let (parts, nodes) = samples.entry(at).or_insert_with(|| (0, vec![None; nodes]));
        *parts += 1;
        answers.into_iter().for_each(|(node, sample)| nodes[node] = Some(sample));
    }
    let whole = samples.into_iter().filter(|(_, (parts, _))| *parts == count);
    whole.map(|(at, (_, nodes))| ClusterSample { at, nodes }).collect()
}

/// Takes samples until it is stopped or dropped.
pub(crate) struct Sampler {
    state: Arc<SamplerState>,
    task: JoinSet<()>,
}

/// This machine's nodes, and what it has seen of them.
struct SamplerState {
    cluster: Arc<Cluster>,
    /// Each with the connection that was last used for it.
    nodes: Vec<(usize, Mutex<AdminConnection>)>,
    began: Instant,
    samples: Mutex<Vec<PartialSample>>,
}

impl Sampler {
    pub(crate) fn start(cluster: &Arc<Cluster>, team: &Team, began: Instant) -> Self {
        let own = cluster.regions().flat_map(|region| {
            let there = nodes_of(cluster, region).into_iter().enumerate();
            there.filter(move |(nth, _)| team.has(region.index(), *nth))
        });
        let nodes = own.map(|(_, index)| (index, Mutex::default())).collect();
        let samples = Mutex::default();
        let state = Arc::new(SamplerState { cluster: Arc::clone(cluster), nodes, began, samples });
        let mut task = JoinSet::new();
        task.spawn(Arc::clone(&state).keep_sampling());
        Self { state, task }
    }

    /// Ends with one more sample, which is dated `at`.
    pub(crate) async fn stop(mut self, at: Duration) -> Vec<PartialSample> {
        self.task.shutdown().await;
        Arc::clone(&self.state).sample(at, STATUS_PATH).await;
        std::mem::take(&mut lock(&self.state.samples))
    }
}

impl SamplerState {
    /// Samples overlap, so that a paused node does not thin them out just when they matter.
    async fn keep_sampling(self: Arc<Self>) {
        let (mut rng, mut at) = (Pcg64Mcg::seed_from_u64(0), Duration::ZERO);
        let mut running = JoinSet::new();
        for nth in 0.. {
            tokio::time::sleep_until((self.began + at).into()).await;
            let path = if nth % COUNTED_EVERY == 0 { COUNTERS_PATH } else { STATUS_PATH };
            running.spawn(Arc::clone(&self).sample(at, path));
            while running.try_join_next().is_some() {}
            at += rng.random_range(GAP) * self.cluster.nodes().len().div_ceil(NODES) as u32;
        }
    }

    async fn sample(self: Arc<Self>, at: Duration, path: &'static str) {
        let ask = async |node: usize, kept: &Mutex<AdminConnection>| {
            let server = HttpEndpoint::of(&self.cluster, &self.cluster.nodes()[node]);
            let mut connection = std::mem::take(&mut *lock(kept));
            let status = connection.get(server, path, TIMEOUT).await;
            *lock(kept) = connection;
            Some((node, NodeSample::new(&status.ok()?, self.began.elapsed())))
        };
        let asks: Vec<_> = self.nodes.iter().map(|(node, kept)| ask(*node, kept)).collect();
        let answers = join_all(asks).await.into_iter().flatten().collect();
        lock(&self.samples).push((at, answers));
    }
}
