//! The cluster file, and the addresses of the roles that it places.
//!
//! A [`ClusterFile`] is what people write. A [`Cluster`] is one that has been checked: every
//! region has every replica of every group and at least one copy of every shard.

#[cfg(feature = "example")]
mod example;
mod file;
mod peer;

use std::collections::BTreeMap;

pub use file::{Attributes, ClusterFile, ClusterId, NodeConfig, RoleName, Shards};
pub use peer::{Peer, StoreKind};

use crate::{Bucket, Buckets, Credentials, Lane, Region, Shard, Stripe, codec};

/// The merger's voters all talk to each other, so there cannot be many.
const MAX_REGIONS: usize = 5;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("bad cluster file: {0}")]
pub struct ClusterError(String);

macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(ClusterError(format!($($message)+)));
        }
    };
}

#[derive(Clone, Debug)]
pub struct Cluster {
    file: ClusterFile,
    /// The index in `file.nodes` of each role's host.
    hosts: BTreeMap<Peer, usize>,
    credentials: Option<Credentials>,
}

impl Cluster {
    pub fn parse(toml: &str) -> Result<Self, ClusterError> {
        Self::new(toml::from_str(toml).map_err(|error| ClusterError(error.to_string()))?)
    }

    pub fn new(file: ClusterFile) -> Result<Self, ClusterError> {
        check_shape(&file)?;
        let mut cluster = Self { file, hosts: BTreeMap::new(), credentials: None };
        (0..cluster.file.nodes.len()).try_for_each(|host| cluster.place(host))?;
        cluster.regions().try_for_each(|region| cluster.check_complete(region))?;
        Ok(cluster)
    }

    pub fn to_toml(&self) -> String {
        toml::to_string(&self.file).expect("a cluster file is plain TOML")
    }

    pub fn file(&self) -> &ClusterFile {
        &self.file
    }

    pub fn id(&self) -> ClusterId {
        self.file.id
    }

    pub fn is_secure(&self) -> bool {
        self.file.secure
    }

    /// Adds the credentials that clients of this value present. They are not part of the file.
    #[must_use]
    pub fn with_credentials(self, credentials: Credentials) -> Self {
        Self { credentials: Some(credentials), ..self }
    }

    pub fn credentials(&self) -> Option<&Credentials> {
        self.credentials.as_ref()
    }

    /// Where a node serves HTTP.
    pub fn url(&self, node: &NodeConfig) -> String {
        format!("{}://{}", if self.is_secure() { "https" } else { "http" }, node.api)
    }

    pub fn attributes(&self) -> &Attributes {
        &self.file.attributes
    }

    /// A hash of everything that verdicts, positions and stored data depend on. Nodes whose hashes
    /// differ refuse to connect, and a node refuses a data folder that was written under another.
    pub fn config_hash(&self) -> u64 {
        let ClusterFile { id, regions, replicas, stripes, shards, attributes, secure: _, nodes: _ } =
            &self.file;
        codec::fingerprint(&(id, regions, replicas, stripes, shards, attributes))
    }

    pub fn regions(&self) -> impl ExactSizeIterator<Item = Region> + Clone + use<> {
        (0..self.file.regions.len() as u8).map(Region)
    }

    pub fn region_name(&self, region: Region) -> &str {
        &self.file.regions[region.index()]
    }

    pub fn region_named(&self, name: &str) -> Option<Region> {
        self.regions().find(|region| self.region_name(*region) == name)
    }

    pub fn lanes(&self) -> impl ExactSizeIterator<Item = Lane> + Clone + use<> {
        (0..self.file.replicas).map(Lane)
    }

    pub fn stripes(&self) -> impl ExactSizeIterator<Item = Stripe> + Clone + use<> {
        (0..self.file.stripes).map(Stripe)
    }

    pub fn shards(&self, kind: StoreKind) -> impl ExactSizeIterator<Item = Shard> + Clone + use<> {
        (0..self.file.shards.of(kind)).map(Shard)
    }

    pub fn stripe_of(&self, key: &str) -> Stripe {
        self.stripe_of_bucket(Bucket::of(key))
    }

    pub fn stripe_of_bucket(&self, bucket: Bucket) -> Stripe {
        Stripe(bucket.part(self.file.stripes))
    }

    pub fn shard_of(&self, kind: StoreKind, key: &str) -> Shard {
        Shard(Bucket::of(key).part(self.file.shards.of(kind)))
    }

    pub fn shard_buckets(&self, kind: StoreKind, shard: Shard) -> Buckets {
        Buckets::part(shard.0, self.file.shards.of(kind))
    }

    /// The one stripe that a shard lies inside.
    pub fn shard_stripe(&self, kind: StoreKind, shard: Shard) -> Stripe {
        Stripe(shard.0 / (self.file.shards.of(kind) / self.file.stripes))
    }

    /// Every role in the cluster.
    pub fn peers(&self) -> impl Iterator<Item = Peer> + Clone + '_ {
        self.hosts.keys().copied()
    }

    pub fn has(&self, peer: Peer) -> bool {
        self.hosts.contains_key(&peer)
    }

    /// A region's copies of one shard.
    pub fn copies(&self, region: Region, kind: StoreKind, shard: Shard) -> Vec<Peer> {
        let copies = (0..=u8::MAX).map(|copy| Peer::Store { region, kind, shard, copy });
        copies.take_while(|peer| self.has(*peer)).collect()
    }

    /// The other copies of a store's shard, those of its own region first.
    pub fn siblings(&self, store: Peer) -> Vec<Peer> {
        let Peer::Store { region, kind, shard, .. } = store else { return Vec::new() };
        let copies = self.regions().flat_map(|region| self.copies(region, kind, shard));
        let mut siblings = Vec::from_iter(copies.filter(|copy| *copy != store));
        siblings.sort_by_key(|sibling| sibling.region() != region);
        siblings
    }

    /// Whether two stores may send each other their data: as copies of one shard, or as an archive
    /// and a store that may replay it.
    pub fn may_seed(&self, one: Peer, other: Peer) -> bool {
        let shard_of = |peer| match peer {
            Peer::Store { kind, shard, .. } if self.has(peer) => Some((kind, shard)),
            _ => None,
        };
        let Some((a, b)) = shard_of(one).zip(shard_of(other)) else { return false };
        let replays = |to: StoreKind, from| to.is_replayable() && from == StoreKind::Archive;
        let overlap = self.shard_buckets(a.0, a.1).overlaps(self.shard_buckets(b.0, b.1));
        (a == b && one != other) || (overlap && (replays(a.0, b.0) || replays(b.0, a.0)))
    }

    pub fn gateways(&self, region: Region) -> Vec<Peer> {
        let gateways = (0..=u16::MAX).map(|number| Peer::Gateway { region, number });
        gateways.take_while(|peer| self.has(*peer)).collect()
    }

    /// Whether this is a gateway that is reserved for clients that run transactions.
    pub fn is_express(&self, peer: Peer) -> bool {
        matches!(peer, Peer::Gateway { .. })
            && self.host(peer).is_some_and(|host| self.nodes()[host].express)
    }

    /// The database that holds this role's data, if it is a key-value copy that is kept in one.
    pub fn postgres(&self, peer: Peer) -> Option<&str> {
        let is_kv = matches!(peer, Peer::Store { kind: StoreKind::Kv, .. });
        self.nodes()[self.host(peer).filter(|_| is_kv)?].postgres.as_deref()
    }

    /// The gateways for clients that run transactions, or for all the others. Where a region has
    /// only one kind, that serves both.
    pub fn gateways_for(&self, region: Region, transactions: bool) -> Vec<Peer> {
        let (meant, others): (Vec<_>, _) =
            self.gateways(region).into_iter().partition(|it| self.is_express(*it) == transactions);
        if meant.is_empty() { others } else { meant }
    }

    pub fn nodes(&self) -> &[NodeConfig] {
        &self.file.nodes
    }

    pub fn node_named(&self, name: &str) -> Option<usize> {
        self.nodes().iter().position(|node| node.name == name)
    }

    /// The index in [`Cluster::nodes`] of the node that runs `peer`.
    pub fn host(&self, peer: Peer) -> Option<usize> {
        self.hosts.get(&peer).copied()
    }

    /// The roles that the node at this index runs.
    pub fn hosted_by(&self, host: usize) -> impl Iterator<Item = Peer> + '_ {
        self.hosts.iter().filter(move |(_, at)| **at == host).map(|(peer, _)| *peer)
    }

    /// Gives each of a node's roles the lowest lane, copy or number that is still free.
    fn place(&mut self, host: usize) -> Result<(), ClusterError> {
        let node = self.file.nodes[host].clone();
        let name = &node.name;
        require!(self.node_named(name) == Some(host), "two nodes are named {name:?}");
        for region in std::iter::once(&node.region).chain(node.via.keys()) {
            require!(self.region_named(region).is_some(), "{name} names no known region: {region}");
        }
        let region = self.region_named(&node.region).expect("checked above");
        let has_gateway = node.roles.contains(&RoleName::Gateway);
        require!(has_gateway || !node.express, "{name} is marked express, but runs no gateway");
        let has_kv = node.roles.iter().any(|it| matches!(it, RoleName::Store(StoreKind::Kv, _)));
        require!(has_kv || node.postgres.is_none(), "{name} has a database, but runs no kv shard");
        for (at, role) in node.roles.iter().enumerate() {
            require!(!node.roles[..at].contains(role), "{name} lists {role} twice");
            let (exists, most) = match *role {
                RoleName::Hub => (true, self.file.replicas.into()),
                RoleName::Stripe(stripe) => {
                    (stripe.0 < self.file.stripes, self.file.replicas.into())
                }
                RoleName::Store(kind, shard) => (shard.0 < self.file.shards.of(kind), 8),
                RoleName::Gateway => (true, 1_000),
            };
            require!(exists, "{name} runs {role}, which is past the count given for its kind");
            let free = (0..most).map(|nth| role.nth(region, nth)).find(|peer| !self.has(*peer));
            require!(free.is_some(), "more than {most} nodes of {} run {role}", node.region);
            self.hosts.extend(free.map(|peer| (peer, host)));
        }
        Ok(())
    }

    fn check_complete(&self, region: Region) -> Result<(), ClusterError> {
        let groups = self.stripes().map(RoleName::Stripe).chain([RoleName::Hub]);
        let stores = (StoreKind::ALL.into_iter())
            .flat_map(|kind| self.shards(kind).map(move |shard| RoleName::Store(kind, shard)));
        let needs = (groups.map(|role| (role, u16::from(self.file.replicas))))
            .chain(stores.chain([RoleName::Gateway]).map(|role| (role, 1)));
        for (role, count) in needs {
            let name = self.region_name(region);
            require!(self.has(role.nth(region, count - 1)), "{name} needs {count} of {role}");
        }
        for shard in self.shards(StoreKind::Kv) {
            let (name, copies) =
                (self.region_name(region), self.copies(region, StoreKind::Kv, shard));
            let has_own = copies.iter().any(|copy| self.postgres(*copy).is_none());
            require!(has_own, "{name} needs a copy of kv/{shard} that is not in PostgreSQL");
        }
        Ok(())
    }
}

fn check_shape(file: &ClusterFile) -> Result<(), ClusterError> {
    let ClusterFile { regions, replicas, stripes, .. } = file;
    require!([1, 3, MAX_REGIONS].contains(&regions.len()), "there must be 1, 3 or 5 regions");
    for (at, name) in regions.iter().enumerate() {
        require!(!regions[..at].contains(name), "two regions are named {name:?}");
    }
    require!([1, 3].contains(replicas), "replicas must be 1 or 3");
    require!((1..=256).contains(stripes), "stripes must be from 1 to 256");
    for kind in StoreKind::ALL {
        let shards = file.shards.of(kind);
        let fits = (1..=Bucket::COUNT).contains(&shards) && shards.is_multiple_of(*stripes);
        require!(fits, "shards.{kind} must be a multiple of stripes, up to {}", Bucket::COUNT);
    }
    Ok(())
}
