//! Real replicas of one shard, in three regions, fed by a fake stripe.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use meridian_model::cluster::{ClusterFile, NodeConfig, Shards};
use meridian_model::query::{Query, QueryAnswer, QueryBudget, QueryError};
use meridian_model::{
    Attributes, Changes, Cluster, ClusterId, Date, Entry, Index, Instant, Key, Lane, LogTime, Peer,
    Position, Region, Shard, StoreKind, Stripe, ValueRef, codec,
};
use meridian_protocol::disk::{RecoveredDisk, TapeId};
use meridian_protocol::records::{FeedBatch, LogHash};
use meridian_protocol::status::{Status, StoreStatus};
use meridian_protocol::{
    BootId, CorrelationId, Effect, Input, Message, QueryRequest, Role, SeedMessage, SendTo,
    TapeOffer,
};
use meridian_replication::{DiskQueue, Publisher, RecordSource, Tape};
use meridian_stores::{
    JobClass, Medium, MemoryDisk, Recipes, Spool, Store, StoreError, StoreJob, StoreReplica,
    StoreSpec, Tuning,
};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::sql::SqlStore;

pub(crate) const GATEWAY: Peer = Peer::Gateway { region: Region(0), number: 0 };

/// The copy under test, the other copy in its region, and the one copy of each other region.
pub(crate) const ME: Peer = copy(0, 0);
pub(crate) const NEAR: Peer = copy(0, 1);
pub(crate) const FAR: [Peer; 2] = [copy(1, 0), copy(2, 0)];

const fn copy(region: u8, copy: u8) -> Peer {
    Peer::Store { region: Region(region), kind: StoreKind::Kv, shard: Shard(0), copy }
}

/// The copy of another kind of store, in the same place.
pub(crate) fn of_kind(kind: StoreKind, peer: Peer) -> Peer {
    Peer::Store { region: peer.region(), kind, shard: Shard(0), copy: 0 }
}

pub(crate) fn stripe(region: Region, lane: u8) -> Peer {
    Peer::Stripe { region, stripe: Stripe(0), lane: Lane(lane) }
}

/// Each region's stores are on its second node, and `NEAR` is on a node of its own.
fn cluster() -> Cluster {
    let regions = ["east", "central", "west"].map(String::from).to_vec();
    let second = "hub stripe/0 kv/0 index/0 archive/0 stream/0";
    let roles = ["hub stripe/0 gateway", second, "hub stripe/0"];
    let places = regions.iter().flat_map(|region| roles.map(|roles| (region.as_str(), roles)));
    let node = |(nth, (region, roles)): (usize, (&str, &str))| NodeConfig {
        name: format!("node{nth}"),
        region: region.into(),
        peer: format!("node{nth}:1"),
        api: format!("node{nth}:2"),

        roles: roles.split(' ').map(|role| role.to_owned().try_into().unwrap()).collect(),
        ..NodeConfig::default()
    };
    let nodes = places.chain([("east", "kv/0")]).enumerate().map(node).collect();
    let attributes = Attributes { indexed: ["n".into()].into(), ..Attributes::default() };
    let (id, shards) = (ClusterId(1), Shards::each(1));
    let (replicas, stripes, secure) = (3, 1, false);
    let edition = meridian_model::Edition::NEWEST;
    let file =
        ClusterFile { id, edition, regions, replicas, stripes, shards, attributes, nodes, secure };
    Cluster::new(file).unwrap()
}

pub(crate) fn is_chunk(message: &Message) -> bool {
    match message {
        Message::RelayedSeed(relayed) => matches!(relayed.message, SeedMessage::Chunk { .. }),
        _ => matches!(message, Message::Seeding(SeedMessage::Chunk { .. })),
    }
}

fn changes(number: i64) -> Changes {
    [("n", Some(ValueRef::Integer(number)))].into_iter().collect()
}

#[derive(Default)]
pub(crate) struct FakeFeed {
    pub(crate) base: Index,
    pub(crate) records: Vec<Bytes>,
    pub(crate) position: Position,
    pub(crate) hash: LogHash,
}

impl FakeFeed {
    fn tape(&self) -> Tape {
        let mut tape = Tape::open(TapeId::Feed, &RecoveredDisk::empty(), usize::MAX);
        tape.extend(self.records.iter().cloned(), &mut DiskQueue::default());
        tape.trim(self.base, &mut DiskQueue::default());
        tape
    }
}

impl RecordSource for FakeFeed {
    fn extent(&self) -> (Index, Index) {
        (self.base, Index(self.records.len() as u64))
    }

    fn read_for(&mut self, _: Peer, first: Index, _: usize) -> Vec<Bytes> {
        self.records[first.0 as usize - 1..].iter().take(100).cloned().collect()
    }
}

pub(crate) struct TestCopy {
    pub(crate) replica: StoreReplica,
    pub(crate) store: Arc<dyn Store>,
    pub(crate) jobs: Vec<StoreJob>,
}

pub(crate) struct ReplicaWorld {
    pub(crate) now: Instant,
    pub(crate) feed: FakeFeed,
    pub(crate) copies: BTreeMap<Peer, TestCopy>,
    /// Jobs of these classes do not finish.
    pub(crate) stuck: Vec<JobClass>,
    /// For the next queries.
    pub(crate) holder: u32,
    /// The chance that a message is lost, and that one is repeated; it also turns on reordering.
    pub(crate) fault_rate: f64,
    /// The next chunk that is sent is lost.
    pub(crate) loses_a_chunk: bool,
    /// How long a chunk takes to cross between regions. All that goes to `ME`'s region queues behind it.
    pub(crate) chunk_time: Duration,
    /// What the disk of a copy that is started can spare for its spool.
    pub(crate) room: u64,
    /// And what that disk holds in all, apart from its reserve.
    pub(crate) capacity: Option<usize>,
    /// Between any two copies.
    pub(crate) has_no_direct_links: bool,
    pub(crate) dead_relays: Vec<Peer>,
    /// What the stripe's replicas say of themselves.
    pub(crate) is_backfilled: bool,
    /// Replicas of the stripe that offer and send no records.
    pub(crate) silent_stripes: Vec<Peer>,
    /// Whether the next folds have dates.
    pub(crate) is_dated: bool,
    link_free_at: Instant,
    /// Everything that was sent: from, to, and what.
    pub(crate) sent: Vec<(Peer, Peer, Message)>,
    /// Why a copy could not import. Its job is dropped, as its host would drop it.
    pub(crate) failed_import: Option<String>,
    /// For the copies that are started from now on.
    pub(crate) tuning: Tuning,
    pub(crate) cluster: Cluster,
    pub(crate) disks: BTreeMap<Peer, MemoryDisk>,
    /// The copies that SQL reads from their next start, and whether each is closed to it.
    pub(crate) closed_to_sql: BTreeMap<Peer, Arc<AtomicBool>>,
    stripes: BTreeMap<Peer, Publisher>,
    /// Indexes into `sent`, by arrival time.
    in_flight: BTreeMap<Instant, Vec<usize>>,
    rng: Pcg64Mcg,
}

impl ReplicaWorld {
    pub(crate) fn new(seed: u64, copies: &[Peer]) -> Self {
        let cluster = cluster();
        let stripes = cluster.peers().filter(|peer| matches!(peer, Peer::Stripe { .. }));
        let mut world = Self {
            now: Instant::ZERO,
            feed: FakeFeed::default(),
            copies: BTreeMap::new(),
            stuck: Vec::new(),
            holder: 0,
            fault_rate: 0.0,
            loses_a_chunk: false,
            chunk_time: Duration::ZERO,
            room: u64::MAX,
            capacity: None,
            has_no_direct_links: false,
            dead_relays: Vec::new(),
            is_backfilled: true,
            silent_stripes: Vec::new(),
            is_dated: false,
            link_free_at: Instant::ZERO,
            sent: Vec::new(),
            failed_import: None,
            stripes: stripes.map(|peer| (peer, Publisher::new(TapeId::Feed))).collect(),
            tuning: Tuning::tiny(),
            cluster,
            disks: BTreeMap::new(),
            closed_to_sql: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            rng: Pcg64Mcg::seed_from_u64(seed),
        };
        copies.iter().for_each(|copy| world.start(*copy));
        world
    }

    /// If it is running, it crashes first. A recipe is a number of entities.
    pub(crate) fn start(&mut self, me: Peer) {
        let Peer::Store { kind, shard, .. } = me else { panic!("{me} is not a store") };
        let spec = StoreSpec::new(&self.cluster, kind, shard, self.tuning);
        let memory = self.disks.entry(me).or_default().clone();
        let disk = Medium::Memory(&memory);
        let mut store = meridian_stores::open(&spec, disk).unwrap();
        if let Some(is_closed) = self.closed_to_sql.get(&me).cloned() {
            store = Arc::new(SqlStore { inner: store, is_closed });
        }
        let recipes = Recipes::new(|recipe| {
            let entity = |number| (Key::from(format!("imported/{number}")), changes(number));
            recipe.parse().map(|count| (0..count).map(entity).collect::<BTreeMap<_, _>>())
        });
        let boot = BootId(self.rng.random());
        let (room, capacity, measured) = (self.room, self.capacity, memory.clone());
        let room =
            move || capacity.map_or(room, |it| it.saturating_sub(measured.used_bytes()) as u64);
        let spool = Spool::open(disk, room).unwrap();
        let replica = StoreReplica::new(&self.cluster, me, boot, &*store, spool, recipes, self.now);
        self.copies.insert(me, TestCopy { replica, store, jobs: Vec::new() });
    }

    /// Adds folds that each set `n` of `entity/P` to their one position, P.
    pub(crate) fn write(&mut self, folds: usize) {
        for _ in 0..folds {
            self.write_to(&format!("entity/{}", self.feed.position.next()));
        }
    }

    pub(crate) fn write_to(&mut self, entity: &str) {
        let position = self.feed.position.next();
        let write = crate::common::set(entity, "n", ValueRef::Integer(position.0 as i64));
        self.fold(None, vec![crate::common::entry(position, vec![write])]);
    }

    pub(crate) fn fold(&mut self, import: Option<&str>, entries: Vec<Entry>) {
        let (after, through) = (self.feed.position, self.feed.position.next());
        let (time, import) = (LogTime::from_micros(self.now.as_micros()), import.map(Into::into));
        let parent = self.feed.hash;
        let hash = LogHash { value: codec::fingerprint(&(parent, &entries)), ..LogHash::default() };
        let batch = FeedBatch {
            after,
            through,
            parent,
            hash,
            time,
            import,
            date: self.is_dated.then(|| Date::from_micros(self.now.as_micros())),
            entries,
            ..FeedBatch::default()
        };
        self.feed.records.push(codec::encode(&batch));
        (self.feed.position, self.feed.hash) = (through, hash);
    }

    pub(crate) fn trim(&mut self) {
        self.feed.base = self.feed.extent().1;
    }

    pub(crate) fn input(&mut self, to: Peer, input: Input) {
        if let Some(copy) = self.copies.get_mut(&to) {
            let mut effects = Vec::new();
            copy.replica.step(self.now, input, &mut effects);
            self.post(to, effects);
        }
    }

    pub(crate) fn ask(&mut self, ids: impl IntoIterator<Item = u64>, at: u64, query: &Query) {
        self.ask_within(QueryBudget::Light, ids, at, query);
    }

    pub(crate) fn ask_within(
        &mut self,
        budget: QueryBudget,
        ids: impl IntoIterator<Item = u64>,
        at: u64,
        query: &Query,
    ) {
        self.ask_copy(ME, budget, ids, at, query);
    }

    pub(crate) fn ask_copy(
        &mut self,
        copy: Peer,
        budget: QueryBudget,
        ids: impl IntoIterator<Item = u64>,
        at: u64,
        query: &Query,
    ) {
        let (at, timeout) = (Position(at), Duration::from_secs(2));
        let ask = |it| QueryRequest {
            correlation_id: CorrelationId(it),
            at,
            once: at,
            timeout,
            budget,
            holder: self.holder,
            query: query.clone(),
        };
        let message = Message::Queries(ids.into_iter().map(ask).collect());
        self.input(copy, Input::Message { from: GATEWAY, message });
    }

    /// Every reply so far, in order, with its correlation id.
    pub(crate) fn replies(&self) -> impl Iterator<Item = (u64, &Result<QueryAnswer, QueryError>)> {
        let answers = self.sent.iter().flat_map(|(_, _, message)| match message {
            Message::Answers { answers, .. } => &answers[..],
            _ => &[],
        });
        answers.map(|(id, result)| (id.0, result))
    }

    /// How many jobs of this class the copy has been given, and has yet to finish.
    pub(crate) fn running(&self, class: JobClass) -> usize {
        self.copies[&ME].jobs.iter().filter(|job| job.job_class() == class).count()
    }

    pub(crate) fn answers(&self) -> BTreeMap<u64, &Result<QueryAnswer, QueryError>> {
        self.replies().collect()
    }

    pub(crate) fn status(&self, copy: Peer) -> StoreStatus {
        match self.copies[&copy].replica.status(self.now) {
            Status::Store(status) => status,
            other => panic!("{other:?} is not a store's"),
        }
    }

    pub(crate) fn digest(&self, copy: Peer) -> QueryAnswer {
        let at = self.feed.position;
        self.copies[&copy].store.answer(at, &Query::digest(at)).unwrap()
    }

    pub(crate) fn catch_up(&mut self) -> Duration {
        let is_current = |it: &Self, copy| it.status(copy).applied.position == it.feed.position;
        self.until(|world| world.copies.keys().all(|copy| is_current(world, *copy)))
    }

    pub(crate) fn run_for(&mut self, millis: u64) {
        (0..millis).for_each(|_| self.millisecond());
    }

    #[track_caller]
    pub(crate) fn until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !condition(self) {
            assert!(self.now - start < Duration::from_secs(120), "it never happened");
            self.millisecond();
        }
        self.now - start
    }

    fn millisecond(&mut self) {
        self.now = self.now + Duration::from_millis(1);
        for place in self.in_flight.remove(&self.now).unwrap_or_default() {
            let (from, to, message) = self.sent[place].clone();
            match (self.stripes.get_mut(&to), message) {
                (Some(stripe), Message::Tape(_, message)) => {
                    stripe.requested(self.now, from, &message)
                }
                (Some(_), Message::LogMark { mark, .. }) => {
                    let message =
                        Message::MarkChecked(mark, self.feed.tape().committed().compare(mark));
                    self.post(to, vec![Effect::Send { to: from, message }]);
                }
                (Some(_), Message::RelayedSeed(it)) if !self.dead_relays.contains(&to) => {
                    let twin = stripe(it.to.region(), to.lane().unwrap().0);
                    let next = if to == twin { it.to } else { twin };
                    self.post(
                        to,
                        vec![Effect::Send { to: next, message: Message::RelayedSeed(it) }],
                    );
                }
                (_, Message::Seeding(_)) if self.has_no_direct_links => {}
                (_, message) => self.input(to, Input::Message { from, message }),
            }
        }
        for stripe in Vec::from_iter(self.stripes.keys().copied()) {
            self.tick_stripe(stripe);
        }
        for me in Vec::from_iter(self.copies.keys().copied()) {
            self.tick_copy(me);
        }
    }

    fn tick_stripe(&mut self, me: Peer) {
        if self.silent_stripes.contains(&me) {
            return;
        }
        let mut effects = Vec::new();
        self.stripes.get_mut(&me).unwrap().tick(self.now, &mut self.feed, &mut effects);
        if self.now.as_micros().is_multiple_of(100_000) {
            let (base, head) = self.feed.extent();
            let tapes = vec![TapeOffer { tape: TapeId::Feed, base, head }];
            for copy in self.copies.keys().filter(|copy| copy.region() == me.region()) {
                let tapes = tapes.clone();
                effects.send(
                    *copy,
                    Message::Offers { leads: false, backfilled: self.is_backfilled, tapes },
                );
            }
        }
        self.post(me, effects);
    }

    fn tick_copy(&mut self, me: Peer) {
        let TestCopy { replica, store, jobs } = self.copies.get_mut(&me).unwrap();
        let finishes = |job: &mut StoreJob| {
            !self.stuck.contains(&job.job_class()) && !self.rng.random_bool(self.fault_rate)
        };
        let mut has_failed = false;
        for job in jobs.extract_if(.., finishes) {
            match job.run(&**store) {
                Ok(done) => replica.done(self.now, done),
                Err(StoreError::Import(why)) => self.failed_import = Some(why),
                Err(StoreError::Disk(_)) => has_failed = true,
                Err(error) => panic!("{error}"),
            }
        }
        if has_failed {
            return drop(self.copies.remove(&me));
        }
        self.input(me, Input::Tick);
        let TestCopy { replica, jobs, .. } = self.copies.get_mut(&me).unwrap();
        assert!(replica.wake_at() > self.now, "an idle replica sleeps");
        jobs.extend(replica.jobs());
        for class in JobClass::ALL {
            assert!(jobs.iter().filter(|job| job.job_class() == class).count() <= class.width());
        }
    }

    fn post(&mut self, from: Peer, effects: Vec<Effect>) {
        for effect in effects {
            let Effect::Send { to, message } = effect else { panic!("a replica has no tapes") };
            let [lost, repeated] = [(); 2].map(|()| self.rng.random_bool(self.fault_rate));
            let lost = lost || (is_chunk(&message) && std::mem::take(&mut self.loses_a_chunk));
            for _ in 0..1 + u8::from(repeated) - u8::from(lost) {
                let distance = if from.region() == to.region() { 1 } else { 60 };
                let jitter = self.rng.random_range(0..=(self.fault_rate * 300.0) as u64);
                let mut departure = self.now;
                if to.region() == ME.region() && from.region() != to.region() {
                    let busy = self.chunk_time * u32::from(is_chunk(&message));
                    self.link_free_at = self.link_free_at.max(self.now) + busy;
                    departure = self.link_free_at;
                }
                let arrival = departure + Duration::from_millis(distance + jitter);
                self.in_flight.entry(arrival).or_default().push(self.sent.len());
            }
            self.sent.push((from, to, message));
        }
    }
}
