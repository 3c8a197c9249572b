//! The ways by which dispatchers that fail over reach the other regions' gateways.
//!
//! Those must be as slow as the links between the regions, and be cut with them. Between machines they
//! are so of themselves. In the benchmark's own cluster each goes through a relay.

use std::net::SocketAddr;

use anyhow::{Result, ensure};
use meridian_client::Config;
use meridian_model::{Cluster, Region};

use crate::local::{LocalCluster, WanRelay};

/// The default has no way out of any region.
#[derive(Default)]
pub(crate) struct WaysAbroad {
    /// For each region, the addresses of each other's gateways. The nearest region is first.
    addresses: Vec<Vec<Vec<String>>>,
    relays: Vec<WanRelay>,
}

impl WaysAbroad {
    pub(crate) fn open(cluster: &Cluster, local: Option<&LocalCluster>) -> Result<Self> {
        let mut ways = Self::default();
        for home in cluster.regions() {
            let mut others = Vec::from_iter(cluster.regions().filter(|other| *other != home));
            others.sort_by_key(|other| other.0.abs_diff(home.0));
            let lists = others.into_iter().map(|other| {
                let gateways = cluster.gateways_for(other, true).into_iter();
                let nodes = gateways.filter_map(|gateway| cluster.host(gateway));
                nodes.map(|node| ways.address(cluster, local, home, node)).collect()
            });
            let lists = lists.collect::<Result<_>>()?;
            ways.addresses.push(lists);
        }
        Ok(ways)
    }

    fn address(
        &mut self,
        cluster: &Cluster,
        local: Option<&LocalCluster>,
        home: Region,
        node: usize,
    ) -> Result<String> {
        if let Some(local) = local {
            let relay = local.relay_for_clients(home, node)?;
            let address = relay.address.to_string();
            self.relays.push(relay);
            return Ok(address);
        }
        let address = &cluster.nodes()[node].api;
        ensure!(
            !address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback()),
            "transactions.fail_over cannot be used with a --cluster on this machine, since nothing \
             would delay or cut the way to {address}"
        );
        Ok(address.clone())
    }

    /// Adds the other regions to the configuration of a client in `home`.
    pub(crate) fn add_to(&self, config: Config, home: Region) -> Config {
        let others = self.addresses.get(usize::from(home.0)).into_iter().flatten();
        others.fold(config, Config::or_region)
    }
}
