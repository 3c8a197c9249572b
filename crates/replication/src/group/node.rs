//! The only code that can reach inside `raft-rs`.
//!
//! The library counts a bare majority, trusts every disk, and draws its own random timeouts. The
//! group needs other rules, for which there are no hooks. Each method here that goes past the
//! [`RawNode`] interface says why. Recheck them all when the library is upgraded.

use protobuf::Message as _;
use raft::eraftpb::{Message as RaftMessage, MessageType};
use raft::{
    CAMPAIGN_ELECTION, GetEntriesContext, INVALID_ID, Progress, RawNode, Ready, StateRole, Storage,
};

use super::election::LogEnd;
use super::storage::RaftStorage;

/// The library's id for a member. It reserves 0 for "nobody".
pub(super) fn raft_id(member: usize) -> u64 {
    member as u64 + 1
}

/// With whether it has been a candidate since it was last a follower, as of its last tick.
pub(super) struct RaftNode(RawNode<RaftStorage>, bool);

/// The library's ordinary interface.
impl RaftNode {
    pub(super) fn new(config: &raft::Config, storage: RaftStorage) -> Self {
        let quiet = slog::Logger::root(slog::Discard, slog::o!());
        Self(RawNode::new(config, storage, &quiet).expect("the configuration is fixed"), false)
    }

    pub(super) fn store(&self) -> &RaftStorage {
        self.0.store()
    }

    pub(super) fn mut_store(&mut self) -> &mut RaftStorage {
        self.0.mut_store()
    }

    /// Errors are dropped: the library refuses only useless messages, such as stale responses.
    pub(super) fn step(&mut self, message: RaftMessage) {
        let _ = self.0.step(message);
    }

    pub(super) fn campaign(&mut self) {
        let _ = self.0.campaign();
    }

    /// A leader sends a heartbeat at once.
    pub(super) fn ping(&mut self) {
        self.0.ping();
    }

    pub(super) fn propose(&mut self, context: Vec<u8>, data: Vec<u8>) -> raft::Result<()> {
        self.0.propose(context, data)
    }

    pub(super) fn has_ready(&self) -> bool {
        self.0.has_ready()
    }

    pub(super) fn ready(&mut self) -> Ready {
        self.0.ready()
    }

    pub(super) fn on_persist_ready(&mut self, number: u64) {
        self.0.on_persist_ready(number);
    }
}

/// Reads. `Ready` and `Status` show only some of these, and the group needs them between steps.
impl RaftNode {
    pub(super) fn term(&self) -> u64 {
        self.0.raft.term
    }

    pub(super) fn role(&self) -> StateRole {
        self.0.raft.state
    }

    pub(super) fn leader(&self) -> Option<usize> {
        (self.0.raft.leader_id as usize).checked_sub(1)
    }

    pub(super) fn voted_for(&self) -> Option<usize> {
        (self.0.raft.vote as usize).checked_sub(1)
    }

    /// Ticks since the election timer was last reset.
    pub(super) fn election_elapsed(&self) -> usize {
        self.0.raft.election_elapsed
    }

    pub(super) fn last_index(&self) -> u64 {
        self.0.raft.raft_log.last_index()
    }

    pub(super) fn log_end(&self) -> LogEnd {
        LogEnd { term: self.0.raft.raft_log.last_term(), index: self.last_index() }
    }

    pub(super) fn committed(&self) -> u64 {
        self.0.raft.raft_log.committed
    }

    pub(super) fn persisted(&self) -> u64 {
        self.0.raft.raft_log.persisted
    }

    /// The last record that a log which ends at `end` can have in common with this replica's.
    pub(super) fn last_shared_with(&self, end: LogEnd) -> u64 {
        self.0.raft.raft_log.find_conflict_by_term(end.index.min(self.last_index()), end.term).0
    }

    /// `step` does not say how it answered, so this looks at the last outgoing message.
    pub(super) fn just_granted_pre_vote(&self) -> bool {
        let last = self.0.raft.msgs.last();
        last.is_some_and(|it| it.msg_type == MessageType::MsgRequestPreVoteResponse && !it.reject)
    }

    /// Whether a leader's last tick did that.
    pub(super) fn just_sent_heartbeats(&self) -> bool {
        self.0.raft.heartbeat_elapsed() == 0
    }

    /// Whether the next tick runs CheckQuorum, which deposes a leader that hears no majority.
    pub(super) fn is_quorum_check_due(&self) -> bool {
        self.role() == StateRole::Leader
            && self.election_elapsed() + 1 >= self.0.raft.election_timeout()
    }

    /// Whether a member has been heard from since the last CheckQuorum.
    pub(super) fn is_active(&self, member: usize) -> bool {
        self.0.raft.prs().get(raft_id(member)).is_some_and(|it| it.recent_active)
    }
}

/// Overrides of the library's elections.
impl RaftNode {
    /// The library would draw its own timeout, from a source that the simulator cannot seed.
    pub(super) fn tick(&mut self, election_timeout: usize) {
        self.1 = self.awaits_votes();
        self.0.raft.set_randomized_election_timeout(election_timeout);
        self.0.tick();
    }

    /// The library counts only ticks, and the group may know sooner that its leader is silent.
    pub(super) fn end_leader_lease(&mut self) {
        self.0.raft.election_elapsed = self.election_elapsed().max(self.0.raft.election_timeout());
    }

    /// For an append that has waited at the gate. The library would take it for a sign of life, and
    /// a fallen leader's would put off the election for as long as their data trickled in.
    pub(super) fn step_gated(&mut self, append: RaftMessage) {
        let (elapsed, followed) = (self.election_elapsed(), (self.term(), self.leader()));
        self.step(append);
        if followed == (self.term(), self.leader()) {
            self.0.raft.election_elapsed = elapsed;
        }
    }

    /// Whether votes could elect it in this term. A candidate that times out asks for pre-votes for
    /// the next, and the library forgets its campaign. But its term, vote and log are as they were.
    pub(super) fn awaits_votes(&self) -> bool {
        self.role() == StateRole::Candidate || (self.role() == StateRole::PreCandidate && self.1)
    }

    /// `RawNode::campaign` always starts with a pre-vote, and then takes the very next term.
    pub(super) fn request_votes(&mut self, skipped_terms: u64) {
        self.0.raft.term += skipped_terms;
        self.0.raft.campaign(CAMPAIGN_ELECTION);
    }

    /// Shown the votes, the library would declare a win at a bare majority, so the group counts
    /// them.
    ///
    /// There is no way to turn off its appends, so it is told that every member awaits a snapshot.
    /// It is shown no ack or rejection that would end that wait.
    pub(super) fn become_leader(&mut self) {
        self.0.raft.become_leader();
        let me = self.0.raft.id;
        let others = self.0.raft.mut_prs().iter_mut().filter(|(id, _)| **id != me);
        others.for_each(|(_, progress)| progress.become_snapshot(u64::MAX));
    }

    /// The interface has no way to stop leading or campaigning without naming a successor.
    pub(super) fn become_follower(&mut self) {
        self.0.raft.become_follower(self.term(), INVALID_ID);
    }

    /// Moves to the next term, unless it is past this one already.
    pub(super) fn leave_term(&mut self, term: u64) {
        if self.term() <= term {
            self.0.raft.become_follower(term + 1, INVALID_ID);
        }
    }

    /// Asks `to` to campaign once it has the record at `index`. `transfer_leader` would first wait
    /// a round trip to hear that, with proposals blocked, and only a leader may call it.
    pub(super) fn send_timeout_now(&mut self, to: usize, index: u64) {
        let msg_type = MessageType::MsgTimeoutNow;
        self.send(to, RaftMessage { msg_type, index, ..Default::default() });
    }

    /// Lets the next CheckQuorum pass. It wants a bare majority, and four of nine can be a quorum.
    pub(super) fn mark_all_active(&mut self) {
        self.0.raft.mut_prs().iter_mut().for_each(|(_, progress)| progress.recent_active = true);
    }
}

/// Overrides of the library's replication.
impl RaftNode {
    /// Also marks all that is committed as applied, since roles read the tape for themselves.
    /// `advance_apply` would panic on a snapshot that is not yet synced.
    pub(super) fn advance(&mut self, ready: Ready) {
        self.0.advance_append_async(ready);
        self.0.raft.raft_log.applied = self.committed();
    }

    /// Commits through `index` if that record is of the current term, and returns whether the commit
    /// index moved. The library commits only by its own count of acks, or when the leader says so.
    pub(super) fn commit(&mut self, index: u64) -> bool {
        let term = self.term();
        self.0.raft.raft_log.maybe_commit(index, term)
    }

    /// How far heartbeats may tell a member to commit. A true quorum must hold `index`, since the
    /// library would commit it at a bare majority.
    pub(super) fn set_matched(&mut self, member: usize, index: u64) {
        self.progress(member).matched = index;
    }

    /// For a message that the library is not shown.
    pub(super) fn mark_active(&mut self, member: usize) {
        self.progress(member).recent_active = true;
    }

    /// Sends the record after `after`, and those after it while they fit. Returns how many that is,
    /// and their size.
    pub(super) fn send_append(&mut self, to: usize, after: u64, max_bytes: u64) -> (u64, usize) {
        let log = &self.0.raft.raft_log;
        let entries = log.entries(after + 1, max_bytes, GetEntriesContext::empty(true));
        let entries = entries.expect("only records that are held are sent");
        let size = entries.iter().map(|it| it.compute_size() as usize).sum();
        let records = entries.len() as u64;
        self.send(to, RaftMessage { entries: entries.into(), ..self.empty_append(after) });
        (records, size)
    }

    pub(super) fn send_empty_append(&mut self, to: usize, after: u64) {
        self.send(to, self.empty_append(after));
    }

    fn empty_append(&self, index: u64) -> RaftMessage {
        let log_term = self.0.raft.raft_log.term(index).expect("it is not before the base");
        let (msg_type, commit) = (MessageType::MsgAppend, self.committed());
        RaftMessage { msg_type, index, log_term, commit, ..Default::default() }
    }

    /// Returns its size.
    pub(super) fn send_snapshot(&mut self, to: usize) -> usize {
        let snapshot = self.store().snapshot(0, raft_id(to)).expect("a tape always has one");
        let (msg_type, size) = (MessageType::MsgSnapshot, snapshot.data.len());
        self.send(
            to,
            RaftMessage { msg_type, snapshot: Some(snapshot).into(), ..Default::default() },
        );
        size
    }

    /// Through the library's queue, so that the message waits for the disk if it must.
    fn send(&mut self, to: usize, message: RaftMessage) {
        let (from, to, term) = (self.0.raft.id, raft_id(to), self.term());
        self.0.raft.msgs.push(RaftMessage { from, to, term, ..message });
    }

    /// The library knows nothing of boots, and would send the new one what was meant for the old.
    pub(super) fn drop_messages_to(&mut self, member: usize) {
        self.0.raft.msgs.retain(|message| message.to != raft_id(member));
    }

    fn progress(&mut self, member: usize) -> &mut Progress {
        self.0.raft.mut_prs().get_mut(raft_id(member)).expect("the members never change")
    }
}
