//! Keeps a leader's clock from hurrying the time by which request ids are forgotten.
//!
//! A leader asks its *witnesses*, the other replicas in every region, what their clocks read. Its
//! log's time goes no faster than its own clock, nor than a quorum of all the clocks: two of three in
//! each of two regions. **Unless the leader's clock and a whole quorum are fast, then over any span
//! that time gains on true time by at most one [`LEEWAY`] for each witness, and one more.** That holds
//! however messages are lost, delayed or repeated, and however often the lead changes.
//!
//! Without a quorum the time stands still: forgetting late is safe. No more than a quorum can be
//! asked for, since that is all that may be left of a cluster which must still go on.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{Instant, LogTime, Peer};
use meridian_protocol::planted::Bug;
use meridian_protocol::{BootId, Effect, Message, ReplicaState, SendTo, TimeCheck};
use meridian_replication::VoterSet;

/// How far an answer may let the time go past what it was at the question. So the time that passed
/// while a witness was not heard is not made up later, at the cost of ids that are still young.
const LEEWAY: Duration = Duration::from_secs(10);

/// What one witness has said in this term.
#[derive(Debug)]
struct ClockReading {
    boot: BootId,
    reading: Instant,
    allows: LogTime,
}

/// The default is nobody, as on a single machine, whose clock has to be believed.
#[derive(Debug, Default)]
pub struct ClockQuorum {
    peers: Vec<Peer>,
    /// Of `peers` by their places, and then the leader.
    voter_set: VoterSet,
    term: u64,
    readings: BTreeMap<Peer, ClockReading>,
    /// The latest time that a quorum allows.
    allowed: LogTime,
    next_check: Instant,
}

impl ClockQuorum {
    /// All of `peers` but `me`.
    pub fn among(peers: impl Iterator<Item = Peer>, me: Peer) -> Self {
        let peers: Vec<Peer> = peers.filter(|peer| *peer != me).collect();
        let voter_set = VoterSet::of(peers.iter().copied().chain([me]).enumerate());
        Self { peers, voter_set, ..Self::default() }
    }

    /// Forgets all that was said, and hears only answers to this term's questions.
    pub(crate) fn start(&mut self, term: u64) {
        (self.term, self.readings, self.next_check) = (term, BTreeMap::new(), Instant::ZERO);
        self.allowed = LogTime::ZERO;
    }

    /// For a leader to call on every tick. It asks once an `interval`.
    pub(crate) fn check(
        &mut self,
        now: Instant,
        check: TimeCheck,
        interval: Duration,
        effects: &mut Vec<Effect>,
    ) {
        if check.term != self.term {
            self.start(check.term);
        }
        if now >= self.next_check {
            self.peers.iter().for_each(|peer| effects.send(*peer, Message::CheckTime(check)));
            self.next_check = now.next_beat(interval);
        }
    }

    /// Takes in a [`Message::Clock`].
    pub fn on_clock(&mut self, from: Peer, check: TimeCheck, boot: BootId, reading: Instant) {
        if check.term != self.term || !self.peers.contains(&from) {
            return;
        }
        let first = || ClockReading { boot, reading, allows: check.time };
        let word = self.readings.entry(from).or_insert_with(first);
        if word.boot != boot {
            *word = first();
        } else if reading > word.reading {
            // The clock was read after the question was asked, so that much time had passed.
            let allows = word.allows + (reading - word.reading);
            (word.reading, word.allows) = (reading, allows.clamp(check.time, check.time + LEEWAY));
        }
        let times = self.readings.values().map(|word| word.allows);
        self.allowed = times.filter(|time| self.is_allowed(*time)).fold(self.allowed, LogTime::max);
    }

    /// The leader has its say in [`Self::advance`], and agrees to anything here.
    fn is_allowed(&self, time: LogTime) -> bool {
        let allows = |peer| self.readings.get(peer).is_some_and(|word| word.allows >= time);
        let say = |at: usize| {
            if self.peers.get(at).is_none_or(allows) {
                ReplicaState::Registered
            } else {
                ReplicaState::Empty
            }
        };
        self.voter_set.is_quorum(say) || Bug::BelieveAnyClockPeer.is_planted()
    }

    /// The time for a record that comes `elapsed`, by the leader's clock, after the one at `time`.
    pub(crate) fn advance(&self, time: LogTime, elapsed: Duration) -> LogTime {
        let claimed = time.advanced(elapsed);
        if self.peers.is_empty() || Bug::BelieveOwnClock.is_planted() {
            return claimed;
        }
        claimed.min(self.allowed.max(time))
    }
}

#[cfg(test)]
mod tests;
