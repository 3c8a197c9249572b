//! The role that runs one copy of one shard: it follows a feed, answers queries, and re-seeds.
//!
//! A [`StoreReplica`] does no IO on its [`Store`]. It hands out [`StoreJob`]s, which its host runs
//! on any thread and returns as [`JobDone`], in any order:
//!
//! ```text
//! step(inputs)*, done(..)*, step(Tick)  ->  jobs()  ->  job.run(store)  ->  done(..)
//! ```
//!
//! No [`JobClass`] ever has more jobs in flight than its width, so a host's queues need no limits.
//! Work queues here instead, where it can be batched, refused or dropped.

mod apply_usage;
mod confirmation;
mod digests;
pub(crate) mod donor;
mod feed;
mod job;
mod queries;
mod read_usage;
mod readers;
mod recipient;
mod refill;
mod replayer;
mod routes;
mod seeding;
pub(crate) mod spool;
mod spooler;
mod subscribers;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meridian_model::{
    Attributes, Cluster, FoldNumber, Index, Instant, Lane, LogId, LogTime, Name, Peer, Position,
    RestoredHistory, StoreKind,
};
use meridian_protocol::disk::TapeId;
use meridian_protocol::records::Watermark;
use meridian_protocol::status::{LogCheck, Status, StoreActivity, StoreStatus};
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{AdminCommand, BootId, Effect, Input, Message, Role, SendTo, TapeMessage};
use meridian_replication::{EARLY_BYTES, Follower, StandbyRouter, TapeSource};

use crate::{Recipes, SaveUrgency, Store};
use apply_usage::ApplyUsage;
use confirmation::Confirmation;
use donor::Donor;
use job::{Importer, JobKind, JobOutcome};
pub use job::{JobClass, JobDone, StoreJob};
use queries::QueryScheduler;
use readers::Readers;
use recipient::{Recipient, RestoreProgress};
use refill::Refill;
use replayer::{ArchivePart, Replayer};
use routes::SeedRoutes;
pub use spool::Spool;
use spooler::Spooler;
use subscribers::Subscribers;

/// How often the saved watermark is sent to the stripe, which trims by it.
const REPORT_EVERY: Duration = Duration::from_secs(1);
/// How soon a compaction that could not read a file is tried again, if no save prompts it.
const RETRY_COMPACTION_AFTER: Duration = Duration::from_secs(30);

/// The most that one job applies, so that a store that is catching up still moves in small steps. On a
/// crowded machine, getting the next job to a thread takes about as long as applying this much.
const APPLY_BYTES: usize = 1 << 20;
const APPLY_RECORDS: usize = 1_024;

/// The publisher's window keeps the queue well below this. Records past it are requested again.
const BACKLOG_BYTES: usize = 32 << 20;
/// The most memory that a replica queues: its feed, its parked queries, and six job classes'
/// queues.
pub const REPLICA_BYTES: usize = BACKLOG_BYTES + EARLY_BYTES + 7 * queries::QUEUE_BYTES;
/// The most checkpoint chunks that a replica holds, as a donor. A recipient holds fewer.
pub const SEEDING_CHUNKS: usize = donor::MAX_TRANSFERS * recipient::WINDOW as usize;

pub struct StoreReplica {
    kind: StoreKind,
    regions: Vec<Name>,
    /// The stripe's replicas in every region, since none trims what is not saved in two regions.
    stripe: Vec<Peer>,
    me: Peer,
    siblings: Vec<Peer>,
    /// Those of them that no repair has given up for dead.
    living_siblings: Vec<Peer>,
    archives: Vec<ArchivePart>,
    /// Every store that it may seed, or be seeded by, with how far that one's set is purged.
    partners: BTreeMap<Peer, Position>,
    purged_through: Position,
    routes: SeedRoutes,
    importer: Arc<Importer>,
    attributes: Arc<Attributes>,
    usage: ApplyUsage,
    follower: Follower,
    confirmation: Confirmation,
    refill: Refill,
    /// See [`Store::is_disputed`].
    is_disputed: Option<bool>,
    /// The feed's head at the last `Expedite`. `None` for the stores that never send one: a
    /// key-value store's feed is prompt anyway, and a stream's readers always wait.
    expedited_after: Option<Index>,
    backlog: ApplyQueue,
    applied: Watermark,
    saved: Watermark,
    urgency: SaveUrgency,
    /// A fold that a stripe replica has asked to have saved.
    wanted: FoldNumber,
    /// Whether a job is in flight in [`JobClass::Apply`], and in [`JobClass::Save`].
    applying: bool,
    saving: bool,
    compacting: bool,
    wants_compaction: bool,
    /// See [`StoreStatus::compaction_blocked`]. With when to try again.
    compaction_blocked: Option<(String, Instant)>,
    retention: Option<Duration>,
    /// See [`Input::ConfirmedThrough`].
    retention_holds_through: LogTime,
    /// Its set was made by a change that the hubs have yet to confirm. If the log has lost that change, it
    /// may have given the same numbers to shards of other buckets or attributes.
    is_of_unconfirmed_set: bool,
    held: bool,
    low_on_disk: bool,
    stranded_since: Option<Instant>,
    /// The next fold, if it restores a history that the store lacks. It must be seeded past that.
    unrestored: Option<(FoldNumber, RestoredHistory)>,
    recipient: Option<Recipient>,
    /// Runs beside the recipient, while that has no donor.
    replayer: Option<Replayer>,
    replays: u64,
    /// Its siblings began to replay when it did. So by the time that one could give a checkpoint,
    /// perhaps from another region, its own replay has nearly ended.
    is_being_built: bool,
    spooler: Spooler,
    /// A sibling has other writes at this copy's positions.
    differs_from_sibling: bool,
    /// The number of the next transfer that this replica asks for.
    transfer: u64,
    seedings: u64,
    donor: Donor,
    queries: QueryScheduler,
    subscribers: Subscribers,
    readers: Readers,
    jobs: Vec<StoreJob>,
    outbox: Vec<Effect>,
    report_at: Instant,
    reported: Watermark,
    beat_at: Instant,
    standby: StandbyRouter,
}

/// Feed records that have arrived, and are not in a job yet.
#[derive(Default)]
struct ApplyQueue {
    /// The last record that has arrived.
    head: Index,
    records: VecDeque<Bytes>,
    bytes: usize,
}

impl ApplyQueue {
    fn after(applied: Watermark) -> Self {
        Self { head: applied.fold.into(), ..Self::default() }
    }

    fn weight(record: &Bytes) -> usize {
        size_of::<Bytes>() + record.len()
    }

    fn extend(&mut self, records: Vec<Bytes>) {
        if self.bytes < BACKLOG_BYTES {
            self.head += records.len() as u64;
            self.bytes += records.iter().map(Self::weight).sum::<usize>();
            self.records.extend(records);
        }
    }

    /// The index of the first record.
    fn first(&self) -> Index {
        Index(self.head.next().0 - self.records.len() as u64)
    }

    fn pop(&mut self) -> Option<Bytes> {
        self.records.pop_front().inspect(|record| self.bytes -= Self::weight(record))
    }

    fn take(&mut self) -> Vec<Bytes> {
        let (mut taken, before) = (Vec::new(), self.bytes);
        while before - self.bytes < APPLY_BYTES
            && taken.len() < APPLY_RECORDS
            && let Some(record) = self.pop()
        {
            taken.push(record);
        }
        taken
    }
}

impl StoreReplica {
    /// `store` is newly opened, and is the one that every job will be run on.
    pub fn new(
        cluster: &Cluster,
        me: Peer,
        boot: BootId,
        store: &dyn Store,
        spool: Spool,
        recipes: Recipes,
        now: Instant,
    ) -> Self {
        let Peer::Store { region, kind, shard, copy } = me else { panic!("{me} is not a store") };
        let stripe = cluster.shard_stripe(kind, shard);
        // Without a stripe replica on this node, shards and copies are spread over the two
        // followers. The leader has the gateways and the other regions to serve.
        let spread = shard.index() + usize::from(copy) + kind as usize;
        let source = |lane: Lane| {
            let peer = Peer::Stripe { region, stripe, lane };
            if cluster.host(peer) == cluster.host(me) {
                return TapeSource::ranked(peer, 0);
            }
            let lanes = cluster.lanes().len();
            let rank =
                if spread.is_multiple_of(2) { lane.index() } else { lanes - 1 - lane.index() };
            TapeSource::ranked(peer, 1 + rank as u8).or_as_leader(u8::MAX)
        };
        let follower = Follower::new(TapeId::Feed, cluster.lanes().map(source));
        let local = Vec::from_iter(cluster.lanes().map(|lane| source(lane).peer));
        Self {
            kind,
            regions: cluster.file().regions.iter().map(Name::from).collect(),
            stripe: (cluster.peers())
                .filter(|peer| matches!(peer, Peer::Stripe { stripe: its, .. } if *its == stripe))
                .collect(),
            me,
            siblings: cluster.siblings(me),
            living_siblings: seeding::living_siblings(cluster, me),
            archives: replayer::archives_of(cluster, me),
            partners: seeding::partners(cluster, me),
            purged_through: seeding::purge_of_replays(cluster, me),
            routes: SeedRoutes::new(me, local.clone()),
            importer: Arc::new(Importer::new(recipes, cluster.shard_buckets(kind, shard))),
            attributes: Arc::new(cluster.attributes().clone()),
            usage: ApplyUsage::new(cluster, me.region(), kind),
            follower,
            refill: Refill::new(now, &local),
            confirmation: Confirmation::new(local, store.applied()),
            is_disputed: store.is_disputed(),
            expedited_after: matches!(kind, StoreKind::Index | StoreKind::Archive)
                .then_some(Index::ZERO),
            backlog: ApplyQueue::after(store.applied()),
            applied: store.applied(),
            saved: store.saved(),
            urgency: store.save_urgency(),
            wanted: FoldNumber::ZERO,
            applying: false,
            saving: false,
            compacting: false,
            wants_compaction: false,
            compaction_blocked: None,
            retention: cluster.retention(),
            retention_holds_through: LogTime::NEVER,
            is_of_unconfirmed_set: cluster.set_of(me).is_some_and(|set| !set.is_founding()),
            held: false,
            low_on_disk: false,
            stranded_since: None,
            unrestored: None,
            recipient: None,
            replayer: None,
            replays: 0,
            is_being_built: cluster.is_being_built(me),
            spooler: Spooler::new(spool, store.applied()),
            differs_from_sibling: false,
            transfer: boot.0,
            seedings: 0,
            donor: Donor::new(boot),
            queries: QueryScheduler::default(),
            subscribers: Subscribers::new(now, kind, store),
            readers: Readers::new(
                cluster,
                me,
                (store.applied() != Watermark::default()).then_some(now),
            ),
            jobs: Vec::new(),
            outbox: Vec::new(),
            report_at: now,
            reported: Watermark::default(),
            beat_at: now,
            standby: StandbyRouter::new(cluster, me, boot, now),
        }
    }

    /// Has a stream keep what its subscribers have yet to read, beyond its budget, while the disk
    /// `has_room`; and give that back once it has not. Call it before [`Self::jobs`]. It does no IO.
    pub fn retain_for_subscribers(&mut self, now: Instant, store: &dyn Store, has_room: bool) {
        let oldest = self.subscribers.oldest(now, store.applied().position);
        store.retain_after(oldest.filter(|_| has_room));
        self.subscribers.floor = store.retention().floor;
        // Only a save frees the room, and a region that is cut off applies nothing to prompt one.
        self.urgency = self.urgency.max(store.save_urgency().min(SaveUrgency::Due));
    }

    /// Has a store that stopped at a restore go on, if it has since been given the backup. It does no IO.
    pub fn notice_staged(&mut self, store: &dyn Store) {
        self.unrestored.take_if(|(_, history)| store.staged() == Some(*history));
    }

    /// Whether it holds what its log does not. `None` while that is unknown: a replica that lacks its
    /// mark may only be behind.
    pub fn is_disputed(&self) -> Option<bool> {
        let check = self.log_check();
        (check != LogCheck::Unconfirmed).then_some(check == LogCheck::Diverged)
    }

    /// Must be drained after each `Tick`.
    pub fn jobs(&mut self) -> impl Iterator<Item = StoreJob> + '_ {
        self.jobs.drain(..)
    }

    /// Counts as an input: follow a batch of them with one `Tick`.
    pub fn done(&mut self, now: Instant, mut done: JobDone) {
        done.replies().for_each(|(to, message)| self.outbox.send(to, message));
        match done.outcome {
            JobOutcome::Applied {
                mark,
                complete,
                is_foreign,
                lacks,
                work,
                urgency,
                wants_compaction,
            } => {
                self.wants_compaction |= wants_compaction;
                self.usage.on_applied(work, done.processor_time);
                self.unrestored = lacks.map(|history| (mark.fold.next(), history));
                // The log may have been put back since that was spooled.
                if self.spooler.holds(self.applied.fold.next()) {
                    self.confirmation.restart(mark);
                    self.confirmation.ask(now, mark, &mut self.outbox);
                }
                (self.applying, self.applied, self.urgency) = (false, mark, urgency);
                if !complete {
                    self.spooler.clear();
                    self.backlog = ApplyQueue::after(mark);
                }
                if is_foreign {
                    self.confirmation.doubt();
                }
            }
            JobOutcome::DisputeSet(it) => (self.applying, self.is_disputed) = (false, Some(it)),
            JobOutcome::Saved { mark, urgency } => {
                // The save that ends a replay may be reported before an earlier one.
                let mark = std::cmp::max_by_key(self.saved, mark, |it| (it.position, it.fold));
                (self.saving, self.saved, self.urgency) = (false, mark, urgency);
                self.wants_compaction |= self.kind == StoreKind::Archive
                    || (self.kind == StoreKind::Stream && self.retention.is_some());
            }
            JobOutcome::Compacted { has_more } => {
                (self.compacting, self.compaction_blocked) = (false, None);
                self.wants_compaction |= has_more;
            }
            JobOutcome::CompactionBlocked(why) => {
                self.compacting = false;
                self.compaction_blocked = Some((why, now + RETRY_COMPACTION_AFTER));
            }
            JobOutcome::Answered(class, left) => self.queries.answered(now, class, left),
            JobOutcome::AnsweredCostly(meter) => self.queries.answered_costly(&meter),
            JobOutcome::Digested(meter, answer) => self.queries.digests.finished(&meter, answer),
            JobOutcome::ChunkRead(result) => self.donor.chunk_read(now, result, &mut self.outbox),
            JobOutcome::Spooled(outcome) => self.spooler.done(outcome, &mut self.backlog),
            JobOutcome::Restored { transfer, progress, applied, saved, is_disputed } => {
                self.is_disputed = is_disputed;
                self.note_seeded(applied, saved);
                self.differs_from_sibling |= matches!(progress, RestoreProgress::Diverged);
                let recipient = self.recipient.as_mut().expect("it stays while a restore is out");
                if recipient.restored(now, transfer, progress) || self.differs_from_sibling {
                    self.spooler.drop_chunks();
                    self.finish_seeding(now);
                }
            }
            JobOutcome::Replayed { outcome, applied, saved, urgency, is_disputed } => {
                self.note_seeded(applied, saved);
                (self.urgency, self.is_disputed) = (urgency, is_disputed);
                let Some(outcome) = outcome else { return };
                if self.replayer.take_if(|replayer| replayer.done(now, *outcome)).is_some() {
                    self.spooler.clear();
                    self.finish_seeding(now);
                }
            }
        }
    }

    fn receive(&mut self, now: Instant, from: Peer, message: Message) {
        match message {
            Message::Offers { leads, backfilled, tapes } => {
                let feed = tapes.iter().find(|it| backfilled && it.tape == TapeId::Feed);
                self.refill.offered(now, from, feed.map(|feed| feed.head.into()));
                self.confirmation.heard(now, from);
                self.follower.offered(now, from, leads, &tapes);
            }
            Message::Tape(TapeId::Feed, TapeMessage::Records { first, records, .. }) => {
                let head = self.spooler.head().unwrap_or(self.backlog.head);
                let next = self.follower.received(now, from, head, first, records);
                if self.spooler.head().is_some() {
                    self.spooler.extend(next);
                } else if self.recipient.is_none() {
                    self.backlog.extend(next);
                }
            }
            Message::AskMark => {
                self.confirmation.on_ask_mark(now, from, self.applied, &mut self.outbox)
            }
            Message::MarkChecked(mark, it) => self.confirmation.on_checked(now, from, mark, it),
            Message::Queries(asked) => {
                asked.iter().for_each(|request| self.subscribers.record(&request.query));
                asked.iter().for_each(|it| self.readers.note(now, it, self.subscribers.floor));
                self.queries.admit(now, from, asked, self.applied.position);
            }
            Message::Save(fold) => self.want_saved(fold),
            Message::Cancel(ids) => self.queries.cancel(from, &ids),
            Message::Seeding(message) => self.on_seeding(now, (from, None), &message),
            Message::RelayedSeed(it) if self.routes.is_relay(from) => {
                self.on_seeding(now, (it.from, Some(from)), &it.message);
            }
            _ => {}
        }
    }

    fn want_saved(&mut self, fold: FoldNumber) {
        // A lagging store would never reach a target that kept moving forwards.
        if self.wanted <= self.saved.fold || fold < self.wanted {
            self.wanted = fold;
        }
    }

    /// Whether its disk has more than the reserve left. Writes are refused while no copy has.
    pub fn set_room(&mut self, has_room: bool) {
        self.usage.has_room = has_room;
    }

    fn tick(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let earlier = effects.len();
        effects.append(&mut self.outbox);
        self.check_stranded(now);
        if self.recipient.is_some() || self.spooler.head().is_some() {
            self.refill.restart();
        }
        self.refill.tick(now, self.saved.fold);
        self.replay(now, effects);
        let may_restore = !self.applying && !self.saving && !self.is_stopped();
        let prefers_replay = self.prefers_replay();
        if let Some(recipient) = &mut self.recipient {
            self.queries.refuse_all();
            let has_data = self.applied.position > Position::ZERO;
            self.jobs.extend(recipient.spool(now, &mut self.spooler, has_data));
            if may_restore {
                let job = recipient.restore_job(&mut self.spooler);
                self.jobs.extend(job.inspect(|_| self.applying = true));
            }
            if !prefers_replay {
                recipient.tick(
                    now,
                    (&self.siblings, &mut self.routes),
                    self.saved.position,
                    effects,
                );
            }
            if now >= self.beat_at {
                self.routes.probe(now, effects);
            }
        } else {
            // The store is stopped, and would never free that room by applying it.
            if self.low_on_disk {
                self.spooler.drop_unread(&self.backlog);
            }
            // A save may be reported before the apply that it covers.
            let saved = self.saved.fold.min(self.applied.fold);
            self.jobs.extend(self.spooler.following_job(now, &mut self.backlog, saved));
            self.follow(now);
        }
        self.routes.reroute(&mut effects[earlier..]);
        self.fetch(now, effects);
        if now >= self.beat_at {
            self.beat_at = now.next_beat(HEARTBEAT);
            self.confirmation.ask(now, self.applied, effects);
            self.usage.report(now, self.follower.source(), effects);
            self.queries.heartbeat(now);
            self.donor.expire(now);
        }
        if !self.is_confirmed() || self.stranded_since.is_some() {
            self.queries.refuse_all();
        }
        self.queries.tick(now, self.applied.point(), &mut self.jobs, effects);
        self.expedite(effects);
        self.jobs.extend(std::iter::from_fn(|| self.donor.job()));
        let saved = if self.is_confirmed() { self.saved } else { Watermark::default() };
        if now >= self.report_at || saved != self.reported {
            (self.report_at, self.reported) = (now + REPORT_EVERY, saved);
            self.stripe.iter().for_each(|peer| effects.send(*peer, Message::Saved(saved)));
        }
    }

    fn save_if(&mut self, is_needed: bool) {
        if is_needed && !self.saving {
            self.saving = true;
            self.jobs.push(StoreJob(JobKind::Save));
        }
    }

    /// Keeps the feed coming, for the spool or for the store.
    fn fetch(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let (wants_records, head, done) = match self.spooler.head() {
            Some(head) => (self.spooler.wants_records(), head, head),
            None => {
                let can_follow = self.recipient.is_none()
                    && self.unrestored.is_none()
                    && !self.must_be_seeded()
                    && self.applied.destination().is_none();
                (can_follow, self.backlog.head, self.applied.fold.into())
            }
        };
        if wants_records && !self.is_stopped() {
            self.follower.tick(now, head, done, effects);
        } else {
            self.follower.pause(now, effects);
        }
    }

    fn follow(&mut self, now: Instant) {
        // The log may have been put back since that was spooled.
        let is_unspooling = !self.is_stopped() && self.spooler.holds(self.applied.fold.next());
        let wanted = is_unspooling.then_some(true).or(self.confirmation.is_disputed(self.applied));
        if let Some(is_disputed) = wanted
            && self.is_disputed == Some(!is_disputed)
            && !self.applying
        {
            self.applying = true;
            self.jobs.push(StoreJob(JobKind::SetDisputed(is_disputed)));
        }
        if !self.applying
            && !self.is_stopped()
            && self.urgency < SaveUrgency::Full
            && self.backlog.bytes > 0
        {
            self.applying = true;
            let (records, importer) = (self.backlog.take(), Arc::clone(&self.importer));
            let (kind, attributes) = (self.kind, Arc::clone(&self.attributes));
            self.jobs.push(StoreJob(JobKind::Apply { records, kind, importer, attributes }));
        }
        let is_unsaved = |fold| self.saved.fold < fold && fold <= self.applied.fold;
        let is_wanted = is_unsaved(self.wanted) || self.refill.target(now).is_some_and(is_unsaved);
        self.save_if(self.urgency >= SaveUrgency::Due || is_wanted);
        let should_retry = self.compaction_blocked.as_ref().is_some_and(|(_, at)| now >= *at);
        if (self.wants_compaction || should_retry) && !self.compacting && !self.is_stopped() {
            (self.compacting, self.wants_compaction) = (true, false);
            self.jobs
                .push(StoreJob(JobKind::Compact(self.retention, self.retention_holds_through)));
        }
    }

    /// Asks for the feed early while queries wait for it: once for each feed message, and only when
    /// there is nothing left to apply.
    fn expedite(&mut self, effects: &mut Vec<Effect>) {
        let is_awaited = self.queries.are_parked() && !self.applying && self.backlog.bytes == 0;
        if let Some(asked) = self.expedited_after.as_mut().filter(|it| **it != self.backlog.head)
            && let Some(source) = self.follower.source().filter(|_| is_awaited)
        {
            *asked = self.backlog.head;
            effects.send(source, Message::Expedite);
        }
    }

    fn log_check(&self) -> LogCheck {
        if self.differs_from_sibling {
            return LogCheck::Diverged;
        }
        match self.confirmation.log_check(self.applied) {
            LogCheck::Confirmed if self.is_of_unconfirmed_set => LogCheck::Unconfirmed,
            check => check,
        }
    }

    fn is_confirmed(&self) -> bool {
        self.log_check() == LogCheck::Confirmed
    }

    fn is_stopped(&self) -> bool {
        self.held || self.low_on_disk || self.log_check() == LogCheck::Diverged
    }
}

impl Role for StoreReplica {
    fn step(&mut self, now: Instant, input: Input, effects: &mut Vec<Effect>) {
        let Some(input) = self.standby.step(now, input, effects) else { return };
        match input {
            Input::Message { from, message } => self.receive(now, from, message),
            Input::Admin(AdminCommand::Hold(held)) => self.held = held,
            Input::Admin(AdminCommand::Save(fold)) => self.want_saved(fold),
            Input::Admin(AdminCommand::DigestState(at)) if at <= self.applied.position => {
                self.queries.digests.ask_for_state(now, at);
            }
            Input::Disconnected(peer) => self.follower.on_disconnected(peer),
            Input::LowOnDisk(low_on_disk) => self.low_on_disk = low_on_disk,
            Input::Configured(cluster) => {
                if std::mem::replace(&mut self.retention, cluster.retention()) != self.retention {
                    self.retention_holds_through = LogTime::ZERO;
                    self.wants_compaction |= self.kind == StoreKind::Stream;
                }
                self.is_being_built = cluster.is_being_built(self.me);
                self.attributes = Arc::new(cluster.attributes().clone());
                self.siblings = cluster.siblings(self.me);
                self.living_siblings = seeding::living_siblings(&cluster, self.me);
                self.archives = replayer::archives_of(&cluster, self.me);
                self.replayer.iter_mut().for_each(|it| it.set_donors(&self.archives));
                self.partners = seeding::partners(&cluster, self.me);
                self.readers.configure(&cluster, self.me);
            }
            Input::ConfirmedThrough(time) => {
                self.retention_holds_through = time;
                self.is_of_unconfirmed_set &= time == LogTime::ZERO;
                self.wants_compaction |= self.kind == StoreKind::Stream && self.retention.is_some();
            }
            Input::Amend(_)
            | Input::Admin(_)
            | Input::Synced(_)
            | Input::Date(_)
            | Input::DateStepped(_) => {}
            Input::Tick => self.tick(now, effects),
        }
    }

    fn wake_at(&self) -> Instant {
        self.beat_at
    }

    fn log(&self) -> Option<LogId> {
        self.applied.hash.log
    }

    fn status(&self, now: Instant) -> Status {
        // An empty copy agrees with any log, but has yet to learn whether it can follow this one.
        let is_unfed =
            self.applied == Watermark::default() && self.follower.offered_head(now).is_none();
        let log_check = if is_unfed { LogCheck::Unconfirmed } else { self.log_check() };
        let needs_seeding = self.recipient.is_some()
            || self.unrestored.is_some()
            || (log_check != LogCheck::Diverged && self.applied.destination().is_some())
            || (log_check == LogCheck::Confirmed
                && self.follower.stranded_below(now, self.backlog.head).is_some());
        let activity = match self.importer.progress() {
            Some((done, of)) => StoreActivity::Importing { done, of },
            None if self.low_on_disk => StoreActivity::LowOnDisk,
            None if self.held => StoreActivity::Held,
            None if needs_seeding && self.siblings.is_empty() && self.archives.is_empty() => {
                StoreActivity::Stranded
            }
            None if needs_seeding || self.spooler.head().is_some() => StoreActivity::Seeding,
            None if log_check == LogCheck::Confirmed && self.is_disputed == Some(true) => {
                StoreActivity::Seeding
            }
            None => StoreActivity::Following,
        };
        let Self { applied, saved, seedings, .. } = *self;
        let waiting = self.queries.waiting() as u64;
        let lacks_sibling = |it: &Recipient| it.lacks_donor(self.siblings.len());
        let lacks_donor = match &self.replayer {
            Some(replayer) => replayer.lacks_donor(),
            None => {
                (self.archives.is_empty() || self.awaits_silent_siblings())
                    && self.recipient.as_ref().is_some_and(lacks_sibling)
            }
        };
        // A copy that is stopped shows no other activity, and the log may have left it behind.
        let is_behind_the_log = self.is_stopped() && needs_seeding;
        let refilled = self.refill.is_done() && !is_behind_the_log;
        let continues_in_log = log_check == LogCheck::Confirmed
            && !needs_seeding
            && saved.fold > FoldNumber::ZERO
            && self.follower.offered_head(now).is_some()
            && self.follower.stranded_below(now, saved.fold.into()).is_none();
        Status::Store(StoreStatus {
            applied,
            saved,
            activity,
            waiting,
            seedings,
            log_check,
            lacks_donor,
            refilled,
            continues_in_log,
            unread_for: self.readers.unread_for(now),
            state_digest: self.queries.digests.of_state(),
            compaction_blocked: self.compaction_blocked.as_ref().map(|(why, _)| why.clone()),
            replay_blocked: self.donor.replay_blocked(now),
        })
    }
}
