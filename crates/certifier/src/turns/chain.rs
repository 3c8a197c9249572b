//! Lets a region commit many transactions on a hot field in one turn.
//!
//! A *pipelined* read of the field waits here, at the sequencer's leader. The first reader is given the
//! values of the last commit. Its transaction, a *link*, has them as conditions. As that joins the
//! sequencer's queue, the next reader is given the values that it sets, and so on. So a wrong value costs
//! an attempt, and the certifier needs to know nothing of chains.
//!
//! **Values are shown before they commit only if their transaction has itself assumed a pending one,**
//! since no other can be a link.
//!
//! While nobody is queued, a chain needs no turn. Otherwise it takes a place in the queue with a *bid*,
//! which is a link that is declined. The place belongs to the chain, and not to that link's caller. The
//! chain keeps its turn for up to [`VISIT`], and each link says in its claim whether more follow.
//!
//! While no values are known, one reader at a time goes ahead with none, and takes turns as others do.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meridian_model::{
    Changes, Decline, Field, Instant, Name, Outcome, Position, Value, ValueRef, cost,
};
use meridian_protocol::CorrelationId;
use meridian_protocol::flat::{
    FlatCondition, FlatEdit, FlatTarget, FlatTest, FlatTransaction, FlatWrite,
};
use meridian_protocol::turns::{LONGEST_READ_WAIT, PENDING_COST, TurnSignal, TurnUse};

use super::TurnSignals;
use super::wait_queue::{GRACE, MAX_QUEUED, WaitQueue};

const VISIT: Duration = Duration::from_millis(150);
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
}

/// What some of the hot entity's attributes hold. It is empty if the hot attribute's value is not known.
#[derive(Clone, Debug, Default)]
struct Values(BTreeMap<Name, Option<Value>>);

impl Values {
    /// Adds these. Forgets every value if they come to too much, or lack the hot attribute's.
    fn with<'a>(
        mut self,
        field: &Field,
        values: impl Iterator<Item = (&'a str, Option<ValueRef<'a>>)>,
    ) -> Self {
        let cost = |name: &str, value| field.entity.len() + cost::attribute(name, value);
        let mut added = 0;
        for (name, value) in values {
            added += cost(name, value);
            if added > PENDING_COST {
                return Self::default();
            }
            self.0.insert(name.into(), value.map(ValueRef::to_owned));
        }
        let costs = self.0.iter().map(|(name, it)| cost(name, it.as_ref().map(Value::as_ref)));
        let is_usable =
            costs.sum::<usize>() <= PENDING_COST && self.0.contains_key(&field.attribute);
        if is_usable { self } else { Self::default() }
    }

    /// What the transaction leaves, as far as that can be told before it is certified.
    fn after(mut self, field: &Field, transaction: &FlatTransaction<'_>) -> Self {
        for intent in &transaction.intents {
            if !matches!(intent.target, FlatTarget::Key(key) if key == &*field.entity) {
                continue;
            }
            if intent.remove {
                return Self::default();
            }
            for &(name, edit) in transaction.edits(intent) {
                let known = match edit {
                    FlatEdit::Set(value) => Some((name, Some(value))),
                    FlatEdit::Remove => Some((name, None)),
                    _ => None,
                };
                self.0.remove(name);
                self = self.with(field, known.into_iter());
                if !self.are_known() {
                    return self;
                }
            }
        }
        self
    }

    fn are_known(&self) -> bool {
        !self.0.is_empty()
    }

    /// Whether the transaction assumes these values and no others. `None` if it assumes none at all.
    fn lead_to(&self, entity: &str, transaction: &FlatTransaction<'_>) -> Option<bool> {
        let matches = transaction.conditions.iter().filter_map(|row| match row {
            FlatCondition::Test(field, FlatTest::Pending(assumed)) if field.entity == entity => {
                let pending = self.0.get(field.attribute);
                Some(pending.is_some_and(|it| it.as_ref().map(Value::as_ref) == *assumed))
            }
            _ => None,
        });
        matches.reduce(|all, is_same| all && is_same)
    }
}

#[derive(Debug, Default)]
pub(super) struct Chain {
    readers: VecDeque<WaitingReader>,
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
}

impl Chain {
    pub(super) fn waiting(&self) -> usize {
        self.readers.len()
    }

    pub(super) fn is_idle(&self, now: Instant) -> bool {
        self.readers.is_empty() && now >= self.last_joined + KEPT_FOR
    }

    /// Returns `false` if there is no room. Follow it with [`Chain::advance`], as those below.
    pub(super) fn join(&mut self, now: Instant, caller: Caller, timeout: Duration) -> bool {
        let has_room = self.readers.len() < MAX_QUEUED;
        let until = now + timeout.min(LONGEST_READ_WAIT);
        self.readers.extend(has_room.then_some(WaitingReader { caller, since: now, until }));
        self.last_joined = now;
        has_room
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
        has_the_way && !is_overtaken && self.tip().are_known() && self.undecided.len() < MAX_QUEUED
    }

    /// A transaction on the field is joining the sequencer's queue. Returns whether it is the next link.
    pub(super) fn on_proposal(
        &mut self,
        now: Instant,
        (field, queue): (&Field, &mut WaitQueue),
        (caller, transaction): (Caller, &FlatTransaction<'_>),
        turn_use: &mut TurnUse,
    ) -> bool {
        if self.undecided.contains(&caller) {
            return false;
        }
        let Some(follows) = self.tip().lead_to(&field.entity, transaction) else {
            self.awaited_until.take_if(|_| !self.committed.are_known());
            return false;
        };
        let (follows, turn) = (follows && self.may_go_on(now, queue), self.turn(queue));
        if turn.is_none() && !queue.has_place_for_chain(self.spent_turn) {
            (*turn_use, self.bid, self.extended) = (TurnUse::BID, Some(caller), Some(now));
            self.awaited_until.take_if(|_| self.undecided.is_empty());
        }
        if !follows {
            return false;
        }
        self.pending = self.tip().clone().after(field, transaction);
        self.undecided.push(caller);
        (self.extended, self.awaited_until) = (Some(now), None);
        (self.lapses, self.is_overtaken) = (0, false);
        if let Some(turn) = turn {
            queue.note_turn_taken();
            self.visit.take_if(|(last, _)| *last != turn);
            let (_, began) = *self.visit.get_or_insert((turn, now));
            let has_more = self.may_go_on(now, queue) && !self.readers.is_empty();
            if has_more && (now - began < VISIT || !queue.is_wanted_after(now, Some(turn))) {
                *turn_use = TurnUse::Continues(turn);
            } else {
                (*turn_use, self.spent_turn) = (TurnUse::Ends(turn), Some(turn));
                self.overflowed = if has_more { now } else { self.overflowed };
            }
        }
        true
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
            let found = found.iter().filter(|(it, _)| it.entity == field.entity && !values_omitted);
            let found =
                found.map(|(it, value)| (&*it.attribute, value.as_ref().map(Value::as_ref)));
            self.committed = Values::default().with(field, found);
        }
    }

    /// Lets the next reader go if it may, and ends the waits that are over. Returns when to do so again.
    pub(super) fn advance(
        &mut self,
        now: Instant,
        (field, queue): (&Field, &mut WaitQueue),
        signals: &mut TurnSignals,
    ) -> Instant {
        let mut tell = |(gateway, id): Caller, signal| signals.push((gateway, id, signal));
        // A proposal may be dropped before it is logged, and then it has no verdict.
        let quiet_for = self.extended.map_or(Duration::MAX, |it| now - it);
        if quiet_for >= queue.longest_verdict() {
            (self.undecided, self.bid) = Default::default();
        }
        let has_lapsed = self.awaited_until.take_if(|until| now >= *until).is_some();
        let has_bid = self.bid.is_some() || queue.has_place_for_chain(self.spent_turn);
        // A bid assumes a value that has been replaced by another, so that it cannot spoil a turn.
        let differs =
            |it: &&Values| it.0.get(&field.attribute) != self.tip().0.get(&field.attribute);
        let unknown = Values::default();
        let stale =
            [&self.committed, &self.superseded].into_iter().find(differs).unwrap_or(&unknown);
        let has_no_place =
            !has_bid && (stale.are_known() || !queue.has_place_after(now, self.spent_turn));
        let may_go_on = self.may_go_on(now, queue);
        let next = if self.awaited_until.is_some() {
            None
        } else if may_go_on {
            self.readers.pop_front().map(|reader| (reader, self.tip()))
        } else {
            // The newest has the most time to wait for a turn.
            self.readers.pop_back_if(|_| has_no_place).map(|reader| (reader, stale))
        };
        if let Some((reader, Values(values))) = next {
            let value = |(name, it): (&Name, &Option<Value>)| {
                (Field::new(&*field.entity, &**name), it.clone())
            };
            tell(reader.caller, TurnSignal::Pending(values.iter().map(value).collect()));
            self.awaited_until = Some(now + GRACE);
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
        self.readers.iter().map(|it| it.until.min(look_again)).min().unwrap_or(Instant::NEVER)
    }
}
