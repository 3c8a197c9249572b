//! Reads and amends a running cluster's configuration.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use meridian_model::cluster::{Amendment, Change, RoleName, Version};
use meridian_model::{Cluster, Region, Timeline};
use meridian_server::{AMENDMENT_PATH, CONFIGURATION_PATH, RECALL_PATH};
use meridian_steward::stranded_replica;
use tokio::time::{Instant, sleep, timeout_at};

use crate::http::{self, HttpEndpoint};
use crate::{ClusterStatus, POLL, quorum_read, wait_for};

pub(crate) const FETCH_TIMEOUT: Duration = Duration::from_secs(8);
/// How long a command that can do without the latest configuration waits for it.
const FOLLOW_TIMEOUT: Duration = Duration::from_secs(1);
/// Nodes without a hub are asked after this long. Once one has answered, the rest have as long again.
const HEAD_START: Duration = Duration::from_millis(50);
/// An amendment may be lost on its way, so it is sent again after this long.
const RESEND_AFTER: Duration = Duration::from_secs(2);
const AMEND_TIMEOUT: Duration = Duration::from_secs(30);
const UNSETTLED: &str = "the change has not committed in time, though it yet may; see `meridian \
    status`, and run this again";

/// The configuration that one node has, with the credentials that it was asked with.
pub async fn fetch_configuration(node: HttpEndpoint<'_>) -> Result<Cluster> {
    let cluster = Cluster::configured(http::get(node, CONFIGURATION_PATH, FETCH_TIMEOUT).await?)?;
    Ok(node.credentials.cloned().into_iter().fold(cluster, Cluster::with_credentials))
}

/// The same, from a node of the `known` cluster.
pub(crate) async fn configuration_at(known: &Cluster, address: &str) -> Result<Cluster> {
    let node = HttpEndpoint { address, credentials: known.credentials() };
    let found = fetch_configuration(node).await?;
    ensure!(found.config_hash() == known.config_hash(), "{address} is of another cluster");
    // Until the first change, each machine goes by its own copy of the cluster file.
    let is_unchanged = found.version().max(known.version()) == Version::default();
    Ok(if is_unchanged { known.clone() } else { known.updated_to(found) })
}

/// The cluster as the nearest nodes have it; or as it is `known`, if none says so soon. That will do to
/// find nodes by. Whatever shows, records or changes a setting must [confirm](crate::confirm) it.
pub async fn follow(known: &Cluster) -> Cluster {
    follow_to(known, |_| true).await
}

/// The same, but if no node answers, those that only its `first` configuration has are asked. A cluster
/// that is lost is founded again, or put back, on those.
pub async fn follow_or_find_again(known: &Cluster, first: &Cluster) -> Cluster {
    let is_asked = |api: &String| known.present_nodes().any(|it| known.nodes()[it].api == *api);
    let mut found = latest_answer(known, |_| true).await;
    if found.is_none() && !first.nodes().iter().all(|it| is_asked(&it.api)) {
        found = latest_answer(first, |_| true).await;
    }
    found.unwrap_or_else(|| known.clone())
}

/// As [`follow`], but distant nodes are waited for while no answer `is_awaited`.
pub async fn follow_to(known: &Cluster, is_awaited: impl Fn(&Cluster) -> bool) -> Cluster {
    latest_answer(known, is_awaited).await.unwrap_or_else(|| known.clone())
}

async fn latest_answer(known: &Cluster, is_awaited: impl Fn(&Cluster) -> bool) -> Option<Cluster> {
    let ask = async |node: usize| {
        let node = &known.nodes()[node];
        if !node.roles.contains(&RoleName::Hub) {
            sleep(HEAD_START).await;
        }
        configuration_at(known, &node.api).await
    };
    let mut asks = FuturesUnordered::new();
    known.present_nodes().for_each(|node| asks.push(ask(node)));
    let (mut deadline, mut found) = (Instant::now() + FOLLOW_TIMEOUT, Vec::new());
    while let Ok(Some(answer)) = timeout_at(deadline, asks.next()).await {
        if answer.as_ref().is_ok_and(&is_awaited) {
            deadline = deadline.min(Instant::now() + HEAD_START);
        }
        found.extend(answer);
    }
    found.into_iter().max_by_key(Cluster::version)
}

/// Commits the changes that `draft` gives, until it gives none for a [confirmed](crate::confirm)
/// configuration. It is called again with each new one, since another amendment may have come first.
pub async fn amend(
    known: &Cluster,
    mut draft: impl FnMut(&Cluster) -> Result<Vec<Change>>,
) -> Result<Cluster> {
    let (started, mut sent) = (Instant::now(), None);
    loop {
        let (cluster, address) = match quorum_read::read(known).await {
            Err(_) if sent.is_some() && started.elapsed() < AMEND_TIMEOUT => {
                sleep(POLL).await;
                continue;
            }
            found if sent.is_some() => found.context(UNSETTLED)?,
            found => found?,
        };
        let amendment = Amendment { expects: cluster.version(), changes: draft(&cluster)? };
        if amendment.changes.is_empty() {
            return Ok(cluster);
        }
        cluster.amend(&amendment, Timeline::default())?;
        ensure!(started.elapsed() < AMEND_TIMEOUT, UNSETTLED);
        let is_recent = |(version, at): (Version, Instant)| {
            version >= amendment.expects && at.elapsed() < RESEND_AFTER
        };
        if !sent.is_some_and(is_recent) {
            sent = Some((amendment.expects, Instant::now()));
            let node = HttpEndpoint { address: &address, credentials: known.credentials() };
            let body = Some(serde_json::to_vec(&amendment)?);
            if let Ok((400..=403, why)) =
                http::request(node, AMENDMENT_PATH, body, FETCH_TIMEOUT).await
            {
                bail!(http::refusal(&why));
            }
        }
        sleep(POLL).await;
    }
}

/// Recalls a [`stranded_replica`], if there is one and its old node answers. Returns the status after that.
pub async fn recall_stranded_replica(
    polled: ClusterStatus,
    region: Region,
) -> Result<ClusterStatus> {
    let cluster = &polled.cluster;
    let stranded = stranded_replica(cluster, &polled.roles().collect(), region)
        .and_then(|it| cluster.move_of(it));
    let Some(it) = stranded.filter(|it| polled.nodes[it.from].is_ok()) else { return Ok(polled) };
    let old_node = HttpEndpoint::of(cluster, &cluster.nodes()[it.from]);
    http::post::<()>(old_node, RECALL_PATH, &(cluster.version(), it.role), FETCH_TIMEOUT).await?;
    let is_back = |now: &ClusterStatus| {
        now.cluster.version() > cluster.version() && now.roles().any(|(peer, _)| peer == it.role)
    };
    wait_for(cluster, AMEND_TIMEOUT, is_back).await
}
