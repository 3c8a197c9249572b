//! One replica of one stripe: its region's plain writes, a copy of the other regions', and what
//! follows from putting them in the global order, which is a screen and a feed.

mod closing;
pub(crate) mod feed;
mod lineage;
mod reports;
mod restock;
pub(crate) mod screening;
mod splice;
pub(crate) mod unpacked;
mod upkeep;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use meridian_log::StripeLog;
use meridian_model::{
    BatchNumber, Cluster, FoldNumber, Index, Instant, Lane, Origin, Peer, Position, Region, Stripe,
};
use meridian_protocol::disk::{Recovered, SyncId, TapeId};
use meridian_protocol::records::{Mark, Run, Share};
use meridian_protocol::status::{Status, StripeStatus};
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{
    Boot, Effect, Flow, Input, Message, Offer, Paces, Report, Role, Room, SendTo,
};
use meridian_replication::{
    Decided, DiskQueue, Group, GroupConfig, Mirror, Publisher, Retention, Source, Tape,
};

use self::closing::Succession;
use self::feed::Feed;
use self::reports::Reports;
use self::restock::Restock;
use self::screening::Screening;
use self::unpacked::Unpacked;
use self::upkeep::Milestones;
use crate::{Budget, lanes_from};

/// What one tick may put in order, when catching up.
const ADVANCE_BYTES: u64 = 1 << 20;
const SHARE_BYTES: u64 = 1 << 10;

/// Every region's batches, as this replica holds them.
struct Batches {
    log: StripeLog,
    publisher: Publisher,
    /// One for each region; `None` for this one.
    mirrors: Vec<Option<Mirror>>,
    unpacked: Unpacked,
}

/// Whether the batches that some runs name can be read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stock {
    Held,
    /// They were trimmed before this replica could copy them.
    Gone,
    Awaited,
}

impl Batches {
    fn of(&self, region: Region) -> Decided<'_> {
        match &self.mirrors[region.index()] {
            Some(mirror) => mirror.tape.decided(),
            None => self.log.group.decided(),
        }
    }

    fn all(&self) -> impl Iterator<Item = Decided<'_>> {
        (0..self.mirrors.len() as u8).map(|region| self.of(Region(region)))
    }

    /// The region's log, in the epoch that this replica holds it.
    fn origin(&self, region: Region) -> Origin {
        Origin { region, epoch: self.of(region).epoch() }
    }

    fn own_tape(&self) -> TapeId {
        self.log.group.decided().offer().tape
    }

    fn stock(&self, runs: &[Run]) -> Stock {
        let stock = |Run { origin, growth, .. }: &Run| {
            if origin.region.index() >= self.mirrors.len() {
                return Stock::Gone;
            }
            match self.of(origin.region) {
                // It may hold other batches under the same numbers.
                held if origin.epoch > held.epoch() => Stock::Awaited,
                held if Index::from(growth.to.batches) > held.head() => Stock::Awaited,
                held if Index::from(growth.from.batches) < held.base() => Stock::Gone,
                _ => Stock::Held,
            }
        };
        runs.iter().map(stock).max().unwrap_or(Stock::Held)
    }

    /// The unpacked batches of a run that is [`Stock::Held`].
    fn in_run(&self, run: &Run) -> impl Iterator<Item = Bytes> + use<'_> {
        let (after, through) = (run.growth.from.batches.into(), run.growth.to.batches.into());
        self.of(run.origin.region).between(after, through).map(|record| self.unpacked.of(record))
    }
}

pub struct StripeReplica {
    cluster: Arc<Cluster>,
    me: Peer,
    stripe: Stripe,
    budget: Budget,
    cramped: bool,
    disk: DiskQueue,
    batches: Batches,
    shares: Mirror,
    /// This replica has the shares through here, and every batch that they name.
    fed: Mark,
    /// The share after `fed`, while it waits for its batches.
    next: Option<Share>,
    /// Each region's batches, as they were when last looked at: see [`Self::notice_rebases`].
    bases: Vec<Index>,
    screening: Screening,
    feed: Feed,
    reports: Reports,
    milestones: Milestones,
    succession: Succession,
    restock: Restock,
    retention: Retention,
    /// What every region's stores of this stripe have saved.
    saved: BTreeMap<Peer, FoldNumber>,
    next_heartbeat: Instant,
    next_upkeep: Instant,
    /// Work was left for the next tick, so as not to make this one long.
    unfinished: bool,
}

impl StripeReplica {
    pub fn new(
        cluster: Arc<Cluster>,
        me: Peer,
        boot: Boot,
        disk: Recovered,
        budget: Budget,
        now: Instant,
    ) -> Self {
        let Peer::Stripe { region: home, stripe, lane } = me else {
            panic!("{me} is not a stripe")
        };
        let tape_of = |region| TapeId::Batches(Origin::first(region));
        let open = |tape| Tape::open(tape, &disk, budget.tail_bytes);
        let config = GroupConfig {
            tape: tape_of(home),
            members: cluster
                .lanes()
                .map(|lane| Peer::Stripe { region: home, stripe, lane })
                .collect(),
            me,
            boot,
            tail_bytes: budget.tail_bytes,
            message_bytes: 256 << 10,
            wide_area: false,
        };
        let peers: Vec<Peer> =
            replicas(&cluster, stripe, lane).filter(|peer| *peer != me).collect();
        let mirror = |origin| {
            Mirror::new(
                open(tape_of(origin)),
                Publisher::metered(tape_of(origin), home),
                peers.iter().map(|peer| batch_source(*peer, home, origin)),
            )
        };
        let mut group = Group::open(config, &disk, now);
        group.await_sequencer();
        let mut batches = Batches {
            publisher: Publisher::metered(tape_of(home).in_epoch(group.epoch()), home),
            unpacked: Unpacked::default(),
            log: StripeLog::new(group, Paces::of(&cluster)),
            mirrors: cluster
                .regions()
                .map(|region| (region != home).then(|| mirror(region)))
                .collect(),
        };
        let mut shares = Mirror::new(
            open(TapeId::Shares),
            Publisher::new(TapeId::Shares),
            share_sources(&cluster, home, lane, &peers),
        );
        shares.follower.race_sources(true);
        let milestones = Milestones::recover(&shares.tape, cluster.regions().len());
        let start = milestones.restart_after(shares.tape.decided());
        milestones.runs_through(start, home).for_each(|run| batches.log.on_placed(run));
        let stores = stores(&cluster, stripe).filter(|store| store.region() == home);
        Self {
            me,
            stripe,
            budget,
            cramped: false,
            disk: DiskQueue::default(),
            bases: batches.all().map(Decided::base).collect(),
            batches,
            fed: Mark { fold: start, position: Position::ZERO },
            next: None,
            screening: Screening::after(start),
            feed: Feed::new(cluster.clone()),
            reports: Reports::new(&cluster, home, lane),
            milestones,
            succession: Succession::default(),
            restock: Restock::default(),
            retention: Retention::new(peers.into_iter().chain(stores), shares.tape.base().into()),
            shares,
            saved: BTreeMap::new(),
            next_heartbeat: now,
            next_upkeep: now + budget.checkpoint_every,
            unfinished: false,
            cluster,
        }
    }

    fn receive(&mut self, now: Instant, from: Peer, message: Message, effects: &mut Vec<Effect>) {
        let is_local = from.region() == self.me.region();
        let is_concerned = match from {
            Peer::Stripe { stripe, .. } => stripe == self.stripe,
            Peer::Store { kind, shard, .. } => {
                self.cluster.shard_stripe(kind, shard) == self.stripe
            }
            Peer::Hub { .. } | Peer::Gateway { .. } => is_local,
        };
        match (from, message) {
            _ if !is_concerned => {}
            (_, message) if message.moves_a_tape() && !self.deals_with(from) => {}
            (_, Message::Raft(tape, raft)) if tape == self.batches.own_tape() => {
                self.batches.log.group.receive(now, from, raft, effects);
            }
            (_, Message::Holding(tape, holding)) if tape == self.batches.own_tape() => {
                self.batches.log.group.on_holding(from, holding);
            }
            (_, Message::Offers { leads, tapes }) => self.on_offers(now, from, leads, &tapes),
            (Peer::Store { .. }, Message::Flow(TapeId::Feed, flow)) => {
                self.feed.requested(now, from, &flow);
            }
            (_, Message::Flow(TapeId::Shares, flow @ Flow::Rebase { .. })) => {
                self.rebase_shares(now, from, flow);
            }
            (_, Message::Flow(tape, flow)) => self.on_flow(now, from, tape, flow),
            (Peer::Gateway { .. }, Message::Append(epoch, writes))
                if epoch == self.batches.log.group.epoch() =>
            {
                let full = self.room() != Room::Ample;
                self.batches.log.append(from, writes, full);
            }
            (Peer::Hub { .. }, Message::Sealed { block, length }) => {
                self.batches.log.on_sealed(block, length);
            }
            (Peer::Hub { .. }, Message::Ask(ask)) => self.screening.on_ask(now, from, ask),
            (Peer::Hub { .. }, Message::Closings(closings)) => self.learn_closings(now, closings),
            (Peer::Stripe { .. }, Message::Testament(log, testament)) => {
                self.on_testament(now, log, testament);
            }
            (Peer::Stripe { .. }, Message::Claim(log)) => self.on_claim(from, log, effects),
            (Peer::Stripe { .. }, Message::Compare(tape, boot)) => {
                self.on_compare(from, tape, boot, effects);
            }
            (Peer::Stripe { .. }, Message::Likeness(likeness)) => {
                self.batches.log.group.on_likeness(from, likeness);
            }
            (Peer::Store { .. }, Message::Saved(mark)) => {
                self.saved.insert(from, mark.fold);
                self.retention.heard(now, from, mark.fold);
            }
            _ => {}
        }
    }

    fn on_offers(&mut self, now: Instant, from: Peer, leads: bool, offers: &[Offer]) {
        if from.region() != self.me.region() || matches!(from, Peer::Hub { .. }) {
            self.batches.log.group.on_offers(from, offers);
        }
        if !self.deals_with(from) {
            return;
        }
        // Only another replica can say what was in the shares that a rebase skips.
        let skips = |offer: &Offer| offer.base > self.shares.tape.head();
        if matches!(from, Peer::Stripe { .. }) || !offers.iter().any(skips) {
            self.shares.follower.offered(now, from, leads, offers);
        }
        for mirror in self.batches.mirrors.iter_mut().flatten() {
            mirror.follower.offered(now, from, leads, offers);
        }
        self.reports.heard(now, from, leads);
        if let Some(feed) = offers.iter().find(|offer| offer.tape == TapeId::Feed) {
            self.retention.heard(now, from, feed.head.into());
        }
    }

    fn rebase_shares(&mut self, now: Instant, from: Peer, flow: Flow) {
        let Flow::Rebase { checkpoint: Some((_, checkpoint)), .. } = flow.clone() else { return };
        let base = self.shares.tape.base();
        self.shares.receive(now, from, flow, &mut self.disk);
        if self.shares.tape.base() != base {
            self.milestones.inherit(&checkpoint, &mut self.shares.tape, &mut self.disk);
            let skipped =
                self.milestones.runs_through(self.shares.tape.base().into(), self.me.region());
            skipped.for_each(|run| self.batches.log.on_placed(run));
        }
    }

    fn on_flow(&mut self, now: Instant, from: Peer, tape: TapeId, flow: Flow) {
        let Batches { log, publisher, mirrors, .. } = &mut self.batches;
        let mut mirrors = mirrors.iter_mut().flatten().chain([&mut self.shares]);
        if let Some(mirror) = mirrors.find(|mirror| mirror.tape.id() == tape) {
            let head = mirror.tape.head();
            mirror.receive(now, from, flow, &mut self.disk);
            // The merger is waiting to hear that foreign batches are on disk.
            if tape != TapeId::Shares && mirror.tape.head() != head {
                self.disk.hurry();
            }
        } else if tape == log.group.decided().offer().tape {
            publisher.requested(now, from, &flow);
        }
    }

    fn on_synced(&mut self, sync: SyncId, effects: &mut Vec<Effect>) {
        self.batches.log.group.on_synced(sync, effects);
        self.restock.on_synced(sync);
        for mirror in self.batches.mirrors.iter_mut().flatten().chain([&mut self.shares]) {
            mirror.tape.on_synced(sync);
        }
    }

    fn tick(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        self.batches.log.tick(now, &mut self.disk, effects);
        self.notice_rebases();
        self.unfinished = self.advance();
        self.restock.tick(&self.batches.log, &self.disk);
        self.screening.answer(now, &self.batches, effects);
        self.batches.log.send_acks(effects);

        let Batches { log, publisher, mirrors, .. } = &mut self.batches;
        publisher.folded = log.placed().batches.into();
        publisher.tick(now, &mut log.group.decided(), effects);
        mirrors.iter_mut().flatten().for_each(|mirror| mirror.tick(now, effects));
        self.shares.tick_after(now, self.fed.fold.into(), effects);
        let is_heartbeat = now >= self.next_heartbeat;
        let report = self.report();
        self.reports.tick(now, report, is_heartbeat, effects);
        self.feed.tick(now, self.shares.tape.decided(), self.fed.fold, &self.batches, effects);
        if is_heartbeat {
            self.heartbeat(now, effects);
        }
        self.unfinished |= self.upkeep(now, effects);
        self.disk.flush(now, effects);
    }

    /// A tape that had to skip ahead takes the feed with it: the feed starts at the shares' base,
    /// and everything that it names must be held.
    fn notice_rebases(&mut self) {
        if !self.batches.all().map(Decided::base).eq(self.bases.iter().copied()) {
            self.bases = self.batches.all().map(Decided::base).collect();
            self.shares.tape.trim(self.fed.fold.into(), &mut self.disk);
        }
        let base = FoldNumber::from(self.shares.tape.base());
        if base > self.fed.fold {
            (self.fed.fold, self.next) = (base, None);
            self.screening.skip_to(base);
        }
    }

    /// Moves `fed` over the shares whose batches have arrived. Returns whether it stopped early.
    fn advance(&mut self) -> bool {
        let (mut bytes, mut hole) = (0, None);
        while bytes < ADVANCE_BYTES {
            let fold = self.fed.fold.next();
            if self.next.is_none() {
                self.next =
                    self.shares.tape.decided().get(fold).map(|share| Share::outline(&share));
            }
            let stock = self.next.as_ref().map(|share| self.batches.stock(&share.runs));
            let Some(share) = self.next.take_if(|_| stock < Some(Stock::Awaited)) else { break };
            if stock == Some(Stock::Gone) {
                hole = Some(fold);
            }
            self.screening.on_share(fold, &share, &self.batches);
            self.milestones.pass(fold, &share);
            for run in &share.runs {
                bytes += run.growth.bytes();
                if run.origin.region == self.me.region() {
                    self.batches.log.on_placed(run);
                }
            }
            bytes += SHARE_BYTES;
            self.fed = Mark { fold, position: share.through };
        }
        if let Some(hole) = hole {
            self.shares.tape.trim(hole.into(), &mut self.disk);
        }
        bytes >= ADVANCE_BYTES
    }

    fn report(&self) -> Report {
        let log = &self.batches.log;
        let held = |mirror: &Option<Mirror>| match mirror {
            Some(mirror) => (mirror.tape.id().epoch(), BatchNumber::from(mirror.tape.synced())),
            None => (log.group.epoch(), log.group.decided().head().into()),
        };
        Report {
            epoch: log.group.epoch(),
            leads: log.group.leading(),
            length: log.length(),
            awaits_seal: log.awaits_seal(),
            held: self.batches.mirrors.iter().map(held).collect(),
            is_checked: log.group.is_checked(),
            is_strained: self.feed.is_strained(),
            room: self.room(),
        }
    }

    fn heartbeat(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        self.next_heartbeat = now.next_beat(HEARTBEAT);
        self.claim(now, effects);
        self.compare(now, effects);
        let leads = self.batches.log.group.leading().is_some();
        let shares = self.shares.tape.decided().offer();
        let feed = Offer { tape: TapeId::Feed, base: shares.base, head: self.fed.fold.into() };
        let tapes: Vec<Offer> =
            self.batches.all().map(Decided::offer).chain([shares, feed]).collect();
        let peers = replicas(&self.cluster, self.stripe, Lane(0));
        for peer in peers.filter(|peer| *peer != self.me && self.deals_with(*peer)) {
            effects.send(peer, Message::Offers { leads, tapes: tapes.clone() });
        }
        for store in self.retention.readers().filter(|peer| matches!(peer, Peer::Store { .. })) {
            effects.send(store, Message::Offers { leads, tapes: vec![feed] });
        }
    }
}

impl Role for StripeReplica {
    fn step(&mut self, now: Instant, input: Input, effects: &mut Vec<Effect>) {
        match input {
            Input::Message { from, message } => self.receive(now, from, message, effects),
            Input::Synced(sync) => self.on_synced(sync, effects),
            Input::Order(order) => self.batches.log.group.order(order, &mut self.disk),
            Input::Cramped(cramped) => {
                self.cramped = cramped;
                self.batches.log.group.set_cramped(cramped);
            }
            Input::Tick => self.tick(now, effects),
        }
    }

    fn wake_at(&self) -> Instant {
        let Batches { log, publisher, mirrors, .. } = &self.batches;
        if self.unfinished {
            return Instant::ZERO;
        }
        let mirrors = mirrors.iter().flatten().chain([&self.shares]).map(Mirror::wake_at);
        let stages = [log.wake_at(), publisher.wake_at(), self.feed.wake_at()];
        mirrors.chain(stages).fold(self.next_heartbeat, Instant::min)
    }

    fn status(&self, _now: Instant) -> Status {
        let log = &self.batches.log;
        Status::Stripe(StripeStatus {
            group: log.group.status(),
            fed: self.fed,
            restocked: self.restock.is_done(),
            waiting: log.waiting() as u64,
            room: self.room(),
        })
    }
}

/// A stripe's replicas in every region, those in `lane` first.
fn replicas(cluster: &Cluster, stripe: Stripe, lane: Lane) -> impl Iterator<Item = Peer> + use<> {
    let regions = cluster.regions();
    let in_lane =
        move |lane| regions.clone().map(move |region| Peer::Stripe { region, stripe, lane });
    lanes_from(cluster, lane).flat_map(in_lane)
}

/// The copies, in every region, of the shards that lie inside a stripe.
fn stores(cluster: &Cluster, stripe: Stripe) -> impl Iterator<Item = Peer> {
    cluster.peers().filter(move |peer| match *peer {
        Peer::Store { kind, shard, .. } => cluster.shard_stripe(kind, shard) == stripe,
        _ => false,
    })
}

/// Foreign batches cross to a region once, from leader to leader, and spread from there.
fn batch_source(peer: Peer, home: Region, origin: Region) -> Source {
    match peer.region() {
        region if region == home => Source { peer, rank: 4, rank_as_leader: 0 },
        region if region == origin => Source { peer, rank: 2, rank_as_leader: 1 },
        _ => Source::ranked(peer, 3),
    }
}

/// Shares come from the nearest judge. Other replicas keep them for longer than judges do.
fn share_sources(cluster: &Cluster, home: Region, lane: Lane, peers: &[Peer]) -> Vec<Source> {
    let hubs =
        lanes_from(cluster, lane).map(|lane| Source::ranked(Peer::Hub { region: home, lane }, 0));
    let replica = |peer: &Peer| Source::ranked(*peer, if peer.region() == home { 1 } else { 2 });
    hubs.chain(peers.iter().map(replica)).collect()
}
