//! Filters incoming Raft messages, and counts votes.
//!
//! The library never sees a granted vote or an ack as it was sent, because it would count a bare
//! majority and trust every disk. Both are weighed here and in [`super::leader`], by the sender's
//! [`ReplicaState`]. A vote, a record or an ack counts only for the boot that it was sent to.

use std::mem;
use std::time::Duration;

use meridian_model::{Index, Instant, Peer};
use meridian_protocol::timing::FAILURE_TIMEOUT;
use meridian_protocol::{DepartureReason, ForkCheck, RaftEnvelope, ReplicaState};
use raft::StateRole;
use raft::eraftpb::MessageType::{self, *};
use raft::eraftpb::{EntryType, Message as RaftMessage};

use super::{GATED_APPENDS, LogEnd, MemberState, RaftGroup, raft_id, storage, wire};

/// An append that leaves a gap waits this long for those that it may have overtaken.
const REORDERING: Duration = Duration::from_millis(25);
/// In appends. A replica that is catching up has far more waiting than it needs the data for yet.
const NEAR_THE_GATE: usize = 64;

impl RaftGroup {
    pub fn receive(&mut self, now: Instant, from: Peer, raft: RaftEnvelope) {
        let sender = self.members.iter().position(|member| member.peer == from);
        let Some(sender) = sender.filter(|sender| *sender != self.me) else { return };
        let message = wire::parse(&raft.body);
        let is_from_leader =
            message.as_ref().is_some_and(|it| matches!(it.msg_type, MsgHeartbeat | MsgAppend));
        if (is_from_leader && self.is_deaf(sender, raft.fitness))
            || !self.note_peer_boot(now, sender, &raft)
        {
            return;
        }
        let for_this_boot = raft.to_boot == Some(self.config.boot);
        if for_this_boot {
            self.members[sender].contemporary = Some(raft.boot);
            self.members[sender].disowns_me = raft.to_superseded;
            let known = &mut self.members[sender].fork_check;
            *known = raft.fork_check.max(*known);
        }
        let message = message.filter(|it| self.is_well_formed(sender, it));
        let Some(mut message) = message else { return };
        // The library commits what a candidate has committed, which may be on a lost branch.
        if !for_this_boot {
            message.commit_term = 0;
        }
        if matches!(message.msg_type, MsgHeartbeat | MsgAppend | MsgSnapshot)
            && message.term >= self.term()
            && self.timer.resigned != Some(message.term)
        {
            self.timer.hear_leader(now);
        }
        let empty = self.replica_state == ReplicaState::Empty;
        // It never campaigns, so a record that only it holds must not stop the others from winning.
        if matches!(message.msg_type, MsgRequestVote | MsgRequestPreVote) && self.stands_in() {
            let end = LogEnd::of(&message).max(self.node.log_end());
            (message.log_term, message.index) = (end.term, end.index);
        }
        // An empty replica answers no candidate, so the group's first leader has yet to hear of it.
        let is_founding = empty && raft.to_boot.is_none() && self.node.last_index() == 0;
        match message.msg_type {
            // The campaign may be older than this boot, which may have voted in it and forgotten.
            MsgRequestVote if self.replica_state != ReplicaState::Registered && !for_this_boot => {}
            MsgRequestVote | MsgRequestPreVote if empty && !self.stands_in() => {}
            MsgTimeoutNow if empty => {}
            // A group that is put back whole uses its terms again, so only the boot tells its own
            // records and acks from the lost branch's. The sender learns this one from a heartbeat.
            MsgAppend | MsgSnapshot | MsgAppendResponse if !for_this_boot && !is_founding => {}
            MsgTimeoutNow => self.invitation = Some((now, message)),
            MsgRequestPreVote => {
                // A group may have no leader for long, and a crash can lose a commit index.
                if for_this_boot && message.commit_term == self.term() {
                    self.node.commit(message.commit);
                }
                self.on_pre_vote(now, sender, message);
                self.drop_gated_if_electing();
            }
            MsgRequestVote => self.on_vote_request(now, sender, message),
            MsgRequestPreVoteResponse
                if !message.reject && self.timer.take_withdrawn(sender, message.term) => {}
            MsgRequestVoteResponse | MsgRequestPreVoteResponse if !message.reject => {
                if for_this_boot {
                    self.start_streaming(now, sender, &message);
                    self.count_vote(now, sender, message);
                }
            }
            MsgRequestVoteResponse if for_this_boot && self.is_leader() => {
                self.start_streaming(now, sender, &message);
                self.node.step(message);
            }
            MsgRequestPreVoteResponse => {
                self.members[sender].log_end = LogEnd::of(&message);
                // Only to learn of a later term. Shown every rejection, the library would give up
                // at a bare majority.
                if message.term > self.term() {
                    self.node.step(message);
                }
            }
            MsgAppendResponse
                if !message.reject && message.term == self.term() && self.is_leader() =>
            {
                self.count_ack(now, sender, Index(message.index));
            }
            MsgAppendResponse if message.term == self.term() && self.is_leader() => {
                self.on_rejection(now, sender, &message);
            }
            // They would put off the election for as long as they went on arriving.
            MsgHeartbeat | MsgAppend if self.timer.resigned == Some(message.term) => {}
            MsgHeartbeat => {
                // The leader's commit index may assume records that only an earlier boot held.
                if !for_this_boot || message.commit > self.node.last_index() {
                    message.commit = 0;
                }
                self.node.step(message);
            }
            MsgAppend if self.tape().is_backed_up() => {}
            MsgAppend if self.config.wide_area => self.hold_at_gate(now, message),
            _ => self.node.step(message),
        }
        self.explain_departure(DepartureReason::HigherTerm, Some(from));
    }

    /// Passes on, in order, the appends that `gate` admits.
    pub(super) fn admit(&mut self, now: Instant, gate: impl Fn(&[u8]) -> bool) {
        while let Some((append, arrived)) = self.gated.front() {
            let last = append.entries.iter().rfind(|entry| !entry.data.is_empty());
            // The library rejects one that leaves a gap, so that need not pass the gate.
            let must_wait = if append.index > self.node.last_index() {
                now - *arrived < REORDERING
            } else {
                last.is_some_and(|entry| !gate(&entry.data))
            };
            // An append from an earlier term skips the gate: the library only rejects it.
            if append.term >= self.term() && must_wait {
                return;
            }
            let (append, _) = self.gated.pop_front().expect("there is a front");
            let sender = self.members[append.from as usize - 1].peer;
            self.node.step_gated(self.without_committed(append));
            self.explain_departure(DepartureReason::HigherTerm, Some(sender));
        }
    }

    /// A late one of the records that wait at the gate. It may never commit.
    pub fn gated_record(&self) -> Option<&[u8]> {
        let mut entries =
            self.gated.iter().take(NEAR_THE_GATE).flat_map(|(it, _)| it.entries.iter());
        entries.rfind(|entry| !entry.data.is_empty()).map(|entry| &entry.data[..])
    }

    /// The library would drop the whole of an append that starts among committed records, and the
    /// rest would take a round trip to come again.
    fn without_committed(&self, mut append: RaftMessage) -> RaftMessage {
        let known = self.node.committed().saturating_sub(append.index) as usize;
        if (1..append.entries.len()).contains(&known) {
            let last = &append.entries[known - 1];
            (append.index, append.log_term) = (last.index, last.term);
            append.entries = append.entries.as_slice()[known..].into();
        }
        append
    }

    fn hold_at_gate(&mut self, now: Instant, append: RaftMessage) {
        // A deposed leader's data may never come, and must not block its successor's.
        self.gated.retain(|(waiting, _)| waiting.term >= append.term);
        let goes_first = |it: &RaftMessage| it.term > append.term || it.index <= append.index;
        let place = self.gated.partition_point(|(waiting, _)| goes_first(waiting));
        self.gated.insert(place, (append, now));
        self.gated.truncate(GATED_APPENDS);
    }

    /// Records the sender's state, and forgets its earlier boot if it has restarted. Returns
    /// whether to accept the message: a superseded process is heard only while its successor is
    /// silent.
    fn note_peer_boot(&mut self, now: Instant, sender: usize, raft: &RaftEnvelope) -> bool {
        let claim = raft.disk.as_ref();
        let replica_state =
            self.weigh(sender, Some(raft.boot), raft.replica_state, raft.incarnation, claim);
        let member = &mut self.members[sender];
        let is_rival = member.boot.is_some_and(|known| known != raft.boot);
        let is_heard = now - member.heard_at <= FAILURE_TIMEOUT;
        if replica_state == ReplicaState::Superseded && is_rival && is_heard {
            return false;
        }
        (member.replica_state, member.fitness) = (replica_state, raft.fitness);
        (member.heard_at, member.awaits_registration) = (now, claim.is_some());
        member.sign_lasts = 0;
        member.has_new_disk =
            replica_state != ReplicaState::Empty && claim.is_some_and(|it| it.id != it.last_id);
        member.sponsors_me = raft.to_sponsored && replica_state == ReplicaState::Registered;
        // A late message from a lost branch of the log was sent to another boot.
        if raft.to_boot == Some(self.config.boot) {
            member.reinstated_through = member.reinstated_through.max(raft.incarnation);
        }
        let known = member.boot.replace(raft.boot);
        if is_rival {
            (member.grants, member.log_end) = (Vec::new(), LogEnd::default());
            member.fork_check = ForkCheck::Unchecked;
            self.node.drop_messages_to(sender);
            self.gated.retain(|(append, _)| append.from != raft_id(sender));
        }
        if known != Some(raft.boot) {
            self.forget_progress(now, sender);
        }
        true
    }

    fn count_vote(&mut self, now: Instant, voter: usize, grant: RaftMessage) {
        // A vote waits for the voter's disk, however long that takes. So it counts even if this
        // replica has meanwhile asked for pre-votes again.
        let wanted = match (grant.msg_type, self.node.role()) {
            (MsgRequestVoteResponse, _) if self.node.awaits_votes() => {
                (MsgRequestVoteResponse, self.term())
            }
            (MsgRequestPreVoteResponse, StateRole::PreCandidate) => {
                (MsgRequestPreVoteResponse, self.term() + 1)
            }
            _ => return,
        };
        if grant.term != wanted.1 {
            return;
        }
        let MemberState { grants, replica_state, .. } = &mut self.members[voter];
        grants.retain(|(earlier, _)| earlier.msg_type != grant.msg_type);
        grants.push((grant, *replica_state));
        let state = |at: usize| match self.members[at].grant(wanted) {
            _ if at == self.me => self.replica_state(),
            grant => grant.map_or(ReplicaState::Empty, |(_, replica_state)| *replica_state),
        };
        let weight = |at: usize| match self.members[voter].sponsors_me {
            true => self.counted_beside_sponsor(at, state(at)),
            false => self.counted_as(at, state(at)),
        };
        if self.voter_set.is_quorum(weight) && !self.defer_to_fitter_voter(now, wanted) {
            self.win(now, wanted.0);
        }
    }

    /// Moves from a won pre-vote to the vote, or from a won vote to leading.
    fn win(&mut self, now: Instant, won: MessageType) {
        let grants = Vec::from_iter(self.members.iter_mut().map(|it| mem::take(&mut it.grants)));
        if won == MsgRequestPreVoteResponse {
            return self.campaign(now);
        }
        self.node.become_leader();
        self.refresh_leader_state(now);
        for (voter, grants) in grants.iter().enumerate() {
            grants.iter().for_each(|(grant, _)| self.start_streaming(now, voter, grant));
        }
    }

    /// Rejects messages that no correct member sends, some of which would make the library panic.
    fn is_well_formed(&self, sender: usize, message: &RaftMessage) -> bool {
        let addressed = (message.from, message.to) == (raft_id(sender), raft_id(self.me));
        let plausible = [message.term, message.index].iter().all(|number| *number < u64::MAX / 2);
        // The library gives term 0 to a record that it lacks, and so would find a match.
        let is_beyond = message.index > self.node.last_index();
        let shaped = match message.msg_type {
            MsgAppend if is_beyond && message.log_term == 0 => false,
            MsgAppend => (1..).zip(message.entries.iter()).all(|(offset, entry)| {
                entry.index.checked_sub(offset) == Some(message.index)
                    && (1..=message.term).contains(&entry.term)
                    && entry.entry_type == EntryType::EntryNormal
            }),
            MsgSnapshot => storage::SnapshotContents::of(message.get_snapshot()).is_ok(),
            MsgAppendResponse
            | MsgHeartbeat
            | MsgHeartbeatResponse
            | MsgRequestVote
            | MsgRequestVoteResponse
            | MsgRequestPreVote
            | MsgRequestPreVoteResponse
            | MsgTimeoutNow => true,
            _ => false,
        };
        addressed && plausible && shaped && message.term > 0
    }
}
