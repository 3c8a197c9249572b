//! What a leader sends its followers: new records at once, and old ones at a bounded pace.
//!
//! The library's own sending is off. It limits only the number of appends in flight, so it would read
//! a returning follower's whole window from disk in one turn. And after an election or a rejection it
//! sends one append and waits, which across regions outlasts the leader.
//!
//! Here a leader takes it that a follower has all that it was sent. It goes back only on the
//! follower's word, a vote or a rejection, so nothing is sent again for merely being late. This
//! decides only what is sent: the follower still checks each append, and only its acks count.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::{Index, Instant};
use raft::eraftpb::{Message as RaftMessage, MessageType};

use super::election::TICK;
use super::{IN_FLIGHT, LogEnd, RaftGroup};
use crate::CatchUpPace;

/// The committed records that may be on their way to one follower. Over 120 ms this carries 35 MB/s.
/// The others do not count: a quorum waits for them, and [`RaftGroup::has_room`] limits them.
const WINDOW_BYTES: usize = 4 << 20;
/// How long a snapshot is given, beyond a round trip, before it is sent again. Records are given a
/// tick at first, and twice as long each time, up to the same.
const RESEND: Duration = Duration::from_secs(1);

/// What a leader has sent one follower.
#[derive(Debug, Default)]
pub(super) struct Stream {
    sent: Index,
    /// The last index and the size of each message that is yet to be acked.
    in_flight: VecDeque<(Index, usize)>,
    rewind: Rewind,
    /// `sent`, and when it was first seen there or last asked about.
    checked: (Index, Instant),
}

/// Where a stream last started from.
#[derive(Clone, Copy, Debug, Default)]
struct Rewind {
    after: Index,
    /// Until then, a rejection may be of an append from before.
    settles_at: Instant,
    patience: Duration,
}

impl Stream {
    pub(super) fn after(sent: Index) -> Self {
        let rewind = Rewind { after: sent, ..Rewind::default() };
        Self { sent, rewind, checked: (sent, Instant::ZERO), ..Self::default() }
    }

    pub(super) fn on_ack(&mut self, acked: Index) {
        self.sent = self.sent.max(acked);
        while self.in_flight.pop_front_if(|(last, _)| *last <= acked).is_some() {}
    }

    fn has_room(&self, committed: Index) -> bool {
        let old = self.in_flight.iter().take_while(|(last, _)| *last <= committed);
        self.in_flight.len() < IN_FLIGHT
            && old.map(|(_, bytes)| bytes).sum::<usize>() < WINDOW_BYTES
    }

    fn note_sent(&mut self, last: Index, bytes: usize) {
        self.sent = last;
        self.in_flight.push_back((last, bytes));
    }
}

impl RaftGroup {
    /// Sends the uncommitted records to each follower that has been sent all the others.
    pub(super) fn send_new_records(&mut self) {
        if !self.is_streaming() {
            return;
        }
        let committed = Index(self.node.committed());
        for follower in self.followers() {
            while self.stream(follower).sent >= committed && self.can_append_to(follower) {
                self.append_to(follower);
            }
        }
    }

    /// Sends one portion of committed records, if one is due. The followers that lack least go first,
    /// since they will be the first to need no more.
    pub(super) fn send_old_records(&mut self, now: Instant) {
        if now < self.old_records_due() {
            return;
        }
        let mut followers = Vec::from_iter(self.followers());
        followers.sort_by_key(|follower| Reverse(self.stream(*follower).sent));
        let (mut records, mut bytes) = (0, 0);
        for follower in followers {
            while bytes < CatchUpPace::PORTION_BYTES && self.awaits_old_records(follower) {
                let appended = self.append_to(follower);
                (records, bytes) = (records + appended.0, bytes + appended.1);
            }
        }
        self.catch_up_pace.spend(now, Index(self.node.committed()), records, bytes);
    }

    pub(super) fn old_records_due(&self) -> Instant {
        if self.is_streaming() && self.followers().any(|it| self.awaits_old_records(it)) {
            self.catch_up_pace.opens_at(Index(self.node.committed()))
        } else {
            Instant::NEVER
        }
    }

    /// Sends an empty append to each follower that is alive, is being sent nothing, and has not acked
    /// everything in its present state. It queues behind what was sent, so only a true loss makes the
    /// follower reject it.
    pub(super) fn ask_about_losses(&mut self, now: Instant) {
        let (base, last) = (self.tape().base(), Index(self.node.last_index()));
        for follower in self.followers() {
            let member = &mut self.members[follower];
            let has_acked = member.progress.has_acked(last, member.replica_state);
            let Stream { sent, checked, .. } = &mut member.progress.stream;
            if checked.0 != *sent {
                *checked = (*sent, now);
            } else if !has_acked && member.heard_at >= checked.1 + TICK {
                checked.1 = now;
                self.node.send_empty_append(follower, base.max(*sent).0);
            }
        }
    }

    /// A vote, granted or not, says where the voter's log ends, which saves a rejection's round trip.
    pub(super) fn start_streaming(&mut self, now: Instant, voter: usize, vote: &RaftMessage) {
        let is_vote =
            (vote.msg_type, vote.term) == (MessageType::MsgRequestVoteResponse, self.term());
        let end = LogEnd::of(vote);
        if !is_vote || end.term == 0 || !self.refresh_leader_state(now) {
            return;
        }
        let after = self.last_shared_with(voter, end);
        if after < self.stream(voter).rewind.after && self.members[voter].progress.acked.0 == 0 {
            self.rewind(now, voter, after);
        }
    }

    /// All that was in flight behind a lost append is rejected too. So until what was then sent again
    /// has had time to arrive, only a rejection that points further back is news.
    pub(super) fn on_rejection(&mut self, now: Instant, follower: usize, rejection: &RaftMessage) {
        self.refresh_leader_state(now);
        self.node.mark_active(follower);
        let acked = self.members[follower].progress.acked;
        if Index(rejection.index) <= acked {
            return;
        }
        let end = LogEnd { term: rejection.log_term, index: rejection.reject_hint };
        let (after, last) = (self.last_shared_with(follower, end), self.stream(follower).rewind);
        if after < last.after || acked > last.after || now >= last.settles_at {
            self.rewind(now, follower, after);
        }
    }

    fn last_shared_with(&self, follower: usize, end: LogEnd) -> Index {
        Index(self.node.last_shared_with(end)).max(self.members[follower].progress.acked)
    }

    fn rewind(&mut self, now: Instant, follower: usize, after: Index) {
        let (base, last) = (self.tape().base(), self.stream(follower).rewind);
        let mut stream = Stream::after(after);
        let patience = if after < base {
            stream.note_sent(base, self.node.send_snapshot(follower));
            RESEND
        } else if after == last.after {
            (2 * last.patience).clamp(TICK, RESEND)
        } else {
            TICK
        };
        let member = &mut self.members[follower];
        let settles_at = now + member.round_trip.unwrap_or_default() + patience;
        (stream.rewind, stream.checked.1) = (Rewind { after, settles_at, patience }, now);
        member.progress.stream = stream;
    }

    fn awaits_old_records(&self, follower: usize) -> bool {
        self.stream(follower).sent.0 < self.node.committed() && self.can_append_to(follower)
    }

    fn can_append_to(&self, follower: usize) -> bool {
        let stream = self.stream(follower);
        (self.tape().base().0..self.node.last_index()).contains(&stream.sent.0)
            && stream.has_room(Index(self.node.committed()))
            && self.tape().load(stream.sent.next())
    }

    /// Returns how many records it has sent, and their size.
    fn append_to(&mut self, follower: usize) -> (u64, usize) {
        let stream = &mut self.members[follower].progress.stream;
        let (records, bytes) =
            self.node.send_append(follower, stream.sent.0, self.config.message_bytes);
        stream.note_sent(stream.sent + records, bytes);
        (records, bytes)
    }

    fn stream(&self, follower: usize) -> &Stream {
        &self.members[follower].progress.stream
    }

    fn followers(&self) -> impl Iterator<Item = usize> + use<> {
        let me = self.me;
        (0..self.members.len()).filter(move |member| *member != me)
    }
}
