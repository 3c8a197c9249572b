//! Keeps the tape of rulings growing: by trying committed folds, or by copying another judge.
//!
//! Every judge tries every fold, so there is no leader to elect and nothing to fail over. One that
//! has fallen behind copies instead, which is quicker, and works when the screens have moved on.
//!
//! A trial opens as soon as its fold is on the merger's tape, so the screens answer while the voters
//! sync. **It is ruled on only once that very fold is committed.**

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use meridian_certifier::{Judge, Reach, Trial, Window, WriteFilter};
use meridian_log::lay_out;
use meridian_model::{BlockId, Cluster, FoldNumber, Index, Instant, Peer, Position, Stripe, codec};
use meridian_protocol::disk::{Recovered, SyncId, TapeId};
use meridian_protocol::planted::Bug;
use meridian_protocol::records::{self, Closing, Layout, Mark, Ruling, Run};
use meridian_protocol::{Ask, Effect, Flow, Message, Offer, Screened, SendTo};
use meridian_replication::{Decided, DiskQueue, Follower, Group, Links, Publisher, Source, Tape};

use super::hubs;
use super::lane::LaneView;
use crate::Budget;

/// Folds that may be on trial at once, and what they may weigh. It takes a round trip's worth.
const TRIALS: usize = 64;
pub(crate) const TRIALS_WEIGHT: u64 = 64 << 20;
/// With this much found, only the next trial takes a screen's findings. The others ask again.
pub(crate) const FOUND_BYTES: usize = 16 << 20;
/// With more at its gate, a judge copies at once. Its lane's stores would wait for it meanwhile.
const GATED_FOLDS: u64 = 8;
/// Copied rulings taken in on one tick.
const COPIES: usize = 64;
/// A tick makes rulings until their folds weigh this much. The hub then sees to its votes and blocks.
const TICK_WEIGHT: u64 = 4 << 20;
/// Each new source sends a window of its own. Past this, they are dropped, to be sent again.
pub(crate) const COPIES_BYTES: usize = 32 << 20;
/// Every later fold waits for a question too, so it is put to two screens at once; and to all of them
/// when both are slow.
const FIRST_SCREENS: usize = 2;
const FIRST_PATIENCE: Duration = Duration::from_millis(20);
const LATER_PATIENCE: Duration = Duration::from_millis(100);
/// Only so many of the oldest unanswered trials are asked again. Slow screens are usually busy ones,
/// and rulings are made in order, so repeating every question would only put them further behind.
const REPEATED_TRIALS: usize = 8;
/// A costly question takes longer to answer, and to send again. It is given this much for each byte
/// of its transactions' budgets.
const PATIENCE_PER_BYTE: Duration = Duration::from_nanos(20);

struct Pending {
    trial: Trial,
    /// Of its fold.
    term: u64,
    is_committed: bool,
    /// When to ask the screens; `None` before the first time.
    ask_again: Option<Instant>,
}

impl Pending {
    fn is_ripe(&self) -> bool {
        self.is_committed && self.trial.unanswered().is_empty()
    }
}

pub(super) struct Court {
    cluster: Arc<Cluster>,
    reach: Reach,
    tape: Tape,
    follower: Follower,
    publisher: Publisher,
    judge: Judge,
    window: Window,
    filter: WriteFilter,
    /// Of the last ruling.
    layout: Layout,
    horizon: Mark,
    /// The folds after the last ruling.
    trials: VecDeque<Pending>,
    /// Other judges' rulings on the folds after the last ruling.
    copies: VecDeque<Bytes>,
    copied_this_tick: usize,
    weight_this_tick: u64,
    is_busy: bool,
    /// The head and the horizon when the judge's latest checkpoint was started.
    checkpointing: (Index, FoldNumber),
    checkpoint_step_bytes: usize,
}

impl Court {
    /// `start` has each region's log before its first block.
    pub(super) fn open(
        cluster: Arc<Cluster>,
        me: Peer,
        start: Vec<BlockId>,
        disk: &Recovered,
        budget: Budget,
    ) -> Self {
        let source = |hub: Peer| Source::ranked(hub, u8::from(hub.region() != me.region()));
        let sources = hubs(&cluster).filter(|hub| *hub != me).map(source);
        let mut court = Self {
            reach: budget.reach,
            tape: Tape::open(TapeId::Rulings, disk, budget.tail_bytes),
            follower: Follower::new(TapeId::Rulings, sources),
            publisher: Publisher::new(TapeId::Rulings),
            judge: Judge::default(),
            window: Window::new(budget.reach),
            filter: WriteFilter::new(cluster.stripes().len()),
            layout: Layout { taken: vec![0; start.len()], folded: start, ..Layout::default() },
            horizon: Mark::default(),
            trials: VecDeque::new(),
            copies: VecDeque::new(),
            copied_this_tick: 0,
            weight_this_tick: 0,
            is_busy: false,
            checkpointing: Default::default(),
            checkpoint_step_bytes: budget.checkpoint_step_bytes,
            cluster,
        };
        court.recover();
        court
    }

    pub(super) fn rulings(&self) -> Decided<'_> {
        self.tape.decided()
    }

    pub(super) fn layout(&self) -> &Layout {
        &self.layout
    }

    pub(super) fn head(&self) -> Mark {
        Mark { fold: self.tape.head().into(), position: self.layout.through }
    }

    pub(super) fn judge(&self) -> &Judge {
        &self.judge
    }

    pub(super) fn closings(&self) -> &[Closing] {
        self.judge.closings()
    }

    /// False between a rebase and the first ruling after it.
    pub(super) fn knows_head(&self) -> bool {
        self.tape.head() > self.tape.base()
    }

    pub(super) fn fresh_from(&self) -> Position {
        self.window.fresh_from()
    }

    pub(super) fn offered_head(&self, now: Instant) -> Index {
        self.follower.offered_head(now).unwrap_or_default()
    }

    pub(super) fn bytes(&self) -> u64 {
        self.tape.bytes()
    }

    pub(super) fn wake_at(&self) -> Instant {
        if self.is_busy {
            return Instant::ZERO;
        }
        let repeated = self.unanswered().take(REPEATED_TRIALS);
        repeated
            .filter_map(|at| self.trials[at].ask_again)
            .fold(self.publisher.wake_at(), Instant::min)
    }

    pub(super) fn offered(&mut self, now: Instant, from: Peer, offers: &[Offer]) {
        self.follower.offered(now, from, false, offers);
    }

    pub(super) fn survey(&mut self, links: &Links) {
        self.follower.survey(links);
    }

    pub(super) fn on_flow(&mut self, now: Instant, from: Peer, flow: Flow, disk: &mut DiskQueue) {
        let have = self.tape.head() + self.copies.len() as u64;
        match flow {
            Flow::Records { .. }
                if self.copies.iter().map(Bytes::len).sum::<usize>() > COPIES_BYTES => {}
            Flow::Records { first, records } => {
                self.copies.extend(self.follower.received(now, from, have, first, records));
            }
            Flow::Rebase { base, checkpoint: checkpoint @ Some(_) } => {
                if self.follower.must_rebase(now, from, have, base) {
                    self.tape.rebase(base, 0, checkpoint, disk);
                    self.recover();
                }
            }
            _ => self.publisher.requested(now, from, &flow),
        }
    }

    pub(super) fn on_screened(&mut self, stripe: Stripe, screened: Screened) {
        let Screened { fold, term, findings } = screened;
        let at = (fold - self.head().fold).checked_sub(1);
        let found = || self.trials.iter().map(|it| it.trial.found_bytes()).sum::<usize>();
        let is_empty = findings.as_ref().is_none_or(|findings| findings.touches.is_empty());
        let at = at.filter(|at| *at == 0 || is_empty || found() < FOUND_BYTES);
        let pending = at.and_then(|at| self.trials.get_mut(at as usize));
        if let Some((pending, findings)) = pending.filter(|it| it.term == term).zip(findings) {
            pending.trial.answer(stripe, findings);
        }
    }

    pub(super) fn on_synced(&mut self, sync: SyncId) {
        self.tape.on_synced(sync);
    }

    /// Lays out as many folds as there is room for, unless it has a copy to go on with.
    pub(super) fn open_trials(&mut self, folds: &Group, blocks: &[Decided<'_>], lane: &LaneView) {
        let committed = FoldNumber::from(folds.decided().head());
        self.review_trials(folds, committed);
        if self.next_copy(lane).is_some() {
            return;
        }
        // A tape that is behind the rulings may go on from other folds than those ruled on.
        while self.trials.len() < TRIALS && !self.is_far_behind() && committed >= self.head().fold {
            let fold = self.head().fold + self.trials.len() as u64 + 1;
            let previous = self.trials.back().map_or(&self.layout, |last| last.trial.layout());
            let has_room = previous.weight - self.layout.weight < TRIALS_WEIGHT;
            let Some((term, next)) = folds.foresee(fold).filter(|_| has_room) else { return };
            let Some(docket) = lay_out(previous, &records::read(&next), blocks) else { return };
            let horizon = self.window.horizon_for(&docket.layout);
            self.window.extend(fold, &docket.layout);
            self.filter.take_in(&docket);
            let (trial, is_committed) =
                (Trial::new(docket, horizon, &self.cluster, &self.filter), fold <= committed);
            self.trials.push_back(Pending { trial, term, is_committed, ask_again: None });
        }
    }

    /// Drops the trials whose folds have been replaced, and notes which are committed.
    fn review_trials(&mut self, folds: &Group, committed: FoldNumber) {
        let ruled = self.head().fold;
        while let Some(last) = self.trials.back().filter(|last| !last.is_committed)
            && let fold = ruled + self.trials.len() as u64
            && folds.foresee(fold).is_none_or(|(term, _)| term != last.term)
        {
            self.trials.pop_back();
            self.window.cut_back_to(fold.previous());
        }
        let decided = self.trials.iter_mut().take((committed - ruled) as usize);
        decided.for_each(|pending| pending.is_committed = true);
    }

    /// Adds one ruling to the tape, if one can be had.
    pub(super) fn next_ruling(
        &mut self,
        folds: &Group,
        blocks: &[Decided<'_>],
        lane: &LaneView,
        disk: &mut DiskQueue,
    ) -> Option<(FoldNumber, Ruling)> {
        if self.tape.is_clogged() {
            disk.hurry();
            return None;
        } else if self.weight_this_tick >= TICK_WEIGHT {
            return None;
        }
        let (ruling, record) = self.rule(disk).or_else(|| self.copy(folds, blocks, lane))?;
        self.weight_this_tick += ruling.layout.weight.saturating_sub(self.layout.weight);
        self.copies.pop_front();
        self.window.settle(ruling.horizon);
        self.tape.extend([record], disk);
        (self.layout, self.horizon) = (ruling.layout.clone(), ruling.horizon);
        Some((self.head().fold, ruling))
    }

    pub(super) fn tick(
        &mut self,
        now: Instant,
        folds: &Group,
        lane: &LaneView,
        effects: &mut Vec<Effect>,
    ) {
        let can_rule = self.trials.front().is_some_and(|next| self.can_rule(next));
        let is_full = std::mem::take(&mut self.weight_this_tick) >= TICK_WEIGHT;
        let has_more = std::mem::take(&mut self.copied_this_tick) == COPIES || is_full || can_rule;
        self.is_busy = has_more && !self.tape.is_clogged();
        self.ask_screens(now, lane, effects);
        let head = self.tape.head();
        // One that hears no leader would otherwise stop each time that it drew level.
        let is_left_out = !folds.is_current() || folds.arrived() - folds.taken() > GATED_FOLDS;
        if self.is_behind() || is_left_out {
            self.follower.tick(now, head + self.copies.len() as u64, head, effects);
        } else {
            self.follower.rest(now, effects);
        }
        self.publisher.tick(now, &mut self.tape.decided(), effects);
    }

    /// Starts a checkpoint, or goes on with one. When it is written, returns the fold after which the
    /// rulings must be kept, to rebuild the window.
    pub(super) fn checkpoint(&mut self, disk: &mut DiskQueue) -> Poll<Option<FoldNumber>> {
        if !self.judge.has_unfinished_checkpoint() {
            if self.tape.head() <= self.checkpointed() {
                return Poll::Ready(None);
            }
            self.judge.start_checkpoint();
            self.checkpointing = (self.tape.head(), self.horizon.fold);
        }
        let Some(state) = self.judge.continue_checkpoint(self.checkpoint_step_bytes) else {
            return Poll::Pending;
        };
        let (head, horizon) = self.checkpointing;
        self.tape.set_checkpoint(head, state, disk);
        Poll::Ready(Some(horizon))
    }

    pub(super) fn checkpoint_bytes(&self) -> usize {
        self.tape.checkpoint().map_or(0, |(_, state)| state.len())
    }

    pub(super) fn trim(&mut self, through: FoldNumber, disk: &mut DiskQueue) {
        self.tape.trim(through.into(), disk);
    }

    fn checkpointed(&self) -> Index {
        self.tape.checkpoint().map_or(Index::ZERO, |(index, _)| *index)
    }

    /// After a hiccup it tries folds as well as asking for copies, which may be a long round trip away.
    fn is_far_behind(&self) -> bool {
        let head = self.tape.head();
        head < self.checkpointed() || self.follower.bar() - head > 2 * TRIALS as u64
    }

    fn is_behind(&self) -> bool {
        self.tape.head() < self.follower.bar().max(self.checkpointed())
    }

    /// Screens keep two windows. Waiting for the horizon to be synced means that a judge that
    /// crashes comes back less than one window behind them, so they can still answer it.
    fn can_rule(&self, next: &Pending) -> bool {
        let is_synced = Index::from(next.trial.horizon().fold) <= self.tape.synced();
        next.is_ripe() && (is_synced || Bug::OutrunOwnDisk.is_planted())
    }

    fn rule(&mut self, disk: &mut DiskQueue) -> Option<(Ruling, Bytes)> {
        let next = self.trials.front()?;
        if !self.can_rule(next) {
            if next.is_ripe() {
                disk.hurry();
            }
            return None;
        }
        let ruling = self.judge.rule(self.trials.pop_front()?.trial);
        let record = codec::encode(&ruling);
        assert!(self.copies.front().is_none_or(|copy| *copy == record), "all judges rule alike");
        Some((ruling, record))
    }

    /// A region announces a position only when it holds the data, so that it can serve that
    /// snapshot even if it is cut off the next moment.
    fn next_copy(&self, lane: &LaneView) -> Option<(&Bytes, Layout)> {
        let record = self.copies.front()?;
        let layout: Layout = codec::decode_prefix(record).expect("a ruling starts with a layout");
        layout
            .runs
            .iter()
            .all(|run| lane.holds(run.origin, &run.growth))
            .then_some((record, layout))
    }

    fn copy(
        &mut self,
        folds: &Group,
        blocks: &[Decided<'_>],
        lane: &LaneView,
    ) -> Option<(Ruling, Bytes)> {
        let (record, layout) = self.next_copy(lane).filter(|_| self.copied_this_tick < COPIES)?;
        let record = record.clone();
        self.copied_this_tick += 1;
        let ruling: Ruling = records::read(&record);
        let fold = self.head().fold.next();
        if self.trials.pop_front().is_none_or(|pending| !pending.is_committed) {
            self.trials.clear();
            self.window.extend(fold, &layout);
            // It will soon be trying folds again. With a gap in its filter, it would ask every screen
            // about each of them, and so stay behind.
            let is_near = self.knows_head() && !self.is_far_behind();
            let own = is_near.then(|| folds.decided().get(fold)).flatten();
            let docket = own.and_then(|own| lay_out(&self.layout, &records::read(&own), blocks));
            match docket.filter(|docket| docket.layout == layout) {
                Some(docket) => self.filter.take_in(&docket),
                None => self.filter.skip_through(layout.through),
            }
        }
        self.take_in(fold, &ruling);
        Some((ruling, record))
    }

    fn take_in(&mut self, fold: FoldNumber, ruling: &Ruling) {
        if Index::from(fold) <= self.checkpointed() {
            self.judge.recall(ruling);
        } else {
            self.judge.adopt(ruling);
        }
    }

    /// Rebuilds the judge from the tape's checkpoint and the rulings around it.
    fn recover(&mut self) {
        self.trials.clear();
        self.copies.clear();
        self.window = Window::new(self.reach);
        self.judge =
            self.tape.checkpoint().map(|(_, state)| Judge::restore(state)).unwrap_or_default();
        let read =
            |court: &Self, fold| court.rulings().get(fold).map(|r| records::read::<Ruling>(&r));
        let Some(last) = read(self, self.head().fold) else { return };
        let after = last.horizon.fold.min(self.checkpointed().into()).max(self.tape.base().into());
        for fold in (after.next().0..=self.head().fold.0).map(FoldNumber) {
            let ruling = read(self, fold).expect("it is after the base");
            self.window.advance(fold, &ruling.layout, ruling.horizon);
            self.take_in(fold, &ruling);
        }
        self.filter.skip_through(last.layout.through);
        (self.layout, self.horizon) = (last.layout, last.horizon);
    }

    /// The indices of the trials that wait for a screen.
    fn unanswered(&self) -> impl Iterator<Item = usize> {
        (0..self.trials.len()).filter(|at| !self.trials[*at].trial.unanswered().is_empty())
    }

    fn ask_screens(&mut self, now: Instant, lane: &LaneView, effects: &mut Vec<Effect>) {
        for (nth, at) in Vec::from_iter(self.unanswered()).into_iter().enumerate() {
            let (screens, patience) = match self.trials[at].ask_again {
                None => (FIRST_SCREENS, FIRST_PATIENCE),
                Some(due) if due <= now && nth < REPEATED_TRIALS => (usize::MAX, LATER_PATIENCE),
                Some(_) => continue,
            };
            let needed = PATIENCE_PER_BYTE * self.trials[at].trial.budget();
            self.trials[at].ask_again = Some(now + patience.max(needed));
            for stripe in self.trials[at].trial.unanswered() {
                for screen in lane.screens(now, *stripe).take(screens) {
                    effects.send(screen, Message::Ask(self.ask(at, *stripe)));
                }
            }
        }
    }

    fn ask(&self, at: usize, stripe: Stripe) -> Ask {
        let runs_in = |pending: &Pending| -> Vec<Run> {
            let runs = pending.trial.layout().runs.iter();
            runs.filter(|run| run.growth.stripe == stripe).copied().collect()
        };
        Ask {
            fold: self.head().fold + at as u64 + 1,
            term: self.trials[at].term,
            runs: self.trials.range(..=at).map(runs_in).collect(),
            probes: self.trials[at].trial.probes(stripe).to_vec(),
        }
    }
}
