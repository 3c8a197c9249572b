//! A sequencer replica, a merger voter and a judge, which share one thread and one disk.
//!
//! Between a proposal and its verdict lie a block, a fold and a ruling. Keeping the three together
//! takes the hops between them off a transaction's path, and lets one sync cover a fold and the
//! blocks that it names.

mod closing;
pub(crate) mod court;
mod health;
mod heartbeat;
mod hops;
mod lane;
mod lineage;
mod listeners;
mod logs;
pub(crate) mod shares;
mod upkeep;
mod usher;

use std::sync::Arc;
use std::time::Duration;

use meridian_certifier::Turns;
use meridian_log::{Backlogs, Merger, Outline, Shortfall, Supply, Witnesses};
use meridian_model::{BlockId, BlockNumber, Cluster, Instant, Lane, Origin, Peer, Region, Stripe};
use meridian_protocol::disk::{Recovered, SyncId, TapeId};
use meridian_protocol::records::{Closing, Motion, Proposal};
use meridian_protocol::status::{HubStatus, Status};
use meridian_protocol::{
    Boot, Effect, Flow, Input, Message, Offer, Order, Paces, Role, Room, SendTo, Submission,
};
use meridian_replication::{Decided, DiskQueue, Group, GroupConfig, Links, Mirror, Retention};

use self::court::Court;
use self::health::Vitals;
use self::hops::Hops;
use self::lane::LaneView;
use self::listeners::Listeners;
use self::logs::Logs;
use self::shares::Shares;
use crate::Budget;
use crate::cadence::Cadence;
use crate::relay::Relays;

/// Blocks looked at in one tick, when catching up.
const READY_BLOCKS: u64 = 1_024;
/// A voter that is back from a cut is sent a whole window of these in one turn, and folds are tiny.
pub(crate) const FOLDS_MESSAGE_BYTES: u64 = 512;

pub struct Hub {
    cluster: Arc<Cluster>,
    me: Peer,
    budget: Budget,
    cramped: bool,
    disk: DiskQueue,
    logs: Logs,
    /// All that it has heard of since it started, oldest first.
    closings: Vec<Closing>,
    merger: Merger,
    backlogs: Backlogs,
    shortfall: Shortfall,
    links: Links,
    /// See [`meridian_protocol::Bulletin::round_trip`].
    round_trip: Duration,
    relays: Relays,
    lane: LaneView,
    court: Court,
    shares: Shares,
    listeners: Listeners,
    turns: Turns,
    vitals: Vitals,
    hops: Hops,
    retention: Retention,
    next_heartbeat: Instant,
    cadence: Cadence,
    resume_checkpoint_at: Option<Instant>,
    /// Work was left for the next tick, so as not to make this one long.
    unfinished: bool,
}

impl Hub {
    pub fn new(
        cluster: Arc<Cluster>,
        me: Peer,
        boot: Boot,
        disk: Recovered,
        budget: Budget,
        now: Instant,
    ) -> Self {
        let Peer::Hub { region: home, lane } = me else { panic!("{me} is not a hub") };
        let open = |tape, members: Vec<Peer>| {
            let (wide_area, tail_bytes) = (tape == TapeId::Folds, budget.tail_bytes);
            let message_bytes = if wide_area { FOLDS_MESSAGE_BYTES } else { 256 << 10 };
            let config =
                GroupConfig { tape, members, me, boot, tail_bytes, message_bytes, wide_area };
            Group::open(config, &disk, now)
        };
        let neighbours = hubs(&cluster).filter(|hub| hub.region() == home).collect();
        let sequencers = open(TapeId::Blocks(Origin::first(home)), neighbours);
        let logs = Logs::open(&cluster, home, lane, sequencers, &disk, budget);
        let first = |region| BlockId { origin: Origin::first(region), number: BlockNumber::ZERO };
        let start: Vec<BlockId> = cluster.regions().map(first).collect();
        let others = hubs(&cluster).filter(|hub| *hub != me);
        let voters = open(TapeId::Folds, hubs(&cluster).collect());
        let witnesses = Witnesses::among(hubs(&cluster), me);
        let court = Court::open(cluster.clone(), me, start.clone(), &disk, budget);
        let lanes = cluster.lanes().len() as u32;
        let readers = others.chain(stripe_replicas(&cluster, home));
        Self {
            me,
            budget,
            cramped: false,
            disk: DiskQueue::default(),
            logs,
            closings: Vec::new(),
            merger: Merger::new(voters, witnesses, start, Paces::of(&cluster), now),
            backlogs: Backlogs::new(cluster.regions().len(), hubs(&cluster).count()),
            shortfall: Shortfall::new(me, cluster.regions().len(), hubs(&cluster)),
            links: Links::new(me, readers.clone()),
            round_trip: Duration::ZERO,
            relays: Relays::new(cluster.clone(), me),
            lane: LaneView::new(&cluster, home, lane),
            retention: Retention::new(readers, court.rulings().base().into()),
            court,
            shares: Shares::new(cluster.clone()),
            turns: Turns::new(home),
            listeners: Listeners::new(&cluster, me, boot),
            vitals: Vitals::new(now),
            hops: Hops::new(cluster.regions().len()),
            next_heartbeat: now,
            // A large checkpoint holds up a disk, so hubs that start together write theirs apart.
            cadence: Cadence::new(now + budget.checkpoint_every / lanes * u32::from(lane.0)),
            resume_checkpoint_at: None,
            unfinished: false,
            cluster,
        }
    }

    fn receive(&mut self, now: Instant, from: Peer, message: Message, effects: &mut Vec<Effect>) {
        match (from, message) {
            (_, Message::Raft(TapeId::Folds, raft)) if !self.deals_with(from) => {
                self.merger.group.abstain(now, from, raft, effects);
            }
            (_, message) if message.moves_a_tape() && !self.deals_with(from) => {}
            (_, Message::Raft(TapeId::Folds, raft)) => {
                self.merger.group.receive(now, from, raft, effects);
            }
            (_, Message::Raft(tape, raft)) if tape == self.logs.own_tape() => {
                self.logs.sequencer.group.receive(now, from, raft, effects);
            }
            (_, Message::Holding(TapeId::Folds, holding)) => {
                self.merger.group.on_holding(from, holding)
            }
            (_, Message::Holding(tape, holding)) if tape == self.logs.own_tape() => {
                self.logs.sequencer.group.on_holding(from, holding)
            }
            (Peer::Hub { .. }, Message::Readiness(readiness)) => {
                self.backlogs.on_readiness(now, from, readiness);
                self.listeners.queue = self.cluster_queue(now);
            }
            (Peer::Hub { .. }, Message::CheckTime(check)) => {
                let boot = self.merger.group.status().boot;
                effects.send(from, Message::Clock { check, boot, reading: now });
            }
            (Peer::Hub { .. }, Message::Clock { check, boot, reading }) => {
                self.merger.witnesses.on_clock(from, check, boot, reading);
            }
            (_, Message::Ping(ping)) => self.links.on_ping(now, from, ping),
            (Peer::Hub { .. }, Message::Offers { leads, tapes }) => {
                self.on_offers(now, from, leads, &tapes);
            }
            (Peer::Hub { .. }, Message::Flow(tape, flow)) => self.on_flow(now, from, tape, flow),
            (Peer::Hub { .. }, Message::Compare(tape, boot)) => {
                if let Some(mirror) = self.logs.mirror(tape) {
                    effects.send(from, mirror.likeness(boot));
                }
            }
            (Peer::Hub { .. }, Message::Likeness(likeness)) => {
                self.logs.sequencer.group.on_likeness(from, likeness);
            }
            (Peer::Hub { .. }, Message::Closings(closings)) => self.learn_closings(now, closings),
            (Peer::Stripe { stripe, lane, .. }, message) => {
                self.hear_stripe(now, from, stripe, lane, message);
            }
            (Peer::Gateway { number, .. }, message) if from.region() == self.me.region() => {
                self.hear_gateway(now, from, number, message, effects);
            }
            _ => {}
        }
    }

    fn hear_stripe(
        &mut self,
        now: Instant,
        from: Peer,
        stripe: Stripe,
        lane: Lane,
        message: Message,
    ) {
        let is_local = from.region() == self.me.region();
        match message {
            Message::Flow(TapeId::Shares, flow) => self.shares.requested(now, from, &flow),
            Message::Report(report)
                if is_local && report.epoch == self.logs.sequencer.group.epoch() =>
            {
                self.logs.sequencer.on_report(from, stripe, &report);
                self.lane.on_report(now, stripe, lane, report);
            }
            Message::Screened(screened) => self.court.on_screened(stripe, screened),
            Message::Saved(mark) => self.retention.heard(now, from, mark.fold),
            _ => {}
        }
    }

    fn hear_gateway(
        &mut self,
        now: Instant,
        from: Peer,
        number: u16,
        message: Message,
        effects: &mut Vec<Effect>,
    ) {
        match message {
            Message::Listen => self.listeners.renew(now, number),
            Message::Knocks(knocks) => self.on_knocks(now, number, knocks),
            Message::Submit(epoch, mut submissions)
                if epoch == self.logs.sequencer.group.epoch() =>
            {
                submissions.retain(|submission| !self.answer_resend(number, submission));
                let full = self.room() != Room::Ample;
                self.logs.sequencer.submit(from, submissions, full, effects);
            }
            _ => {}
        }
    }

    /// Gives a resent transaction its first outcome at once, if the judge has ruled on it. So a
    /// client whose gateway stalls with the verdict can have it from another within milliseconds.
    fn answer_resend(&mut self, gateway: u16, submission: &Submission) -> bool {
        let Submission::Proposal(proposal) = submission else { return false };
        let Proposal { caller, stamp, motion: Motion::Transact { .. }, .. } = &**proposal else {
            return false;
        };
        // One that takes turns has its place in line by way of the log.
        match self.court.judge().remembered(stamp).filter(|_| caller.bid.is_none()) {
            Some(first @ Ok(_)) => self.listeners.tell(gateway, caller.ticket, first),
            _ => false,
        }
    }

    fn on_offers(&mut self, now: Instant, from: Peer, leads: bool, offers: &[Offer]) {
        if from.region() != self.me.region() {
            self.logs.sequencer.group.on_offers(from, offers);
        }
        if !self.deals_with(from) {
            return;
        }
        for mirror in self.logs.mirrors.iter_mut().flatten() {
            mirror.follower.offered(now, from, leads, offers);
        }
        self.court.offered(now, from, offers);
        if let Some(rulings) = offers.iter().find(|offer| offer.tape == TapeId::Rulings) {
            self.retention.heard(now, from, rulings.head.into());
        }
    }

    fn on_flow(&mut self, now: Instant, from: Peer, tape: TapeId, flow: Flow) {
        if tape == TapeId::Rulings {
            self.court.on_flow(now, from, flow, &mut self.disk);
        } else if let Some(mirror) = self.logs.mirror(tape) {
            mirror.receive(now, from, flow, &mut self.disk);
        } else if tape == self.logs.own_tape() {
            self.logs.publisher.requested(now, from, &flow);
        }
    }

    fn on_synced(&mut self, sync: SyncId, effects: &mut Vec<Effect>) {
        self.logs.sequencer.group.on_synced(sync, effects);
        self.logs.mirrors.iter_mut().flatten().for_each(|mirror| mirror.tape.on_synced(sync));
        self.merger.group.on_synced(sync, effects);
        self.court.on_synced(sync);
    }

    /// Takes the stages in the order that a transaction does, so that one tick can carry it from
    /// a sealed block to a verdict.
    fn tick(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        self.learn_own_closings(now);
        let logs = &mut self.logs;
        logs.sequencer.tick(now, &mut self.disk, effects);
        logs.publisher.folded = self.court.layout().folded[self.me.region().index()].number.into();
        logs.publisher.tick(now, &mut logs.sequencer.group.decided(), effects);
        logs.mirrors.iter_mut().flatten().for_each(|mirror| mirror.tick(now, effects));
        self.unfinished = self.find_ready();

        let supply = |(region, blocks): (Region, _)| {
            let limit =
                self.backlogs.limit(now, region, self.merger.proposed(region.index()), blocks);
            Supply { blocks, ready: self.logs.ready[region.index()], limit }
        };
        let supplies: Vec<Supply<'_>> =
            self.cluster.regions().zip(self.logs.all()).map(supply).collect();
        self.merger.tick(now, &supplies, &mut self.disk, effects);

        let blocks: Vec<Decided<'_>> = self.logs.all().collect();
        self.court.open_trials(&self.merger.group, &blocks, &self.lane);
        while let Some((fold, ruling)) =
            self.court.next_ruling(&self.merger.group, &blocks, &self.lane, &mut self.disk)
        {
            self.shares.learn(fold, &ruling);
            self.turns.learn(now, &ruling, self.court.judge());
            self.listeners.learn(ruling.verdicts);
        }
        self.court.open_trials(&self.merger.group, &blocks, &self.lane);
        self.court.tick(now, &self.merger.group, &self.lane, effects);
        // Before anything goes by the judge's block numbers, which may now be of a later epoch.
        self.learn_own_closings(now);

        if now >= self.next_heartbeat {
            self.heartbeat(now, effects);
        }
        let bulletin = self.bulletin(now);
        self.listeners.tick(now, bulletin, &self.court, effects);
        // After the verdicts, since messages leave in order.
        self.shares.tick(now, self.court.rulings(), effects);
        self.give_cues(now, effects);
        self.upkeep(now);
        self.time_hops(now, effects);
        self.disk.flush(now, effects);
    }

    /// Moves each region's `ready` past the blocks whose batches this lane holds. Returns whether
    /// it stopped early. It starts again from the last ruling when a replica may have lost its disk.
    fn find_ready(&mut self) -> bool {
        if self.lane.on_sealed(self.logs.sequencer.lengths()) {
            let abroad = self.logs.mirrors.iter().zip(&mut self.logs.ready);
            abroad
                .filter(|(mirror, _)| mirror.is_some())
                .for_each(|(_, it)| *it = BlockNumber::ZERO);
        }
        let mut unfinished = false;
        for region in self.cluster.regions() {
            let (blocks, origin) = (self.logs.of(region.index()), self.logs.origin(region));
            let ruled = self.court.layout().folded[region.index()].number;
            let ready = self.logs.ready[region.index()].max(ruled.min(blocks.head().into()));
            let mut ready = ready.max(blocks.base().into());
            let most = ready + READY_BLOCKS;
            let is_held = |block: &[u8]| {
                Outline::of(block).growth.iter().all(|growth| self.lane.holds(origin, growth))
            };
            while ready < most && blocks.get(ready.next()).is_some_and(|block| is_held(&block)) {
                ready += 1;
            }
            unfinished |= ready == most;
            self.logs.ready[region.index()] = ready;
        }
        unfinished
    }
}

impl Role for Hub {
    fn step(&mut self, now: Instant, input: Input, effects: &mut Vec<Effect>) {
        let earlier = effects.len();
        match input {
            Input::Message { from, message } => {
                if let Some((from, message)) = self.relays.receive(from, message, effects) {
                    self.receive(now, from, message, effects);
                }
            }
            Input::Synced(sync) => self.on_synced(sync, effects),
            Input::Order(Order::Close(log)) => self.merger.close(log),
            // A rebuilt region's hubs join the merger that the others have kept going.
            Input::Order(order @ (Order::Refound(..) | Order::Abandon(_))) => {
                self.logs.sequencer.group.order(order, &mut self.disk);
            }
            Input::Order(order) => {
                self.logs.sequencer.group.order(order, &mut self.disk);
                self.merger.group.order(order, &mut self.disk);
            }
            Input::Cramped(cramped) => {
                self.cramped = cramped;
                self.logs.sequencer.group.set_cramped(cramped);
                self.merger.group.set_cramped(cramped);
            }
            Input::Tick => self.tick(now, effects),
        }
        self.relays.reroute(&mut effects[earlier..]);
    }

    fn wake_at(&self) -> Instant {
        let Logs { sequencer, publisher, mirrors, .. } = &self.logs;
        if self.unfinished {
            return Instant::ZERO;
        }
        let stages = [
            sequencer.wake_at(),
            publisher.wake_at(),
            self.merger.wake_at(),
            self.backlogs.wake_at(),
            self.court.wake_at(),
            self.shares.wake_at(),
            self.listeners.wake_at(),
            self.turns.wake_at(),
            self.resume_checkpoint_at.unwrap_or(Instant::NEVER),
        ];
        let mirrors = mirrors.iter().flatten().map(Mirror::wake_at);
        mirrors.chain(stages).fold(self.next_heartbeat, Instant::min)
    }

    fn status(&self, _now: Instant) -> Status {
        let taken = self.court.layout().taken[self.me.region().index()];
        let last_block = |region| BlockId {
            origin: self.logs.origin(region),
            number: self.logs.of(region.index()).head().into(),
        };
        Status::Hub(HubStatus {
            ids: self.court.judge().ids(),
            health: self.vitals.health(),
            sequencer: self.logs.sequencer.group.status(),
            merger: self.merger.group.status(),
            blocks: self.cluster.regions().map(last_block).collect(),
            ruled: self.court.head(),
            backlog: self.logs.sequencer.entries().saturating_sub(taken),
            round_trips: self.round_trips().collect(),
            room: self.room(),
            hottest: self.turns.hottest().to_vec(),
        })
    }
}

fn hubs(cluster: &Cluster) -> impl Iterator<Item = Peer> + Clone + use<> {
    let lanes = cluster.lanes();
    cluster
        .regions()
        .flat_map(move |region| lanes.clone().map(move |lane| Peer::Hub { region, lane }))
}

fn stripe_replicas(
    cluster: &Cluster,
    region: Region,
) -> impl Iterator<Item = Peer> + Clone + use<> {
    let lanes = cluster.lanes();
    let replicas =
        move |stripe| lanes.clone().map(move |lane| Peer::Stripe { region, stripe, lane });
    cluster.stripes().flat_map(replicas)
}
