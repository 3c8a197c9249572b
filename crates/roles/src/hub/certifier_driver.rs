//! Drives the certifier: extends the tape of verdict batches, by certifying folds or by copying
//! another certifier's results.
//!
//! Certification is deterministic and every hub does it, so there is no leader and no failover. A
//! certifier that has fallen behind copies instead, which is quicker, and works after the screens
//! have moved on.
//!
//! A certification opens as soon as its fold is on the merger's tape, so that the screens answer
//! while the voters sync. **It goes to the [`VerdictStage`], in [`CertifierDriver::certify`], only once
//! that same fold is committed.** This file reads no verdict, except to recover at the start.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meridian_certifier::{Certification, Certifier, ConflictWindow, WindowSize, WriteFilter};
use meridian_log::lay_out;
use meridian_model::{
    BlockId, Cluster, FoldNumber, Index, Instant, LogHistory, Peer, Position, Stripe, codec,
};
use meridian_protocol::disk::{RecoveredDisk, TapeId};
use meridian_protocol::flat::FlatVerdictBatch;
use meridian_protocol::planted::Bug;
use meridian_protocol::records::{BatchRun, EpochEnd, FoldLayout, FoldSpan, LogHash, Watermark};
use meridian_protocol::{Effect, Message, ScreenRequest, ScreenResponse, SendTo, TapeMessage};
use meridian_replication::{
    CommittedTape, DiskQueue, Follower, Publisher, RaftGroup, Tape, TapeSource,
};

use super::hubs;
use super::lane::LaneView;
use super::verdict_stage::{FoldTask, VerdictStage};
use crate::RoleBudget;

/// How many certifications may be open, and what their folds may weigh: a round trip's worth.
const MAX_CERTIFICATIONS: usize = 64;
pub(crate) const CERTIFICATIONS_WEIGHT: u64 = 64 << 20;
/// Past this size of screen results, only the oldest certification accepts more. The rest ask
/// again.
pub(crate) const FOUND_BYTES: usize = 16 << 20;
/// With more folds at its gate, a certifier copies at once, so that its lane's stores do not wait.
const GATED_FOLDS: u64 = 8;
/// One run of the stage certifies or copies folds of this much weight. That is about one fold at the
/// peak, so a hub's turns are no longer for being behind, and no verdict waits for a later fold's.
const RUN_WEIGHT: u64 = 512 << 10;
/// The same while other hubs are ahead, if the stage has a thread of its own. That thread gets one run
/// for each of the hub's turns, which on a busy machine may be further apart than folds are.
const CATCH_UP_RUN_WEIGHT: u64 = 16 * RUN_WEIGHT;
/// What an empty fold counts for.
const LEAST_FOLD_WEIGHT: u64 = RUN_WEIGHT / 64;
/// Each new source sends a window of its own. Past this, they are dropped, to be sent again.
pub(crate) const COPIES_BYTES: usize = 32 << 20;
/// A screen request holds up every later fold, so it goes to two screens at once, and to all of
/// them if both are slow.
const FIRST_SCREENS: usize = 2;
const FIRST_TIMEOUT: Duration = Duration::from_millis(20);
const LATER_TIMEOUT: Duration = Duration::from_millis(100);
/// Only this many of the oldest unanswered certifications are retried. Slow screens are usually
/// busy, and folds are certified in order, so retrying all would only put them further behind.
const REPEATED_CERTIFICATIONS: usize = 8;
/// A costly request gets this much longer for each byte of its transactions' budgets.
const TIMEOUT_PER_BYTE: Duration = Duration::from_nanos(20);
/// This long after its start, a hub has heard how far the others that it can reach have certified.
const OFFERS_HEARD_AFTER: Duration = Duration::from_secs(1);

struct PendingCertification {
    certification: Certification,
    /// Of its fold.
    term: u64,
    is_committed: bool,
    /// When to ask the screens; `None` before the first time.
    ask_again: Option<Instant>,
}

impl PendingCertification {
    fn is_ready(&self) -> bool {
        self.is_committed && self.certification.unanswered().is_empty()
    }
}

struct NextFold {
    task: FoldTask,
    layout: FoldLayout,
    horizon: Watermark,
}

/// What the rest of the hub holds, that certifying needs.
#[derive(Clone, Copy)]
pub(super) struct FoldInputs<'a> {
    pub folds: &'a RaftGroup,
    /// For each region.
    pub blocks: &'a [CommittedTape<'a>],
    pub lane: &'a LaneView,
}

pub(super) struct CertifierDriver {
    cluster: Arc<Cluster>,
    window_size: WindowSize,
    has_certifier_thread: bool,
    pub(super) tape: Tape,
    pub(super) follower: Follower,
    publisher: Publisher,
    /// The certifier's, for while the stage is lent.
    pub(super) history: LogHistory,
    pub(super) epoch_ends: Vec<EpochEnd>,
    window: ConflictWindow,
    filter: WriteFilter,
    /// Of the last verdict batch.
    pub(super) layout: FoldLayout,
    /// The folds after that, which the stage has. Those that it is to certify have no hashes yet.
    staged: VecDeque<FoldLayout>,
    /// The folds after those.
    pending: VecDeque<PendingCertification>,
    /// Verdict batches copied from other certifiers, which also follow the staged folds.
    copies: VecDeque<Bytes>,
    /// The last rebase that was offered: its source, its base and its checkpoint.
    rebase: Option<(Peer, Index, (Index, Bytes))>,
    is_busy: bool,
    /// From when it knows whether it is behind; `None` until its first tick.
    has_offers_from: Option<Instant>,
    /// Some other hub may have certified the next fold, as of this tick.
    may_be_behind: bool,
}

impl CertifierDriver {
    /// `start` has each region's log before its first block.
    pub(super) fn open(
        cluster: Arc<Cluster>,
        me: Peer,
        start: Vec<BlockId>,
        disk: &RecoveredDisk,
        budget: RoleBudget,
        stage: &mut VerdictStage,
    ) -> Self {
        let source = |hub: Peer| TapeSource::ranked(hub, u8::from(hub.region() != me.region()));
        let sources = hubs(&cluster).filter(|hub| *hub != me).map(source);
        let taken = vec![0; start.len()];
        let mut driver = Self {
            window_size: budget.window_size,
            has_certifier_thread: budget.has_certifier_thread,
            tape: Tape::open(TapeId::VerdictBatches, disk, budget.tail_bytes),
            follower: Follower::new(TapeId::VerdictBatches, sources),
            publisher: Publisher::new(TapeId::VerdictBatches),
            history: LogHistory::default(),
            epoch_ends: Vec::new(),
            window: ConflictWindow::new(budget.window_size),
            filter: WriteFilter::new(cluster.stripes().len()),
            layout: FoldLayout { taken, folded: start, ..FoldLayout::default() },
            staged: VecDeque::new(),
            pending: VecDeque::new(),
            copies: VecDeque::new(),
            rebase: None,
            is_busy: false,
            has_offers_from: None,
            may_be_behind: true,
            cluster,
        };
        let core = driver.tape.checkpoint().map(|(_, state)| Certifier::restore(state));
        driver.recover(core.unwrap_or_default(), stage);
        driver
    }

    pub(super) fn verdict_batches(&self) -> CommittedTape<'_> {
        self.tape.committed()
    }

    pub(super) fn head(&self) -> Watermark {
        let FoldLayout { through: position, hash, .. } = self.layout;
        Watermark { fold: self.tape.head().into(), position, hash }
    }

    /// The last fold that has gone to the stage.
    fn last_staged(&self) -> FoldNumber {
        self.head().fold + self.staged.len() as u64
    }

    /// False from a rebase until the next fold is staged.
    fn knows_layout(&self) -> bool {
        Index::from(self.last_staged()) > self.tape.base()
    }

    fn staged_layout(&self) -> &FoldLayout {
        self.staged.back().unwrap_or(&self.layout)
    }

    fn tape_hash(&self) -> Option<LogHash> {
        self.tape.committed().mark().map(|mark| mark.hash)
    }

    /// The last fold that it needs no copy of.
    fn received(&self) -> Index {
        (self.last_staged() + self.copies.len() as u64).into()
    }

    pub(super) fn window(&self) -> &ConflictWindow {
        &self.window
    }

    pub(super) fn fresh_from(&self) -> Position {
        self.window.fresh_from()
    }

    pub(super) fn wake_at(&self) -> Instant {
        if self.is_busy {
            return Instant::ZERO;
        }
        let repeated = self.unanswered().take(REPEATED_CERTIFICATIONS);
        let retries = repeated.filter_map(|at| self.pending[at].ask_again);
        retries.fold(self.publisher.wake_at(), Instant::min)
    }

    pub(super) fn on_tape(&mut self, now: Instant, from: Peer, message: TapeMessage) {
        let have = self.received();
        match message {
            TapeMessage::Records { .. }
                if self.copies.iter().map(Bytes::len).sum::<usize>() > COPIES_BYTES => {}
            TapeMessage::Records { first, records, .. } => {
                let last = self.copies.back().map(|copy| FoldSpan::of(copy).hash);
                let mut last = last.or(self.tape_hash().filter(|_| self.staged.is_empty()));
                let next = self.follower.received(now, from, have, first, records).into_iter();
                self.copies.extend(next.take_while(|it| FoldSpan::of(it).continues(&mut last)));
            }
            TapeMessage::Rebase { base, checkpoint: Some(checkpoint) } => {
                self.rebase = Some((from, base, checkpoint));
            }
            TapeMessage::RebaseSent { base } => self.follower.on_rebase_sent(from, have, base),
            _ => self.publisher.requested(now, from, &message),
        }
    }

    /// A rebase forgets the position that the region can serve. So a hub that has one keeps it until
    /// the stripes have the data for the next, in case the region is cut off again meanwhile.
    fn may_skip_to(&self, base: Index, lane: &LaneView) -> bool {
        !self.knows_layout() || lane.have_fed(base.into())
    }

    /// Whether it must skip ahead, and [may](Self::may_skip_to) not yet.
    pub(super) fn awaits_stripes(&self, now: Instant, lane: &LaneView) -> bool {
        let base = self.follower.must_skip_to(now, self.received());
        base.is_some_and(|base| !self.may_skip_to(base, lane))
    }

    /// Obeys the last rebase, if it must. That waits for the stage to be home.
    fn rebase(
        &mut self,
        now: Instant,
        lane: &LaneView,
        stage: &mut VerdictStage,
        disk: &mut DiskQueue,
    ) {
        // A fork is left for the marks to show. A rebase would wipe out the evidence.
        if let Some((from, base, checkpoint)) = self.rebase.take()
            && self.may_skip_to(base, lane)
            && self.follower.must_rebase(now, from, self.received(), base)
            && let core = Certifier::restore(&checkpoint.1)
            && !self.verdict_batches().is_forked_from(core.history())
        {
            self.tape.rebase(base, 0, Some(checkpoint), disk);
            self.recover(core, stage);
        }
    }

    pub(super) fn on_screened(&mut self, stripe: Stripe, response: ScreenResponse) {
        let ScreenResponse { fold, term, results } = response;
        let at = (fold - self.last_staged()).checked_sub(1);
        let found = || self.pending.iter().map(|it| it.certification.found_bytes).sum::<usize>();
        let is_empty = results.as_ref().is_none_or(|results| results.last_writes.is_empty());
        let at = at.filter(|at| *at == 0 || is_empty || found() < FOUND_BYTES);
        let pending = at.and_then(|at| self.pending.get_mut(at as usize));
        if let Some((pending, results)) = pending.filter(|it| it.term == term).zip(results) {
            pending.certification.answer(stripe, results);
        }
    }

    /// Opens as many certifications as there is room for, unless the next verdict batch can be
    /// copied.
    fn open_certifications(&mut self, inputs: FoldInputs<'_>) {
        let FoldInputs { folds, blocks, lane } = inputs;
        let committed = FoldNumber::from(folds.committed().head());
        self.review_certifications(folds, committed);
        if self.next_copy(lane).is_some() {
            return;
        }
        // While the folds are behind the verdict batches, the uncommitted ones may be from a lost
        // term.
        while self.pending.len() < MAX_CERTIFICATIONS
            && !self.is_far_behind()
            && committed >= self.last_staged()
        {
            let fold = self.last_staged() + self.pending.len() as u64 + 1;
            let previous = self
                .pending
                .back()
                .map_or(self.staged_layout(), |last| last.certification.layout());
            let has_room = previous.weight - self.staged_layout().weight < CERTIFICATIONS_WEIGHT;
            let Some((term, next)) = folds.peek_uncommitted(fold).filter(|_| has_room) else {
                return;
            };
            let Some(proposals) = lay_out(previous, &next, blocks) else {
                return;
            };
            let horizon = self.window.open(fold, &proposals.layout);
            self.filter.add_fold(&proposals);
            let certification = Certification::new(proposals, horizon, &self.cluster, &self.filter);
            let (is_committed, ask_again) = (fold <= committed, None);
            let pending = PendingCertification { certification, term, is_committed, ask_again };
            self.pending.push_back(pending);
        }
    }

    /// Drops the certifications whose folds have been replaced, and notes which are committed.
    fn review_certifications(&mut self, folds: &RaftGroup, committed: FoldNumber) {
        let certified = self.last_staged();
        while let Some(last) = self.pending.back().filter(|last| !last.is_committed)
            && let fold = certified + self.pending.len() as u64
            && folds.peek_uncommitted(fold).is_none_or(|(term, _)| term != last.term)
        {
            self.pending.pop_back();
            self.window.cut_back_to(fold.previous());
        }
        let now_committed = self.pending.iter_mut().take((committed - certified) as usize);
        now_committed.for_each(|pending| pending.is_committed = true);
    }

    /// Opens certifications, and picks the folds for the stage's next run, unless it is lent.
    pub(super) fn next_folds(
        &mut self,
        now: Instant,
        inputs: FoldInputs<'_>,
        stage: Option<&mut VerdictStage>,
        disk: &mut DiskQueue,
    ) -> Vec<FoldTask> {
        self.is_busy = false;
        let has_offers_from = *self.has_offers_from.get_or_insert(now + OFFERS_HEARD_AFTER);
        let is_alone = hubs(&self.cluster).nth(1).is_none();
        self.may_be_behind = (now < has_offers_from && !is_alone)
            || self.follower.offered_head(now) > Some(self.last_staged().into());
        let Some(stage) = stage else {
            self.open_certifications(inputs);
            return Vec::new();
        };
        self.rebase(now, inputs.lane, stage, disk);
        // Such copies are from another branch, or follow other verdicts, as the marks will show.
        if self.copies.front().is_some_and(|it| !FoldSpan::of(it).continues(&mut self.tape_hash()))
        {
            self.copies.clear();
        }
        self.open_certifications(inputs);
        if self.tape.is_backed_up() {
            disk.expedite();
            return Vec::new();
        }
        let (mut tasks, mut weight) = (Vec::new(), 0);
        let is_catching_up = self.has_certifier_thread && self.is_behind();
        let most = if is_catching_up { CATCH_UP_RUN_WEIGHT } else { RUN_WEIGHT };
        // Whether a copy continues this certifier's own verdicts is known only once those are made.
        let mut may_copy = true;
        while weight < most
            && let Some(NextFold { task, layout, horizon }) =
                self.certify(disk).or_else(|| may_copy.then(|| self.copy(inputs))?)
        {
            may_copy &= matches!(task, FoldTask::Adopt(_));
            weight +=
                layout.weight.saturating_sub(self.staged_layout().weight).max(LEAST_FOLD_WEIGHT);
            self.window.settle(horizon);
            self.staged.push_back(layout);
            tasks.push(task);
        }
        self.open_certifications(inputs);
        let can_certify = self.pending.front().is_some_and(|next| self.can_certify(next));
        let can_copy = !may_copy && self.next_copy(inputs.lane).is_some();
        self.is_busy = weight >= most || can_certify || can_copy;
        tasks
    }

    /// Adds the verdict batch of the oldest staged fold to the tape.
    pub(super) fn append(&mut self, verdict_batch: Bytes, disk: &mut DiskQueue) -> FoldNumber {
        self.layout = self.staged.pop_front().expect("the stage decides only what it is given");
        let span = FoldSpan::of(&verdict_batch);
        assert!(span.continues(&mut self.tape_hash()), "each verdict batch follows the last");
        (self.layout.parent, self.layout.hash) = (span.parent, span.hash);
        self.tape.extend([verdict_batch], disk);
        self.head().fold
    }

    /// Call it once the stage's results have been [appended](Self::append).
    pub(super) fn keep_up_with(&mut self, stage: &VerdictStage) {
        assert_eq!(stage.certified.fold, self.head().fold, "the stage neither skips nor repeats");
        let (history, epoch_ends) = (stage.core.history(), stage.core.epoch_ends());
        let outline = |it: &LogHistory| (it.end().timeline, it.length().retired);
        if outline(history) == outline(&self.history)
            && self.history.end().position > Position::ZERO
        {
            self.history.push(history.end());
        } else {
            self.history.clone_from(history);
        }
        if epoch_ends.len() != self.epoch_ends.len() {
            self.epoch_ends = epoch_ends.to_vec();
        }
    }

    pub(super) fn tick(
        &mut self,
        now: Instant,
        folds: &RaftGroup,
        lane: &LaneView,
        effects: &mut Vec<Effect>,
    ) {
        self.ask_screens(now, lane, effects);
        let head = self.tape.head();
        // A hub that hears no merger leader keeps copying, or it would stop each time that it
        // caught up.
        let is_left_out = !folds.is_current()
            || folds.arrived() - folds.last_index() > GATED_FOLDS
            || self.follower.should_look_afar(now);
        if (self.is_behind() || is_left_out) && !self.awaits_stripes(now, lane) {
            self.follower.tick(now, self.received(), head, effects);
        } else {
            self.follower.pause(now, effects);
        }
        self.publisher.tick(now, &mut self.tape.committed(), effects);
    }

    pub(super) fn checkpoint_bytes(&self) -> usize {
        self.tape.checkpoint().map_or(0, |(_, state)| state.len())
    }

    pub(super) fn checkpointed(&self) -> Index {
        self.tape.checkpoint().map_or(Index::ZERO, |(index, _)| *index)
    }

    /// Unless it is far behind, it certifies as well as asking for copies, which may be far away.
    fn is_far_behind(&self) -> bool {
        let head = self.tape.head();
        head < self.checkpointed()
            || self.follower.recent_head() - head > 2 * MAX_CERTIFICATIONS as u64
    }

    fn is_behind(&self) -> bool {
        let waits_for_copy = |next: &PendingCertification| next.certification.assumes_rules();
        self.tape.head() < self.follower.recent_head().max(self.checkpointed())
            || (self.may_be_behind && self.pending.front().is_some_and(waits_for_copy))
    }

    /// Screens keep two windows. Waiting for the horizon to be synced means that a certifier that
    /// crashes comes back less than one window behind them, so they can still answer it.
    fn can_certify(&self, next: &PendingCertification) -> bool {
        let is_synced = Index::from(next.certification.horizon.fold) <= self.tape.synced();
        // An earlier release may have gone by other rules than this hub assumes. Its verdicts stand.
        let must_copy = self.may_be_behind && next.certification.assumes_rules();
        next.is_ready() && !must_copy && (is_synced || Bug::OutrunOwnDisk.is_planted())
    }

    fn certify(&mut self, disk: &mut DiskQueue) -> Option<NextFold> {
        let next = self.pending.front()?;
        if !self.can_certify(next) {
            if next.is_ready() {
                disk.expedite();
            }
            return None;
        }
        let certification = Box::new(self.pending.pop_front()?.certification);
        let (layout, horizon) = (certification.layout().clone(), certification.horizon);
        self.copies.pop_front();
        Some(NextFold { task: FoldTask::Certify(certification), layout, horizon })
    }

    /// The next copy, once this lane holds its batches. A region announces a position only when it
    /// has the data, so that it can serve that snapshot even if it is cut off the next moment. After a
    /// rebase, that takes in the data of every fold that was skipped.
    fn next_copy(&self, lane: &LaneView) -> Option<(FoldLayout, Watermark)> {
        let has_skipped_data = || lane.have_fed(self.tape.base().into());
        let record = self.copies.front().filter(|_| self.knows_layout() || has_skipped_data())?;
        let (layout, horizon): (FoldLayout, _) = codec::decode_prefix(record)
            .expect("a verdict batch starts with its layout and horizon");
        let is_held = layout.runs.iter().all(|run| lane.can_serve(run.origin, &run.growth));
        is_held.then_some((layout, horizon))
    }

    fn copy(&mut self, inputs: FoldInputs<'_>) -> Option<NextFold> {
        let FoldInputs { folds, blocks, lane } = inputs;
        let (layout, horizon) = self.next_copy(lane)?;
        let (task, fold) = (FoldTask::Adopt(self.copies.pop_front()?), self.last_staged().next());
        let is_its_own = |it: PendingCertification| {
            it.is_committed && it.certification.layout().is_laid_out_as(&layout)
        };
        if !self.pending.pop_front().is_some_and(is_its_own) {
            self.pending.clear();
            self.window.extend(fold, &layout);
            // It will soon be certifying again. With a gap in its filter it would ask every screen
            // about each fold, and so stay behind.
            let is_near = self.knows_layout() && !self.is_far_behind();
            let own = is_near.then(|| folds.committed().get(fold)).flatten();
            let proposals = own.and_then(|own| lay_out(self.staged_layout(), &own, blocks));
            match proposals.filter(|proposals| proposals.layout.is_laid_out_as(&layout)) {
                Some(proposals) => self.filter.add_fold(&proposals),
                None => self.filter.skip_through(layout.through),
            }
        }
        Some(NextFold { task, layout, horizon })
    }

    /// Rebuilds the certifier from `core`, which is the tape's checkpoint, and the verdict batches
    /// around that.
    fn recover(&mut self, core: Certifier, stage: &mut VerdictStage) {
        assert!(self.staged.is_empty(), "a stage that is home has no folds");
        self.pending.clear();
        self.copies.clear();
        (self.window, self.history) =
            (ConflictWindow::new(self.window_size), LogHistory::default());
        let read = |it: &Self, fold| it.verdict_batches().get(fold).map(FlatVerdictBatch::read);
        let horizon = read(self, self.head().fold).map(|last| last.horizon).unwrap_or_default();
        let after = horizon.fold.min(self.checkpointed().into()).max(self.tape.base().into());
        stage.restore(core, self.checkpointed().into(), after);
        for fold in (after.next().0..=self.head().fold.0).map(FoldNumber) {
            let batch = read(self, fold).expect("it is after the base");
            self.window.advance(fold, &batch.layout, batch.horizon);
            stage.adopt(&batch);
            self.layout = batch.layout;
        }
        if stage.certified.is_known {
            self.filter.skip_through(self.layout.through);
        }
        self.keep_up_with(stage);
    }

    /// The indices of the certifications that wait for a screen.
    fn unanswered(&self) -> impl Iterator<Item = usize> {
        (0..self.pending.len())
            .filter(|at| !self.pending[*at].certification.unanswered().is_empty())
    }

    fn ask_screens(&mut self, now: Instant, lane: &LaneView, effects: &mut Vec<Effect>) {
        for (nth, at) in Vec::from_iter(self.unanswered()).into_iter().enumerate() {
            let (screens, timeout) = match self.pending[at].ask_again {
                None => (FIRST_SCREENS, FIRST_TIMEOUT),
                Some(due) if due <= now && nth < REPEATED_CERTIFICATIONS => {
                    (usize::MAX, LATER_TIMEOUT)
                }
                Some(_) => continue,
            };
            let needed = TIMEOUT_PER_BYTE * self.pending[at].certification.budget();
            self.pending[at].ask_again = Some(now + timeout.max(needed));
            for stripe in self.pending[at].certification.unanswered() {
                for screen in lane.screens(now, *stripe).take(screens) {
                    effects.send(screen, Message::ScreenRequest(self.ask(at, *stripe)));
                }
            }
        }
    }

    fn ask(&self, at: usize, stripe: Stripe) -> ScreenRequest {
        let runs_in = |layout: &FoldLayout| -> Vec<BatchRun> {
            layout.runs.iter().filter(|run| run.growth.stripe == stripe).copied().collect()
        };
        let pending = self.pending.range(..=at).map(|it| it.certification.layout());
        ScreenRequest {
            fold: self.last_staged() + at as u64 + 1,
            term: self.pending[at].term,
            runs: self.staged.iter().chain(pending).map(runs_in).collect(),
            probes: self.pending[at].certification.probes(stripe).to_vec(),
        }
    }
}
