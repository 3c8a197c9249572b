//! `start --join`: fetches a new node's first configuration from a running one.

use anyhow::{Context as _, Result, ensure};
use meridian_admin::http::HttpEndpoint;
use meridian_admin::{fetch_configuration, follow_to};
use meridian_model::{Cluster, Credentials};

use crate::changes::{POLL, poll};
use crate::context::block_on;

/// Waits until the cluster has a node of this name, so `node add` may come before or after.
pub(crate) fn configuration(
    credentials: Option<Credentials>,
    address: &str,
    name: &str,
) -> Result<Cluster> {
    let address = address.split_once("://").map_or(address, |(_, rest)| rest).trim_end_matches('/');
    let seed = HttpEndpoint { address, credentials: credentials.as_ref() };
    block_on(async {
        await_listener(address).await?;
        let mut cluster = fetch_configuration(seed).await.with_context(|| {
            format!(
                "cannot join through {address}. Give a running node's port for clients; and for a \
                 secured cluster, --secrets and a token that may monitor"
            )
        })?;
        let has_node = |it: &Cluster| it.node_named(name).is_some();
        if !has_node(&cluster) {
            tracing::warn!("the cluster has no node named {name}; waiting for `meridian node add`");
        }
        while !has_node(&cluster) {
            tokio::time::sleep(POLL).await;
            // The seed may be cut off, or removed. Or it may be the only node in reach.
            let others = follow_to(&cluster, has_node).await;
            if has_node(&others) {
                return Ok(others);
            }
            let fetched = fetch_configuration(seed).await;
            if fetched.is_err() {
                // This fails if the token has lapsed meanwhile.
                poll(&others.clone().into(), |_| true).await?;
            }
            cluster = fetched.ok().filter(has_node).unwrap_or(others);
        }
        Ok(cluster)
    })
}

/// The seed may be starting too, as after a blackout.
async fn await_listener(address: &str) -> Result<()> {
    let has_port = address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    ensure!(has_port, "cannot join through {address}. Give a running node's HOST:PORT for clients");
    let mut said = None;
    while let Err(error) = meridian_api::dial::connect(address).await {
        if said.replace(error.kind()) != Some(error.kind()) {
            tracing::warn!(
                "waiting to join through {address}: {error}. If that node is gone, give --join another"
            );
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}
