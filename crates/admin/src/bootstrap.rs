//! Bootstraps the Raft groups of a new cluster: its stripes first, and its hubs last.
//!
//! Nothing is acked before the merger's first election. So until then a bootstrap that was
//! interrupted can be run again. By then every stripe has been bootstrapped, and a region whose hubs
//! were left out is one that can be rebuilt.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use meridian_model::{Cluster, Peer};
use meridian_protocol::status::Status;
use meridian_protocol::{AdminCommand, ReplicaState};

use crate::{ClusterStatus, POLL, send_command, wait_for};

const TIMEOUT: Duration = Duration::from_secs(30);

/// Bootstraps a cluster once its nodes are up, and waits until it is ready. Returns what is still wrong
/// with any copies in PostgreSQL.
pub async fn found(cluster: &Arc<Cluster>, timeout: Duration) -> Result<Vec<String>> {
    let is_up = |it: &ClusterStatus| outside_postgres(it, it.unreachable_nodes()).is_empty();
    bootstrap(&wait_for(cluster, timeout, is_up).await?).await?;
    until_ready(cluster, timeout).await
}

/// The part of [`found`] that follows the bootstrap.
pub async fn until_ready(cluster: &Arc<Cluster>, timeout: Duration) -> Result<Vec<String>> {
    let is_ready = |it: &ClusterStatus| outside_postgres(it, it.problems()).is_empty();
    Ok(wait_for(cluster, timeout, is_ready).await?.problems())
}

/// Leaves out the sentences about copies in PostgreSQL, which nothing waits for.
fn outside_postgres(polled: &ClusterStatus, mut problems: Vec<String>) -> Vec<String> {
    for copy in polled.cluster.peers().filter(|peer| polled.cluster.postgres(*peer).is_some()) {
        let subject = format!("{} ", polled.describe(copy));
        problems.retain(|problem| !problem.starts_with(&subject));
    }
    problems
}

/// Refuses unless every role outside PostgreSQL answers and the global log has not begun, since
/// bootstrapping beside a replica that holds data could fork the log.
pub async fn bootstrap(polled: &ClusterStatus) -> Result<()> {
    let absent = outside_postgres(polled, polled.unreachable_nodes()).join("; ");
    ensure!(absent.is_empty(), "every node must be up to bootstrap a cluster: {absent}");
    ensure!(
        !polled.has_history(),
        "this cluster is already bootstrapped; nothing was changed. If a region was left out, \
         `meridian status` says what to do"
    );
    // Each command names the boot that was seen here, so a replica that is wiped later ignores it.
    let commands = polled.roles().filter(|(_, status)| awaits_bootstrap(status)).filter_map(
        |(peer, status)| Some((peer, AdminCommand::Bootstrap(status.groups().next()?.boot))),
    );
    let (hubs, stripes) = commands.partition(|(peer, _)| matches!(peer, Peer::Hub { .. }));
    send_until_obeyed(polled, stripes).await?;
    send_until_obeyed(polled, hubs).await
}

/// An empty replica that has heard of an election joins its group by itself.
fn awaits_bootstrap(status: &Status) -> bool {
    status.groups().any(|group| group.replica_state == ReplicaState::Empty && !group.has_history())
}

async fn send_until_obeyed(
    polled: &ClusterStatus,
    mut commands: Vec<(Peer, AdminCommand)>,
) -> Result<()> {
    let (cluster, started) = (&polled.cluster, Instant::now());
    while let Some(&(waited_for, _)) = commands.first() {
        let sends = commands.iter().map(|(peer, command)| send_command(cluster, *peer, *command));
        let sent = join_all(sends).await;
        if started.elapsed() > TIMEOUT {
            let why = sent.into_iter().find_map(Result::err).map(|error| format!(" ({error:#})"));
            let (who, why) = (polled.describe(waited_for), why.unwrap_or_default());
            bail!("{who} has not been bootstrapped{why}; run this again to finish");
        }
        tokio::time::sleep(POLL).await;
        for (peer, status) in ClusterStatus::take(cluster).await.roles() {
            commands.retain(|(to, _)| *to != peer || awaits_bootstrap(status));
        }
    }
    Ok(())
}
