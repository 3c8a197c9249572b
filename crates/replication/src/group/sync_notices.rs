//! Sync notices: replicas tell each other what they have synced, so that a follower learns of a
//! commit without waiting for the leader, as with Paxos learners.
//!
//! In a group of three, the leader's notice and a follower's own disk make a quorum. Across
//! regions, the replicas in the leader's region notify the other regions, and those notify their
//! own.
//!
//! The leader's region learns of a commit both from the leader and from its own lanes in the other
//! regions. So a record needs the leader only on its way out, and not again a round trip later.

use meridian_model::{Index, Peer};
use meridian_protocol::planted::Bug;
use meridian_protocol::{Effect, Message, ReplicaState, SendTo, SyncNotice};

use super::RaftGroup;
use super::quorum::AckedRange;

impl RaftGroup {
    pub fn on_sync_notice(&mut self, from: Peer, notice: SyncNotice) {
        if let Some(at) = self.members.iter().position(|member| member.peer == from) {
            let both = self.members[at].sync_notice.into_iter().chain([notice]);
            self.members[at].sync_notice = both.max_by_key(|it| (self.is_of_this_branch(it), *it));
        }
    }

    /// A late notice from a lost branch may have the current term, and speak of other records.
    fn is_of_this_branch(&self, notice: &SyncNotice) -> bool {
        notice.leader == self.config.boot
            || self.members.iter().any(|member| member.contemporary == Some(notice.leader))
    }

    /// Commits what a quorum has synced in the current term. Returns whether the commit index
    /// moved.
    pub(super) fn count_sync_notices(&mut self) -> bool {
        self.members[self.me].sync_notice = self.sync_notice();
        let term = self.term();
        let counts = |at: usize, notice: &SyncNotice| {
            notice.term == term
                && self.is_of_this_branch(notice)
                && !self.is_suspended(at)
                && self.weigh(at, None, ReplicaState::Registered, notice.incarnation, None)
                    == ReplicaState::Registered
        };
        let notice_of =
            |at: usize| self.members[at].sync_notice.filter(|notice| counts(at, notice));
        let reported =
            (0..self.members.len()).filter_map(notice_of).map(|notice| notice.committed).max();
        let acked_range =
            |at: usize| AckedRange::registered(notice_of(at).map_or(Index::ZERO, |it| it.index));
        let held = self.voter_set.held(acked_range).max(reported.unwrap_or_default());
        let held = held.min(self.tape().head());
        self.node.commit(held.0)
    }

    pub(super) fn announce_sync_notice(&mut self, effects: &mut Vec<Effect>) {
        let (Some(notice), Some(leader)) = (self.sync_notice(), self.leader()) else { return };
        let last = self.announced.replace(notice).filter(|last| last.term == notice.term);
        let holds_more = last.is_none_or(|last| last.index != notice.index);
        let commits_more = last.is_none_or(|last| last.committed != notice.committed);
        let me = self.members[self.me].peer;
        let notifies_own_region = match (me == leader, self.config.wide_area) {
            (true, true) => commits_more,
            // Followers are told of a commit too if they cannot have worked it out.
            (true, false) => holds_more || (notice.committed > notice.index && commits_more),
            (false, _) => holds_more && me.region() != leader.region(),
        };
        let is_recipient = |peer: &Peer| {
            if peer.region() == me.region() {
                notifies_own_region && *peer != me
            } else if me.region() == leader.region() {
                holds_more
            } else {
                let is_beside_leader = peer.region() == leader.region() && *peer != leader;
                commits_more && is_beside_leader && peer.lane() == me.lane()
            }
        };
        for peer in self.members.iter().map(|member| member.peer).filter(is_recipient) {
            effects.send(peer, Message::SyncNotice(self.tape().id(), notice));
        }
    }

    /// Only a registered replica sends one. Counting any other needs to know which records are
    /// newer than its boot, and only the leader knows that.
    fn sync_notice(&self) -> Option<SyncNotice> {
        let (term, index) = (self.term(), self.tape().synced());
        let current = index >= self.tape().base() && self.tape().term(index) == term;
        let Self { incarnation, committed, .. } = *self;
        let leader = self.leader();
        let leader = self.members.iter().find(|member| Some(member.peer) == leader);
        let leader = leader.and_then(|member| member.contemporary).unwrap_or(self.config.boot);
        let notice = SyncNotice { term, incarnation, index, committed, leader };
        let counts =
            self.replica_state() == ReplicaState::Registered || Bug::HoldUnregistered.is_planted();
        (current && counts).then_some(notice)
    }
}
