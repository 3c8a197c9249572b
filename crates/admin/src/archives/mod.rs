//! What a backup and a restore share: the stores' statuses, and work on a few shards at a time.

mod latest;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
pub(crate) use latest::{first_lost, has_writes_after, latest};
use meridian_model::{Cluster, Peer, RestoredHistory, Shard, StoreKind};
use meridian_protocol::status::{GatewayStatus, Status, StoreStatus};

use crate::ClusterStatus;
use crate::http::HttpEndpoint;

/// Each holds a few objects in memory.
const SHARDS_AT_ONCE: usize = 3;

/// Does `work` for each of these shards of the archive, and stops at the first error.
pub(crate) async fn for_shards<T>(
    shards: impl IntoIterator<Item = Shard>,
    work: impl AsyncFn(Shard) -> Result<T>,
) -> Result<Vec<T>> {
    let named = async |shard| work(shard).await.with_context(|| format!("archive/{shard}"));
    stream::iter(shards).map(&named).buffer_unordered(SHARDS_AT_ONCE).try_collect().await
}

/// The copies of a shard of the archive, in every region.
pub(crate) fn copies_of(cluster: &Cluster, shard: Shard) -> impl Iterator<Item = Peer> {
    cluster.regions().flat_map(move |region| cluster.copies(region, StoreKind::Archive, shard))
}

/// The node that runs a role.
pub(crate) fn host_of(cluster: &Cluster, peer: Peer) -> Result<HttpEndpoint<'_>> {
    let host = cluster.host(peer).with_context(|| format!("the cluster file lacks {peer}"))?;
    Ok(HttpEndpoint::of(cluster, &cluster.nodes()[host]))
}

impl ClusterStatus {
    /// The copies of a shard that answered.
    pub(crate) fn copies(
        &self,
        of: StoreKind,
        number: Shard,
    ) -> impl Iterator<Item = (Peer, &StoreStatus)> {
        self.roles().filter_map(move |role| match role {
            (peer @ Peer::Store { kind, shard, .. }, Status::Store(store)) => {
                ((kind, shard) == (of, number)).then_some((peer, store))
            }
            _ => None,
        })
    }

    /// The history that the log began with, if any gateway has heard of a restore.
    pub fn restored_from(&self) -> Option<RestoredHistory> {
        self.roles().find_map(|(_, status)| match status {
            Status::Gateway(gateway) => gateway.restore.map(|restore| restore.history),
            _ => None,
        })
    }

    /// The gateway that has heard from the log most lately.
    pub fn newest_gateway(&self) -> Option<(Peer, &GatewayStatus)> {
        let gateways = self.roles().filter_map(|(peer, status)| match status {
            Status::Gateway(gateway) => Some((peer, gateway)),
            _ => None,
        });
        gateways.max_by_key(|(_, gateway)| (gateway.date, gateway.head))
    }
}
