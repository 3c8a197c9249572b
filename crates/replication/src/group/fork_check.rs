//! Checks that a group's log is still the one that the other regions have been copying.
//!
//! A group whose disks are all old copies looks like one that has lost power. If its region is cut
//! off it must take writes, and so it forks its log. That cannot be prevented, but it can be
//! contained: **after a start, a replica takes no part in the global log until its tape has been
//! compared with the other regions' copies.** Its role enforces that, by [`RaftGroup::is_checked`].
//!
//! A message from a checked member also counts, since the group has then not restarted all at once.
//! So a single restart waits only for its leader.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{Index, Instant, Peer};
use meridian_protocol::planted::Bug;
use meridian_protocol::{Effect, ForkCheck, Message, ReplicaState, SendTo, TailDigest, TapeOffer};

use super::RaftGroup;

/// Once enough holders have answered, the rest are given this long. They may be down for good.
const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct ForkComparison {
    /// The holders whose copy does not contradict this tape, and whether each is known to match.
    answers: BTreeMap<Peer, bool>,
    enough_since: Option<Instant>,
    awaits_sequencer: bool,
}

impl RaftGroup {
    pub fn is_checked(&self) -> bool {
        self.fork_check == ForkCheck::Checked || Bug::SkipComparison.is_planted()
    }

    /// Asks the holders in other regions for their tail digests, and decides if `may_conclude`.
    /// Call it every heartbeat.
    pub fn compare_tails(
        &mut self,
        now: Instant,
        holders: impl Iterator<Item = Peer>,
        may_conclude: bool,
        effects: &mut Vec<Effect>,
    ) {
        if self.fork_check != ForkCheck::Unchecked {
            return;
        }
        let (tape, is_outrun, is_copy) =
            (self.tape().id(), self.is_outrun(), self.is_on_copied_disk());
        let ForkComparison { answers, enough_since, .. } = &mut self.comparison;
        let (mut all_match, mut all_answered) = (true, true);
        for holder in holders.filter(|holder| answers.get(holder) != Some(&true)) {
            effects.send(holder, Message::RequestTailDigest(tape, self.config.boot));
            all_match = false;
            all_answered &= answers.contains_key(&holder);
        }
        // A majority of one region's worth is enough. But a restored disk may lack exactly what the
        // silent holders have, so it waits for all.
        if answers.len() > self.members.len() / 2 && (all_answered || !is_copy) {
            enough_since.get_or_insert(now);
        }
        let has_waited = enough_since.is_some_and(|since| now - since >= TIMEOUT);
        if may_conclude && !is_outrun && (all_match || has_waited) {
            self.fork_check = ForkCheck::Checked;
        }
    }

    pub fn on_tail_digest(&mut self, from: Peer, theirs: TailDigest) {
        let is_wanted = (theirs.tape, theirs.boot) == (self.tape().id(), self.config.boot);
        if !is_wanted || self.fork_check != ForkCheck::Unchecked {
            return;
        }
        self.copied = self.copied.max(theirs.head);
        let mine = self.tape().fingerprint(theirs.head);
        match mine.zip(theirs.fingerprint).map(|(mine, theirs)| mine == theirs) {
            Some(false) if theirs.head <= self.committed => self.fork_check = ForkCheck::Forked,
            // Raft may yet replace those records with the right ones.
            Some(false) => self.comparison.enough_since = None,
            is_same => drop(self.comparison.answers.insert(from, is_same.is_some())),
        }
    }

    /// For a stripe's group. Blocks name batches only by number, so a sealed block would adopt a
    /// fork's batches. A group that may have only old disks must first learn how far the blocks go.
    pub fn await_sequencer(&mut self) {
        self.comparison.awaits_sequencer = true;
    }

    /// Notes how far another region has copied the tape, or the sequencer's leader has sealed it.
    pub fn on_offers(&mut self, from: Peer, offers: &[TapeOffer]) {
        if let Some(copy) = offers.iter().find(|offer| offer.tape == self.tape().id()) {
            self.copied = self.copied.max(copy.head);
            self.comparison.awaits_sequencer &= from.region() != self.config.me.region();
        }
    }

    /// The furthest that has been offered or sealed.
    pub fn copied(&self) -> Index {
        self.copied
    }

    /// Whether this replica lacks records that are known to be committed.
    pub(super) fn is_outrun(&self) -> bool {
        self.node.last_index() < self.copied.0 && !Bug::IgnoreCopies.is_planted()
    }

    /// A replica that lacks committed records can win an election only if all its group's disks are
    /// old. It would then fork the log, so the group is better off with no leader.
    pub(super) fn may_lead(&self) -> bool {
        let is_suspect = match self.fork_check {
            ForkCheck::Checked => false,
            ForkCheck::Unchecked => {
                self.comparison.awaits_sequencer && self.replica_state == ReplicaState::Unregistered
            }
            ForkCheck::Forked => !Bug::SkipComparison.is_planted(),
        };
        !is_suspect && !self.is_outrun() && self.replica_state() != ReplicaState::Superseded
    }
}
