//! Asks the cluster how it is, in rounds, for as long as anybody is reading.
//!
//! There is one round a second at most, and every reader gets the same one. A round asks the hubs,
//! which know each region's health, position and backlog, and a fixed number of the other nodes in
//! turn. It runs on a thread of its own that gives way to the roles.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use meridian_model::cluster::RoleName;
use meridian_model::{Cluster, Token};
use tokio::sync::{mpsc, watch};

use super::ConsoleNode;
use super::overview::Overview;
use super::readings::Readings;
use crate::ClusterStatus;

const ROUND: Duration = Duration::from_secs(1);
/// Gateways have a turn of their own, since rates take two readings of each.
const GATEWAYS_PER_ROUND: usize = 16;
const OTHERS_PER_ROUND: usize = 32;
/// What was seen before so long a pause is not shown after it.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);
const READER_TIMEOUT: Duration = Duration::from_secs(6);

/// An overview as JSON, or why there is none.
type OverviewResult = Result<Bytes, String>;

pub(crate) struct Poller {
    pub(crate) console_node: Arc<ConsoleNode>,
    /// Holds one wish for a round, with the token to make it with. The first starts the thread.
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
        let mut news = self.latest.subscribe();
        let _ = self.requests.get_or_init(|| self.start()).try_send(token);
        match tokio::time::timeout(READER_TIMEOUT, news.changed()).await {
            Ok(_) => news.borrow().clone(),
            Err(_) => Err("this node is too busy to survey the cluster".into()),
        }
    }

    /// If the machine has no thread to give, readers time out and the node goes on.
    fn start(&self) -> mpsc::Sender<Option<Token>> {
        let (wish, wishes) = mpsc::channel(1);
        let rounds = poll_while_read(Arc::clone(&self.console_node), wishes, self.latest.clone());
        let _ = std::thread::Builder::new().name("console".into()).spawn(move || {
            meridian_server::lower_priority();
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.map(|runtime| runtime.block_on(rounds))
        });
        wish
    }
}

async fn poll_while_read(
    console_node: Arc<ConsoleNode>,
    mut wishes: mpsc::Receiver<Option<Token>>,
    news: watch::Sender<OverviewResult>,
) {
    let (mut watch, mut last) = (PollState::new(&console_node.cluster), Instant::now());
    while let Some(token) = wishes.recv().await {
        if last.elapsed() > FORGOTTEN_AFTER {
            watch = PollState::new(&console_node.cluster);
        }
        last = Instant::now();
        let overview = watch.round(&console_node, token).await;
        drop(news.send_replace(overview.map_err(|error| format!("{error:#}"))));
        tokio::time::sleep_until((last + ROUND).into()).await;
    }
}

/// What has been seen since somebody began to read.
struct PollState {
    survey: ClusterStatus,
    readings: Readings,
    poll_groups: [PollGroup; 3],
}

impl PollState {
    fn new(cluster: &Arc<Cluster>) -> Self {
        let mut poll_groups =
            [usize::MAX, GATEWAYS_PER_ROUND, OTHERS_PER_ROUND].map(PollGroup::new);
        for (index, node) in cluster.nodes().iter().enumerate() {
            let runs = [RoleName::Hub, RoleName::Gateway].map(|role| node.roles.contains(&role));
            poll_groups[runs.into_iter().take_while(|runs| !runs).count()].nodes.push(index);
        }
        let readings = Readings::new(cluster.nodes().len());
        Self { survey: ClusterStatus::unasked(cluster), readings, poll_groups }
    }

    async fn round(&mut self, console_node: &ConsoleNode, token: Option<Token>) -> Result<Bytes> {
        let credentials = console_node.credentials(token)?;
        let asked: Vec<usize> =
            self.poll_groups.iter_mut().flat_map(PollGroup::next_nodes).collect();
        let faults = async { console_node.demo.as_ref()?.faults(credentials.as_ref()).await.ok() };
        // Nodes answer at once, but a round may then wait for one that is silent.
        let now = Instant::now();
        let (faults, ()) = tokio::join!(faults, self.survey.renew(&asked, credentials.as_ref()));
        self.readings.note(now, &mut self.survey, &asked);
        let sweep = self.poll_groups.iter().map(PollGroup::rounds).max().unwrap_or(1);
        let overview = Overview::new(console_node, &self.survey, &self.readings, faults, sweep);
        Ok(serde_json::to_vec(&overview)?.into())
    }
}

/// Nodes that take turns to be asked.
struct PollGroup {
    nodes: Vec<usize>,
    per_round: usize,
}

impl PollGroup {
    fn new(per_round: usize) -> Self {
        Self { nodes: Vec::new(), per_round }
    }

    fn next_nodes(&mut self) -> Vec<usize> {
        let turn = self.nodes[..self.per_round.min(self.nodes.len())].to_vec();
        self.nodes.rotate_left(turn.len());
        turn
    }

    /// Until all have been asked.
    fn rounds(&self) -> usize {
        self.nodes.len().div_ceil(self.per_round)
    }
}
