//! What stands in for one node's machine: its process, its ports, and the relay in front of them.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use meridian_model::cluster::NodeConfig;

use super::LocalOptions;
use super::port::Port;
use super::process::NodeProcess;
use super::relay::{RelayRoute, RelayRoutes, WanRelay};
use crate::lock;

/// One for clients, one for other nodes, and one for its relay.
const PORTS_OF_A_NODE: usize = 3;

pub(super) struct Machine {
    pub(super) process: Arc<Mutex<NodeProcess>>,
    pub(super) relay: WanRelay,
    pub(super) name: String,
    region: String,
    _ports: [Port; 2],
}

impl Machine {
    /// Fills in the node's addresses, keeping any that are free. `number` counts the nodes before it.
    pub(super) fn reserve(
        node: &mut NodeConfig,
        number: usize,
        regions: &[String],
        options: &LocalOptions,
    ) -> Result<Self> {
        let reserve = |had: &str, nth: usize| match options.first_address {
            Some(first) if had.parse::<SocketAddr>().is_err() => {
                let port = usize::from(first.port()) + PORTS_OF_A_NODE * number + nth;
                Port::reserve(&format!("{}:{port}", first.ip()))
            }
            _ => Port::reserve(had),
        };
        let (api, peer) = (reserve(&node.api, 0)?, reserve(&node.peer, 1)?);
        let via = reserve(node.via.values().next().map_or("", String::as_str), 2)?;
        let relay = WanRelay::start(via.address, peer.address, RelayRoutes::new())?;
        (node.api, node.peer) = (api.address.to_string(), peer.address.to_string());
        let relayed =
            regions.iter().filter(|it| options.relay_within_regions || **it != node.region);
        node.via = relayed.map(|from| (from.clone(), relay.address.to_string())).collect();
        let process = NodeProcess::new(&options.binary, &options.cluster_file(), &node.name);
        let (process, region) = (Arc::new(process.into()), node.region.clone());
        Ok(Self { process, relay, name: node.name.clone(), region, _ports: [api, peer] })
    }

    /// Lets a node dial this one through its relay.
    pub(super) fn admit(
        &self,
        dialler: &Self,
        regions: &[String],
        options: &LocalOptions,
    ) -> Result<()> {
        let (a, b) = (&dialler.region, &self.region);
        let pairs = (regions.iter().enumerate())
            .flat_map(|(at, first)| regions[at + 1..].iter().map(move |second| [first, second]));
        let mut trips = pairs.zip(&options.round_trips);
        let trip = match a == b {
            true if options.relay_within_regions => Duration::ZERO,
            true => return Ok(()),
            false => {
                let found = trips.find(|(pair, _)| pair.contains(&a) && pair.contains(&b));
                *found.with_context(|| format!("no round trip is given for {a}-{b}"))?.1
            }
        };
        lock(&self.relay.routes).entry(dialler.name.clone()).or_insert(RelayRoute::new(trip));
        Ok(())
    }
}
