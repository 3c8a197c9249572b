//! Brings a follower up to date in one round trip, where round trips are long.
//!
//! After an election or a rejection the library probes: it sends one message, and waits for its ack.
//! Across regions that outlasts the leader. So there a leader works out where the follower's log
//! leaves its own, and sends all the rest at once. This decides only what is sent: the follower
//! still checks each append, and only its acks count.

use meridian_model::{Index, Instant};
use raft::eraftpb::{Message as RaftMessage, MessageType};

use super::election::TICK;
use super::{LogEnd, RaftGroup};

/// The last time that a leader went back in a follower's log, and to which record.
#[derive(Clone, Copy, Debug)]
pub(super) struct Rewind {
    at: Instant,
    after: Index,
}

impl RaftGroup {
    /// A vote, granted or not, says where the voter's log ends, so records can be sent at once.
    pub(super) fn start_streaming(&mut self, now: Instant, voter: usize, vote: &RaftMessage) {
        let is_vote =
            (vote.msg_type, vote.term) == (MessageType::MsgRequestVoteResponse, self.term());
        let end = LogEnd::of(vote);
        if !is_vote || end.term == 0 || !self.refresh_leader_state(now) {
            return;
        }
        if !self.config.wide_area {
            self.node.stream_if_prefix(voter, end);
        } else if self.node.is_probing(voter) {
            self.rewind(now, voter, end);
        }
    }

    /// The library would go on probing until a quorum had the record, since it sees no ack before.
    pub(super) fn stream_after_ack(&mut self, follower: usize) {
        if self.config.wide_area && self.node.is_probing(follower) {
            self.node.stream_after(follower, self.members[follower].progress.acked.0);
        }
    }

    pub(super) fn on_rejection(&mut self, now: Instant, follower: usize, rejection: &RaftMessage) {
        self.refresh_leader_state(now);
        self.node.mark_active(follower);
        if Index(rejection.index) > self.members[follower].progress.acked {
            let end = LogEnd { term: rejection.log_term, index: rejection.reject_hint };
            self.rewind(now, follower, end);
        }
    }

    /// All that was in flight behind a lost append is rejected too. So for a round trip, only a
    /// rejection that points further back is news.
    fn rewind(&mut self, now: Instant, follower: usize, end: LogEnd) {
        let member = &mut self.members[follower];
        let after = Index(self.node.last_shared_with(end)).max(member.progress.acked);
        let in_flight = member.round_trip.unwrap_or_default() + TICK;
        let last = &mut member.progress.rewind;
        if last.is_none_or(|last| after < last.after || now - last.at >= in_flight) {
            *last = Some(Rewind { at: now, after });
            self.node.stream_after(follower, after.0);
        }
    }
}
