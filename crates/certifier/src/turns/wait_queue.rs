//! The callers who wait to write one field.
//!
//! A *place* is a logged rejection whose caller has not been told of it yet. Places are in log
//! order, so every region has the same line. The front one has the *turn*: its caller is told, reads
//! again, and commits with nobody in its way.
//!
//! In front of the line each region has a *door*. It refuses those whose turn would come too late,
//! and delays a newcomer that could still commit until it can only take a place.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::api::IdempotencyKey;
use meridian_model::{Instant, LogTime, Outcome, Position, Region, codec};
use meridian_protocol::CorrelationId;
use meridian_protocol::records::Verdict;
use meridian_protocol::turns::{TurnClaim, TurnRequest, TurnSignal};

use super::TurnSignals;

/// A line may be as long as its callers' patience, so a burst or a fixed crowd is served in order.
/// But once it has overflowed, length commits no more and makes everyone late. It is then kept this
/// short, until all whom it refused are due back.
const SHORT_WAIT: Duration = Duration::from_millis(800);
/// Bounds the places, and also each of the door's two queues.
const MAX_QUEUED: usize = 128;
/// What a turn is taken to last until one has been timed.
const FIRST_INTERVAL: Duration = Duration::from_millis(70);
/// A turn lapses after three times the usual, within these bounds.
const TURN_LIMITS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(1));
/// A newcomer may have the turn of a caller who has not come back by then.
const GRACE: Duration = Duration::from_millis(30);
/// A caller who is beaten in its own turn keeps it, for this many attempts in all.
const TRIES: u8 = 3;
/// After this many lapses in a row, the callers are evidently not the kind who try again.
const LAPSES: u8 = 2;
/// The longest that a newcomer waits at the door, or is expected in the log after it.
const ENTRY_LIMIT: Duration = Duration::from_millis(300);
const LEAST_HINT: Duration = Duration::from_millis(150);
const LONGEST_HINT: Duration = Duration::from_secs(10);

/// Of one line's places and its door.
#[expect(clippy::disallowed_methods, reason = "it only goes into the sum of a node's memory")]
pub(super) const BYTES: usize =
    MAX_QUEUED * (size_of::<QueuedCaller>() + size_of::<PendingEntry>());

/// The time, by the hub's clock and by the last verdict batch's.
#[derive(Clone, Copy, Debug)]
pub(super) struct HubTime {
    pub now: Instant,
    pub logged: LogTime,
}

#[derive(Debug)]
struct QueuedCaller {
    position: Position,
    origin: Region,
    caller: (u16, CorrelationId),
    client: Option<u64>,
    /// When its caller gives up. In log time, so that all regions pass over the same places.
    until: LogTime,
}

#[derive(Clone, Copy, Debug)]
struct Turn {
    since: HubTime,
    /// This region has let its attempt through.
    is_taken: bool,
}

#[derive(Debug)]
struct PendingEntry {
    gateway: u16,
    request_turn: TurnRequest,
    client: Option<u64>,
    since: Instant,
}

#[derive(Debug)]
pub(super) struct WaitQueue {
    home: Region,
    /// The last write to the field that a verdict has told of.
    written: Position,
    queued: VecDeque<QueuedCaller>,
    /// The front place's, once it has begun.
    turn: Option<Turn>,
    /// The front place's attempts that were beaten.
    beaten: u8,
    lapses: u8,
    /// The last turn's caller never came back under its name. Some use a new one for each request.
    names_change: bool,
    /// How long turns have been taking.
    interval: Duration,
    entry_queue: VecDeque<PendingEntry>,
    /// When each newcomer was let through that has no verdict yet.
    entering: VecDeque<Instant>,
    /// When the last caller who found it overflowing was told to come back.
    booked_until: Instant,
}

impl WaitQueue {
    pub(super) fn new(home: Region) -> Self {
        Self {
            home,
            written: Position::ZERO,
            queued: VecDeque::new(),
            turn: None,
            beaten: 0,
            lapses: 0,
            names_change: false,
            interval: FIRST_INTERVAL,
            entry_queue: VecDeque::new(),
            entering: VecDeque::new(),
            booked_until: Instant::ZERO,
        }
    }

    pub(super) fn waiting(&self) -> usize {
        self.queued.len()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.queued.is_empty() && self.entry_queue.is_empty()
    }

    pub(super) fn on_written(&mut self, position: Position) {
        self.written = self.written.max(position);
    }

    /// Takes in the verdict on a bid. Follow it with [`WaitQueue::advance`].
    pub(super) fn on_verdict(
        &mut self,
        at: HubTime,
        verdict: &Verdict,
        turn_claim: TurnClaim,
        turn_signals: &mut TurnSignals,
    ) {
        if verdict.origin == self.home && turn_claim.turn.is_none() {
            self.entering.pop_front();
        }
        // A resend repeats a verdict that the line has had already.
        let outcome = verdict.result.as_ref().ok().filter(|it| it.position() == verdict.position);
        let is_committed = outcome.is_some_and(Outcome::is_committed);
        if is_committed {
            self.on_written(verdict.position);
        }
        let place = matches!(outcome, Some(Outcome::Rejected { .. })).then(|| QueuedCaller {
            position: verdict.position,
            origin: verdict.origin,
            caller: (verdict.caller.gateway, verdict.caller.correlation_id),
            client: client_of(&verdict.idempotency_key),
            until: at.logged + turn_claim.timeout(),
        });
        // Its region may have seen the turns before it lapse sooner than this one did.
        let Some(ahead) = self.queued.iter().position(|it| Some(it.position) == turn_claim.turn)
        else {
            return place.into_iter().for_each(|place| self.join(place, turn_signals));
        };
        (0..ahead).for_each(|_| self.dismiss(turn_signals));
        if let Some(turn) = self.turn.filter(|_| is_committed) {
            // By the log's clock: a hub that is catching up sees turn after turn take no time.
            self.interval =
                (self.interval * 7 + (at.logged - turn.since.logged).min(TURN_LIMITS.1)) / 8;
        }
        let beaten = self.beaten + 1;
        self.lapses = 0;
        self.dismiss(turn_signals);
        match place {
            Some(place) if beaten < TRIES => {
                self.queued.push_front(place);
                self.beaten = beaten;
            }
            Some(place) => self.join(place, turn_signals),
            None => {}
        }
    }

    /// Returns whether it was let in, now or soon.
    pub(super) fn request_turn(
        &mut self,
        at: HubTime,
        gateway: u16,
        request_turn: TurnRequest,
        turn_signals: &mut TurnSignals,
    ) -> bool {
        let client = request_turn.idempotency_key.as_ref().and_then(client_of);
        let newcomer = PendingEntry { gateway, request_turn, client, since: at.now };
        self.names_change &= self.queued.front().is_none_or(|front| front.client != client);
        if self.may_take_turn(at.now, &newcomer) {
            self.take_turn(at.now, &newcomer, turn_signals);
            return true;
        }
        while self.entering.pop_front_if(|since| at.now - *since >= ENTRY_LIMIT).is_some() {}
        if let Some(hint) = self.refusal(at.now, newcomer.request_turn.timeout) {
            turn_signals.push((
                gateway,
                newcomer.request_turn.correlation_id,
                TurnSignal::Full(hint),
            ));
            return false;
        }
        self.entry_queue.push_back(newcomer);
        self.admit_entries(at.now, turn_signals);
        true
    }

    /// Does whatever is due.
    pub(super) fn advance(&mut self, at: HubTime, turn_signals: &mut TurnSignals) {
        if self.turn.is_some_and(|turn| at.now >= turn.since.now + self.turn_limit()) {
            self.lapses = self.lapses.saturating_add(1);
            let count = if self.lapses < LAPSES { 1 } else { self.queued.len() };
            (0..count).for_each(|_| self.dismiss(turn_signals));
        }
        while let (None, Some(front)) = (self.turn, self.queued.front()) {
            if front.until < at.logged + self.interval {
                self.dismiss(turn_signals);
            } else {
                self.release(front, turn_signals);
                self.turn = Some(Turn { since: at, is_taken: false });
            }
        }
        self.admit_entries(at.now, turn_signals);
    }

    pub(super) fn wake_at(&self) -> Instant {
        let lapse = self.turn.map(|turn| turn.since.now + self.turn_limit());
        let first = self.entry_queue.front();
        let grace = first.and(self.open_turn()).map(|(_, turn)| turn.since.now + GRACE);
        let dues = [lapse, grace, first.map(|newcomer| newcomer.since + ENTRY_LIMIT)];
        dues.into_iter().flatten().min().unwrap_or(Instant::NEVER)
    }

    /// Lets everyone go, for a line that is being forgotten.
    pub(super) fn close(&mut self, now: Instant, turn_signals: &mut TurnSignals) {
        (0..self.queued.len()).for_each(|_| self.dismiss(turn_signals));
        self.admit_entries(now, turn_signals);
    }

    fn turn_limit(&self) -> Duration {
        (3 * self.interval).clamp(TURN_LIMITS.0, TURN_LIMITS.1)
    }

    /// The hint for a newcomer whose turn would come too late.
    fn refusal(&mut self, now: Instant, timeout: Duration) -> Option<Duration> {
        let (ahead, short) = (self.ahead(), SHORT_WAIT.max(4 * self.interval));
        let timeout = if now < self.booked_until { timeout.min(short) } else { timeout };
        // Its own rejection and its own commit take a turn's time each.
        let needed = self.interval * (ahead as u32 + 2);
        if ahead == 0 || (ahead < MAX_QUEUED && needed <= timeout) {
            return None;
        }
        if needed <= short {
            return Some((needed / 2).max(LEAST_HINT));
        }
        // Each is told to come back after those refused before it. Were they all to try again soon,
        // the turns would go to callers who are late already.
        let after_others =
            self.booked_until.max(now + needed / 2) + self.interval * self.competitors();
        self.booked_until = after_others.min(now + LONGEST_HINT);
        Some(self.booked_until - now)
    }

    /// How many would be served before a newcomer. The other regions in the line are taken to be
    /// letting in as many as this one, which it cannot see yet.
    fn ahead(&self) -> usize {
        self.queued.len()
            + self.competitors() as usize * (self.entry_queue.len() + self.entering.len())
    }

    /// How many regions are in the line, counting this one.
    fn competitors(&self) -> u32 {
        let mut rivals: Vec<Region> = self.queued.iter().map(|place| place.origin).collect();
        rivals.push(self.home);
        rivals.sort_unstable();
        rivals.dedup();
        rivals.len() as u32
    }

    /// The turn, if it is this region's and its attempt has yet to come.
    fn open_turn(&self) -> Option<(&QueuedCaller, Turn)> {
        let front = self.queued.front().filter(|front| front.origin == self.home)?;
        Some((front, self.turn.filter(|turn| !turn.is_taken)?))
    }

    /// A retry is a new request, so the turn's own caller is known only by its name, if it gives
    /// one, or by its having read at the position of its rejection.
    fn may_take_turn(&self, now: Instant, newcomer: &PendingEntry) -> bool {
        let Some((front, turn)) = self.open_turn() else { return false };
        let PendingEntry { ref request_turn, client, .. } = *newcomer;
        if request_turn.read >= self.written {
            let is_anyones =
                self.names_change || now >= turn.since.now + GRACE || !self.is_guarded();
            client == front.client || is_anyones
        } else {
            let is_named = client.is_some() && request_turn.read > front.position;
            client == front.client && (is_named || request_turn.read == front.position)
        }
    }

    fn take_turn(&mut self, now: Instant, newcomer: &PendingEntry, turn_signals: &mut TurnSignals) {
        let front = self.queued.front().expect("a turn is the front place's");
        self.names_change = front.client != newcomer.client;
        self.enter(now, newcomer, Some(front.position), turn_signals);
        self.turn.iter_mut().for_each(|turn| turn.is_taken = true);
        self.admit_entries(now, turn_signals);
    }

    /// Whether a newcomer that could commit must not go now. When only one waits it may: whoever
    /// loses that race is next, which is quicker than waiting to lose.
    fn is_guarded(&self) -> bool {
        let is_on_its_way = self.turn.is_some_and(|turn| turn.is_taken);
        !is_on_its_way && (self.queued.len() > 1 || self.beaten > 0)
    }

    fn admit_entries(&mut self, now: Instant, turn_signals: &mut TurnSignals) {
        for newcomer in std::mem::take(&mut self.entry_queue) {
            let could_commit = newcomer.request_turn.read >= self.written;
            if self.may_take_turn(now, &newcomer) {
                self.take_turn(now, &newcomer, turn_signals);
            } else if could_commit && self.is_guarded() && now < newcomer.since + ENTRY_LIMIT {
                self.entry_queue.push_back(newcomer);
            } else {
                self.enter(now, &newcomer, None, turn_signals);
                self.entering.push_back(now);
            }
        }
    }

    /// Its gateway holds a rejection no longer than the bid says, which bounds what a lost turn
    /// signal costs.
    fn enter(
        &self,
        now: Instant,
        newcomer: &PendingEntry,
        turn: Option<Position>,
        turn_signals: &mut TurnSignals,
    ) {
        let TurnRequest { correlation_id, wait_queue, timeout, .. } = newcomer.request_turn;
        let ample = 2 * (self.interval * self.ahead() as u32 + self.turn_limit());
        let left = timeout.saturating_sub(now - newcomer.since).min(ample);
        let turn_claim = TurnClaim {
            wait_queue,
            turn,
            timeout_ms: left.as_millis().try_into().unwrap_or(u16::MAX),
        };
        turn_signals.push((newcomer.gateway, correlation_id, TurnSignal::Enter(Some(turn_claim))));
    }

    fn join(&mut self, place: QueuedCaller, turn_signals: &mut TurnSignals) {
        if self.queued.len() < MAX_QUEUED {
            self.queued.push_back(place);
        } else {
            self.release(&place, turn_signals);
        }
    }

    /// Takes away the front place.
    fn dismiss(&mut self, turn_signals: &mut TurnSignals) {
        let was_released = self.turn.take().is_some();
        self.beaten = 0;
        if let Some(front) = self.queued.pop_front().filter(|_| !was_released) {
            self.release(&front, turn_signals);
        }
    }

    fn release(&self, place: &QueuedCaller, turn_signals: &mut TurnSignals) {
        if place.origin == self.home {
            turn_signals.push((place.caller.0, place.caller.1, TurnSignal::Release(self.written)));
        }
    }
}

/// `None` for a caller who gave no id.
fn client_of(idempotency_key: &IdempotencyKey) -> Option<u64> {
    idempotency_key.id.public().map(|id| codec::fingerprint(&id.client))
}
