//! Keeps the links of a [chain](super::chain) that are made before their predecessors have come.
//!
//! A caller who has rehearsed its transaction *announces* the value that it will write. That can be handed
//! to another caller at once, so their links are made side by side, and while other regions have the
//! turn. An *early* link is held here until the one before it has joined the sequencer's queue.
//!
//! **A link is only ever delayed,** as the network might delay it. If its predecessor does not come, or
//! writes something else, it goes on to the log and is declined there. Those behind it wait on, since
//! its caller will read again and announce the same value.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::Instant;

use super::Submitted;
use super::values::{Hashed, ValueHash};
use super::wait_queue::GRACE;

/// How many callers of one chain may have been given announced values at once.
pub(super) const MOST_EARLY: usize = 256;
/// The longest that the link of a caller who has announced its value is waited for. It is less than the
/// shortest timeout of a turn, so that the chain can still go on without it.
const MOST_PATIENCE: Duration = Duration::from_millis(200);
/// How long the caller of a link that will be declined is expected to take to read again.
const RETURN: Duration = Duration::from_millis(500);
/// After an announcement has proved false, none is handed on until this many have proved true. So callers
/// whose new value depends on the old one, as a counter's does, go one at a time. A caller who sends nothing
/// may only be slow, and adds one to the proofs that are needed.
const PROOFS: u8 = 4;

/// A caller who has announced its value, has been given its predecessor's, and has yet to send its link.
#[derive(Debug)]
struct Expected {
    assumes: ValueHash,
    announced: Hashed,
    is_early: bool,
    since: Instant,
    until: Instant,
}

#[derive(Debug)]
pub(super) struct HeldLink {
    pub assumes: ValueHash,
    pub leaves: Option<Hashed>,
    pub until: Instant,
    pub submitted: Submitted,
}

#[derive(Debug, Default)]
pub(super) struct EarlyLinks {
    expected: Vec<Expected>,
    held: Vec<HeldLink>,
    /// What the links that are being declined were to leave, and until when their callers are waited for.
    returning: Vec<(ValueHash, Instant)>,
    proofs_needed: u8,
    /// The longest that a link has lately taken to come, if any has. It fades with each that is quicker.
    slowest: Option<Duration>,
}

impl EarlyLinks {
    pub(super) fn len(&self) -> usize {
        self.expected.len() + self.held.len()
    }

    pub(super) fn may_hand_on(&self) -> bool {
        self.proofs_needed == 0 && self.len() < MOST_EARLY
    }

    /// How long a link is waited for. All the regions may be waiting too.
    pub(super) fn patience(&self) -> Duration {
        self.slowest.map_or(MOST_PATIENCE, |slowest| (3 * slowest).clamp(GRACE, MOST_PATIENCE))
    }

    /// It `is_early` if what it assumes has only been announced.
    pub(super) fn expect(
        &mut self,
        now: Instant,
        (assumes, announced): (ValueHash, Hashed),
        is_early: bool,
    ) {
        let until = now + self.patience();
        self.expected.push(Expected { assumes, announced, is_early, since: now, until });
    }

    /// A link has come. Several callers may have been given what it assumes.
    pub(super) fn on_link(&mut self, now: Instant, assumes: ValueHash, leaves: Option<ValueHash>) {
        let given = (0..self.expected.len()).filter(|at| self.expected[*at].assumes == assumes);
        let is_false = |at: &usize| Some(self.expected[*at].announced.hash) != leaves;
        if let Some(at) = given.min_by_key(is_false) {
            self.proofs_needed =
                if is_false(&at) { PROOFS } else { self.proofs_needed.saturating_sub(1) };
            let faded = self.slowest.unwrap_or(MOST_PATIENCE / 3) * 31 / 32;
            self.slowest = Some(faded.max(now - self.expected.remove(at).since));
        }
    }

    /// What the links that have yet to join the sequencer's queue are to leave.
    pub(super) fn to_be_left(&self) -> impl Iterator<Item = ValueHash> {
        let expected = self.expected.iter().map(|it| it.announced.hash);
        let held = self.held.iter().filter_map(|it| Some(it.leaves.as_ref()?.hash));
        expected.chain(held).chain(self.returning.iter().map(|(value, _)| *value))
    }

    /// Each early link's assumption and what it is to leave, whether or not it has come.
    fn links(&self) -> impl Iterator<Item = (ValueHash, Option<&Hashed>)> {
        let expected = self.expected.iter().filter(|it| it.is_early);
        let held = self.held.iter().map(|it| (it.assumes, it.leaves.as_ref()));
        expected.map(|it| (it.assumes, Some(&it.announced))).chain(held)
    }

    /// What the line of links that follows its `head` is to leave.
    pub(super) fn end_of_line<'a>(&'a self, head: &'a Hashed) -> &'a Hashed {
        let (mut links, mut end) = (BTreeMap::from_iter(self.links()), head);
        while let Some(Some(next)) = links.remove(&end.hash) {
            end = next;
        }
        end
    }

    /// A link that was to leave this value is going to the log out of its place.
    pub(super) fn await_return(&mut self, now: Instant, value: ValueHash) {
        if self.follow(value) && self.returning.len() < MOST_EARLY {
            self.returning.push((value, now + RETURN));
        }
    }

    pub(super) fn on_announced(&mut self, value: ValueHash) {
        self.returning.retain(|(it, _)| *it != value);
    }

    /// A gateway sends a proposal again if it has no verdict for long.
    pub(super) fn holds(&self, submitted: &Submitted) -> bool {
        self.held.iter().any(|it| it.submitted.proposal.caller == submitted.proposal.caller)
    }

    /// Whether an early link assumes this value, whether or not it has come.
    pub(super) fn follow(&self, value: ValueHash) -> bool {
        self.links().any(|(assumes, _)| assumes == value)
    }

    /// Gives the link back if there is no room for it.
    pub(super) fn hold(&mut self, link: HeldLink, has_room: bool) -> Option<Submitted> {
        if !has_room || self.held.len() >= 2 * MOST_EARLY {
            self.proofs_needed = PROOFS;
            return Some(link.submitted);
        }
        self.held.push(link);
        None
    }

    /// Gives up on the callers who have taken too long.
    pub(super) fn expire(&mut self, now: Instant) {
        self.returning.retain(|(_, until)| now < *until);
        if self.expected.extract_if(.., |it| now >= it.until).count() > 0 {
            self.proofs_needed = (self.proofs_needed + 1).min(PROOFS);
            self.slowest = self.slowest.map(|slowest| (slowest * 5 / 4).min(MOST_PATIENCE));
        }
    }

    /// The link that follows the chain's `tip`; or else one that has nothing left to wait for, or no time.
    pub(super) fn release(
        &mut self,
        now: Instant,
        tip: Option<ValueHash>,
        announced_by_readers: impl Iterator<Item = ValueHash>,
    ) -> Option<HeldLink> {
        let hopeless = || {
            let coming = BTreeSet::from_iter(self.to_be_left().chain(announced_by_readers));
            self.held.iter().position(|it| now >= it.until || !coming.contains(&it.assumes))
        };
        self.held.first()?;
        let at = self.held.iter().position(|it| Some(it.assumes) == tip).or_else(hopeless)?;
        Some(self.held.remove(at))
    }

    pub(super) fn wake_at(&self) -> Instant {
        let returning = self.returning.iter().map(|(_, until)| *until);
        let expected = self.expected.iter().map(|it| it.until).chain(returning);
        expected.chain(self.held.iter().map(|it| it.until)).min().unwrap_or(Instant::NEVER)
    }
}
