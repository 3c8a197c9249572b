//! Asks the nodes how far their copies are clean of erased values.
//!
//! The configuration says only how far they should be. **The least clean copy counts, and a silent node is
//! clean through nothing.**

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use meridian_model::{Cluster, Edition, Position};
use meridian_server::purge::{REMAINS_PATH, Remains, RemainsRequest};
use serde::Serialize;

use crate::ClusterStatus;
use crate::http::{self, HttpEndpoint};

const POLL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// What is left from the cluster's last purge.
pub async fn remains(cluster: &Cluster) -> Remains {
    let through = cluster.purged_through();
    // A node of an earlier release cannot say.
    if through.is_zero() || cluster.editions().written < Edition::FOURTH {
        return Remains { clean_through: through, ..Remains::default() };
    }
    ask_every_node(cluster, REMAINS_PATH, &RemainsRequest { cluster: cluster.id(), through }).await
}

/// The same, but it waits so long for what the nodes are clearing out, such as the log of a new replica.
pub async fn lasting_remains(
    cluster: &Arc<Cluster>,
    patience: Duration,
    mut show: impl FnMut(Vec<String>),
) -> Remains {
    let began = Instant::now();
    loop {
        // This also keeps an idle log moving.
        let status = ClusterStatus::take(cluster).await;
        let left = remains(&status.cluster).await;
        let is_stuck = !left.obstacles.is_empty() || status.answers().any(|(_, it)| it.is_err());
        if left.passing.is_empty() || is_stuck || began.elapsed() >= patience {
            return left;
        }
        show(left.passing);
        tokio::time::sleep(POLL).await;
    }
}

/// Each phrase begins with its node's name.
pub(crate) async fn ask_every_node(
    cluster: &Cluster,
    path: &str,
    request: &impl Serialize,
) -> Remains {
    let ask = async |node: usize| {
        let node = &cluster.nodes()[node];
        let endpoint = HttpEndpoint::of(cluster, node);
        // Every node must answer in one round, however long the slowest takes to look.
        loop {
            let answer = http::post::<Remains>(endpoint, path, request, REQUEST_TIMEOUT).await;
            if !answer.as_ref().is_ok_and(|it| it.is_looking) {
                return (&node.name, answer);
            }
        }
    };
    let mut all = Remains { clean_through: Position(u64::MAX), ..Remains::default() };
    for (name, answer) in join_all(cluster.present_nodes().map(ask)).await {
        let silence =
            |error| Remains::pending(format!("has not said what it has left ({error:#})"));
        let Remains { passing, obstacles, clean_through, .. } = answer.unwrap_or_else(silence);
        all.passing.extend(passing.iter().map(|it| format!("{name} {it}")));
        all.obstacles.extend(obstacles.iter().map(|it| format!("{name} {it}")));
        all.clean_through = all.clean_through.min(clean_through);
    }
    all
}
