//! Looks for the rows that a node has left in PostgreSQL. One that is down, or cannot reach its database,
//! is removed without deleting them.

use std::fmt;

use anyhow::Result;
use meridian_model::Cluster;
use meridian_model::cluster::{NodeConfig, RoleName};
use meridian_stores::postgres::PgShard;

use super::request::is_this_machines;

pub(crate) struct LeftRows<'a> {
    node: &'a str,
    url: &'a str,
    /// Otherwise the database could not be asked.
    pub(crate) were_seen: bool,
}

/// `None` if it is known to have left none, or another node has taken them over.
pub(crate) fn rows_left_by(cluster: &Cluster, removed: usize) -> Result<Option<LeftRows<'_>>> {
    let NodeConfig { name, postgres, peer, region, .. } = &cluster.nodes()[removed];
    let Some(url) = postgres else { return Ok(None) };
    let machine = |address: &str| address.rsplit_once(':').map(|(host, _)| host.to_owned());
    let is_heir = |role: RoleName, place: &PgShard, it: &NodeConfig| {
        (&it.postgres, &it.region) == (postgres, region)
            && it.roles.contains(&role)
            && (!place.is_on_loopback() || machine(&it.peer) == machine(peer))
    };
    for (role, place) in PgShard::not_placed_on(cluster, removed)? {
        if cluster.present_nodes().any(|it| is_heir(role, &place, &cluster.nodes()[it])) {
            continue;
        }
        let can_ask = !place.is_on_loopback() || is_this_machines(peer);
        let were_seen = match can_ask.then(|| place.leftover()) {
            Some(Ok(None)) => continue,
            Some(Ok(Some(_))) => true,
            Some(Err(_)) | None => false,
        };
        return Ok(Some(LeftRows { node: name, url, were_seen }));
    }
    Ok(None)
}

impl fmt::Display for LeftRows<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { node, url, were_seen } = self;
        if *were_seen {
            write!(f, "{node} has left rows in {url}. ")?;
        } else {
            write!(
                f,
                "this command cannot check {url}, where {node} has left rows if it was down or its \
                 log says so. "
            )?;
        }
        f.write_str("No retention applies to them, so drop that schema unless you need it.")
    }
}
