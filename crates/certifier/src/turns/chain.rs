//! Lets a region commit many transactions on a hot field in one turn.
//!
//! A *pipelined* read of the field waits here, at the sequencer's leader. When a transaction that is
//! expected to commit joins the sequencer's queue, the next reader is given the values that it sets.
//! That reader's transaction, the next *link*, has them as conditions, and follows it into the log.
//! So a wrong value costs an attempt, and the certifier needs to know nothing of chains.
//!
//! **Values are shown before they commit only if their transaction has itself assumed a pending one.**
//! The first link has not, and its caller may never have asked for chains. So the next reader waits for
//! its verdict.
//!
//! A chain that begins with a turn keeps it for up to [`VISIT`] while others are queued, and each link
//! says in its claim whether more follow. One that begins with no turn stops as soon as anybody
//! queues. While the region has neither a chain nor a place in the queue, one reader at a time goes
//! ahead with no values: its transaction either begins a chain, or is rejected and so takes a place.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meridian_model::{Field, Instant, Name, Position, Value, cost};
use meridian_protocol::CorrelationId;
use meridian_protocol::flat::{FlatCondition, FlatEdit, FlatTarget, FlatTest, FlatTransaction};
use meridian_protocol::turns::{LONGEST_READ_WAIT, PENDING_COST, TurnSignal, TurnUse};

use super::TurnSignals;
use super::wait_queue::{GRACE, MAX_QUEUED, NEXT_LINK_WITHIN, WaitQueue};

const VISIT: Duration = Duration::from_millis(150);
/// Once so many readers in a row have sent nothing, a crowd behind them is taken to be idle too.
const IDLE_AFTER_LAPSES: u8 = 3;
const CROWD: usize = MAX_QUEUED / 4;

/// The most memory that one chain takes.
#[expect(clippy::disallowed_methods, reason = "it only goes into the sum of a node's memory")]
pub(super) const BYTES: usize =
    MAX_QUEUED * (size_of::<WaitingReader>() + size_of::<Caller>()) + PENDING_COST;

/// A gateway's number, and the correlation id of its request.
pub(super) type Caller = (u16, CorrelationId);

#[derive(Debug)]
struct WaitingReader {
    caller: Caller,
    since: Instant,
    until: Instant,
}

/// The transactions that have followed each other into the log, of which none has failed.
#[derive(Debug, Default)]
struct Links {
    /// The turn, while the last link has told other regions that it goes on.
    turn: Option<Position>,
    began: Instant,
    extended: Instant,
    /// What they leave in the entity's attributes, where that is known.
    pending: BTreeMap<Name, Option<Value>>,
    undecided: Vec<Caller>,
    /// The first link, until it has committed. Nothing is handed on meanwhile.
    private: Option<Caller>,
}

impl Links {
    /// Whether the transaction assumes some of the pending values, and no others.
    fn lead_to(&self, entity: &str, transaction: &FlatTransaction<'_>) -> bool {
        let mut matches = transaction.conditions.iter().filter_map(|row| match row {
            FlatCondition::Test(field, FlatTest::Pending(assumed)) if field.entity == entity => {
                let pending = self.pending.get(field.attribute);
                Some(pending.is_some_and(|it| it.as_ref().map(Value::as_ref) == *assumed))
            }
            _ => None,
        });
        matches.next() == Some(true) && matches.all(|is_same| is_same)
    }

    /// Forgets every value if they come to too much, or the entity is removed.
    fn apply(&mut self, entity: &str, transaction: &FlatTransaction<'_>) {
        for intent in &transaction.intents {
            if !matches!(intent.target, FlatTarget::Key(key) if key == entity) {
                continue;
            }
            if intent.remove {
                return self.pending.clear();
            }
            for &(name, edit) in transaction.edits(intent) {
                match edit {
                    FlatEdit::Set(value) => {
                        self.pending.insert(name.into(), Some(value.to_owned()))
                    }
                    FlatEdit::Remove => self.pending.insert(name.into(), None),
                    _ => self.pending.remove(name),
                };
                if self.cost(entity) > PENDING_COST {
                    return self.pending.clear();
                }
            }
        }
    }

    fn cost(&self, entity: &str) -> usize {
        let values = self.pending.iter().map(|(name, it)| (name, it.as_ref().map(Value::as_ref)));
        values.map(|(name, value)| entity.len() + cost::attribute(name, value)).sum()
    }

    fn may_go_on(&self, now: Instant, is_wanted: bool) -> bool {
        let is_recent = now + GRACE < self.extended + NEXT_LINK_WITHIN;
        match self.turn {
            // Its verdict may have been lost.
            _ if self.private.is_some() && now >= self.began + LONGEST_READ_WAIT => false,
            Some(_) => is_recent || self.private.is_some(),
            None => !is_wanted && (is_recent || !self.undecided.is_empty()),
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Chain {
    readers: VecDeque<WaitingReader>,
    links: Option<Links>,
    /// A reader has gone ahead, and its transaction is awaited until then.
    awaited_until: Option<Instant>,
    /// How many readers have gone ahead and sent nothing, since one last followed another.
    lapses: u8,
    /// The last turn whose final attempt has been sent.
    spent_turn: Option<Position>,
    /// When a turn last ended for lack of time, with readers left.
    overflowed: Instant,
}

impl Chain {
    pub(super) fn waiting(&self) -> usize {
        self.readers.len()
    }

    pub(super) fn is_idle(&self, now: Instant) -> bool {
        let has_links = self.links.as_ref().is_some_and(|it| it.may_go_on(now, false));
        self.readers.is_empty() && !has_links && self.awaited_until <= Some(now)
    }

    /// Returns `false` if there is no room. Follow it with [`Chain::advance`], as those below.
    pub(super) fn join(&mut self, now: Instant, caller: Caller, timeout: Duration) -> bool {
        let has_room = self.readers.len() < MAX_QUEUED;
        let until = now + timeout.min(LONGEST_READ_WAIT);
        self.readers.extend(has_room.then_some(WaitingReader { caller, since: now, until }));
        has_room
    }

    /// A transaction on the field is joining the sequencer's queue. Returns whether it follows another.
    pub(super) fn on_proposal(
        &mut self,
        now: Instant,
        (field, queue): (&Field, &WaitQueue),
        (caller, transaction): (Caller, &FlatTransaction<'_>),
        turn_use: &mut TurnUse,
    ) -> bool {
        if self.links.as_ref().is_some_and(|it| it.undecided.contains(&caller)) {
            return false;
        }
        let follows = self.links.as_ref().is_some_and(|it| it.lead_to(&field.entity, transaction));
        if !follows {
            let turn = turn_use.turn();
            let is_first = turn.is_some() || self.links.iter().all(|it| it.undecided.is_empty());
            let reads = transaction.reads.iter().filter(|read| read.entity == field.entity);
            let read = reads.map(|read| read.position).min();
            if !is_first || !read.is_some_and(|read| queue.expects_to_commit(read, turn)) {
                return false;
            }
            self.links =
                Some(Links { turn, began: now, private: Some(caller), ..Links::default() });
        }
        let links = self.links.as_mut().expect("it follows some, or has begun them");
        links.apply(&field.entity, transaction);
        links.undecided.push(caller);
        self.lapses = if follows { 0 } else { self.lapses };
        (links.extended, self.awaited_until) = (now, None);
        let can_go_on =
            links.pending.contains_key(&field.attribute) && links.undecided.len() < MAX_QUEUED;
        if let Some(turn) = links.turn {
            let has_more = can_go_on && !self.readers.is_empty();
            if has_more && (now - links.began < VISIT || !queue.is_wanted_after(now, Some(turn))) {
                *turn_use = TurnUse::Continues(turn);
            } else {
                (*turn_use, self.spent_turn) = (TurnUse::Ends(turn), links.turn.take());
                self.overflowed = if has_more { now } else { self.overflowed };
            }
        }
        self.links.take_if(|_| !can_go_on);
        follows
    }

    /// A link that fails takes its successors with it, and so does anybody else's commit.
    pub(super) fn on_verdict(
        &mut self,
        now: Instant,
        local_caller: Option<Caller>,
        is_committed: bool,
    ) {
        self.links.take_if(|Links { undecided, .. }| {
            let is_link = undecided.extract_if(.., |it| Some(*it) == local_caller).count() > 0;
            is_link != is_committed
        });
        if let Some(links) = &mut self.links
            && links.private.take_if(|it| Some(*it) == local_caller).is_some()
        {
            (links.began, links.extended) = (now, now);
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
        let has_lapsed = self.awaited_until.take_if(|until| now >= *until).is_some();
        let is_wanted = queue.is_wanted_after(now, self.spent_turn);
        let links = self.links.as_ref().filter(|it| it.may_go_on(now, is_wanted));
        let needs_place = links.is_none() && !queue.has_place_after(now, self.spent_turn);
        let next = match links {
            _ if self.awaited_until.is_some() => None,
            Some(links) => self.readers.pop_front_if(|_| links.private.is_none()),
            // The newest has the most time to wait for a turn.
            None => self.readers.pop_back_if(|_| needs_place),
        };
        if let Some(reader) = next {
            let pending = links.into_iter().flat_map(|links| &links.pending);
            let pending =
                pending.map(|(name, it)| (Field::new(&*field.entity, &**name), it.clone()));
            tell(reader.caller, TurnSignal::Pending(pending.collect()));
            self.awaited_until = Some(now + GRACE);
        }
        self.lapses = self.lapses.saturating_add(has_lapsed.into());
        let is_idle_crowd = self.lapses >= IDLE_AFTER_LAPSES && self.readers.len() >= CROWD;
        // Nobody is writing, so these may not mean to either.
        let is_unused = is_idle_crowd || (has_lapsed && needs_place && !is_wanted);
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
