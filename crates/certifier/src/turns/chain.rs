//! Lets a region commit many transactions on a hot field in one turn.
//!
//! A *pipelined* read of the field waits here, at the sequencer's leader. The first reader is given the
//! values of the last commit. Its transaction, a *link*, has them as conditions. As that joins the
//! sequencer's queue, the next reader is given the values that it sets, and so on. So a wrong value costs
//! an attempt, and the certifier needs to know nothing of chains.
//!
//! **Values are shown before they commit only if their caller has announced them, or their transaction has
//! itself assumed a pending one,** since no other can be a link.
//!
//! While nobody is queued, a chain needs no turn. Otherwise it takes a place in the queue with a *bid*,
//! which is a link that is declined. The place belongs to the chain, and not to that link's caller. The
//! chain keeps its turn for up to [`VISIT`], and each link says in its claim whether more follow.
//!
//! Callers who have announced what they will write need not go one at a time: see [`EarlyLinks`]. They form a
//! *line*, in which only the head waits for the chain's values. The newest is the head, so those who run out
//! of time are at the end, where nobody depends on them.
//!
//! While no values are known, one reader at a time goes ahead with none, and takes turns as others do.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::api::PendingValue;
use meridian_model::{Changes, Decline, Field, Instant, Outcome, Position};
use meridian_protocol::CorrelationId;
use meridian_protocol::flat::{FlatTransaction, FlatWrite};
use meridian_protocol::records::ReplyTo;
use meridian_protocol::turns::{
    LONGEST_LINK_WAIT, LONGEST_READ_WAIT, PENDING_COST, TurnSignal, TurnUse,
};

use super::early_links::{EarlyLinks, HeldLink, MOST_EARLY};
use super::values::{Hashed, ValueHash, Values};
use super::wait_queue::{GRACE, MAX_QUEUED, WaitQueue};
use super::{Submitted, TurnSignals};

const VISIT: Duration = Duration::from_millis(150);
/// A reader goes ahead of those who came before it, unless it has this much less time left.
const TIME_SLACK: Duration = Duration::from_millis(100);
/// Once so many readers in a row have sent nothing, a crowd behind them is taken to be idle too.
const IDLE_AFTER_LAPSES: u8 = 3;
const CROWD: usize = MAX_QUEUED / 4;
/// A chain that has had no reader for this long is dropped, and its values are forgotten.
const KEPT_FOR: Duration = Duration::from_secs(2);

/// The most memory that one chain takes.
#[expect(clippy::disallowed_methods, reason = "it only goes into the sum of a node's memory")]
pub(super) const BYTES: usize =
    MAX_QUEUED * (size_of::<WaitingReader>() + size_of::<Caller>()) + 3 * PENDING_COST;

/// A gateway's number, and the correlation id of its request.
pub(super) type Caller = (u16, CorrelationId);

#[derive(Debug)]
struct WaitingReader {
    caller: Caller,
    since: Instant,
    until: Instant,
    announced: Option<Hashed>,
}

/// What chains have to send.
#[derive(Debug, Default)]
pub(super) struct Outbox {
    pub signals: TurnSignals,
    /// For the sequencer, in this order.
    pub proposals: Vec<Submitted>,
}

#[derive(Debug, Default)]
pub(super) struct Chain {
    readers: VecDeque<WaitingReader>,
    early: EarlyLinks,
    last_joined: Instant,
    /// As the last verdict left them, and as they were before that.
    committed: Values,
    superseded: Values,
    /// The links that have followed each other into the log and have no verdict yet, and what they leave.
    undecided: Vec<Caller>,
    pending: Values,
    /// Another transaction has committed ahead of those links, so they will fail.
    is_overtaken: bool,
    /// The last turn that a link has used, and when its first did.
    visit: Option<(Position, Instant)>,
    /// The last turn whose final link has been sent.
    spent_turn: Option<Position>,
    /// The last bid, until it has its verdict.
    bid: Option<Caller>,
    /// When the last link or bid joined the sequencer's queue.
    extended: Option<Instant>,
    /// A reader has gone ahead, and its transaction is awaited until then.
    awaited_until: Option<Instant>,
    /// How many readers have gone ahead and sent nothing, since one last sent a link.
    lapses: u8,
    /// When a turn last ended for lack of time, with readers left.
    overflowed: Instant,
    /// How many links have joined the sequencer's queue since they were last counted.
    pub(super) new_links: usize,
}

impl Chain {
    pub(super) fn waiting(&self) -> usize {
        self.readers.len() + self.early.len()
    }

    pub(super) fn is_idle(&self, now: Instant) -> bool {
        self.waiting() == 0 && now >= self.last_joined + KEPT_FOR
    }

    /// Returns `false` if there is no room. Follow it with [`Chain::advance`], as those below.
    pub(super) fn join(
        &mut self,
        now: Instant,
        field: &Field,
        (caller, timeout): (Caller, Duration),
        announced: &[PendingValue],
    ) -> bool {
        let announced = Values::of(field, announced).hashed(field);
        announced.as_ref().inspect(|it| self.early.on_announced(it.hash));
        let has_room = self.readers.len() < MAX_QUEUED;
        let until = now + timeout.min(LONGEST_READ_WAIT);
        let reader = WaitingReader { caller, since: now, until, announced };
        self.readers.extend(has_room.then_some(reader));
        self.last_joined = now;
        has_room
    }

    /// Its entity has been erased, so nobody may be shown what that held.
    pub(super) fn forget_values(&mut self) {
        (self.committed, self.superseded, self.pending) = Default::default();
    }

    /// What the next link must assume.
    fn tip(&self) -> &Values {
        if self.undecided.is_empty() { &self.committed } else { &self.pending }
    }

    fn turn(&self, queue: &WaitQueue) -> Option<Position> {
        queue.turn_of_chain().filter(|turn| Some(*turn) != self.spent_turn)
    }

    /// Whether a link that is sent now is expected to commit, and to spoil nobody's turn.
    fn may_go_on(&self, now: Instant, queue: &WaitQueue) -> bool {
        let has_the_way =
            self.turn(queue).is_some() || !queue.is_wanted_after(now, self.spent_turn);
        let is_overtaken = self.is_overtaken && !self.undecided.is_empty();
        has_the_way
            && !is_overtaken
            && self.tip().are_known()
            && self.undecided.len() < 2 * MOST_EARLY
    }

    /// A transaction on the field has come. It is held if it is early, and there is room for that.
    pub(super) fn on_proposal(
        &mut self,
        now: Instant,
        (field, queue): (&Field, &mut WaitQueue),
        (submitted, has_room): (Submitted, bool),
        outbox: &mut Outbox,
    ) {
        if self.early.holds(&submitted) {
            return;
        }
        let (assumes, leaves) = {
            let mut transaction = FlatTransaction::default();
            let read = submitted.proposal.command.read(&mut transaction);
            let assumed = read.map(|_| Values::assumed_by(field, &transaction)).unwrap_or_default();
            (assumed.hash(field), assumed.after(field, &transaction).hashed(field))
        };
        let left = leaves.as_ref().map(|it| it.hash);
        assumes.inspect(|assumes| self.early.on_link(now, *assumes, left));
        let is_next = self.may_go_on(now, queue) && assumes == self.tip().hash(field);
        let is_early = |value: &ValueHash| {
            !is_next
                && self
                    .early
                    .to_be_left()
                    .chain(announcements(&self.readers))
                    .any(|it| it == *value)
        };
        let ready = match (assumes.filter(is_early), submitted.proposal.caller.turn_claim) {
            (Some(assumes), Some(claim)) => {
                // The rest of its caller's time is for the verdict.
                let until = now + claim.timeout().min(LONGEST_LINK_WAIT) * 3 / 4;
                self.early.hold(HeldLink { assumes, leaves, until, submitted }, has_room)
            }
            _ => Some(submitted),
        };
        ready.into_iter().for_each(|it| self.submit(now, (field, queue), (it, left), outbox));
    }

    /// Sends a transaction to the sequencer, with its claim completed if it is a link or a bid.
    fn submit(
        &mut self,
        now: Instant,
        (field, queue): (&Field, &mut WaitQueue),
        (mut submitted, leaves): (Submitted, Option<ValueHash>),
        outbox: &mut Outbox,
    ) {
        let (proposal, links) = (&mut *submitted.proposal, self.new_links);
        if let ReplyTo { gateway, correlation_id, turn_claim: Some(claim) } = &mut proposal.caller {
            let mut transaction = FlatTransaction::default();
            if proposal.command.read(&mut transaction).is_ok() {
                let link = ((*gateway, *correlation_id), &transaction);
                self.extend(now, (field, queue), link, &mut claim.turn);
            }
        }
        leaves.filter(|_| self.new_links == links).inspect(|it| self.early.await_return(now, *it));
        outbox.proposals.push(submitted);
    }

    fn extend(
        &mut self,
        now: Instant,
        (field, queue): (&Field, &mut WaitQueue),
        (caller, transaction): (Caller, &FlatTransaction<'_>),
        turn_use: &mut TurnUse,
    ) {
        if self.undecided.contains(&caller) {
            return;
        }
        let Some(follows) = self.tip().lead_to(&field.entity, transaction) else {
            self.awaited_until.take_if(|_| !self.committed.are_known());
            return;
        };
        let (follows, turn) = (follows && self.may_go_on(now, queue), self.turn(queue));
        if turn.is_none() && !queue.has_place_for_chain(self.spent_turn) {
            (*turn_use, self.bid, self.extended) = (TurnUse::BID, Some(caller), Some(now));
            self.awaited_until.take_if(|_| self.undecided.is_empty());
            self.lapses = 0;
        }
        if !follows {
            return;
        }
        self.new_links += 1;
        self.pending = self.tip().clone().after(field, transaction);
        self.undecided.push(caller);
        (self.extended, self.awaited_until) = (Some(now), None);
        (self.lapses, self.is_overtaken) = (0, false);
        if let Some(turn) = turn {
            queue.note_turn_taken();
            self.visit.take_if(|(last, _)| *last != turn);
            let (_, began) = *self.visit.get_or_insert((turn, now));
            let may_go_on = self.may_go_on(now, queue);
            let has_more = may_go_on && !self.readers.is_empty();
            // Those who can go side by side take no longer in the next turn, so they do not prolong this one.
            let can_wait =
                self.early.may_hand_on() && self.readers.iter().all(|it| it.announced.is_some());
            let has_time =
                (now - began < VISIT && !can_wait) || !queue.is_wanted_after(now, Some(turn));
            let mut next = announcements(&self.readers).chain(self.tip().hash(field));
            if (has_more && has_time) || (may_go_on && next.any(|it| self.early.follow(it))) {
                *turn_use = TurnUse::Continues(turn);
            } else {
                (*turn_use, self.spent_turn) = (TurnUse::Ends(turn), Some(turn));
                self.overflowed = if has_more { now } else { self.overflowed };
            }
        }
    }

    /// Sends on the early links whose predecessors have gone, or will not.
    fn release_early_links(
        &mut self,
        now: Instant,
        (field, queue): (&Field, &mut WaitQueue),
        outbox: &mut Outbox,
    ) {
        self.early.expire(now);
        loop {
            let tip = self.tip().hash(field).filter(|_| self.may_go_on(now, queue));
            let Some(link) = self.early.release(now, tip, announcements(&self.readers)) else {
                return;
            };
            let leaves = link.leaves.map(|it| it.hash).filter(|_| now < link.until);
            self.submit(now, (field, queue), (link.submitted, leaves), outbox);
        }
    }

    /// Joins the lines of the readers who have announced their values. The head of each that goes behind
    /// another is given the values at that one's end, and stops waiting.
    fn join_lines(&mut self, now: Instant, field: &Field, signals: &mut TurnSignals) {
        let Some(first) = self.readers.iter().position(|it| it.announced.is_some()) else { return };
        while self.early.may_hand_on()
            && let Some(next) =
                (first + 1..self.readers.len()).find(|at| self.readers[*at].announced.is_some())
        {
            if self.readers[next].until + TIME_SLACK >= self.readers[first].until {
                self.readers.swap(first, next);
            }
            let behind = self.readers.remove(next).expect("it was just found");
            let heads = self.readers[first].announced.as_ref().zip(behind.announced);
            let (ahead, announced) = heads.expect("both have announced their values");
            let Hashed { hash, values } = self.early.end_of_line(ahead);
            signals.push((behind.caller.0, behind.caller.1, values.signal(field)));
            self.early.expect(now, (*hash, announced), true);
        }
    }

    /// A link that fails takes its successors with it, and so does anybody else's commit.
    pub(super) fn on_verdict<'a>(
        &mut self,
        field: &Field,
        local_caller: Option<Caller>,
        outcome: Option<&Outcome>,
        writes: impl Iterator<Item = FlatWrite<'a>>,
    ) {
        let is_bid = self.bid.take_if(|bid| Some(*bid) == local_caller).is_some();
        let is_link = self.undecided.extract_if(.., |it| Some(*it) == local_caller).count() > 0;
        if is_link && !outcome.is_some_and(Outcome::is_committed) {
            (self.undecided, self.awaited_until) = Default::default();
        }
        for write in writes.filter(|write| write.entity == field.entity.as_bytes()) {
            let values = Values::default().with(field, Changes::unpack(write.changes));
            self.superseded = std::mem::replace(&mut self.committed, values);
            self.is_overtaken |= !is_link;
        }
        // That is how the values are learned after a blind write, which claims no turn.
        if let Some(Outcome::Declined { reason, values_omitted, .. }) = outcome
            && let Decline::Condition { index: 0, found } = reason
            && (is_link || is_bid)
        {
            self.committed = Values::of(field, found.iter().filter(|_| !values_omitted));
        }
    }

    /// Lets the next reader go if it may, and ends the waits that are over. Returns when to do so again.
    pub(super) fn advance(
        &mut self,
        now: Instant,
        (field, queue): (&Field, &mut WaitQueue),
        outbox: &mut Outbox,
    ) -> Instant {
        self.release_early_links(now, (field, queue), outbox);
        // A proposal may be dropped before it is logged, and then it has no verdict.
        let quiet_for = self.extended.map_or(Duration::MAX, |it| now - it);
        if quiet_for >= queue.longest_verdict() {
            (self.undecided, self.bid) = Default::default();
        }
        let has_lapsed = self.awaited_until.take_if(|until| now >= *until).is_some();
        let has_bid = self.bid.is_some() || queue.has_place_for_chain(self.spent_turn);
        let (may_go_on, tip) = (self.may_go_on(now, queue), self.tip().hash(field));
        let is_awaiting = self.awaited_until.is_some()
            || (may_go_on && tip.is_some_and(|it| self.early.follow(it)));
        // Otherwise the chain may yet have to bid, and whoever does that leaves nothing.
        if (may_go_on && !is_awaiting) || (has_bid && !may_go_on && self.turn(queue).is_none()) {
            self.join_lines(now, field, &mut outbox.signals);
        }
        let mut tell = |(gateway, id): Caller, signal| outbox.signals.push((gateway, id, signal));
        // A bid assumes a value that has been replaced by another, so that it cannot spoil a turn.
        let differs = |it: &&Values| it.hash(field) != tip;
        let unknown = Values::default();
        let stale =
            [&self.committed, &self.superseded].into_iter().find(differs).unwrap_or(&unknown);
        let has_no_place =
            !has_bid && (stale.are_known() || !queue.has_place_after(now, self.spent_turn));
        let next = if is_awaiting {
            None
        } else if may_go_on {
            self.readers.pop_front().map(|reader| (reader, self.tip()))
        } else {
            // The newest has the most time to wait for a turn.
            self.readers.pop_back_if(|_| has_no_place).map(|reader| (reader, stale))
        };
        if let Some((reader, values)) = next {
            tell(reader.caller, values.signal(field));
            let link = tip.zip(reader.announced).filter(|_| may_go_on);
            let is_followed = link.as_ref().is_some_and(|(_, it)| self.early.follow(it.hash));
            link.into_iter().for_each(|link| self.early.expect(now, link, false));
            self.awaited_until =
                Some(now + if is_followed { self.early.patience() } else { GRACE });
        }
        self.lapses = self.lapses.saturating_add(has_lapsed.into());
        let is_idle_crowd = self.lapses >= IDLE_AFTER_LAPSES && self.readers.len() >= CROWD;
        // Nobody is writing, so these may not mean to either.
        let is_unwritten = quiet_for >= LONGEST_READ_WAIT && !queue.is_wanted_after(now, None);
        let is_unused =
            is_idle_crowd || (has_lapsed && is_unwritten && !queue.has_place_after(now, None));
        self.readers.retain(|reader| {
            let is_overdue = now >= reader.until;
            if is_overdue && reader.since < self.overflowed {
                tell(reader.caller, TurnSignal::Full(queue.book_retry(now, LONGEST_READ_WAIT)));
            } else if is_overdue || is_unused {
                tell(reader.caller, TurnSignal::Pending(Vec::new()));
            }
            !is_overdue && !is_unused
        });
        let look_again = self.awaited_until.unwrap_or(now + GRACE);
        let waits = self.readers.iter().map(|it| it.until.min(look_again));
        waits.fold(self.early.wake_at(), Instant::min)
    }
}

fn announcements(readers: &VecDeque<WaitingReader>) -> impl Iterator<Item = ValueHash> {
    readers.iter().filter_map(|it| Some(it.announced.as_ref()?.hash))
}
