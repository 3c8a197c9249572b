//! Stops one fast clock from making the global log's time run fast.
//!
//! Transactions expire, and old versions are dropped, by log time, which the merger's leader
//! advances. So it asks its *clock peers*, the other hubs, for their readings. Log time advances no
//! faster than the leader's clock, nor than a quorum of all the clocks: two of three in each of two
//! regions. **Unless the leader's clock and a whole quorum are fast, log time gains on true time,
//! over any span, by at most one [`LEEWAY`] for each peer, plus one.** That holds however messages
//! are lost, delayed or repeated, and however often the leader changes.
//!
//! Without a quorum log time stands still, since expiring late is safe. More than a quorum cannot
//! be required: that may be all that is left of the cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{Instant, LogTime, Peer};
use meridian_protocol::{BootId, Effect, Message, SendTo, TimeCheck};
use meridian_replication::VoterSet;

/// How far one reading may let log time advance past its value in the request. So time that passed
/// while a peer was unreachable is not added later.
const LEEWAY: Duration = Duration::from_secs(10);

/// One peer's latest reading in this term, and the log time that it allows.
#[derive(Debug)]
struct ClockReading {
    boot: BootId,
    reading: Instant,
    allows: LogTime,
}

/// The default has no peers, and trusts the leader's clock, as a single machine must.
#[derive(Debug, Default)]
pub struct ClockQuorum {
    peers: Vec<Peer>,
    /// Indexed as `peers`, with the leader last.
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

    /// Forgets all readings, and from now on accepts only responses to this term's requests.
    fn start(&mut self, term: u64) {
        (self.term, self.readings, self.next_check) = (term, BTreeMap::new(), Instant::ZERO);
        self.allowed = LogTime::ZERO;
    }

    /// The leader calls this on every tick. It sends requests once an `interval`.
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

    /// Handles a [`Message::Clock`].
    pub fn on_clock(&mut self, from: Peer, check: TimeCheck, boot: BootId, reading: Instant) {
        if check.term != self.term || !self.peers.contains(&from) {
            return;
        }
        let first = || ClockReading { boot, reading, allows: check.time };
        let last = self.readings.entry(from).or_insert_with(first);
        if last.boot != boot {
            *last = first();
        } else if reading > last.reading {
            // The clock was read after the request was sent, so at least `check.time` had passed.
            let allows = last.allows + (reading - last.reading);
            (last.reading, last.allows) = (reading, allows.clamp(check.time, check.time + LEEWAY));
        }
        let times = self.readings.values().map(|last| last.allows);
        self.allowed = times.filter(|time| self.is_allowed(*time)).fold(self.allowed, LogTime::max);
    }

    /// The leader counts as agreeing here. Its own clock is applied in [`Self::advance`].
    fn is_allowed(&self, time: LogTime) -> bool {
        let allows = |peer| self.readings.get(peer).is_some_and(|last| last.allows >= time);
        self.voter_set.includes_quorum(|at| self.peers.get(at).is_none_or(allows))
    }

    /// The time for a record that comes `elapsed`, by the leader's clock, after the one at `time`.
    pub(crate) fn advance(&self, time: LogTime, elapsed: Duration) -> LogTime {
        let claimed = time.advanced(elapsed);
        if self.peers.is_empty() {
            return claimed;
        }
        claimed.min(self.allowed.max(time))
    }
}

#[cfg(test)]
mod tests;
