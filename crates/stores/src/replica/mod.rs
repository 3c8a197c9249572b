//! The role that runs one copy of one shard: it follows a feed, answers queries, and re-seeds.
//!
//! A [`Replica`] never touches its [`Store`]. It hands out [`Job`]s, which its host runs wherever
//! it likes and gives back as [`Done`], in any order:
//!
//! ```text
//! step(inputs)*, done(..)*, step(Tick)  ->  jobs()  ->  job.run(store)  ->  done(..)
//! ```
//!
//! No [`Desk`] ever has more jobs out than its width, so a host's queues need no limits of their
//! own. Whatever has to wait, waits here, where it can be batched, refused or dropped.

mod audits;
pub(crate) mod donor;
mod feed;
mod job;
mod queries;
mod seeker;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meridian_model::{Cluster, FoldNumber, Index, Instant, Lane, Peer, StoreKind};
use meridian_protocol::disk::TapeId;
use meridian_protocol::records::Mark;
use meridian_protocol::status::{Activity, Status, StoreStatus};
use meridian_protocol::timing::{HEARTBEAT, SILENCE};
use meridian_protocol::{Boot, Effect, Flow, Input, Message, Order, Role, Seeding, SendTo};
use meridian_replication::{EARLY_BYTES, Follower, Source};

use crate::{Recipes, Store, Urge};
use donor::Donor;
pub use feed::decode as decode_feed;
pub use job::{Desk, Done, Job};
use job::{Importer, Outcome, Work};
use queries::Queries;
use seeker::Seeker;

/// How often the stripe is told what it may trim.
const REPORT_EVERY: Duration = Duration::from_secs(1);

/// What one job applies, so that a store that is catching up still moves in small steps.
const APPLY_BYTES: usize = 256 << 10;
const APPLY_RECORDS: usize = 1_024;

/// The publisher's window keeps the backlog well below this. Records past it are asked for again.
const BACKLOG_BYTES: usize = 32 << 20;
/// The most that waits in a replica: its feed, its parked queries, and a line at each of six desks.
pub const REPLICA_BYTES: usize = BACKLOG_BYTES + EARLY_BYTES + 7 * queries::QUEUE_BYTES;
/// The most chunks of checkpoints that it holds. It either seeds others or is seeded, and then has fewer.
pub const SEEDING_CHUNKS: usize = donor::MAX_TRANSFERS * seeker::WINDOW as usize;

pub struct Replica {
    kind: StoreKind,
    /// The replicas in every region: none trims what is not saved in two.
    stripe: Vec<Peer>,
    siblings: Vec<Peer>,
    importer: Arc<Importer>,
    follower: Follower,
    /// The last record that had arrived when it last asked for the next in a hurry. It is `None` if
    /// it never does that: a key-value store's feed is prompt anyway, and a stream's readers always wait.
    hurried_after: Option<Index>,
    backlog: Backlog,
    applied: Mark,
    saved: Mark,
    urge: Urge,
    /// A fold that a stripe replica has asked to have saved.
    wanted: FoldNumber,
    /// Whether a job is out at [`Desk::Apply`], and at [`Desk::Save`].
    applying: bool,
    saving: bool,
    held: bool,
    cramped: bool,
    stranded_since: Option<Instant>,
    seeker: Option<Seeker>,
    /// Names the next transfer that this replica asks for.
    transfer: u64,
    seedings: u64,
    donor: Donor,
    queries: Queries,
    jobs: Vec<Job>,
    outbox: Vec<Effect>,
    report_at: Instant,
    beat_at: Instant,
}

/// Feed records that have arrived, and are not in a job yet.
#[derive(Default)]
struct Backlog {
    /// The last record that has arrived.
    head: Index,
    records: VecDeque<Bytes>,
    bytes: usize,
}

impl Backlog {
    fn after(applied: Mark) -> Self {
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

    fn take(&mut self) -> Vec<Bytes> {
        let (mut taken, before) = (Vec::new(), self.bytes);
        while before - self.bytes < APPLY_BYTES
            && taken.len() < APPLY_RECORDS
            && let Some(record) = self.records.pop_front()
        {
            self.bytes -= Self::weight(&record);
            taken.push(record);
        }
        taken
    }
}

impl Replica {
    /// `store` is newly opened, and is the one that every job will be run on.
    pub fn new(
        cluster: &Cluster,
        me: Peer,
        boot: Boot,
        store: &dyn Store,
        recipes: Recipes,
        now: Instant,
    ) -> Self {
        let Peer::Store { region, kind, shard, copy } = me else { panic!("{me} is not a store") };
        let stripe = cluster.shard_stripe(kind, shard);
        // Without a replica on this node, shards and copies divide themselves between the two
        // followers. The leader has the gateways and the other regions to serve.
        let spread = shard.index() + usize::from(copy) + kind as usize;
        let source = |lane: Lane| {
            let peer = Peer::Stripe { region, stripe, lane };
            if cluster.host(peer) == cluster.host(me) {
                return Source::ranked(peer, 0);
            }
            let lanes = cluster.lanes().len();
            let turn =
                if spread.is_multiple_of(2) { lane.index() } else { lanes - 1 - lane.index() };
            Source::ranked(peer, 1 + turn as u8).or_as_leader(u8::MAX)
        };
        let follower = Follower::new(TapeId::Feed, cluster.lanes().map(source));
        let copies = cluster.regions().flat_map(|region| cluster.copies(region, kind, shard));
        let mut siblings: Vec<Peer> = copies.filter(|copy| *copy != me).collect();
        siblings.sort_by_key(|sibling| sibling.region() != region);
        Self {
            kind,
            stripe: (cluster.peers())
                .filter(|peer| matches!(peer, Peer::Stripe { stripe: its, .. } if *its == stripe))
                .collect(),
            siblings,
            importer: Arc::new(Importer::new(recipes, cluster.shard_buckets(kind, shard))),
            follower,
            hurried_after: matches!(kind, StoreKind::Index | StoreKind::Archive)
                .then_some(Index::ZERO),
            backlog: Backlog::after(store.applied()),
            applied: store.applied(),
            saved: store.saved(),
            urge: store.urge(),
            wanted: FoldNumber::ZERO,
            applying: false,
            saving: false,
            held: false,
            cramped: false,
            stranded_since: None,
            seeker: None,
            transfer: boot.0,
            seedings: 0,
            donor: Donor::new(boot),
            queries: Queries::default(),
            jobs: Vec::new(),
            outbox: Vec::new(),
            report_at: now,
            beat_at: now,
        }
    }

    /// Drain it after each `Tick`.
    pub fn jobs(&mut self) -> impl Iterator<Item = Job> + '_ {
        self.jobs.drain(..)
    }

    /// Counts as an input: follow a batch of them with one `Tick`.
    pub fn done(&mut self, now: Instant, mut done: Done) {
        done.replies().for_each(|(to, message)| self.outbox.send(to, message));
        match done.outcome {
            Outcome::Applied { mark, whole, urge } => {
                (self.applying, self.applied, self.urge) = (false, mark, urge);
                if !whole {
                    self.backlog = Backlog::after(mark);
                }
            }
            Outcome::Saved { mark, urge } => {
                (self.saving, self.saved, self.urge) = (false, mark, urge);
                self.report_at = now;
            }
            Outcome::Answered(desk, left) => self.queries.answered(desk, left),
            Outcome::AnsweredCostly(gauge) => self.queries.answered_costly(&gauge),
            Outcome::Audited(gauge, response) => self.queries.audits.finished(&gauge, response),
            Outcome::Cut(cut) => self.donor.cut(cut, &mut self.outbox),
            Outcome::Restored { transfer, progress, applied, saved } => {
                (self.applying, self.applied, self.saved) = (false, applied, saved);
                let seeker = self.seeker.as_mut().expect("it stays while a restore is out");
                if seeker.restored(now, transfer, progress) {
                    self.stop_seeking();
                    self.backlog = Backlog::after(applied);
                    self.seedings += 1;
                    self.urge = Urge::Content;
                }
            }
        }
    }

    fn receive(&mut self, now: Instant, from: Peer, message: Message) {
        match message {
            Message::Offers { leads, tapes } => self.follower.offered(now, from, leads, &tapes),
            Message::Flow(TapeId::Feed, Flow::Records { first, records }) => {
                let next = self.follower.received(now, from, self.backlog.head, first, records);
                if self.seeker.is_none() {
                    self.backlog.extend(next);
                }
            }
            Message::Queries(asked) => self.queries.admit(now, from, asked, self.applied.position),
            // A store that trails would never reach a fold that kept moving on.
            Message::Save(fold) if self.wanted <= self.saved.fold || fold < self.wanted => {
                self.wanted = fold;
            }
            Message::Cancel(tickets) => self.queries.cancel(from, &tickets),
            Message::Seeding(seeding) if self.siblings.contains(&from) => match seeding {
                Seeding::Pull { transfer, chunk, at_least } => {
                    let fit = self.seeker.is_none() && self.applied.fold >= at_least;
                    let at_least = fit.then_some(at_least);
                    self.donor.pulled(now, (from, transfer), chunk, at_least, &mut self.outbox);
                }
                reply => self.seeker.iter_mut().for_each(|it| it.receive(now, from, &reply)),
            },
            _ => {}
        }
    }

    fn tick(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        effects.append(&mut self.outbox);
        self.check_stranded(now);
        if let Some(seeker) = &mut self.seeker {
            self.follower.rest(now, effects);
            self.queries.refuse_all();
            seeker.tick(now, &self.siblings, effects);
            if !self.applying && !self.held && !self.cramped {
                self.jobs.extend(seeker.job().inspect(|_| self.applying = true));
            }
        } else {
            self.follow(now, effects);
        }
        if now >= self.beat_at {
            self.beat_at = now.next_beat(HEARTBEAT);
            self.queries.heartbeat(now);
            self.donor.expire(now);
        }
        self.queries.tick(now, self.applied.position, &mut self.jobs, effects);
        self.hurry(effects);
        self.jobs.extend(self.donor.job());
        if now >= self.report_at {
            self.report_at = now + REPORT_EVERY;
            self.stripe.iter().for_each(|peer| effects.send(*peer, Message::Saved(self.saved)));
        }
    }

    fn follow(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        if self.is_stopped() {
            self.follower.rest(now, effects);
        } else {
            self.follower.tick(now, self.backlog.head, self.applied.fold.into(), effects);
        }
        if !self.applying && !self.is_stopped() && self.urge < Urge::Full && self.backlog.bytes > 0
        {
            self.applying = true;
            let (records, importer) = (self.backlog.take(), Arc::clone(&self.importer));
            self.jobs.push(Job(Work::Apply { records, kind: self.kind, importer }));
        }
        let is_wanted = self.saved.fold < self.wanted && self.wanted <= self.applied.fold;
        if !self.saving && (self.urge >= Urge::Due || is_wanted) {
            self.saving = true;
            self.jobs.push(Job(Work::Save));
        }
    }

    /// Asks once for each message of the feed, and only when it has nothing left to apply.
    fn hurry(&mut self, effects: &mut Vec<Effect>) {
        let is_starved = self.queries.are_parked() && !self.applying && self.backlog.bytes == 0;
        if let Some(asked) = self.hurried_after.as_mut().filter(|it| **it != self.backlog.head)
            && let Some(source) = self.follower.source().filter(|_| is_starved)
        {
            *asked = self.backlog.head;
            effects.send(source, Message::Hurry);
        }
    }

    /// Starts re-seeding if the feed is gone, and stops if it is back before any harm is done.
    fn check_stranded(&mut self, now: Instant) {
        let base = self.follower.stranded(now, self.backlog.head).map(FoldNumber::from);
        self.stranded_since = base.map(|_| self.stranded_since.unwrap_or(now));
        // A replica of the stripe that has not been heard from yet may still have the records.
        let is_sure = self.stranded_since.is_some_and(|since| now - since >= 2 * SILENCE);
        let is_still =
            !self.applying && !self.saving && !self.is_stopped() && self.backlog.bytes == 0;
        match (&mut self.seeker, base) {
            (None, Some(base)) if is_sure && is_still => {
                self.seeker = Some(Seeker::new(now, base, self.transfer));
            }
            (Some(seeker), Some(base)) => seeker.need(base),
            (Some(seeker), None)
                if !seeker.has_touched_store() && self.follower.offered_head(now).is_some() =>
            {
                self.stop_seeking();
            }
            _ => {}
        }
    }

    fn is_stopped(&self) -> bool {
        self.held || self.cramped
    }

    fn stop_seeking(&mut self) {
        self.transfer = self.seeker.take().map_or(self.transfer, |seeker| seeker.next_transfer());
        self.stranded_since = None;
    }
}

impl Role for Replica {
    fn step(&mut self, now: Instant, input: Input, effects: &mut Vec<Effect>) {
        match input {
            Input::Message { from, message } => self.receive(now, from, message),
            Input::Order(Order::Hold(held)) => self.held = held,
            Input::Cramped(cramped) => self.cramped = cramped,
            Input::Order(_) | Input::Synced(_) => {}
            Input::Tick => self.tick(now, effects),
        }
    }

    fn wake_at(&self) -> Instant {
        self.beat_at
    }

    fn status(&self, _: Instant) -> Status {
        let activity = match self.importer.progress() {
            Some((done, of)) => Activity::Importing { done, of },
            None if self.cramped => Activity::Cramped,
            None if self.held => Activity::Held,
            None if self.seeker.is_some() => Activity::Seeding,
            None => Activity::Following,
        };
        let Self { applied, saved, seedings, .. } = *self;
        let waiting = self.queries.waiting() as u64;
        Status::Store(StoreStatus { applied, saved, activity, waiting, seedings })
    }
}
