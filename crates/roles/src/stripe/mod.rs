//! One replica of one stripe: its region's plain writes, a copy of the other regions', and what
//! follows from putting them in the global order, which is a screen and a feed.

mod batches;
mod closing;
pub(crate) mod feed;
mod lineage;
mod peers;
mod probe;
mod reports;
mod restock;
pub(crate) mod screening;
mod splice;
pub(crate) mod unpacked;
pub(crate) mod upkeep;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meridian_model::{
    BatchNumber, Cluster, FoldNumber, Index, Instant, Lane, Origin, Peer, Position, Stripe,
};
use meridian_protocol::disk::{Recovered, SyncId, TapeId};
use meridian_protocol::records::{Batch, Mark, Share};
use meridian_protocol::status::{Status, StripeStatus};
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{
    Boot, Effect, Flow, Input, Message, Offer, Order, Report, Role, Room, SendTo, Standing,
};
use meridian_replication::{
    Decided, DiskQueue, Group, GroupConfig, Inputs, Links, Mirror, Publisher, Retention, Tape,
};

use self::batches::{Batches, Stock};
use self::closing::Succession;
use self::feed::Feed;
use self::peers::{hubs_of, replicas, share_sources, stores};
use self::probe::Probe;
use self::reports::Reports;
use self::restock::Restock;
use self::screening::Screening;
use self::upkeep::Milestones;
use crate::Budget;
use crate::cadence::Cadence;
use crate::relay::Relays;

/// What one tick may put in order, when catching up.
const ADVANCE_BYTES: u64 = 1 << 20;
const SHARE_BYTES: u64 = 1 << 10;
/// Another region's batch is a round trip ahead of the block that names it. So it waits for this
/// region's next batch, at most this long, and shares that one's sync and its packets to the followers.
const FOREIGN_LINGER: Duration = Duration::from_millis(20);
/// With another region nearer than this, a block would catch its batches up, so they wait for nothing.
const SLACK: Duration = Duration::from_millis(30);
/// A replica that stands still for this long, while a neighbour has gone on, is not getting its inputs.
const STARVED_AFTER: Duration = Duration::from_millis(500);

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
    /// When a neighbour was first seen to be past `fed`.
    overtaken: Option<Instant>,
    /// The share after `fed`, while it waits for its batches.
    next: Option<Share>,
    /// Each region's batches, as they were when last looked at: see [`Self::notice_rebases`].
    bases: Vec<Index>,
    screening: Screening,
    feed: Feed,
    reports: Reports,
    probe: Probe,
    links: Links,
    /// See [`Report::reaches_abroad`]. As of the last heartbeat.
    reaches_abroad: bool,
    relays: Relays,
    milestones: Milestones,
    succession: Succession,
    restock: Restock,
    retention: Retention,
    /// What every region's stores of this stripe have saved.
    saved: BTreeMap<Peer, FoldNumber>,
    next_heartbeat: Instant,
    cadence: Cadence,
    /// The size of its last checkpoint.
    checkpoint_bytes: usize,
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
        let config = GroupConfig {
            tape: TapeId::Batches(Origin::first(home)),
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
        let group = Group::open(config, &disk, now);
        let mut batches = Batches::open(&cluster, me, group, &peers, &disk, budget);
        let shares = Mirror::new(
            Tape::open(TapeId::Shares, &disk, budget.tail_bytes),
            Publisher::new(TapeId::Shares),
            share_sources(&cluster, me, &peers),
        );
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
            overtaken: None,
            next: None,
            screening: Screening::after(start),
            feed: Feed::new(cluster.clone()),
            reports: Reports::new(&cluster, home, lane),
            links: Links::new(me, peers.iter().copied().chain(hubs_of(&cluster, home))),
            reaches_abroad: false,
            relays: Relays::new(cluster.clone(), me),
            probe: Probe::default(),
            milestones,
            succession: Succession::default(),
            restock: Restock::default(),
            retention: Retention::new(peers.into_iter().chain(stores), shares.tape.base().into()),
            shares,
            saved: BTreeMap::new(),
            next_heartbeat: now,
            cadence: Cadence::new(now),
            checkpoint_bytes: 0,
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
            (_, Message::Ping(ping)) => self.links.on_ping(now, from, ping),
            (_, Message::Offers { leads, tapes }) => self.on_offers(now, from, leads, &tapes),
            (Peer::Store { .. }, Message::Flow(TapeId::Feed, flow)) => {
                self.feed.requested(now, from, &flow);
            }
            (Peer::Store { .. }, Message::Hurry) => self.feed.hurry(from),
            (_, Message::Flow(TapeId::Shares, flow @ Flow::Rebase { .. })) => {
                self.rebase_shares(now, from, flow);
            }
            (_, Message::Flow(tape, flow)) => self.on_flow(now, from, tape, flow),
            (Peer::Gateway { .. }, Message::Append { epoch, term, writes })
                if epoch == self.batches.log.group.epoch() =>
            {
                let full = self.room() != Room::Ample;
                self.batches.log.append(from, term, writes, full);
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
            (Peer::Stripe { .. }, Message::CheckTime(check)) => {
                let boot = self.batches.log.group.status().boot;
                effects.send(from, Message::Clock { check, boot, reading: now });
            }
            (Peer::Stripe { .. }, Message::Clock { check, boot, reading }) => {
                self.batches.log.witnesses.on_clock(from, check, boot, reading);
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
        self.reports.heard(from, leads);
        if let Some(feed) = offers.iter().find(|offer| offer.tape == TapeId::Feed) {
            self.retention.heard(now, from, feed.head.into());
            if from.region() == self.me.region() && self.fed.fold < feed.head.into() {
                self.overtaken.get_or_insert(now);
            }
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
            let batches = mirror.tape.decided();
            if tape != TapeId::Shares && batches.head() > head {
                let new = || batches.between(head.max(batches.base()), batches.head());
                let can_wait = log.has_slack && !new().any(|batch| Batch::is_urgent(&batch));
                if !can_wait {
                    self.reports.hurry_through(self.disk.so_far());
                }
                // One that a neighbour has passed on has done its waiting.
                let is_from_abroad = from.region() != self.me.region();
                let lingers = can_wait && is_from_abroad && !mirror.follower.has_backlog(now);
                let due = if lingers { log.beat_after(now).min(now + FOREIGN_LINGER) } else { now };
                self.disk.flush_by(due);
                mirror.delay_after(head, due);
            }
        } else if tape == log.group.decided().offer().tape {
            publisher.requested(now, from, &flow);
        }
    }

    fn on_synced(&mut self, sync: SyncId, effects: &mut Vec<Effect>) {
        self.batches.log.group.on_synced(sync, effects);
        self.restock.on_synced(sync);
        self.reports.on_synced(sync);
        for mirror in self.batches.mirrors.iter_mut().flatten().chain([&mut self.shares]) {
            mirror.tape.on_synced(sync);
        }
    }

    fn tick(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        self.batches.log.tick(now, &mut self.disk, effects);
        self.batches.release();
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
            (self.fed.fold, self.next, self.overtaken) = (base, None, None);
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
            (self.fed, self.overtaken) = (Mark { fold, position: share.through }, None);
        }
        if let Some(hole) = hole {
            self.shares.tape.trim(hole.into(), &mut self.disk);
        }
        bytes >= ADVANCE_BYTES
    }

    fn report(&mut self) -> Report {
        let keys = self.batches.log.take_keys();
        let log = &self.batches.log;
        let held = |mirror: &Option<Mirror>| match mirror {
            Some(mirror) => (mirror.tape.id().epoch(), BatchNumber::from(mirror.tape.synced())),
            None => (log.group.epoch(), log.group.decided().head().into()),
        };
        // What it holds would be taken for its successor's, who answers for the lane from now on.
        let speaks = |_: &_| log.group.standing() != Standing::Superseded;
        Report {
            epoch: log.group.epoch(),
            leads: log.group.leading(),
            length: log.length(),
            released: log.released(),
            keys,
            awaits_seal: log.awaits_seal(),
            held: self.batches.mirrors.iter().filter(speaks).map(held).collect(),
            is_checked: log.group.is_checked(),
            reaches_abroad: self.reaches_abroad,
            store_queue: self.feed.queue(),
            room: self.room(),
        }
    }

    fn heartbeat(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        self.next_heartbeat = now.next_beat(HEARTBEAT);
        self.links.heartbeat(now, effects);
        self.batches.heartbeat();
        let abroad = replicas(&self.cluster, self.stripe, Lane(0))
            .filter(|peer| peer.region() != self.me.region());
        let nearest = abroad.filter_map(|peer| self.links.round_trip(peer)).min();
        self.reaches_abroad = nearest.is_some();
        self.batches.log.has_slack = nearest >= Some(SLACK);
        let to_hubs = self.links.to_most_of(hubs_of(&self.cluster, self.me.region()));
        // A leader gives a global ack only once it has been fed that far.
        let is_starved = self.overtaken.is_some_and(|since| now - since >= STARVED_AFTER);
        let inputs = Inputs::from_groups([to_hubs.filter(|_| !is_starved)].into_iter());
        self.batches.log.group.survey(&self.links, inputs);
        for mirror in self.batches.mirrors.iter_mut().flatten().chain([&mut self.shares]) {
            mirror.follower.survey(&self.links);
        }
        self.probe.review(now, self.me, &self.batches.log);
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
        let earlier = effects.len();
        match input {
            Input::Message { from, message } => {
                if let Some((from, message)) = self.relays.receive(from, message, effects) {
                    self.receive(now, from, message, effects);
                }
            }
            Input::Synced(sync) => self.on_synced(sync, effects),
            Input::Order(Order::Probe) => self.probe.start(now, self.me, &mut self.batches.log),
            Input::Order(order) => self.batches.log.group.order(order, &mut self.disk),
            Input::Cramped(cramped) => {
                self.cramped = cramped;
                self.batches.log.group.set_cramped(cramped);
            }
            Input::Tick => self.tick(now, effects),
        }
        self.relays.reroute(&mut effects[earlier..]);
    }

    fn wake_at(&self) -> Instant {
        let Batches { log, publisher, mirrors, .. } = &self.batches;
        if self.unfinished {
            return Instant::ZERO;
        }
        let mirrors = mirrors.iter().flatten().chain([&self.shares]).map(Mirror::wake_at);
        let stages = [
            log.wake_at(),
            publisher.wake_at(),
            self.feed.wake_at(),
            self.reports.wake_at(),
            self.disk.wake_at(),
        ];
        mirrors.chain(stages).fold(self.next_heartbeat, Instant::min)
    }

    fn status(&self, now: Instant) -> Status {
        let log = &self.batches.log;
        Status::Stripe(StripeStatus {
            ids: self.batches.log.ids(),
            group: log.group.status(),
            fed: self.fed,
            restocked: self.restock.is_done(),
            waiting: log.waiting() as u64,
            undecided: self.probe.waited(now),
            room: self.room(),
        })
    }
}
