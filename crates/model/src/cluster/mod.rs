//! The cluster file, and the addresses of the roles that it places.
//!
//! A [`ClusterFile`] is what people write, and becomes a cluster's first [`Configuration`]. A
//! [`Cluster`] is one that has been checked: every region has every replica of every group and at
//! least one copy of every shard.

mod change;
mod configuration;
#[cfg(feature = "example")]
mod example;
mod file;
mod peer;
mod sets;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
pub use change::{Amendment, Change, ChangeError, SetPlan};
pub use configuration::{Configuration, Membership, Move, Stage, Version};
pub use file::{Attributes, ClusterFile, ClusterId, IndexKind, NodeConfig, RoleName, Shards};
pub use peer::{Peer, StoreKind};
pub use sets::{SetStage, ShardSet};

use crate::{
    Bucket, Credentials, Edition, Editions, Lane, Position, Region, Rules, Shard, Stripe, codec,
};

/// The merger's voters all talk to each other, so there cannot be many.
const MAX_REGIONS: usize = 5;
/// Of one shard in one region.
const MOST_COPIES: u16 = 8;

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
    config: Configuration,
    credentials: Option<Credentials>,
}

impl Cluster {
    pub fn parse(toml: &str) -> Result<Self, ClusterError> {
        Self::new(toml::from_str(toml).map_err(|error| ClusterError(error.to_string()))?)
    }

    pub fn new(file: ClusterFile) -> Result<Self, ClusterError> {
        check_shape(&file)?;
        for node @ NodeConfig { name, .. } in &file.nodes {
            require!(
                !node.has_password(),
                "the cluster file is no secret: give {name} its database's password in PGPASSWORD"
            );
        }
        let config = Configuration {
            retention: None,
            next_edition: None,
            skipped_third_edition: false,
            purged_through: Position::ZERO,
            version: Version::default(),
            hosts: Vec::new(),
            holders: vec![BTreeMap::new(); file.regions.len()],
            departures: BTreeMap::new(),
            moves: Vec::new(),
            sets: StoreKind::ALL.map(|kind| ShardSet::founding(&file, kind)).into(),
            file,
        };
        let mut cluster = Self { config, credentials: None };
        cluster.check_nodes()?;
        (0..cluster.nodes().len()).try_for_each(|host| cluster.place(host))?;
        cluster.config.hosts.sort_unstable();
        cluster.check()?;
        Ok(cluster)
    }

    /// Checks a configuration that has come from a disk or from the network.
    pub fn configured(config: Configuration) -> Result<Self, ClusterError> {
        check_shape(&config.file)?;
        let cluster = Self { config, credentials: None };
        require!(cluster.has_sound_sets(), "its sets of shards do not fit together");
        cluster.check_nodes()?;
        cluster.check()?;
        Ok(cluster)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, ClusterError> {
        Self::configured(serde_json::from_slice(bytes).map_err(|it| ClusterError(it.to_string()))?)
    }

    /// The configuration, as a fold, a message and a node's folder hold it.
    pub fn encode(&self) -> Bytes {
        serde_json::to_vec(&self.config).expect("a configuration is plain JSON").into()
    }

    /// `later`, but for what the log does not decide: whether the cluster is secured, and the settings
    /// of a node that is alone. Those are changed while every node is stopped.
    #[must_use]
    pub fn updated_to(&self, mut later: Self) -> Self {
        later.config.file.secure = self.is_secure();
        if later.present_nodes().eq([0])
            && let ([own], [logged, ..]) = (self.nodes(), &mut later.config.file.nodes[..])
        {
            *logged = NodeConfig { roles: std::mem::take(&mut logged.roles), ..own.clone() };
        }
        later
    }

    pub fn retention(&self) -> Option<std::time::Duration> {
        self.config.retention
    }

    /// See [`Configuration::purged_through`].
    pub fn purged_through(&self) -> Position {
        self.config.purged_through
    }

    /// No rule differs between the first two editions, so a cluster of the first goes on in the
    /// second. Nodes that still write the first are refused as peers, so they must all have stopped.
    pub fn editions(&self) -> Editions {
        let written = self.config.file.edition.max(Edition::SECOND);
        Editions {
            required: self.config.next_edition.map_or(written, |it| it.max(written)),
            written,
        }
    }

    /// The rules for the folds that state none, which are those from before edition 4.
    ///
    /// Only release 0.4.0 takes a cluster to edition 3, and it applies its own rules to every fold.
    /// So this is the same for as long as a later build runs the cluster. A node with an empty or an
    /// old disk may take it for [`Rules::SECOND`], until it has the log's configuration.
    pub fn unstated_rules(&self) -> Rules {
        let Editions { required, written } = self.editions();
        let has_met_third = required == Edition::THIRD
            || (written >= Edition::THIRD && !self.config.skipped_third_edition);
        if has_met_third { Rules::THIRD } else { Rules::SECOND }
    }

    pub fn configuration(&self) -> &Configuration {
        &self.config
    }

    pub fn version(&self) -> Version {
        self.config.version
    }

    pub fn to_toml(&self) -> String {
        toml::to_string(&self.config.file).expect("a cluster file is plain TOML")
    }

    pub fn file(&self) -> &ClusterFile {
        &self.config.file
    }

    pub fn id(&self) -> ClusterId {
        self.config.file.id
    }

    pub fn is_secure(&self) -> bool {
        self.config.file.secure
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

    /// A hash of everything that verdicts, positions and the founding shards depend on. Nodes whose
    /// hashes differ refuse to connect, and a node refuses a data folder that was written under another.
    pub fn config_hash(&self) -> u64 {
        let ClusterFile {
            id,
            regions,
            replicas,
            stripes,
            shards,
            attributes,
            secure: _,
            edition: _,
            nodes: _,
        } = &self.config.file;
        let Attributes { indexed, text, transactional, ordered } = attributes;
        // Folders hold this hash, so a cluster with no ordered attribute keeps the one that it had.
        let ordered = codec::Trailing(Some(ordered).filter(|it| !it.is_empty()));
        let attributes = (indexed, text, transactional, ordered);
        codec::fingerprint(&(id, regions, replicas, stripes, shards, attributes))
    }

    pub fn regions(&self) -> impl ExactSizeIterator<Item = Region> + Clone + use<> {
        (0..self.config.file.regions.len() as u8).map(Region)
    }

    pub fn region_name(&self, region: Region) -> &str {
        &self.config.file.regions[region.index()]
    }

    pub fn region_named(&self, name: &str) -> Option<Region> {
        self.regions().find(|region| self.region_name(*region) == name)
    }

    pub fn lanes(&self) -> impl ExactSizeIterator<Item = Lane> + Clone + use<> {
        (0..self.config.file.replicas).map(Lane)
    }

    pub fn stripes(&self) -> impl ExactSizeIterator<Item = Stripe> + Clone + use<> {
        (0..self.config.file.stripes).map(Stripe)
    }

    pub fn stripe_of(&self, key: &str) -> Stripe {
        self.stripe_of_bucket(Bucket::of(key))
    }

    pub fn stripe_of_bucket(&self, bucket: Bucket) -> Stripe {
        Stripe(bucket.part(self.config.file.stripes))
    }

    /// Every role in the cluster.
    pub fn peers(&self) -> impl Iterator<Item = Peer> + Clone + '_ {
        self.config.hosts.iter().map(|(peer, _)| *peer)
    }

    pub fn has(&self, peer: Peer) -> bool {
        self.host(peer).is_some()
    }

    /// A region's copies of one shard.
    pub fn copies(&self, region: Region, kind: StoreKind, shard: Shard) -> Vec<Peer> {
        self.holders(region, RoleName::Store(kind, shard)).collect()
    }

    /// A region's replicas of one group, its copies of one shard, or its gateways.
    pub fn holders(&self, region: Region, role: RoleName) -> impl Iterator<Item = Peer> + Clone {
        let first = self.config.hosts.partition_point(|(peer, _)| *peer < role.nth(region, 0));
        let peers = self.config.hosts[first..].iter().map(|(peer, _)| *peer);
        peers.take_while(move |peer| peer.region() == region && RoleName::from(*peer) == role)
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
        let buckets = |peer| match peer {
            Peer::Store { kind, shard, .. } if self.has(peer) => {
                Some(self.shard_buckets(kind, shard))
            }
            _ => None,
        };
        let Some((a, b)) = buckets(one).zip(buckets(other)) else { return false };
        let replays = |to, from: Peer| self.replay_source(to).is_some_and(|set| set.has(from));
        let are_siblings = RoleName::from(one) == other.into() && one != other;
        a.overlaps(b) && (are_siblings || replays(one, other) || replays(other, one))
    }

    pub fn seeding_partners(&self, store: Peer) -> Vec<Peer> {
        self.peers().filter(|peer| self.may_seed(store, *peer)).collect()
    }

    pub fn gateways(&self, region: Region) -> Vec<Peer> {
        self.holders(region, RoleName::Gateway).collect()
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
        let listed = self.listed_gateways(region).into_iter();
        let (meant, others): (Vec<_>, _) =
            listed.partition(|it| self.is_express(*it) == transactions);
        if meant.is_empty() { others } else { meant }
    }

    /// The gateways that clients are told of: not those about to go, unless there are no others.
    pub fn listed_gateways(&self, region: Region) -> Vec<Peer> {
        let is_member = |host| self.membership(host) == Membership::Member;
        let stays = |it: &Peer| self.is_serving(*it) && self.host(*it).is_some_and(is_member);
        let (staying, going): (Vec<_>, _) = self.gateways(region).into_iter().partition(stays);
        if staying.is_empty() { going } else { staying }
    }

    /// Every node that the cluster has ever had, by number.
    pub fn nodes(&self) -> &[NodeConfig] {
        &self.config.file.nodes
    }

    pub fn node_named(&self, name: &str) -> Option<usize> {
        self.nodes().iter().position(|node| node.name == name)
    }

    /// The nodes that have not been removed.
    pub fn present_nodes(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.nodes().len()).filter(|node| self.membership(*node) != Membership::Removed)
    }

    pub fn nodes_in(&self, region: Region) -> impl Iterator<Item = usize> + Clone {
        self.present_nodes().filter(move |node| self.region_of(*node) == region)
    }

    pub fn membership(&self, node: usize) -> Membership {
        self.config.departures.get(&node).copied().unwrap_or_default()
    }

    pub fn region_of(&self, node: usize) -> Region {
        self.region_named(&self.nodes()[node].region).expect("the nodes have been checked")
    }

    /// The index in [`Cluster::nodes`] of the node that runs `peer`, or last ran it if it is draining.
    pub fn host(&self, peer: Peer) -> Option<usize> {
        let at = self.config.hosts.binary_search_by_key(&peer, |(peer, _)| *peer).ok()?;
        Some(self.config.hosts[at].1)
    }

    /// The roles that the node at this index runs.
    pub fn hosted_by(&self, host: usize) -> impl Iterator<Item = Peer> + '_ {
        let placed = self.config.hosts.iter().filter(move |(_, at)| *at == host);
        placed.map(|(peer, _)| *peer).filter(|peer| !self.is_draining(*peer))
    }

    pub fn moves(&self) -> &[Move] {
        &self.config.moves
    }

    /// The move of which this is the role or the successor.
    pub fn move_of(&self, peer: Peer) -> Option<&Move> {
        self.moves().iter().find(|it| it.role == peer || it.successor == Some(peer))
    }

    /// Where a role, or its successor, will run once every move has ended.
    pub fn eventual_host(&self, peer: Peer) -> Option<usize> {
        self.move_of(peer).map(|it| it.to).or(self.host(peer))
    }

    /// What a node will run once every move has ended. A successor is given as the role that it replaces.
    pub fn eventual_roles(&self, node: usize) -> impl Iterator<Item = Peer> {
        let coming = self.moves().iter().filter(move |it| it.to == node).map(|it| it.role);
        self.hosted_by(node).filter(|role| self.move_of(*role).is_none()).chain(coming)
    }

    /// Whether the role is stopped, for a move.
    pub fn is_draining(&self, peer: Peer) -> bool {
        self.move_of(peer).is_some_and(|it| it.role == peer && it.stage == Stage::Draining)
    }

    /// Whether a store or a gateway is to be relied on.
    pub fn is_serving(&self, peer: Peer) -> bool {
        self.is_incumbent(peer) && !self.is_in_reserve(peer)
    }

    /// Of a role and its successor, exactly one is.
    pub fn is_incumbent(&self, peer: Peer) -> bool {
        let has_succeeded = |it: &Move| matches!(it.stage, Stage::HandingOver | Stage::Draining);
        self.has(peer) && self.move_of(peer).is_none_or(|it| has_succeeded(it) != (it.role == peer))
    }

    /// Gives each of a node's roles the lowest lane, copy or number that is still free.
    fn place(&mut self, host: usize) -> Result<(), ClusterError> {
        let (node, region) = (self.nodes()[host].clone(), self.region_of(host));
        let name = &node.name;
        let has_gateway = node.roles.contains(&RoleName::Gateway);
        require!(has_gateway || !node.express, "{name} is marked express, but runs no gateway");
        let has_kv = node.roles.iter().any(|it| matches!(it, RoleName::Store(StoreKind::Kv, _)));
        require!(has_kv || node.postgres.is_none(), "{name} has a database, but runs no kv shard");
        for role in &node.roles {
            let most = match *role {
                RoleName::Hub | RoleName::Stripe(_) => self.config.file.replicas.into(),
                RoleName::Store(..) => MOST_COPIES,
                RoleName::Gateway => 1_000,
            };
            let count = self.config.holders[region.index()].entry(*role).or_default();
            require!(*count < most, "more than {most} nodes of {} run {role}", node.region);
            self.config.hosts.push((role.nth(region, *count), host));
            *count += 1;
        }
        Ok(())
    }

    fn check_nodes(&self) -> Result<(), ClusterError> {
        let mut names = BTreeSet::new();
        for node @ NodeConfig { name, .. } in self.nodes() {
            require!(names.insert(name), "two nodes are named {name:?}");
            for region in std::iter::once(&node.region).chain(node.via.keys()) {
                let is_known = self.region_named(region).is_some();
                require!(is_known, "{name} names no known region: {region}");
            }
            for (at, role) in node.roles.iter().enumerate() {
                require!(!node.roles[..at].contains(role), "{name} lists {role} twice");
                let exists = match *role {
                    RoleName::Hub | RoleName::Gateway => true,
                    RoleName::Stripe(stripe) => stripe.0 < self.config.file.stripes,
                    RoleName::Store(..) => self.sets().any(|set| set.has(*role)),
                };
                require!(exists, "{name} runs {role}, which is past the count given for its kind");
            }
        }
        Ok(())
    }

    /// Checks that the hosts and the moves agree with the nodes, and that no role is missing.
    fn check(&self) -> Result<(), ClusterError> {
        let Configuration { file, hosts, holders, moves, .. } = &self.config;
        let is_listed = |&(peer, host): &(Peer, usize)| {
            file.nodes.get(host).is_some_and(|node| node.roles.contains(&peer.into()))
                && self.region_of(host) == peer.region()
                && self.membership(host) != Membership::Removed
                && peer.lane().is_none_or(|lane| lane.0 < file.replicas)
        };
        let is_known = |it: &Move| {
            let mut peers = it.successor.into_iter().chain([it.role]);
            peers.all(|peer| self.has(peer)) && it.from.max(it.to) < file.nodes.len()
        };
        let agrees = hosts.is_sorted_by(|a, b| a.0 < b.0)
            && hosts.iter().all(is_listed)
            && hosts.len() == file.nodes.iter().map(|node| node.roles.len()).sum::<usize>()
            && holders.len() == file.regions.len()
            && moves.iter().all(is_known);
        require!(agrees, "its roles do not agree with its nodes");
        self.regions().try_for_each(|region| self.check_complete(region))
    }

    fn check_complete(&self, region: Region) -> Result<(), ClusterError> {
        let groups = self.stripes().map(RoleName::Stripe).chain([RoleName::Hub]);
        let stores = self.sets().flat_map(ShardSet::roles);
        let needs = (groups.map(|role| (role, usize::from(self.config.file.replicas))))
            .chain(stores.chain([RoleName::Gateway]).map(|role| (role, 1)));
        for (role, count) in needs {
            let name = self.region_name(region);
            require!(self.holders(region, role).count() >= count, "{name} needs {count} of {role}");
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
        let fits = file.fits(file.shards.of(kind));
        require!(fits, "shards.{kind} must be a multiple of stripes, up to {}", Bucket::COUNT);
    }
    Ok(())
}
