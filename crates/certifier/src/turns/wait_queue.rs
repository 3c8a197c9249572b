//! The queue of callers who wait to write one hot field.
//!
//! A *queued caller* is a rejection that is in the log, and that its gateway is holding back. They
//! queue in log order, so every region has the same queue. The caller at the front has the *turn*:
//! its rejection is released, and it reads again and commits with no competition. A region's
//! [chain](super::chain) queues in the same way, with a link that has been declined.
//!
//! Each region also has its own *entry queue*, for transactions that are not yet in the log. A
//! newcomer is refused if its turn would come too late. One that could commit ahead of the turn is
//! delayed until it can only be rejected, and so join the queue.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use meridian_model::{Decline, Instant, LogTime, Outcome, Position, Region, RequestId, codec};
use meridian_protocol::CorrelationId;
use meridian_protocol::flat::FlatVerdict;
use meridian_protocol::turns::{TurnClaim, TurnRequest, TurnSignal, TurnUse};

use super::TurnSignals;

/// The queue may grow as long as its callers' timeouts allow, so a burst is served in order. But
/// under sustained overload a long queue adds latency and no commits. So after an overflow the wait
/// is capped at this, until all the refused callers are due back.
const SHORT_WAIT: Duration = Duration::from_millis(800);
/// Bounds `queued`, `entry_queue` and `entering`.
pub(super) const MAX_QUEUED: usize = 128;
/// The assumed length of a turn, until one has been measured.
const FIRST_INTERVAL: Duration = Duration::from_millis(70);
/// A turn times out after three times the average length, within these bounds; but never before two
/// round trips to the furthest region.
const MIN_TURN: Duration = Duration::from_millis(250);
const MAX_TURN: Duration = Duration::from_secs(1);
/// A newcomer may take the turn of a caller who has not retried within this time.
pub(super) const GRACE: Duration = Duration::from_millis(30);
/// A caller who is rejected during its own turn keeps the turn, for this many attempts in all.
const MAX_ATTEMPTS: u8 = 3;
/// A plain write is sealed only once another region has it, so some still reach the log this long
/// after a turn's first loss has paused their writers. An attempt that they beat is not counted.
const PLAIN_WRITES_DRAIN: Duration = Duration::from_millis(300);
/// After this many timeouts in a row, the callers evidently do not retry, and all are released.
const MAX_TIMEOUTS: u8 = 2;
/// The longest that a newcomer waits in the entry queue, or is then expected to take to reach the
/// log. Its wait may be extended once, where regions are far apart.
const ENTRY_LIMIT: Duration = Duration::from_millis(300);
/// Bounds on the retry delay that is suggested to a refused caller.
const MIN_RETRY_AFTER: Duration = Duration::from_millis(150);
const MAX_RETRY_AFTER: Duration = Duration::from_secs(10);

/// The most memory that one field's queues take.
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
    gateway: u16,
    correlation_id: CorrelationId,
    client: Option<u64>,
    /// When the caller gives up. It is in log time, so that all regions skip the same callers.
    until: LogTime,
    /// The place is that of its region's [chain](super::chain), and no rejection is being held.
    is_chain: bool,
}

#[derive(Clone, Copy, Debug)]
struct Turn {
    since: HubTime,
    round_trip: Duration,
    /// This region has admitted the attempt that uses the turn.
    is_taken: bool,
    /// That attempt has committed, and `since` is the time of the last link.
    is_chained: bool,
}

impl Turn {
    /// Regions are so far apart that it may outlast a newcomer's usual wait.
    fn is_long(&self) -> bool {
        2 * self.round_trip > ENTRY_LIMIT
    }
}

#[derive(Debug)]
struct PendingEntry {
    gateway: u16,
    request: TurnRequest,
    client: Option<u64>,
    since: Instant,
    /// It enters then, whatever it may spoil.
    until: Instant,
}

#[derive(Debug, Default)]
pub(super) struct WaitQueue {
    region: Region,
    /// The last write to the field that any verdict has shown.
    written: Position,
    queued: VecDeque<QueuedCaller>,
    /// The front caller's turn, once it has begun.
    turn: Option<Turn>,
    /// How often the front caller has been rejected during its turn.
    losses: u8,
    /// When the first of those was.
    first_loss: LogTime,
    /// The last rejection that a plain write to the field has caused.
    lost_to_plain_write: Position,
    /// The last attempt with a turn was rejected, whoever made it.
    has_lost: bool,
    timeouts: u8,
    /// The last turn was taken under another client name. Some callers use a new name for each
    /// request.
    names_change: bool,
    /// The moving average of the length of a turn.
    interval: Duration,
    entry_queue: VecDeque<PendingEntry>,
    /// When each admitted newcomer that has no verdict yet was admitted.
    entering: VecDeque<Instant>,
    /// When the last refused caller was told to retry.
    booked_until: Instant,
    /// No turn begins before then, so that those who read the field and take no turns can commit.
    rests_until: Instant,
}

impl WaitQueue {
    pub(super) fn new(region: Region) -> Self {
        Self { region, interval: FIRST_INTERVAL, ..Self::default() }
    }

    pub(super) fn waiting(&self) -> usize {
        self.queued.len()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.queued.is_empty() && self.entry_queue.is_empty()
    }

    /// Whether callers wait, and the last attempt with a turn was rejected.
    pub(super) fn is_beaten(&self) -> bool {
        self.has_lost && !self.queued.is_empty()
    }

    /// Whether the field is to rest, or anybody is queued but for the caller whose turn this is.
    pub(super) fn is_wanted_after(&self, now: Instant, turn: Option<Position>) -> bool {
        now < self.rests_until || self.queued.iter().any(|it| Some(it.position) != turn)
    }

    /// The same, of this region's callers, and counting those on their way to the queue.
    pub(super) fn has_place_after(&self, now: Instant, turn: Option<Position>) -> bool {
        self.queued.iter().any(|it| it.origin == self.region && Some(it.position) != turn)
            || !self.entry_queue.is_empty()
            || self.entering.back().is_some_and(|since| now - *since < ENTRY_LIMIT)
    }

    /// Whether this region's chain is queued, other than for this turn.
    pub(super) fn has_place_for_chain(&self, turn: Option<Position>) -> bool {
        self.places_of_chain(self.region).any(|place| Some(place) != turn)
    }

    fn places_of_chain(&self, region: Region) -> impl Iterator<Item = Position> {
        self.queued
            .iter()
            .filter(move |it| it.is_chain && it.origin == region)
            .map(|it| it.position)
    }

    /// The turn, if it has begun and is that of this region's chain.
    pub(super) fn turn_of_chain(&self) -> Option<Position> {
        let front = self.turn.and(self.queued.front())?;
        (front.is_chain && front.origin == self.region).then_some(front.position)
    }

    /// The attempt that uses the turn is on its way to the log.
    pub(super) fn note_turn_taken(&mut self) {
        self.turn.iter_mut().for_each(|turn| turn.is_taken = true);
    }

    /// A proposal that has had no verdict for this long is taken to have been dropped.
    pub(super) fn longest_verdict(&self) -> Duration {
        self.turn_limit().max(MAX_TURN)
    }

    pub(super) fn rest_until(&mut self, end: Instant) {
        self.rests_until = end;
    }

    pub(super) fn on_written(&mut self, position: Position) {
        self.written = self.written.max(position);
    }

    pub(super) fn on_lost_to_plain_write(&mut self, rejection: Position) {
        self.lost_to_plain_write = rejection;
    }

    /// Applies the verdict of a transaction with a turn claim. Follow it with
    /// [`WaitQueue::advance`].
    pub(super) fn on_verdict(
        &mut self,
        at: HubTime,
        (verdict, client): (&FlatVerdict, &str),
        claim: TurnClaim,
        signals: &mut TurnSignals,
    ) {
        if verdict.origin == self.region && claim.turn == TurnUse::None {
            self.entering.pop_front();
        }
        // A resend repeats a verdict that the queue has already applied.
        let outcome = verdict.result.as_ref().ok().filter(|it| it.position() == verdict.position);
        let is_committed = outcome.is_some_and(Outcome::is_committed);
        if is_committed {
            self.on_written(verdict.position);
        }
        let place = |is_chain| QueuedCaller {
            position: verdict.position,
            origin: verdict.origin,
            gateway: verdict.caller.gateway,
            correlation_id: verdict.caller.correlation_id,
            client: client_of(client),
            until: at.logged + claim.timeout(),
            is_chain,
        };
        let caller = matches!(outcome, Some(Outcome::Rejected { .. })).then(|| place(false));
        // A link's first condition is what it assumed.
        let was_wrong = matches!(
            outcome,
            Some(Outcome::Declined { reason: Decline::Condition { index: 0, .. }, .. })
        );
        let has_successors = matches!(claim.turn, TurnUse::Continues(_));
        // The caller's region may have timed out the turns ahead of it sooner than this one did.
        let Some(ahead) = self.queued.iter().position(|it| Some(it.position) == claim.turn.turn())
        else {
            let is_bid = was_wrong && has_successors;
            let has_place = self.places_of_chain(verdict.origin).next().is_some();
            let chain = (is_bid && !has_place).then(|| place(true));
            return caller.or(chain).into_iter().for_each(|it| self.join(it, signals));
        };
        (0..ahead).for_each(|_| self.pop_front(signals));
        if let Some(turn) = self.turn.filter(|turn| is_committed && !turn.is_chained) {
            // In log time, because to a hub that is catching up, turns would seem to take no time.
            let took = at.logged - turn.since.logged;
            // A distant region's turn must not make the others' seem long, and so have them refused.
            let most = (2 * self.interval).clamp(MIN_TURN, MAX_TURN);
            self.interval = (self.interval * 7 + took.min(most)) / 8;
        }
        if self.losses == 0 {
            self.first_loss = at.logged;
        }
        let is_excused = self.lost_to_plain_write == verdict.position
            && at.logged - self.first_loss < PLAIN_WRITES_DRAIN;
        let losses = if is_excused { self.losses.max(1) } else { self.losses + 1 };
        let is_chain_broken =
            self.queued[0].is_chain && (was_wrong || (has_successors && !is_committed));
        (self.timeouts, self.has_lost) = (0, caller.is_some() || (is_chain_broken && was_wrong));
        if is_committed && has_successors {
            let round_trip = self.turn.map(|turn| turn.round_trip).unwrap_or_default();
            self.turn = Some(Turn { since: at, round_trip, is_taken: true, is_chained: true });
            return;
        }
        self.pop_front(signals);
        // The chain tries again, and the caller of a link that was rejected waits behind it.
        let loser = if is_chain_broken {
            caller.into_iter().for_each(|caller| self.join(caller, signals));
            Some(place(true))
        } else {
            caller
        };
        match loser {
            Some(caller) if losses < MAX_ATTEMPTS => {
                self.queued.push_front(caller);
                self.losses = losses;
            }
            Some(caller) => self.join(caller, signals),
            None => {}
        }
    }

    /// Returns `false` if the request is refused.
    pub(super) fn request_turn(
        &mut self,
        at: HubTime,
        gateway: u16,
        request: TurnRequest,
        signals: &mut TurnSignals,
    ) -> bool {
        let client = request.idempotency_key.as_ref().and_then(|key| client_of(&key.id.client));
        let newcomer =
            PendingEntry { gateway, request, client, since: at.now, until: at.now + ENTRY_LIMIT };
        self.names_change &= self.queued.front().is_none_or(|front| front.client != client);
        if self.may_take_turn(at.now, &newcomer) {
            self.take_turn(at.now, &newcomer, signals);
            return true;
        }
        while self.entering.pop_front_if(|since| at.now - *since >= ENTRY_LIMIT).is_some() {}
        if let Some(retry_after) = self.refusal(at.now, newcomer.request.timeout) {
            signals.push((gateway, newcomer.request.correlation_id, TurnSignal::Full(retry_after)));
            return false;
        }
        self.entry_queue.push_back(newcomer);
        self.admit_entries(at.now, signals);
        true
    }

    /// Times out the current turn if it is overdue, starts the next, and admits newcomers.
    pub(super) fn advance(&mut self, at: HubTime, round_trip: Duration, signals: &mut TurnSignals) {
        if self.turn.is_some_and(|turn| at.now >= turn.since.now + self.turn_limit()) {
            self.timeouts = self.timeouts.saturating_add(1);
            let count = if self.timeouts < MAX_TIMEOUTS { 1 } else { self.queued.len() };
            (0..count).for_each(|_| self.pop_front(signals));
        }
        while let (None, Some(front)) = (self.turn, self.queued.front())
            && at.now >= self.rests_until
        {
            if front.until < at.logged + self.interval {
                self.pop_front(signals);
            } else {
                self.release(front, signals);
                self.turn =
                    Some(Turn { since: at, round_trip, is_taken: false, is_chained: false });
            }
        }
        self.admit_entries(at.now, signals);
    }

    pub(super) fn wake_at(&self) -> Instant {
        let next_turn = self.queued.front().map(|_| self.rests_until);
        let expiry = self.turn.map(|turn| turn.since.now + self.turn_limit()).or(next_turn);
        let first = self.entry_queue.front();
        let grace = first.and(self.open_turn()).map(|(_, turn)| turn.since.now + GRACE);
        let deadlines = [expiry, grace, self.entry_queue.iter().map(|it| it.until).min()];
        deadlines.into_iter().flatten().min().unwrap_or(Instant::NEVER)
    }

    /// Releases everyone, before the queue is dropped.
    pub(super) fn close(&mut self, now: Instant, signals: &mut TurnSignals) {
        (0..self.queued.len()).for_each(|_| self.pop_front(signals));
        self.admit_entries(now, signals);
    }

    /// How long a turn's first attempt may take, and each later link of a chain.
    fn turn_limit(&self) -> Duration {
        let round_trip = self.turn.map(|turn| turn.round_trip).unwrap_or_default();
        (3 * self.interval).clamp(MIN_TURN, MAX_TURN).max(2 * round_trip)
    }

    /// The retry delay for a newcomer whose turn would come too late; `None` if it may queue.
    fn refusal(&mut self, now: Instant, timeout: Duration) -> Option<Duration> {
        let (ahead, short) = (self.ahead(), SHORT_WAIT.max(4 * self.interval));
        // A region that kept to a short wait while others did not would never get in.
        let has_place = self.has_place_after(now, None);
        let timeout =
            if now < self.booked_until && has_place { timeout.min(short) } else { timeout };
        // Its own rejection and its own commit take a turn's time each.
        let needed = self.interval * (ahead as u32 + 2);
        if ahead == 0 || (ahead < MAX_QUEUED && needed <= timeout) {
            return None;
        }
        if needed <= short {
            return Some((needed / 2).max(MIN_RETRY_AFTER));
        }
        Some(self.book_retry(now, needed))
    }

    /// The retry delay for a caller who would have needed so long. Refused callers are told to retry one
    /// after another. If they all retried soon, the turns would go to callers who are already late.
    pub(super) fn book_retry(&mut self, now: Instant, needed: Duration) -> Duration {
        let after_others =
            self.booked_until.max(now + needed / 2) + self.interval * self.regions_queued();
        self.booked_until = after_others.min(now + MAX_RETRY_AFTER);
        self.booked_until - now
    }

    /// How many callers would be served before a newcomer. Other regions' entry queues cannot be
    /// seen, so they are assumed to be as long as this one.
    fn ahead(&self) -> usize {
        self.queued.len()
            + self.regions_queued() as usize * (self.entry_queue.len() + self.entering.len())
    }

    /// How many regions have callers in the queue, counting this one.
    fn regions_queued(&self) -> u32 {
        let regions = self.queued.iter().map(|it| it.origin).chain([self.region]);
        BTreeSet::from_iter(regions).len() as u32
    }

    /// The turn, if it is this region's and its attempt has yet to come.
    fn open_turn(&self) -> Option<(&QueuedCaller, Turn)> {
        let front = self.queued.front().filter(|front| front.origin == self.region)?;
        Some((front, self.turn.filter(|turn| !turn.is_taken)?))
    }

    /// A retry has a new request id. So the turn's owner is recognised only by its client name, if
    /// it gives one, or by having read at the position of its rejection.
    fn may_take_turn(&self, now: Instant, newcomer: &PendingEntry) -> bool {
        let Some((front, turn)) = self.open_turn() else { return false };
        let PendingEntry { ref request, client, .. } = *newcomer;
        if request.read >= self.written {
            let is_anyones =
                self.names_change || now >= turn.since.now + GRACE || !self.is_guarded();
            client == front.client || is_anyones
        } else {
            let is_named = client.is_some() && request.read > front.position;
            client == front.client && (is_named || request.read == front.position)
        }
    }

    fn take_turn(&mut self, now: Instant, newcomer: &PendingEntry, signals: &mut TurnSignals) {
        let front = self.queued.front().expect("the front caller has the turn");
        self.names_change = front.client != newcomer.client;
        self.enter(now, newcomer, TurnUse::Ends(front.position), signals);
        self.note_turn_taken();
        self.admit_entries(now, signals);
    }

    /// Whether a newcomer that could commit must wait. With only one caller queued it need not: the
    /// loser of that race is next anyway. Nor need it once the turn's attempt is on its way, unless
    /// the turn is too long to risk on that head start.
    fn is_guarded(&self) -> bool {
        let is_in_flight = self.turn.is_some_and(|turn| turn.is_taken && !turn.is_long());
        !is_in_flight && self.is_worth_guarding()
    }

    fn is_worth_guarding(&self) -> bool {
        self.queued.len() > 1 || self.losses > 0
    }

    /// In a search's queue a newcomer waits for the turn's verdict. Let in with the turn's attempt, one
    /// whose gateway is nearer would win every time. See `journal/searches-in-transactions.md`.
    fn could_spoil(
        &self,
        now: Instant,
        TurnRequest { wait_queue, read, .. }: &TurnRequest,
    ) -> bool {
        let is_guarded =
            if wait_queue.is_of_search() { self.is_worth_guarding() } else { self.is_guarded() };
        *read >= self.written && (is_guarded || now < self.rests_until)
    }

    fn admit_entries(&mut self, now: Instant, signals: &mut TurnSignals) {
        for mut newcomer in std::mem::take(&mut self.entry_queue) {
            let could_spoil = self.could_spoil(now, &newcomer.request);
            // Once this region's attempt has that head start, a newcomer follows it to the log. So a
            // distant region has its next caller in the queue by the time that the turn ends.
            let long_turn = self.turn.filter(|turn| turn.is_long() && !turn.is_taken);
            let end_of_long_turn = long_turn.map(|turn| turn.since.now + self.turn_limit());
            let is_first_wait = newcomer.until == newcomer.since + ENTRY_LIMIT;
            if self.may_take_turn(now, &newcomer) {
                self.take_turn(now, &newcomer, signals);
            } else if could_spoil && now < newcomer.until {
                self.entry_queue.push_back(newcomer);
            } else if could_spoil
                && is_first_wait
                && let Some(end) = end_of_long_turn.filter(|end| *end > now)
            {
                newcomer.until = end;
                let id = newcomer.request.correlation_id;
                signals.push((newcomer.gateway, id, TurnSignal::Wait(end - now)));
                self.entry_queue.push_back(newcomer);
            } else {
                self.enter(now, &newcomer, TurnUse::None, signals);
                self.entering.push_back(now);
            }
        }
    }

    /// Admits a newcomer to the log. The claim limits how long its gateway holds a rejection back,
    /// which bounds the cost of a lost signal.
    fn enter(
        &self,
        now: Instant,
        newcomer: &PendingEntry,
        turn: TurnUse,
        signals: &mut TurnSignals,
    ) {
        let TurnRequest { correlation_id, wait_queue, timeout, .. } = newcomer.request;
        let ample = 2 * (self.interval * self.ahead() as u32 + self.turn_limit());
        let left = timeout.saturating_sub(now - newcomer.since).min(ample);
        let claim = TurnClaim::new(wait_queue, turn, left);
        signals.push((newcomer.gateway, correlation_id, TurnSignal::Enter(Some(claim))));
    }

    fn join(&mut self, caller: QueuedCaller, signals: &mut TurnSignals) {
        if self.queued.len() < MAX_QUEUED {
            self.queued.push_back(caller);
        } else {
            self.release(&caller, signals);
        }
    }

    /// Removes the front caller, and releases it if its turn had not begun.
    fn pop_front(&mut self, signals: &mut TurnSignals) {
        let was_released = self.turn.take().is_some();
        self.losses = 0;
        if let Some(front) = self.queued.pop_front().filter(|_| !was_released) {
            self.release(&front, signals);
        }
    }

    fn release(&self, caller: &QueuedCaller, signals: &mut TurnSignals) {
        if caller.origin == self.region && !caller.is_chain {
            let QueuedCaller { gateway, correlation_id, .. } = *caller;
            signals.push((gateway, correlation_id, TurnSignal::Release(self.written)));
        }
    }
}

/// `None` for a caller who gave no id.
fn client_of(name: &str) -> Option<u64> {
    (!name.starts_with(RequestId::GATEWAY_PREFIX)).then(|| codec::hash(name.as_bytes()))
}
