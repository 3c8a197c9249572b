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

use meridian_model::api::Stamp;
use meridian_model::{Instant, LogTime, Outcome, Position, Region, codec};
use meridian_protocol::Ticket;
use meridian_protocol::records::Verdict;
use meridian_protocol::turns::{Bid, Cue, Knock};

use super::Cues;

/// A line may be as long as its callers' patience, so a burst or a fixed crowd is served in order.
/// But once it has overflowed, length commits no more and makes everyone late. It is then kept this
/// short, until all whom it refused are due back.
const SHORT_WAIT: Duration = Duration::from_millis(800);
/// Bounds the places, and also each of the door's two queues.
const MOST_PLACES: usize = 128;
/// What a turn is taken to last until one has been timed.
const FIRST_PACE: Duration = Duration::from_millis(70);
/// A turn lapses after three times the usual, within these bounds.
const TURN_LIMITS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(1));
/// A newcomer may have the turn of a caller who has not come back by then.
const GRACE: Duration = Duration::from_millis(30);
/// A caller who is beaten in its own turn keeps it, for this many attempts in all.
const TRIES: u8 = 3;
/// After this many lapses in a row, the callers are evidently not the kind who try again.
const LAPSES: u8 = 2;
/// The longest that a newcomer waits at the door, or is expected in the log after it.
const DOOR_LIMIT: Duration = Duration::from_millis(300);
const LEAST_HINT: Duration = Duration::from_millis(150);
const LONGEST_HINT: Duration = Duration::from_secs(10);

/// Of one line's places and its door.
#[expect(clippy::disallowed_methods, reason = "it only goes into the sum of a node's memory")]
pub(super) const BYTES: usize = MOST_PLACES * (size_of::<Place>() + size_of::<Newcomer>());

/// The time, by the hub's clock and by the last ruling's.
#[derive(Clone, Copy, Debug)]
pub(super) struct Moment {
    pub now: Instant,
    pub logged: LogTime,
}

#[derive(Debug)]
struct Place {
    position: Position,
    origin: Region,
    caller: (u16, Ticket),
    client: Option<u64>,
    /// When its caller gives up. In log time, so that all regions pass over the same places.
    until: LogTime,
}

#[derive(Clone, Copy, Debug)]
struct Turn {
    since: Moment,
    /// This region has let its attempt through.
    is_taken: bool,
}

#[derive(Debug)]
struct Newcomer {
    gateway: u16,
    knock: Knock,
    client: Option<u64>,
    since: Instant,
}

#[derive(Debug)]
pub(super) struct Line {
    home: Region,
    /// The last write to the field that a verdict has told of.
    written: Position,
    places: VecDeque<Place>,
    /// The front place's, once it has begun.
    turn: Option<Turn>,
    /// The front place's attempts that were beaten.
    beaten: u8,
    lapses: u8,
    /// The last turn's caller never came back under its name. Some use a new one for each request.
    names_change: bool,
    /// How long turns have been taking.
    pace: Duration,
    door: VecDeque<Newcomer>,
    /// When each newcomer was let through that has no verdict yet.
    entering: VecDeque<Instant>,
    /// When the last caller who found it overflowing was told to come back.
    booked_until: Instant,
}

impl Line {
    pub(super) fn new(home: Region) -> Self {
        Self {
            home,
            written: Position::ZERO,
            places: VecDeque::new(),
            turn: None,
            beaten: 0,
            lapses: 0,
            names_change: false,
            pace: FIRST_PACE,
            door: VecDeque::new(),
            entering: VecDeque::new(),
            booked_until: Instant::ZERO,
        }
    }

    pub(super) fn waiting(&self) -> usize {
        self.places.len()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.places.is_empty() && self.door.is_empty()
    }

    pub(super) fn on_written(&mut self, position: Position) {
        self.written = self.written.max(position);
    }

    /// Takes in the verdict on a bid. Follow it with [`Line::advance`].
    pub(super) fn on_verdict(&mut self, at: Moment, verdict: &Verdict, bid: Bid, cues: &mut Cues) {
        if verdict.origin == self.home && bid.turn.is_none() {
            self.entering.pop_front();
        }
        // A resend repeats a verdict that the line has had already.
        let outcome = verdict.result.as_ref().ok().filter(|it| it.position() == verdict.position);
        let is_committed = outcome.is_some_and(Outcome::is_committed);
        if is_committed {
            self.on_written(verdict.position);
        }
        let place = matches!(outcome, Some(Outcome::Rejected { .. })).then(|| Place {
            position: verdict.position,
            origin: verdict.origin,
            caller: (verdict.caller.gateway, verdict.caller.ticket),
            client: client_of(&verdict.stamp),
            until: at.logged + bid.patience(),
        });
        // Its region may have seen the turns before it lapse sooner than this one did.
        let Some(ahead) = self.places.iter().position(|it| Some(it.position) == bid.turn) else {
            return place.into_iter().for_each(|place| self.join(place, cues));
        };
        (0..ahead).for_each(|_| self.dismiss(cues));
        if let Some(turn) = self.turn.filter(|_| is_committed) {
            // By the log's clock: a hub that is catching up sees turn after turn take no time.
            self.pace = (self.pace * 7 + (at.logged - turn.since.logged).min(TURN_LIMITS.1)) / 8;
        }
        let beaten = self.beaten + 1;
        self.lapses = 0;
        self.dismiss(cues);
        match place {
            Some(place) if beaten < TRIES => {
                self.places.push_front(place);
                self.beaten = beaten;
            }
            Some(place) => self.join(place, cues),
            None => {}
        }
    }

    /// Returns whether it was let in, now or soon.
    pub(super) fn knock(
        &mut self,
        at: Moment,
        gateway: u16,
        knock: Knock,
        cues: &mut Cues,
    ) -> bool {
        let client = knock.stamp.as_ref().and_then(client_of);
        let newcomer = Newcomer { gateway, knock, client, since: at.now };
        self.names_change &= self.places.front().is_none_or(|front| front.client != client);
        if self.may_take_turn(at.now, &newcomer) {
            self.take_turn(at.now, &newcomer, cues);
            return true;
        }
        while self.entering.pop_front_if(|since| at.now - *since >= DOOR_LIMIT).is_some() {}
        if let Some(hint) = self.refusal(at.now, newcomer.knock.patience) {
            cues.push((gateway, newcomer.knock.ticket, Cue::Full(hint)));
            return false;
        }
        self.door.push_back(newcomer);
        self.open_door(at.now, cues);
        true
    }

    /// Does whatever is due.
    pub(super) fn advance(&mut self, at: Moment, cues: &mut Cues) {
        if self.turn.is_some_and(|turn| at.now >= turn.since.now + self.turn_limit()) {
            self.lapses = self.lapses.saturating_add(1);
            let count = if self.lapses < LAPSES { 1 } else { self.places.len() };
            (0..count).for_each(|_| self.dismiss(cues));
        }
        while let (None, Some(front)) = (self.turn, self.places.front()) {
            if front.until < at.logged + self.pace {
                self.dismiss(cues);
            } else {
                self.release(front, cues);
                self.turn = Some(Turn { since: at, is_taken: false });
            }
        }
        self.open_door(at.now, cues);
    }

    pub(super) fn wake_at(&self) -> Instant {
        let lapse = self.turn.map(|turn| turn.since.now + self.turn_limit());
        let first = self.door.front();
        let grace = first.and(self.open_turn()).map(|(_, turn)| turn.since.now + GRACE);
        let dues = [lapse, grace, first.map(|newcomer| newcomer.since + DOOR_LIMIT)];
        dues.into_iter().flatten().min().unwrap_or(Instant::NEVER)
    }

    /// Lets everyone go, for a line that is being forgotten.
    pub(super) fn close(&mut self, now: Instant, cues: &mut Cues) {
        (0..self.places.len()).for_each(|_| self.dismiss(cues));
        self.open_door(now, cues);
    }

    fn turn_limit(&self) -> Duration {
        (3 * self.pace).clamp(TURN_LIMITS.0, TURN_LIMITS.1)
    }

    /// The hint for a newcomer whose turn would come too late.
    fn refusal(&mut self, now: Instant, patience: Duration) -> Option<Duration> {
        let (ahead, short) = (self.ahead(), SHORT_WAIT.max(4 * self.pace));
        let patience = if now < self.booked_until { patience.min(short) } else { patience };
        // Its own rejection and its own commit take a turn's time each.
        let needed = self.pace * (ahead as u32 + 2);
        if ahead == 0 || (ahead < MOST_PLACES && needed <= patience) {
            return None;
        }
        if needed <= short {
            return Some((needed / 2).max(LEAST_HINT));
        }
        // Each is told to come back after those refused before it. Were they all to try again soon,
        // the turns would go to callers who are late already.
        let after_others = self.booked_until.max(now + needed / 2) + self.pace * self.rivals();
        self.booked_until = after_others.min(now + LONGEST_HINT);
        Some(self.booked_until - now)
    }

    /// How many would be served before a newcomer. The other regions in the line are taken to be
    /// letting in as many as this one, which it cannot see yet.
    fn ahead(&self) -> usize {
        self.places.len() + self.rivals() as usize * (self.door.len() + self.entering.len())
    }

    /// How many regions are in the line, counting this one.
    fn rivals(&self) -> u32 {
        let mut rivals: Vec<Region> = self.places.iter().map(|place| place.origin).collect();
        rivals.push(self.home);
        rivals.sort_unstable();
        rivals.dedup();
        rivals.len() as u32
    }

    /// The turn, if it is this region's and its attempt has yet to come.
    fn open_turn(&self) -> Option<(&Place, Turn)> {
        let front = self.places.front().filter(|front| front.origin == self.home)?;
        Some((front, self.turn.filter(|turn| !turn.is_taken)?))
    }

    /// A retry is a new request, so the turn's own caller is known only by its name, if it gives
    /// one, or by its having read at the position of its rejection.
    fn may_take_turn(&self, now: Instant, newcomer: &Newcomer) -> bool {
        let Some((front, turn)) = self.open_turn() else { return false };
        let Newcomer { ref knock, client, .. } = *newcomer;
        if knock.read >= self.written {
            let is_anyones =
                self.names_change || now >= turn.since.now + GRACE || !self.is_guarded();
            client == front.client || is_anyones
        } else {
            let is_named = client.is_some() && knock.read > front.position;
            client == front.client && (is_named || knock.read == front.position)
        }
    }

    fn take_turn(&mut self, now: Instant, newcomer: &Newcomer, cues: &mut Cues) {
        let front = self.places.front().expect("a turn is the front place's");
        self.names_change = front.client != newcomer.client;
        self.enter(now, newcomer, Some(front.position), cues);
        self.turn.iter_mut().for_each(|turn| turn.is_taken = true);
        self.open_door(now, cues);
    }

    /// Whether a newcomer that could commit must not go now. When only one waits it may: whoever
    /// loses that race is next, which is quicker than waiting to lose.
    fn is_guarded(&self) -> bool {
        let is_on_its_way = self.turn.is_some_and(|turn| turn.is_taken);
        !is_on_its_way && (self.places.len() > 1 || self.beaten > 0)
    }

    fn open_door(&mut self, now: Instant, cues: &mut Cues) {
        for newcomer in std::mem::take(&mut self.door) {
            let could_commit = newcomer.knock.read >= self.written;
            if self.may_take_turn(now, &newcomer) {
                self.take_turn(now, &newcomer, cues);
            } else if could_commit && self.is_guarded() && now < newcomer.since + DOOR_LIMIT {
                self.door.push_back(newcomer);
            } else {
                self.enter(now, &newcomer, None, cues);
                self.entering.push_back(now);
            }
        }
    }

    /// Its gateway holds a rejection no longer than the bid says, which bounds what a lost cue costs.
    fn enter(&self, now: Instant, newcomer: &Newcomer, turn: Option<Position>, cues: &mut Cues) {
        let Knock { ticket, line, patience, .. } = newcomer.knock;
        let ample = 2 * (self.pace * self.ahead() as u32 + self.turn_limit());
        let left = patience.saturating_sub(now - newcomer.since).min(ample);
        let bid = Bid { line, turn, patience_ms: left.as_millis().try_into().unwrap_or(u16::MAX) };
        cues.push((newcomer.gateway, ticket, Cue::Enter(Some(bid))));
    }

    fn join(&mut self, place: Place, cues: &mut Cues) {
        if self.places.len() < MOST_PLACES {
            self.places.push_back(place);
        } else {
            self.release(&place, cues);
        }
    }

    /// Takes away the front place.
    fn dismiss(&mut self, cues: &mut Cues) {
        let was_released = self.turn.take().is_some();
        self.beaten = 0;
        if let Some(front) = self.places.pop_front().filter(|_| !was_released) {
            self.release(&front, cues);
        }
    }

    fn release(&self, place: &Place, cues: &mut Cues) {
        if place.origin == self.home {
            cues.push((place.caller.0, place.caller.1, Cue::Release(self.written)));
        }
    }
}

/// `None` for a caller who gave no id.
fn client_of(stamp: &Stamp) -> Option<u64> {
    stamp.id.public().map(|id| codec::fingerprint(&id.client))
}
