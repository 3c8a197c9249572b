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

use super::Vantage;
use super::overview::Overview;
use super::readings::Readings;
use crate::Survey;

const ROUND: Duration = Duration::from_secs(1);
/// Gateways have a turn of their own, since rates take two readings of each.
const GATEWAYS_PER_ROUND: usize = 16;
const OTHERS_PER_ROUND: usize = 32;
/// What was seen before so long a pause is not shown after it.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);
const READER_PATIENCE: Duration = Duration::from_secs(6);

/// An overview as JSON, or why there is none.
type News = Result<Bytes, String>;

pub(crate) struct Lookout {
    pub(crate) vantage: Arc<Vantage>,
    /// Holds one wish for a round, with the token to make it with. The first starts the thread.
    wishes: OnceLock<mpsc::Sender<Option<Token>>>,
    news: watch::Sender<News>,
}

impl Lookout {
    pub(crate) fn new(vantage: Vantage) -> Self {
        let news = watch::Sender::new(Ok(Bytes::new()));
        Self { vantage: Arc::new(vantage), wishes: OnceLock::new(), news }
    }

    /// Waits for the end of a round.
    pub(crate) async fn next(&self, token: Option<Token>) -> News {
        let mut news = self.news.subscribe();
        let _ = self.wishes.get_or_init(|| self.start()).try_send(token);
        match tokio::time::timeout(READER_PATIENCE, news.changed()).await {
            Ok(_) => news.borrow().clone(),
            Err(_) => Err("this node is too busy to survey the cluster".into()),
        }
    }

    /// If the machine has no thread to give, readers time out and the node goes on.
    fn start(&self) -> mpsc::Sender<Option<Token>> {
        let (wish, wishes) = mpsc::channel(1);
        let rounds = keep_watch(Arc::clone(&self.vantage), wishes, self.news.clone());
        let _ = std::thread::Builder::new().name("console".into()).spawn(move || {
            meridian_server::give_way();
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.map(|runtime| runtime.block_on(rounds))
        });
        wish
    }
}

async fn keep_watch(
    vantage: Arc<Vantage>,
    mut wishes: mpsc::Receiver<Option<Token>>,
    news: watch::Sender<News>,
) {
    let (mut watch, mut last) = (Watch::new(&vantage.cluster), Instant::now());
    while let Some(token) = wishes.recv().await {
        if last.elapsed() > FORGOTTEN_AFTER {
            watch = Watch::new(&vantage.cluster);
        }
        last = Instant::now();
        let overview = watch.round(&vantage, token).await;
        drop(news.send_replace(overview.map_err(|error| format!("{error:#}"))));
        tokio::time::sleep_until((last + ROUND).into()).await;
    }
}

/// What has been seen since somebody began to read.
struct Watch {
    survey: Survey,
    readings: Readings,
    rotas: [Rota; 3],
}

impl Watch {
    fn new(cluster: &Arc<Cluster>) -> Self {
        let mut rotas = [usize::MAX, GATEWAYS_PER_ROUND, OTHERS_PER_ROUND].map(Rota::new);
        for (index, node) in cluster.nodes().iter().enumerate() {
            let runs = [RoleName::Hub, RoleName::Gateway].map(|role| node.roles.contains(&role));
            rotas[runs.into_iter().take_while(|runs| !runs).count()].nodes.push(index);
        }
        let readings = Readings::new(cluster.nodes().len());
        Self { survey: Survey::unasked(cluster), readings, rotas }
    }

    async fn round(&mut self, vantage: &Vantage, token: Option<Token>) -> Result<Bytes> {
        let credentials = vantage.credentials(token)?;
        let asked: Vec<usize> = self.rotas.iter_mut().flat_map(Rota::take_turn).collect();
        let faults = async { vantage.demo.as_ref()?.faults(credentials.as_ref()).await.ok() };
        // Nodes answer at once, but a round may then wait for one that is silent.
        let now = Instant::now();
        let (faults, ()) = tokio::join!(faults, self.survey.renew(&asked, credentials.as_ref()));
        self.readings.note(now, &mut self.survey, &asked);
        let sweep = self.rotas.iter().map(Rota::rounds).max().unwrap_or(1);
        let overview = Overview::new(vantage, &self.survey, &self.readings, faults, sweep);
        Ok(serde_json::to_vec(&overview)?.into())
    }
}

/// Nodes that take turns to be asked.
struct Rota {
    nodes: Vec<usize>,
    per_round: usize,
}

impl Rota {
    fn new(per_round: usize) -> Self {
        Self { nodes: Vec::new(), per_round }
    }

    fn take_turn(&mut self) -> Vec<usize> {
        let turn = self.nodes[..self.per_round.min(self.nodes.len())].to_vec();
        self.nodes.rotate_left(turn.len());
        turn
    }

    /// Until all have been asked.
    fn rounds(&self) -> usize {
        self.nodes.len().div_ceil(self.per_round)
    }
}
