//! Asks every node of a cluster how it is, and founds a cluster that is new.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::{join_all, try_join_all};
use meridian_model::cluster::{Node, RoleName};
use meridian_model::{Cluster, Peer, Position};
use meridian_node::{Level, NodeStatus, ORDER_PATH, OrderRequest, STATUS_PATH};
use meridian_protocol::rebuild::looks_destroyed;
use meridian_protocol::status::{GroupStatus, Status};
use meridian_protocol::{Order, Standing};

use crate::http::{self, Server};

const PATIENCE: Duration = Duration::from_secs(1);
pub(crate) const POLL: Duration = Duration::from_millis(50);
/// A role this many folds behind the foremost judge is some seconds behind.
const LAGGING_FOLDS: u64 = 1_000;

/// What every node said at about one time.
#[derive(Clone, Debug)]
pub struct Survey {
    pub cluster: Arc<Cluster>,
    /// In the order of the cluster file: each node's answer, or why there was none.
    pub nodes: Vec<Result<NodeStatus, String>>,
}

impl Survey {
    pub async fn take(cluster: &Arc<Cluster>) -> Self {
        Self::take_of(cluster, |_| true).await
    }

    /// Asks only the nodes whose index is `wanted`, so as not to wait for one known to be paused.
    pub async fn take_of(cluster: &Arc<Cluster>, wanted: impl Fn(usize) -> bool) -> Self {
        let asks = cluster.nodes().iter().enumerate().map(|(index, node)| {
            let wanted = wanted(index);
            async move {
                if !wanted {
                    return Err("it was not asked".to_owned());
                }
                ask(cluster, node).await.map_err(|error| format!("{error:#}"))
            }
        });
        let asks: Vec<_> = asks.collect();
        Self { cluster: Arc::clone(cluster), nodes: join_all(asks).await }
    }

    /// Every role that answered.
    pub fn roles(&self) -> impl Iterator<Item = (Peer, &Status)> {
        let roles = self.nodes.iter().flatten().flat_map(|node| &node.roles);
        roles.filter_map(|role| Some((role.peer, role.status.as_ref()?)))
    }

    /// The furthest position that any judge has ruled on.
    pub fn head(&self) -> Position {
        self.roles().map(|(_, status)| status.position()).max().unwrap_or_default()
    }

    /// Whether this node answers, is well, and has every role at or past `position`.
    pub fn is_current(&self, node: usize, position: Position) -> bool {
        self.nodes[node].as_ref().is_ok_and(|node| {
            node.roles.iter().all(|role| {
                (role.status.as_ref()).is_some_and(|status| {
                    status.trouble().is_none() && status.position() >= position
                })
            })
        })
    }

    /// The leader of the group that `view` picks out of a role's status. Only a replica's claim
    /// for itself counts, and of two claims the one with the later term.
    pub fn leader(&self, view: impl Fn(Peer, &Status) -> Option<&GroupStatus>) -> Option<Peer> {
        let views = self.roles().filter_map(|(peer, status)| Some((peer, view(peer, status)?)));
        let claims = views.filter(|(peer, group)| group.leader == Some(*peer));
        claims.max_by_key(|(_, group)| group.term).map(|(peer, _)| peer)
    }

    pub fn merger_leader(&self) -> Option<Peer> {
        self.leader(|_, status| match status {
            Status::Hub(hub) => Some(&hub.merger),
            _ => None,
        })
    }

    /// The leader of the sequencer or the stripe that `replica` belongs to.
    pub fn leader_beside(&self, replica: Peer) -> Option<Peer> {
        let group = |peer: Peer| (peer.region(), RoleName::from(peer));
        self.leader(|peer, status| status.groups().next().filter(|_| group(peer) == group(replica)))
    }

    /// Whether any replica has ever been part of a group with a leader.
    pub fn has_history(&self) -> bool {
        self.roles().any(|(_, status)| {
            status.position() > Position::ZERO || status.groups().any(|group| group.last.0 > 0)
        })
    }

    /// Everything that is wrong, as sentences. A healthy cluster has none.
    pub fn problems(&self) -> Vec<String> {
        let mut problems = self.absentees();
        let mut groups = self.roles().flat_map(|(_, status)| status.groups());
        if problems.is_empty() && groups.all(|group| group.standing == Standing::Blank) {
            return vec!["the cluster has not been founded: run `meridian init --found`".into()];
        }
        let short = self.nodes.iter().flatten().filter(|node| node.disk.level > Level::Ample);
        let short = short.map(|NodeStatus { name, disk, .. }| {
            let (free, of) = (disk.free_bytes >> 20, disk.bytes >> 20);
            format!("{name} has a full disk: {free} of {of} MiB are free")
        });
        problems.splice(..0, self.destroyed_regions().into_iter().chain(short));
        for NodeStatus { name, secrets, .. } in self.nodes.iter().flatten() {
            if secrets.as_ref().is_some_and(|secrets| secrets.expires_soon) {
                problems.push(format!(
                    "{name}'s certificate expires soon: run `meridian secrets renew`"
                ));
            }
        }
        let marks = self.roles().filter_map(|(_, status)| status.mark());
        let newest = marks.map(|mark| mark.fold).max().unwrap_or_default();
        for (peer, status) in self.roles() {
            let lagging = status.mark().filter(|mark| newest - mark.fold > LAGGING_FOLDS);
            let lag = || lagging.map(|at| format!("is {} behind", self.head() - at.position));
            let trouble = status.trouble().map(str::to_owned).or_else(lag);
            problems.extend(trouble.map(|trouble| format!("{} {trouble}", self.describe(peer))));
        }
        problems
    }

    /// Whether every role answered.
    pub fn is_complete(&self) -> bool {
        self.absentees().is_empty()
    }

    pub fn is_healthy(&self) -> bool {
        self.problems().is_empty()
    }

    pub fn host_name(&self, peer: Peer) -> &str {
        self.cluster.host(peer).map_or("?", |host| &self.cluster.nodes()[host].name)
    }

    pub(crate) fn describe(&self, peer: Peer) -> String {
        format!("{} on {}", RoleName::from(peer), self.host_name(peer))
    }

    fn destroyed_regions(&self) -> Vec<String> {
        let (cluster, roll) = (&self.cluster, self.roles().collect());
        let destroyed = cluster.regions().filter(|region| looks_destroyed(cluster, &roll, *region));
        let advice = |name| {
            format!(
                "{name} looks destroyed: no hub there holds its log; run `meridian rebuild {name}`"
            )
        };
        destroyed.map(|region| advice(cluster.region_name(region))).collect()
    }

    fn absentees(&self) -> Vec<String> {
        let mut absent = Vec::new();
        for (node, answer) in self.cluster.nodes().iter().zip(&self.nodes) {
            match answer {
                Err(why) => absent.push(format!("{} does not answer: {why}", node.name)),
                Ok(answer) => absent.extend(
                    (answer.roles.iter().filter(|role| role.status.is_none()))
                        .map(|role| format!("{} is starting or stuck", self.describe(role.peer))),
                ),
            }
        }
        absent
    }

    pub(crate) fn give_up_after(&self, started: Instant, patience: Duration) -> Result<()> {
        ensure!(
            started.elapsed() < patience,
            "not ready after {patience:?}: {}",
            self.problems().join("; ")
        );
        Ok(())
    }
}

async fn ask(cluster: &Cluster, node: &Node) -> Result<NodeStatus> {
    let status: NodeStatus = http::get(Server::of(cluster, node), STATUS_PATH, PATIENCE).await?;
    ensure!(status.cluster == cluster.id(), "{} belongs to another cluster", node.api);
    ensure!(status.name == node.name, "{} is the node {}", node.api, status.name);
    Ok(status)
}

/// Hands `order` to a role.
pub async fn order(cluster: &Cluster, to: Peer, order: Order) -> Result<()> {
    let node = &cluster.nodes()[cluster.host(to).context("the cluster has no such role")?];
    let request = OrderRequest { cluster: cluster.id(), to, order };
    let sent = http::post(Server::of(cluster, node), ORDER_PATH, &request, PATIENCE * 5).await;
    sent.with_context(|| format!("{} did not take an order", node.name))
}

/// Founds every group. It refuses unless every role answers, and none has any history: founding
/// beside a replica that holds data could fork the log.
pub async fn found(survey: &Survey) -> Result<()> {
    let absent = survey.absentees();
    ensure!(absent.is_empty(), "every node must be up to found a cluster: {}", absent.join("; "));
    ensure!(!survey.has_history(), "this cluster was founded before; nothing was changed");
    let orders = survey.roles().filter_map(|(peer, status)| {
        Some(order(&survey.cluster, peer, Order::Found(status.groups().next()?.boot)))
    });
    try_join_all(orders.collect::<Vec<_>>()).await.map(drop)
}

/// Surveys the cluster until it is `done`; or fails, saying what is wrong with it.
pub async fn wait_for(
    cluster: &Arc<Cluster>,
    patience: Duration,
    done: impl Fn(&Survey) -> bool,
) -> Result<Survey> {
    let started = Instant::now();
    loop {
        let survey = Survey::take(cluster).await;
        if done(&survey) {
            return Ok(survey);
        }
        survey.give_up_after(started, patience)?;
        tokio::time::sleep(POLL).await;
    }
}
