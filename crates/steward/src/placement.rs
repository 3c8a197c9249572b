//! Chooses where new shards go, and where roles go when a node comes or goes. It moves as few as it can.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use meridian_model::cluster::{
    Change, ChangeError, Membership, Move, NodeConfig, RoleName, SetPlan, ShardSet,
};
use meridian_model::{Attributes, Cluster, Peer, Position, Region, StoreKind, Stripe};

use crate::DiskUse;

/// A refusal gives the reasons of only so many nodes.
const LISTED_REASONS: usize = 3;
/// How many copies in a new set a node takes: for each of its cores, and in all. Each has threads,
/// queues and open files of its own, however little data it holds.
const MOST_COPIES_PER_CORE: u32 = 8;
const MOST_COPIES_PER_NODE: u32 = 64;

/// Changes that are being drawn up, and the cluster as they would leave it.
#[derive(Clone, Debug)]
pub struct Placement {
    pub cluster: Cluster,
    pub changes: Vec<Change>,
    /// Those in each node's certificate, if it says. `None` while that may be out of date.
    pub balancer_names: BTreeMap<usize, Option<BTreeSet<String>>>,
    /// The nodes that are given no role.
    absent: BTreeSet<usize>,
    spare_bytes: BTreeMap<usize, u64>,
    /// The largest folder that any node has for each role.
    sizes: BTreeMap<RoleName, u64>,
}

impl Placement {
    /// A node whose disk is not given is taken to have room.
    pub fn new<'a>(
        cluster: &Cluster,
        absent: impl IntoIterator<Item = usize>,
        disks: impl IntoIterator<Item = (usize, &'a DiskUse)>,
    ) -> Self {
        let (mut spare_bytes, mut sizes) = (BTreeMap::new(), BTreeMap::new());
        for (node, disk) in disks {
            spare_bytes.insert(node, disk.spare_bytes);
            for (role, bytes) in &disk.folders {
                let largest = sizes.entry(*role).or_default();
                *largest = *bytes.max(largest);
            }
        }
        let absent = absent.into_iter().collect();
        Self {
            cluster: cluster.clone(),
            changes: Vec::new(),
            balancer_names: BTreeMap::new(),
            absent,
            spare_bytes,
            sizes,
        }
    }

    pub fn apply(&mut self, change: Change) -> Result<(), ChangeError> {
        self.cluster.apply(&change)?;
        self.changes.push(change);
        Ok(())
    }

    /// Queues a move for each of a node's roles that can have one, and fails if any cannot. Its stores go
    /// beside replicas of their stripes where they can. Its
    /// gateway stays if no other node is fit for it. So does a leaving node's copy in PostgreSQL, to be
    /// dropped, unless another node has its schema.
    pub fn evacuate(&mut self, node: usize) -> Result<(), ChangeError> {
        let mut outcome = Ok(());
        for role in self.staying_on(node) {
            let mut targets = Vec::from_iter(self.cluster.nodes_in(role.region()));
            targets.retain(|to| *to != node && (has_data(role) || !self.is_hubs_own(*to)));
            // A region's last gateway must go somewhere.
            if !has_data(role) && self.has_another_gateway(role) {
                targets.retain(|to| !self.lacks_balancer_names(*to));
            }
            if self.cluster.postgres(role).is_some() {
                // In another schema, one shard would be of no use to SQL.
                targets.retain(|to| {
                    self.cluster.shares_schema(role, *to)
                        && self.cluster.membership(*to) == Membership::Member
                });
                if targets.is_empty() && self.cluster.membership(node) == Membership::Leaving {
                    outcome = outcome.and(self.cluster.clone().apply(&Change::DropSqlCopy(role)));
                    continue;
                }
            }
            targets.sort_by_cached_key(|to| {
                let (is_taken, load) = (self.is_hubs_own(*to), self.load(*to, weight(role)));
                let (in_one_zone, from_afar) =
                    (self.shares_zone(role, *to), !self.feeds(*to, role));
                (self.gives_up_a_zone(role, *to), is_taken, in_one_zone, from_afar, load)
            });
            if !has_data(role) {
                let names = |to: &usize| self.balancer_names.get(to)?.as_ref().map(BTreeSet::len);
                targets.sort_by_key(|to| (self.lacks_balancer_names(*to), names(to) == Some(0)));
            }
            let queued = self.queue(role, &targets);
            outcome = outcome.and(if has_data(role) { queued } else { Ok(()) });
        }
        outcome
    }

    /// Gives each replica that is left on a dead node the place to which another of its group was to
    /// move. That move could not begin before this repair had ended.
    pub(crate) fn displace_moves_for(&mut self, dead: usize) {
        for role in self.staying_on(dead).into_iter().filter(|role| role.lane().is_some()) {
            let moves =
                self.cluster.lanes().filter_map(|it| self.cluster.move_of(role.in_lane(it)));
            let displace = |planned: &Move| {
                let mut plan = self.clone();
                plan.apply(Change::Abandon(planned.role)).ok()?;
                plan.queue(role, &[planned.to]).ok().map(|()| plan)
            };
            let displaced = moves.filter(|it| !it.has_begun() && !it.is_repair).find_map(displace);
            if let Some(plan) = displaced {
                *self = plan;
            }
        }
    }

    /// Queues a move to `heir` for each of a node's roles.
    pub fn bequeath(&mut self, node: usize, heir: usize) -> Result<(), ChangeError> {
        let has_gateway = self.cluster.nodes()[heir].roles.contains(&RoleName::Gateway);
        let mut roles = self.staying_on(node);
        roles.retain(|role| has_data(*role) || !has_gateway);
        let queued = roles.into_iter().try_for_each(|role| self.queue(role, &[heir]));
        let is_rival = |it: &&Move| it.is_repair && it.to == heir && it.from != node;
        match (queued, self.cluster.moves().iter().find(is_rival)) {
            (Err(why), Some(repair)) => {
                let [dead, heir] = [repair.from, heir].map(|it| &self.cluster.nodes()[it].name);
                Err(ChangeError::Refused(format!(
                    "{why}. The repair of {dead} has taken {heir}; bring {dead} back and run this \
                     again, or give another machine"
                )))
            }
            (queued, _) => queued,
        }
    }

    /// Queues moves to these nodes from the busiest of their regions, while each leaves its target
    /// less busy than its source was. Hubs and gateways stay, and so do the roles of a silent node,
    /// which are left to its repair.
    pub fn fill(&mut self, nodes: &[usize]) {
        let mut unfilled = nodes.to_vec();
        while let Some(&node) = unfilled.iter().min_by_key(|node| self.load(**node, 0)) {
            let mut donors = Vec::from_iter(self.cluster.nodes_in(self.cluster.region_of(node)));
            donors.retain(|donor| !nodes.contains(donor) && !self.absent.contains(donor));
            donors.sort_by_cached_key(|donor| Reverse(self.load(*donor, 0)));
            let give = |donor: usize, roles: Vec<Peer>| {
                let mut plan = self.clone();
                for role in roles {
                    // A node that runs stripes takes no store of another stripe.
                    let is_gain = plan.load(node, weight(role)) < plan.load(donor, 0)
                        && (plan.feeds(node, role) || !plan.runs_a_stripe(node));
                    is_gain.then(|| plan.queue(role, &[node]).ok())??;
                }
                Some(plan)
            };
            let gift =
                |donor: &usize| self.gifts(*donor).into_iter().find_map(|it| give(*donor, it));
            match donors.iter().find_map(gift) {
                Some(plan) => *self = plan,
                None => unfilled.retain(|other| *other != node),
            }
        }
    }

    /// What a node could give up, the best first: each stripe replica with the stores that it feeds
    /// there, and then each store alone.
    fn gifts(&self, donor: usize) -> Vec<Vec<Peer>> {
        let roles = self.staying_on(donor);
        let stores = roles.iter().copied().filter(|it| self.is_lasting(*it));
        let stores = stores.filter_map(|store| Some((store, self.stripe_of(store)?)));
        let with_stores = roles.iter().filter_map(|replica| {
            let Peer::Stripe { stripe, .. } = replica else { return None };
            let fed = stores.clone().filter(|(_, it)| it == stripe).map(|(store, _)| store);
            Some([*replica].into_iter().chain(fed).collect())
        });
        with_stores.chain(stores.clone().map(|(store, _)| vec![store])).collect()
    }

    /// Queues a move for each store that is fed from another node, to a node with a replica of its
    /// stripe. No node is made much busier than the busiest of its region was. A store stays if its
    /// node runs no stripe, since that node is there for its stores, or if its node is silent.
    pub fn gather(&mut self) {
        for region in self.cluster.regions() {
            let mut workers = Vec::from_iter(self.cluster.nodes_in(region));
            workers.retain(|node| self.runs_a_stripe(*node));
            let busiest = workers.iter().map(|node| self.load(*node, 0)).max().unwrap_or(0);
            workers.retain(|node| !self.absent.contains(node));
            // Each move makes room for another, so this goes round until it has queued none.
            let mut queued = None;
            while queued.replace(self.changes.len()) != Some(self.changes.len()) {
                for &from in &workers {
                    let mut strays = self.staying_on(from);
                    strays.retain(|it| self.is_lasting(*it) && !self.feeds(from, *it));
                    for store in strays {
                        let load = |to: &usize| self.load(*to, weight(store));
                        let mut targets = workers.clone();
                        targets.retain(|to| self.feeds(*to, store) && load(to) <= busiest * 3 / 2);
                        targets.sort_by_cached_key(load);
                        // A store that no node can take stays where it is.
                        let _ = self.queue(store, &targets);
                    }
                }
            }
        }
    }

    /// Adds a set of shards, each with as many copies as those that serve have, in as many zones.
    pub fn build(
        &mut self,
        kind: StoreKind,
        count: u16,
        attributes: Attributes,
    ) -> Result<(), ChangeError> {
        let plan = self.plan_set(kind, count, attributes)?;
        self.apply(Change::Build(plan.into()))
    }

    /// Adds those of a purge's sets that can be built now. One that has no room waits while other sets
    /// are changing, since they will give some back.
    pub fn purge(&mut self, through: Position) -> Result<(), ChangeError> {
        let mut outcome = Ok(());
        for kind in StoreKind::ALL {
            let old = self.cluster.serving(kind).clone();
            let is_busy =
                self.cluster.building(kind).is_some() || self.cluster.awaits_retirement(kind);
            if is_busy || old.purged_through >= through {
                continue;
            }
            let built = self.cluster.may_purge(kind, through).and_then(|()| {
                let plan = match self.plan_in_place_of(&old) {
                    Some(plan) => plan,
                    None => self.plan_set(kind, old.count, old.attributes)?,
                };
                self.apply(Change::BuildPurged(plan.into(), through))
            });
            outcome = outcome.and(built);
        }
        if self.cluster.changing_sets().count() > 0 { Ok(()) } else { outcome }
    }

    /// Puts each new copy where the old one is, if all fit there, so that the cluster keeps its layout.
    fn plan_in_place_of(&mut self, old: &ShardSet) -> Option<SetPlan> {
        let (cluster, mut needed) = (&self.cluster, BTreeMap::<usize, u64>::new());
        let mut hosts = vec![BTreeSet::new(); old.count.into()];
        for (role, hosts) in old.roles().zip(&mut hosts) {
            let copies = cluster.regions().flat_map(|region| cluster.holders(region, role));
            let own = copies.filter(|it| cluster.postgres(*it).is_none());
            hosts.extend(own.filter_map(|copy| cluster.eventual_host(copy)));
            for node in &*hosts {
                *needed.entry(*node).or_default() += self.sizes.get(&role).copied().unwrap_or(0);
            }
        }
        let fits = |(&node, &bytes): (&usize, &u64)| {
            cluster.membership(node) == Membership::Member && self.has_room(node, bytes).is_ok()
        };
        needed.iter().all(fits).then_some(())?;
        for (node, bytes) in needed {
            self.spare_bytes.entry(node).and_modify(|spare| *spare -= bytes);
        }
        Some(SetPlan { kind: old.kind, attributes: old.attributes.clone(), hosts })
    }

    fn plan_set(
        &mut self,
        kind: StoreKind,
        count: u16,
        attributes: Attributes,
    ) -> Result<SetPlan, ChangeError> {
        self.cluster.may_build(kind, count.into(), &attributes)?;
        let mut plan = SetPlan { kind, attributes, hosts: vec![BTreeSet::new(); count.into()] };
        let (old, mut added) = (self.cluster.serving(kind), BTreeMap::<usize, u32>::new());
        // An index is taken to grow with its attributes.
        let columns =
            [&plan.attributes, &old.attributes].map(|it| it.searchable().len() as u64 + 1);
        let whole: u64 = old.roles().filter_map(|role| self.sizes.get(&role)).sum();
        let each = whole * columns[0] / columns[1] / u64::from(count);
        for region in self.cluster.regions() {
            let is_own =
                |it: &Peer| self.cluster.is_incumbent(*it) && self.cluster.postgres(*it).is_none();
            let own = |role| self.cluster.holders(region, role).filter(is_own);
            let copies = old.roles().map(|it| own(it).count()).max().expect("a set has shards");
            let zone = |copy| self.cluster.nodes()[self.cluster.host(copy)?].zone.as_ref();
            let zones = |role| BTreeSet::from_iter(own(role).filter_map(zone)).len();
            let zones = old.roles().map(zones).max().expect("a set has shards");
            for (nth, hosts) in (0..).zip(&mut plan.hosts) {
                let stripe = Stripe(nth / (count / self.cluster.file().stripes));
                for copy in 0..copies {
                    let others = (&*hosts, copy < zones);
                    let node = self.host_for((kind, region, stripe), others, (&added, each))?;
                    *added.entry(node).or_default() += 1;
                    hosts.insert(node);
                }
            }
        }
        for (node, copies) in added {
            self.spare_bytes.entry(node).and_modify(|spare| *spare -= u64::from(copies) * each);
        }
        Ok(plan)
    }

    /// For one more copy of a new shard that `hosts` have, which may need a zone of its own. Each node has
    /// been `added` so many copies of its set, of `each` bytes. Nodes that have no store are used last: they
    /// are spares, or for other work.
    fn host_for(
        &self,
        (kind, region, stripe): (StoreKind, Region, Stripe),
        (hosts, needs_own_zone): (&BTreeSet<usize>, bool),
        (added, each): (&BTreeMap<usize, u32>, u64),
    ) -> Result<usize, ChangeError> {
        let (cluster, old) = (&self.cluster, self.cluster.serving(kind));
        let copies = |node| added.get(&node).copied().unwrap_or(0) + 1;
        let mut nodes = Vec::from_iter(cluster.nodes_in(region).filter(|node| {
            cluster.membership(*node) == Membership::Member
                && !hosts.contains(node)
                && (kind != StoreKind::Kv || cluster.nodes()[*node].postgres.is_none())
        }));
        let is_beside = |node: usize| {
            let NodeConfig { region, zone, .. } = &cluster.nodes()[node];
            let mut others = hosts.iter().map(|other| &cluster.nodes()[*other]);
            zone.is_some() && others.any(|other| (&other.region, &other.zone) == (region, zone))
        };
        let is_narrowed = nodes.extract_if(.., |it| needs_own_zone && is_beside(*it)).count() > 0;
        nodes.sort_by_cached_key(|&node| {
            let config = &cluster.nodes()[node];
            let roles = || config.roles.iter().copied();
            let staying = roles().filter(|role| self.is_lasting(*role) && !old.has(*role));
            let new = copies(node) * weight(RoleName::Store(kind, old.first));
            (
                !roles().any(|role| matches!(role, RoleName::Store(..))),
                is_beside(node),
                self.per_core(node, staying.map(weight).sum::<u32>() + new),
                !config.roles.contains(&RoleName::Stripe(stripe)),
            )
        });
        let fits = |node: usize| {
            let NodeConfig { name, cores, .. } = &cluster.nodes()[node];
            let most =
                cores.map_or(u32::MAX, |cores| MOST_COPIES_PER_CORE * u32::from(cores.max(1)));
            match most.min(MOST_COPIES_PER_NODE) {
                most if copies(node) > most => {
                    Err(ChangeError::Refused(format!("{name} can run only {most}")))
                }
                _ => self.has_room(node, u64::from(copies(node)) * each),
            }
        };
        first_fit(&nodes, fits).map_err(|why| {
            let region = cluster.region_name(region);
            let apart = if is_narrowed { " in a zone apart from its other copies" } else { "" };
            let what = format!("a new {kind} shard{apart}");
            ChangeError::Refused(format!("no node of {region} can take {what}: {why}"))
        })
    }

    /// To the first of the targets that may take it.
    fn queue(&mut self, role: Peer, targets: &[usize]) -> Result<(), ChangeError> {
        let from = self.cluster.host(role).expect("it is hosted");
        let to = first_fit(targets, |to| self.may_take(role, to)).map_err(|why| {
            let (role, from) = (RoleName::from(role), &self.cluster.nodes()[from].name);
            ChangeError::Refused(format!("no node can take {role} from {from}: {why}"))
        })?;
        // A stream's repair gives up its oldest events, so one silence is not enough. The steward decides.
        let is_repair = self.absent.contains(&from) && !is_stream(role);
        self.apply(Change::Queue { role, to, is_repair })
    }

    fn may_take(&self, role: Peer, to: usize) -> Result<(), ChangeError> {
        let from = self.cluster.may_move(role, to)?;
        // A second copy in one zone is better than a dead one in another.
        if self.gives_up_a_zone(role, to) && !self.absent.contains(&from) {
            let (name, role) = (&self.cluster.nodes()[to].name, RoleName::from(role));
            let why = format!("{name} is not in a zone apart from the other copies of {role}");
            return Err(ChangeError::Refused(why));
        }
        self.has_room(to, self.sizes.get(&role.into()).copied().unwrap_or(0))
    }

    fn has_room(&self, to: usize, bytes: u64) -> Result<(), ChangeError> {
        let name = &self.cluster.nodes()[to].name;
        if self.absent.contains(&to) {
            return Err(ChangeError::Refused(format!("{name} does not answer")));
        }
        let coming = self.cluster.moves().iter().filter(|it| it.to == to).map(|it| it.role);
        let needed = bytes + coming.filter_map(|it| self.sizes.get(&it.into())).sum::<u64>();
        match self.spare_bytes.get(&to) {
            Some(spare) if *spare < needed => Err(ChangeError::Refused(format!(
                "{name} would need {} MiB of disk, and has {} to spare",
                needed.div_ceil(1 << 20),
                spare >> 20
            ))),
            _ => Ok(()),
        }
    }

    /// A node's roles that are in no move, the heaviest first.
    fn staying_on(&self, node: usize) -> Vec<Peer> {
        let mut roles = Vec::from_iter(self.cluster.hosted_by(node));
        roles.retain(|role| self.cluster.move_of(*role).is_none());
        roles.sort_by_key(|role| Reverse(weight(*role)));
        roles
    }

    /// For each thousand of a node's cores, once every move has ended and it has `extra` more.
    fn load(&self, node: usize, extra: u32) -> u32 {
        let own = self.cluster.eventual_roles(node).filter(|role| self.is_lasting(*role));
        self.per_core(node, own.map(weight).sum::<u32>() + extra)
    }

    fn runs_a_stripe(&self, node: usize) -> bool {
        self.cluster.eventual_roles(node).any(|role| matches!(role, Peer::Stripe { .. }))
    }

    /// The stripe that feeds a store.
    fn stripe_of(&self, role: Peer) -> Option<Stripe> {
        let Peer::Store { kind, shard, .. } = role else { return None };
        Some(self.cluster.shard_stripe(kind, shard))
    }

    /// False for a store whose stripe will have no replica on the node, once every move has ended.
    fn feeds(&self, node: usize, role: Peer) -> bool {
        let mut roles = self.cluster.eventual_roles(node).map(RoleName::from);
        self.stripe_of(role).is_none_or(|stripe| roles.any(|it| it == RoleName::Stripe(stripe)))
    }

    /// False for a store whose set is being replaced.
    fn is_lasting(&self, role: impl Into<RoleName>) -> bool {
        self.cluster
            .set_of(role)
            .is_none_or(|set| self.cluster.eventual_set(set.kind).first == set.first)
    }

    fn per_core(&self, node: usize, weight: u32) -> u32 {
        let usual = || self.cluster.nodes().iter().filter_map(|other| other.cores).min();
        let cores = self.cluster.nodes()[node].cores.or_else(usual).unwrap_or(1).max(1);
        1_000 * weight / u32::from(cores)
    }

    /// Whether one is to stay in its region, on a node that answers.
    fn has_another_gateway(&self, gateway: Peer) -> bool {
        let others =
            self.cluster.holders(gateway.region(), RoleName::Gateway).filter(|it| *it != gateway);
        let mut hosts = others.filter_map(|it| self.cluster.eventual_host(it));
        hosts.any(|it| {
            !self.absent.contains(&it) && self.cluster.membership(it) == Membership::Member
        })
    }

    /// Only a gateway's or a spare's certificate is given those. A name that one gateway has among several
    /// is no balancer's, since a balancer dials them in turn.
    fn lacks_balancer_names(&self, node: usize) -> bool {
        let has_gateway =
            |node: usize| self.cluster.nodes()[node].roles.contains(&RoleName::Gateway);
        let gateways = self.balancer_names.iter().filter(|(node, _)| has_gateway(**node));
        let gateways = Vec::from_iter(gateways.filter_map(|(_, names)| names.as_ref()));
        let is_shared = |name: &&String| {
            gateways.iter().filter(|it| it.contains(*name)).count() >= gateways.len().min(2)
        };
        let mut wanted = gateways.iter().copied().flatten().filter(is_shared);
        self.balancer_names.get(&node).is_some_and(|own| {
            own.as_ref().is_none_or(|own| wanted.any(|name| !own.contains(name)))
        })
    }

    /// Whether a hub has the node to itself, as it does so that nothing delays a verdict.
    fn is_hubs_own(&self, node: usize) -> bool {
        let roles = self.cluster.eventual_roles(node).filter(|role| has_data(*role));
        roles.map(RoleName::from).eq([RoleName::Hub])
    }

    /// Whether a store's move would leave its shard in fewer zones. [`Cluster::may_move`] sees to replicas.
    fn gives_up_a_zone(&self, role: Peer, to: usize) -> bool {
        matches!(role, Peer::Store { .. })
            && self.cluster.postgres(role).is_none()
            && self.shares_zone(role, to)
            && self.cluster.host(role).is_some_and(|from| !self.shares_zone(role, from))
    }

    /// Whether another holder of the role has its folder in the node's zone.
    fn shares_zone(&self, role: Peer, node: usize) -> bool {
        let zone = |node: usize| self.cluster.nodes()[node].zone.as_ref();
        let others = self.cluster.holders(role.region(), role.into()).filter(|it| *it != role);
        let others = others.filter(|it| self.cluster.postgres(*it).is_none());
        let mut zones = others.filter_map(|other| zone(self.cluster.eventual_host(other)?));
        zones.any(|other| Some(other) == zone(node))
    }
}

/// The first of the nodes that fits; or why none does.
fn first_fit(
    nodes: &[usize],
    fits: impl Fn(usize) -> Result<(), ChangeError>,
) -> Result<usize, String> {
    let mut reasons = Vec::new();
    for &node in nodes {
        match fits(node) {
            Ok(()) => return Ok(node),
            Err(reason) => reasons.push(reason.to_string()),
        }
    }
    reasons.dedup();
    reasons.truncate(LISTED_REASONS);
    Err(if reasons.is_empty() {
        "there is no other node for it".into()
    } else {
        reasons.join("; ")
    })
}

pub(crate) fn has_data(role: Peer) -> bool {
    !matches!(role, Peer::Gateway { .. })
}

pub(crate) fn is_stream(role: Peer) -> bool {
    matches!(role, Peer::Store { kind: StoreKind::Stream, .. })
}

/// A role's rough share of the work. It only ranks the nodes, since their real load is not known.
fn weight(role: impl Into<RoleName>) -> u32 {
    match role.into() {
        RoleName::Hub => 6,
        RoleName::Store(StoreKind::Archive | StoreKind::Stream, _) => 1,
        RoleName::Stripe(_) | RoleName::Store(..) | RoleName::Gateway => 2,
    }
}
