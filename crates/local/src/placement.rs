//! Decides how many of each role a load needs, and which machine runs which.
//!
//! Every region stores and applies the writes of all regions, so each is sized for the whole load.
//! No machine gets two replicas of one group, or two copies of one shard.

use anyhow::{Result, ensure};
use meridian_model::cluster::{ClusterFile, Node, RoleName, Shards};
use meridian_model::{Attributes, Cluster, ClusterId, Shard, StoreKind, Stripe};
use rand::RngExt;

// What one core does in a second. These are rough, from the benchmark's busiest threads: only their
// ratios decide a placement, and their size decides how finely a load is split.
const STRIPE_ATTRIBUTES: f64 = 1_600_000.0;
const KV_ATTRIBUTES: f64 = 900_000.0;
const KV_GETS: f64 = 50_000.0;
const INDEX_ATTRIBUTES: f64 = 800_000.0;
/// Lower than its writes alone would say, because one thread imports or digests a whole shard.
const ARCHIVE_ATTRIBUTES: f64 = 750_000.0;
const STREAM_ATTRIBUTES: f64 = 3_000_000.0;
const HUB_TRANSACTIONS: f64 = 40_000.0;
const GATEWAY_CALLS: f64 = 25_000.0;
const ATTRIBUTES_PER_WRITE: f64 = 6.0;

/// A role is mostly one thread, and needs room to catch up at several times its usual rate.
const BUSIEST_ROLE_CORES: f64 = 0.3;
/// What a role costs even when idle, so that a light load is spread out too.
const IDLE_ROLE_CORES: f64 = 0.01;

/// Rates for the whole cluster, each second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Load {
    pub attributes: f64,
    pub transactions: f64,
    pub gets: f64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Machine {
    pub name: String,
    pub region: String,
    pub peer: String,
    pub api: String,
    pub cores: u16,
}

pub fn new_cluster_id() -> ClusterId {
    ClusterId(rand::rng().random_range(1..1 << 53))
}

/// A layout with a node on each machine, and `copies` of each key-value shard in each region.
fn place(machines: &[Machine], load: Load, replicas: u8, copies: u8) -> Result<ClusterFile> {
    let mut regions: Vec<String> = Vec::new();
    for machine in machines {
        ensure!(machine.cores > 0, "{} has no cores", machine.name);
        if !regions.contains(&machine.region) {
            regions.push(machine.region.clone());
        }
    }
    let needs = Needs::of(load, regions.len());
    let stripes = parts(needs.stripes);
    let shards = |kind| parts(needs.store(kind)).next_multiple_of(stripes);
    let [kv, index, archive, stream] = StoreKind::ALL.map(shards);
    let mut file = ClusterFile {
        id: new_cluster_id(),
        regions,
        replicas,
        stripes,
        shards: Shards { kv, index, archive, stream },
        attributes: Attributes::freight(),
        nodes: Vec::new(),
        secure: false,
    };
    for region in file.regions.clone() {
        let here: Vec<&Machine> = machines.iter().filter(|m| m.region == region).collect();
        let least = replicas.max(copies);
        ensure!(
            here.len() >= least.into(),
            "{region} needs {least} machines, one for each replica"
        );
        let roles = needs.roles(&file, here.len(), copies);
        file.nodes.extend(deal(&here, roles));
    }
    Ok(Cluster::new(file)?.file().clone())
}

/// A layout for [`crate::LocalCluster`]: three nodes to a region, which share this machine's
/// `cores`. Few, large nodes are the cheapest, because roles on one node talk without a socket.
/// Under a light load a node plans on one core, and its roles share a thread as well.
pub fn place_locally(regions: &[&str], load: Load, cores: usize) -> Result<ClusterFile> {
    let share = (cores / (3 * regions.len().max(1))).clamp(1, u16::MAX.into()) as u16;
    let machine = |region: &str, number| Machine {
        name: format!("{region}-{number}"),
        region: region.to_owned(),
        peer: String::new(),
        api: String::new(),
        cores: share,
    };
    let machines = regions.iter().flat_map(|region| (1..=3).map(|number| machine(region, number)));
    let mut file = place(&machines.collect::<Vec<_>>(), load, 3, 1)?;
    let needed = parts(load.cores_per_region(&file, 1) / 3.0);
    file.nodes.iter_mut().for_each(|node| node.cores = Some(share.min(needed)));
    Ok(file)
}

impl Load {
    /// About how many cores each region keeps busy.
    pub fn cores_per_region(self, file: &ClusterFile, copies: u8) -> f64 {
        let roles = Needs::of(self, file.regions.len()).roles(file, file.replicas.into(), copies);
        roles.iter().map(|(_, cores)| cores).sum()
    }
}

/// The cores that one region needs for one replica or copy of everything.
struct Needs {
    load: Load,
    /// Reads of the key-value store; a transaction makes about three.
    gets: f64,
    stripes: f64,
    gateways: f64,
}

impl Needs {
    fn of(load: Load, regions: usize) -> Self {
        let regions = regions.max(1) as f64;
        let calls = load.attributes / ATTRIBUTES_PER_WRITE + 2.0 * load.transactions + load.gets;
        Self {
            load,
            gets: (load.gets + 3.0 * load.transactions) / regions,
            stripes: load.attributes / STRIPE_ATTRIBUTES,
            gateways: calls / regions / GATEWAY_CALLS,
        }
    }

    fn store(&self, kind: StoreKind) -> f64 {
        let attributes = self.load.attributes + 4.0 * self.load.transactions;
        match kind {
            StoreKind::Kv => attributes / KV_ATTRIBUTES + self.gets / KV_GETS,
            StoreKind::Index => attributes / INDEX_ATTRIBUTES,
            StoreKind::Archive => attributes / ARCHIVE_ATTRIBUTES,
            StoreKind::Stream => attributes / STREAM_ATTRIBUTES,
        }
    }

    /// Every role of one region with its cost, in the order in which they choose their machines.
    fn roles(&self, file: &ClusterFile, machines: usize, copies: u8) -> Vec<(RoleName, f64)> {
        let mut roles = Vec::new();
        let mut add = |role, count: usize, cores: f64| {
            roles.extend(std::iter::repeat_n((role, cores + IDLE_ROLE_CORES), count));
        };
        let replicas = file.replicas.into();
        add(RoleName::Hub, replicas, self.load.transactions / HUB_TRANSACTIONS);
        let gateways = ((2.0 * self.gateways).ceil() as usize).max(replicas).min(machines);
        add(RoleName::Gateway, gateways, self.gateways / gateways as f64);
        for stripe in (0..file.stripes).map(Stripe) {
            add(RoleName::Stripe(stripe), replicas, self.stripes / f64::from(file.stripes));
        }
        // With no other region to turn to, a lone copy would stop reads whenever its machine did.
        let least = if file.regions.len() == 1 { replicas.min(2) } else { 1 };
        for kind in StoreKind::ALL {
            let shards = file.shards.of(kind);
            let copies = usize::from(if kind == StoreKind::Kv { copies } else { 1 }).max(least);
            for shard in (0..shards).map(Shard) {
                add(RoleName::Store(kind, shard), copies, self.store(kind) / f64::from(shards));
            }
        }
        roles
    }
}

fn parts(cores: f64) -> u16 {
    (cores / BUSIEST_ROLE_CORES).ceil().clamp(1.0, 256.0) as u16
}

/// Gives each role in turn to the machine that would then be the least busy.
fn deal(machines: &[&Machine], roles: Vec<(RoleName, f64)>) -> Vec<Node> {
    let mut hands = vec![(0.0, Vec::new()); machines.len()];
    for (role, cores) in roles {
        let after = |at: &usize| (hands[*at].0 + cores) / f64::from(machines[*at].cores);
        let free = (0..machines.len()).filter(|at| !hands[*at].1.contains(&role));
        let at = free.min_by(|a, b| after(a).total_cmp(&after(b))).expect("machines were counted");
        hands[at].0 += cores;
        hands[at].1.push(role);
    }
    let nodes = machines.iter().zip(hands).map(|(machine, (_, roles))| Node {
        name: machine.name.clone(),
        region: machine.region.clone(),
        peer: machine.peer.clone(),
        api: machine.api.clone(),
        cores: Some(machine.cores),
        roles,
        ..Node::default()
    });
    nodes.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEAK: Load = Load { attributes: 1.5e6, transactions: 4e4, gets: 1e5 };

    fn machines(each: usize) -> Vec<Machine> {
        let machine = |n: usize| Machine {
            name: format!("m{n}"),
            region: format!("r{}", n % 3),
            peer: String::new(),
            api: String::new(),
            cores: if n < 9 { 4 } else { 1 },
        };
        (0..3 * each).map(machine).collect()
    }

    #[test]
    fn peak_uses_every_machine_and_puts_hubs_on_the_largest() {
        let file = place(&machines(40), PEAK, 3, 2).unwrap();
        assert!(file.stripes > 1);
        for node in &file.nodes {
            assert!(!node.roles.is_empty(), "{} is idle", node.name);
            assert_eq!(node.roles.contains(&RoleName::Hub), node.cores == Some(4));
        }
    }

    #[test]
    fn a_local_node_plans_on_no_more_cores_than_its_load_needs_or_the_machine_has() {
        let cores = |load, of| place_locally(&["a", "b", "c"], load, of).unwrap().nodes[0].cores;
        assert_eq!(cores(Load::default(), 32), Some(1));
        assert_eq!(cores(PEAK, 32), Some(3));
        assert_eq!(cores(PEAK, 2), Some(1));
    }

    #[test]
    fn replicas_never_share_a_machine() {
        assert!(place(&machines(3), PEAK, 3, 3).is_ok());
        let error = place(&machines(2), Load::default(), 3, 1).unwrap_err();
        assert!(error.to_string().contains("needs 3 machines"), "{error}");
    }
}
