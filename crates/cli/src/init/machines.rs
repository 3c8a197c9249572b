//! The machines that `init` is told of.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv6Addr;

use anyhow::{Context, Result, ensure};
use meridian_model::cluster::NodeConfig;
use meridian_planner::MachineSize;

const PORT: u16 = 7400;
/// Assumed for placing roles; the node itself then uses all that it finds.
const UNSTATED_CORES: u16 = 4;

#[derive(clap::Args)]
pub(super) struct MachineArgs {
    /// A region's machines, each `HOST[:PORT][/CORES[/DISK_GB]][@ZONE]`. Clients use PORT (7400), and
    /// nodes the next. A region may be named again, so a shell can expand east=e{1..40}/1. An IPv6
    /// address goes in brackets
    #[arg(value_name = "REGION=MACHINE,...", value_parser = region)]
    #[arg(required_unless_present_any = ["found", "size"])]
    regions: Vec<(String, Vec<ListedMachine>)>,
    /// The cores of each machine that does not state its own. Each core is to have 4 GiB of memory
    #[arg(long)]
    cores: Option<u16>,
    /// The data disk of each machine that does not state its own
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    disk_gb: u32,
    /// Name each node after its host, and not REGION-NUMBER
    #[arg(long)]
    name_by_host: bool,
}

#[derive(Clone)]
pub(crate) struct ListedMachine {
    host: String,
    port: u16,
    cores: Option<u16>,
    pub(crate) disk_gb: Option<u32>,
    zone: Option<String>,
}

impl ListedMachine {
    /// With no roles.
    pub(crate) fn node(&self, name: String, region: &str) -> NodeConfig {
        let [api, peer] = [self.port, self.port + 1].map(|port| format!("{}:{port}", self.host));
        let (region, zone, cores) = (region.to_owned(), self.zone.clone(), self.cores);
        NodeConfig { name, region, zone, peer, api, cores, ..NodeConfig::default() }
    }
}

impl MachineArgs {
    /// The listed machines, as nodes with no roles yet.
    pub(super) fn nodes(&self) -> Result<Vec<(NodeConfig, MachineSize)>> {
        let (mut nodes, mut counts, mut addresses) = (Vec::new(), BTreeMap::new(), BTreeSet::new());
        for (region, machine @ ListedMachine { host, cores, disk_gb, .. }) in self.machines() {
            let number = counts.entry(region).and_modify(|count| *count += 1).or_insert(1);
            let name = if self.name_by_host { host.clone() } else { format!("{region}-{number}") };
            let node = NodeConfig { cores: cores.or(self.cores), ..machine.node(name, region) };
            let is_free = addresses.insert(node.api.clone()) && addresses.insert(node.peer.clone());
            ensure!(is_free, "two nodes would share a port on {host}; each needs two in a row");
            let disk_gb = disk_gb.unwrap_or(self.disk_gb);
            let size = MachineSize { cores: node.cores.unwrap_or(UNSTATED_CORES), disk_gb };
            nodes.push((node, size));
        }
        Ok(nodes)
    }

    /// The size of a machine that does not state its own.
    pub(super) fn usual_size(&self) -> MachineSize {
        MachineSize { cores: self.cores.unwrap_or(UNSTATED_CORES), disk_gb: self.disk_gb }
    }

    pub(super) fn share_a_host(&self) -> bool {
        let mut hosts = BTreeSet::new();
        !self.machines().all(|(_, machine)| hosts.insert(&machine.host))
    }

    fn machines(&self) -> impl Iterator<Item = (&String, &ListedMachine)> {
        self.regions.iter().flat_map(|(region, all)| all.iter().map(move |it| (region, it)))
    }
}

pub(crate) fn region(text: &str) -> Result<(String, Vec<ListedMachine>)> {
    let (name, machines) = text.split_once('=').context("write it as REGION=HOST,HOST,HOST")?;
    ensure!(!name.is_empty() && name.chars().all(is_plain), "name a region in letters and digits");
    let machines = machines.split(',').map(str::trim).map(listed_machine);
    Ok((name.to_owned(), machines.collect::<Result<_>>()?))
}

pub(crate) fn listed_machine(text: &str) -> Result<ListedMachine> {
    // Its last group could as well be a port.
    let is_bare = !text.starts_with('[') && text.matches(':').count() > 1;
    ensure!(!is_bare, "put the IPv6 address in {text:?} in brackets, as in [::1] or [::1]:7400");
    machine(text).with_context(|| format!("{text:?} is not HOST[:PORT][/CORES[/DISK_GB]][@ZONE]"))
}

fn machine(text: &str) -> Option<ListedMachine> {
    let (text, zone) = text.split_once('@').map_or((text, None), |(it, zone)| (it, Some(zone)));
    if zone.is_some_and(|zone| zone.is_empty() || !zone.chars().all(is_plain)) {
        return None;
    }
    let mut parts = text.splitn(3, '/');
    let address = parts.next()?;
    let port = address.rsplit_once(':').filter(|(_, port)| !port.ends_with(']'));
    let (host, port) = port.map_or((address, Ok(PORT)), |(host, port)| (host, port.parse()));
    Some(ListedMachine {
        host: is_host(host).then(|| host.to_owned())?,
        port: port.ok().filter(|port| (1..u16::MAX).contains(port))?,
        cores: parts.next().map(str::parse).transpose().ok()?,
        disk_gb: parts.next().map(str::parse).transpose().ok()?,
        zone: zone.map(str::to_owned),
    })
}

fn is_plain(c: char) -> bool {
    c.is_ascii_alphanumeric() || "-_".contains(c)
}

fn is_host(text: &str) -> bool {
    match text.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
        // A zone may follow the address.
        Some(inner) => inner.split('%').next().is_some_and(|it| it.parse::<Ipv6Addr>().is_ok()),
        None => {
            !text.is_empty() && !text.contains(|c: char| c.is_whitespace() || "[]:".contains(c))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ipv6_address_is_taken_only_in_brackets() {
        let (_, machines) = region("east=[::1], [fd00::2]:7500/8,e3").unwrap();
        let found = Vec::from_iter(machines.iter().map(|it| (it.host.as_str(), it.port)));
        assert_eq!(found, [("[::1]", PORT), ("[fd00::2]", 7500), ("e3", PORT)]);
        for wrong in ["::1", "fd00::2:7400", "fd00::a/4", "[::1", "[e1]", "[::1]7400", "e1 e2"] {
            assert!(region(&format!("east={wrong}")).is_err(), "{wrong}");
        }
    }
}
