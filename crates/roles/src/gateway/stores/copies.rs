//! Replica selection: which copy of a shard to ask.
//!
//! A gateway keeps to one copy of each shard, on as few machines as it can, so that its queries
//! share packets. With two copies on neighbouring machines, that is its own machine and every
//! second one.
//!
//! Every copy gives the same answer at a position, so a slow one is simply passed over: first for
//! another in the region, and then for a remote one. It gets its traffic back once it has caught
//! up and, if a remote copy is serving its gets promptly, has beaten that to an answer. A copy in
//! PostgreSQL is there for SQL, and is asked only when no other has answered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::{Cluster, Instant, Peer, Position, Region, Shard, StoreKind, UnorderedMap};
use meridian_protocol::RegionHealth;

/// How often a copy that is being passed over is given a query anyway, to see how it does.
const PROBE_EVERY: Duration = Duration::from_millis(20);
/// A copy whose last answer is more recent than this has not stopped.
const ANSWERING_FOR: Duration = Duration::from_millis(200);
/// Overload delays answers too, so a shard is taken to work for this long after a current one.
const WORKING_FOR: Duration = Duration::from_secs(1);
/// A copy that has answered nothing for this long is taken to be down, and to keep no position.
const LOST_AFTER: Duration = Duration::from_secs(30);
/// A remote copy whose answers take this much longer than its quickest has a queue.
const PROMPT_WITHIN: Duration = Duration::from_millis(50);

pub(super) type ShardId = (StoreKind, Shard);

/// How readily a copy is asked. The first is best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum CopyPreference {
    Local,
    /// It is milliseconds late with an answer, which still beats any remote copy.
    Late,
    /// The hubs have [found](crate::slow_machines) its machine to be slow.
    OnSlowMachine,
    Remote,
    /// It answers, but even [pings](super::pings) take it longer than a remote copy.
    Sluggish,
    Slow,
}

/// Why a copy is being passed over.
#[derive(Default)]
struct Suspicion {
    /// It has missed a whole timeout, or refused. Otherwise it is only late.
    is_slow: bool,
    /// The latest position at which it has been late.
    owes: Position,
    probed: Instant,
}

/// How long a remote copy has been taking to answer gets.
struct RemoteAnswers {
    copy: Peer,
    at: Instant,
    least: Duration,
    latest: Duration,
}

pub(super) struct CopySelector {
    home: Region,
    /// Each shard's copies in the order that they are asked, which is the region's own first.
    all: BTreeMap<ShardId, Vec<Peer>>,
    /// The key-value copies that are in PostgreSQL.
    spares: BTreeMap<Shard, Vec<Peer>>,
    suspicions: BTreeMap<Peer, Suspicion>,
    sluggish: BTreeSet<Peer>,
    pub(super) on_slow_machines: BTreeSet<Peer>,
    /// Since when each has been [awaited](Self::awaited) without a word.
    silences: BTreeMap<Peer, Instant>,
    /// When each copy last answered, and how far it had come.
    applied: UnorderedMap<Peer, (Instant, Position)>,
    /// When each shard last answered from a copy that was [current](Self::is_current).
    current: UnorderedMap<ShardId, Instant>,
    abroad: UnorderedMap<ShardId, RemoteAnswers>,
    /// The region's head at the last two heartbeats, older first.
    heads: [Position; 2],
}

impl CopySelector {
    pub(super) fn new(cluster: &Cluster, home: Region, gateway: u16) -> Self {
        let here = cluster.host(Peer::Gateway { region: home, number: gateway });
        let mut regions: Vec<Region> = cluster.regions().collect();
        regions.sort_by_key(|region| region.0.abs_diff(home.0));
        let shards = cluster.sets().flat_map(|set| set.shards().map(|shard| (set.kind, shard)));
        let copies = |kind, shard, are_spare| {
            let copies = regions.iter().flat_map(|region| cluster.copies(*region, kind, shard));
            let copies = copies.filter(|copy| cluster.is_incumbent(*copy));
            copies.filter(|copy| cluster.postgres(*copy).is_some() == are_spare).collect()
        };
        let with_copies = |(kind, shard)| {
            let mut copies: Vec<Peer> = copies(kind, shard, false);
            let local = copies.partition_point(|copy| copy.region() == home);
            // Spread the gateways over copies that are equally near.
            copies[..local].rotate_left(usize::from(gateway) % local.max(1));
            let distance =
                |copy| cluster.host(copy).zip(here).map_or(0, |(it, here)| it.abs_diff(here));
            copies[..local].sort_by_key(|copy| (distance(*copy) > 0, distance(*copy) % local));
            ((kind, shard), copies)
        };
        let with_spares = |shard| (shard, copies(StoreKind::Kv, shard, true));
        Self {
            home,
            all: shards.map(with_copies).collect(),
            spares: cluster.shards(StoreKind::Kv).map(with_spares).collect(),
            suspicions: BTreeMap::new(),
            sluggish: BTreeSet::new(),
            on_slow_machines: BTreeSet::new(),
            silences: BTreeMap::new(),
            applied: UnorderedMap::default(),
            current: UnorderedMap::default(),
            abroad: UnorderedMap::default(),
            heads: [Position::ZERO; 2],
        }
    }

    /// Takes the copies that now serve, and keeps what it knows of each.
    pub(super) fn configure(&mut self, cluster: &Cluster, me: Peer) {
        let Peer::Gateway { region, number } = me else { unreachable!("{me} is not a gateway") };
        let Self { all, spares, .. } = Self::new(cluster, region, number);
        (self.all, self.spares) = (all, spares);
        self.suspicions.retain(|copy, _| cluster.is_incumbent(*copy));
        self.sluggish.retain(|copy| cluster.is_incumbent(*copy));
        self.silences.retain(|copy, _| cluster.is_incumbent(*copy));
    }

    pub(super) fn heartbeat(&mut self, head: Position) {
        self.heads = [self.heads[1], head];
    }

    /// Positions are now those of another log.
    pub(super) fn forget(&mut self) {
        (self.suspicions, self.applied, self.heads) = Default::default();
    }

    /// It `is_first` if it has answered something that no other copy had.
    pub(super) fn heard(&mut self, now: Instant, from: Peer, applied: Position, is_first: bool) {
        let owed =
            |suspicion: &Suspicion| if suspicion.is_slow { self.heads[0] } else { suspicion.owes };
        if self.suspicions.get(&from).is_some_and(|suspicion| applied >= owed(suspicion))
            && (is_first || !self.is_replaced(now, from))
        {
            self.suspicions.remove(&from);
        }
        self.applied.insert(from, (now, applied));
        self.silences.remove(&from);
        if let (Peer::Store { kind, shard, .. }, true) = (from, self.is_current(from)) {
            self.current.insert((kind, shard), now);
        }
    }

    /// A copy has answered a get so long after it was asked.
    pub(super) fn record(&mut self, now: Instant, shard: ShardId, copy: Peer, took: Duration) {
        if copy.region() != self.home {
            let last = self.abroad.get(&shard);
            let last = last.filter(|it| it.copy == copy && now - it.at < WORKING_FOR);
            let least = last.map_or(took, |it| it.least.min(took));
            self.abroad.insert(shard, RemoteAnswers { copy, at: now, least, latest: took });
        }
    }

    /// Whether a remote copy is serving this local one's gets, and has room for them.
    fn is_replaced(&self, now: Instant, copy: Peer) -> bool {
        let Peer::Store { kind, shard, .. } = copy else { return false };
        let is_prompt = |it: &RemoteAnswers| {
            now - it.at < ANSWERING_FOR && it.latest < it.least + PROMPT_WITHIN
        };
        copy.region() == self.home && self.abroad.get(&(kind, shard)).is_some_and(is_prompt)
    }

    pub(super) fn has_remote(&self, shard: ShardId) -> bool {
        self.local(shard).len() < self.all[&shard].len()
    }

    /// Whether the copy has this position, and is working through its queue of queries.
    pub(super) fn is_answering(&self, now: Instant, copy: Peer, at: Position) -> bool {
        self.applied.get(&copy).is_some_and(|last| now - last.0 < ANSWERING_FOR && last.1 >= at)
    }

    /// Whether its last answer showed it within two heartbeats of the region's head.
    pub(super) fn is_current(&self, copy: Peer) -> bool {
        self.applied.get(&copy).is_some_and(|last| self.is_recent(last.1))
    }

    pub(super) fn is_recent(&self, applied: Position) -> bool {
        applied >= self.heads[0]
    }

    /// A copy in the region, besides these, whose answer is still worth waiting for.
    pub(super) fn awaited(
        &mut self,
        now: Instant,
        shard: ShardId,
        besides: &[Peer],
    ) -> Option<Peer> {
        let mut others = Vec::from(self.local(shard));
        others.retain(|copy| {
            !besides.contains(copy) && now - *self.silences.entry(*copy).or_insert(now) < LOST_AFTER
        });
        others.into_iter().min_by_key(|copy| self.preference(*copy))
    }

    /// It has not answered at `at` as soon as is usual.
    pub(super) fn mark_late(&mut self, now: Instant, copy: Peer, at: Position) {
        let suspicion = self.suspect(copy, now);
        suspicion.owes = suspicion.owes.max(at);
    }

    pub(super) fn mark_slow(&mut self, copy: Peer, probed: Instant) {
        self.suspect(copy, probed).is_slow = true;
    }

    /// A copy that was not yet suspect counts as last `probed` then.
    fn suspect(&mut self, copy: Peer, probed: Instant) -> &mut Suspicion {
        self.suspicions.entry(copy).or_insert(Suspicion { probed, ..Suspicion::default() })
    }

    pub(super) fn set_sluggish(&mut self, copy: Peer, is_sluggish: bool) {
        _ = if is_sluggish { self.sluggish.insert(copy) } else { self.sluggish.remove(&copy) };
    }

    pub(super) fn has_sluggish(&self, shard: ShardId) -> bool {
        self.local(shard).iter().any(|copy| self.sluggish.contains(copy))
    }

    pub(super) fn is_slow(&self, copy: Peer) -> bool {
        self.preference(copy) == CopyPreference::Slow
    }

    fn preference(&self, copy: Peer) -> CopyPreference {
        match self.suspicions.get(&copy) {
            Some(Suspicion { is_slow: true, .. }) => CopyPreference::Slow,
            _ if copy.region() != self.home => CopyPreference::Remote,
            _ if self.sluggish.contains(&copy) => CopyPreference::Sluggish,
            _ if self.on_slow_machines.contains(&copy) => CopyPreference::OnSlowMachine,
            Some(_) => CopyPreference::Late,
            None => CopyPreference::Local,
        }
    }

    /// None, if the shard has gone.
    pub(super) fn all(&self, shard: ShardId) -> &[Peer] {
        self.all.get(&shard).map_or(&[], Vec::as_slice)
    }

    pub(super) fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.all.keys().copied()
    }

    /// The furthest position of the copies that have lately answered, if all of those are behind.
    pub(super) fn stopped_at(&self, now: Instant, shard: ShardId) -> Option<Position> {
        let answers = self.all(shard).iter().filter_map(|copy| self.applied.get(copy));
        let furthest = answers.filter(|it| now - it.0 < WORKING_FOR).map(|it| it.1).max()?;
        (furthest > Position::ZERO && !self.is_recent(furthest)).then_some(furthest)
    }

    pub(super) fn local(&self, shard: ShardId) -> &[Peer] {
        let copies = &self.all[&shard];
        &copies[..copies.partition_point(|copy| copy.region() == self.home)]
    }

    /// The latest position that the preferred copy is known to have; `None` if that copy is remote.
    pub(super) fn nearby(&self, shard: ShardId) -> Option<Position> {
        let best = self.local(shard).iter().min_by_key(|copy| self.preference(**copy))?;
        (!self.is_slow(*best)).then(|| self.applied.get(best).map_or(Position::ZERO, |it| it.1))
    }

    pub(super) fn best(&self, shard: ShardId) -> Peer {
        self.all[&shard].iter().copied().min_by_key(|it| self.preference(*it)).expect("it has one")
    }

    /// The best copy. Calls `probe` for any that is passed over and due to be tried again.
    pub(super) fn choose(
        &mut self,
        now: Instant,
        shard: ShardId,
        mut probe: impl FnMut(Peer),
    ) -> Peer {
        let choice = self.best(shard);
        for &copy in self.all[&shard].iter().take_while(|copy| **copy != choice) {
            if let Some(suspicion) = self.suspicions.get_mut(&copy)
                && now - suspicion.probed >= PROBE_EVERY
            {
                suspicion.probed = now;
                probe(copy);
            }
        }
        choice
    }

    /// The best copy in the region besides `first`, unless all those are slow.
    pub(super) fn second(&self, shard: ShardId, first: Peer) -> Option<Peer> {
        let others = self.local(shard).iter().copied().filter(|copy| *copy != first);
        others.min_by_key(|copy| self.preference(*copy)).filter(|copy| !self.is_slow(*copy))
    }

    /// The one after `last`, going round all that can be reached.
    pub(super) fn after(&self, (kind, shard): ShardId, last: Peer, health: RegionHealth) -> Peer {
        let reachable = |copy: &&Peer| health != RegionHealth::CutOff || copy.region() == self.home;
        let spares = self.spares.get(&shard).filter(|_| kind == StoreKind::Kv);
        let copies = self.all[&(kind, shard)].iter().chain(spares.into_iter().flatten());
        let later = copies.clone().skip_while(|copy| **copy != last).skip(1);
        *later.chain(copies).find(reachable).expect("a region has a copy")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use meridian_model::ClusterId;
    use meridian_model::cluster::{ClusterFile, NodeConfig, RoleName};

    use super::*;

    #[test]
    fn in_a_ring_a_gateway_asks_its_own_machine_and_every_second_one() {
        let mut file = ClusterFile::example(ClusterId(1), &["east"], 3, 8);
        let kv = |shard: u16| RoleName::Store(StoreKind::Kv, Shard(shard % 8));
        let is_workers =
            |role: &_| matches!(role, RoleName::Gateway | RoleName::Store(StoreKind::Kv, _));
        file.nodes.iter_mut().for_each(|node| node.roles.retain(|role| !is_workers(role)));
        for at in 0..8 {
            let (name, region) = (format!("worker-{at}"), "east".into());
            let roles = vec![RoleName::Gateway, kv(at), kv(at + 1)];
            file.nodes.push(NodeConfig { name, roles, region, ..NodeConfig::default() });
        }
        let cluster = Cluster::new(file).unwrap();
        let machines_asked = |gateway| -> BTreeSet<_> {
            let mut copies = CopySelector::new(&cluster, Region(0), gateway);
            let first = |shard| copies.choose(Instant::ZERO, (StoreKind::Kv, shard), drop);
            cluster.shards(StoreKind::Kv).map(first).filter_map(|it| cluster.host(it)).collect()
        };
        assert_eq!([2, 5].map(machines_asked), [[3, 5, 7, 9], [4, 6, 8, 10]].map(BTreeSet::from));
    }
}
