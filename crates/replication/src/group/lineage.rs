//! Whether a group's log is the one that the other regions have been copying.
//!
//! A group whose disks are all old copies looks like one that has lost power. If it is cut off it
//! must take writes, and so it forks its log. That cannot be prevented, but it can be kept at home:
//! **a replica that has started takes no part in the global log until its tape has been compared
//! with the copies abroad.** Its role sees to that, by [`Group::is_checked`].
//!
//! The word of a checked neighbour will do, since the group has then not started all at once. So a
//! single restart waits for nothing but its leader.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{Index, Instant, Peer};
use meridian_protocol::planted::Bug;
use meridian_protocol::{Effect, Likeness, Lineage, Message, Offer, SendTo, Standing};

use super::Group;

/// Once enough holders have answered, the rest are given this long. They may be down for good.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Comparison {
    /// The holders that have nothing against this tape, and whether each is known to match it.
    answers: BTreeMap<Peer, bool>,
    enough_since: Option<Instant>,
    awaits_sequencer: bool,
}

impl Group {
    pub fn is_checked(&self) -> bool {
        self.lineage == Lineage::Checked || Bug::SkipComparison.is_planted()
    }

    /// Asks the holders in other regions what they have, and weighs their answers if `may_conclude`.
    /// Call it every heartbeat.
    pub fn compare(
        &mut self,
        now: Instant,
        holders: impl Iterator<Item = Peer>,
        may_conclude: bool,
        effects: &mut Vec<Effect>,
    ) {
        if self.lineage != Lineage::Unchecked {
            return;
        }
        let (tape, is_outrun, is_copy) = (self.tape().id(), self.is_outrun(), self.is_on_a_copy());
        let Comparison { answers, enough_since, .. } = &mut self.comparison;
        let (mut all_match, mut all_answered) = (true, true);
        for holder in holders.filter(|holder| answers.get(holder) != Some(&true)) {
            effects.send(holder, Message::Compare(tape, self.boot));
            all_match = false;
            all_answered &= answers.contains_key(&holder);
        }
        // As many as one other region needs to go on with. But a disk that is known to be a copy
        // may lack just what the silent ones have.
        if answers.len() > self.members.len() / 2 && (all_answered || !is_copy) {
            enough_since.get_or_insert(now);
        }
        let has_waited = enough_since.is_some_and(|since| now - since >= PATIENCE);
        if may_conclude && !is_outrun && (all_match || has_waited) {
            self.lineage = Lineage::Checked;
        }
    }

    pub fn on_likeness(&mut self, from: Peer, theirs: Likeness) {
        let is_wanted = (theirs.tape, theirs.boot) == (self.tape().id(), self.boot);
        if !is_wanted || self.lineage != Lineage::Unchecked {
            return;
        }
        self.copied = self.copied.max(theirs.head);
        let mine = self.tape().fingerprint(theirs.head);
        match mine.zip(theirs.fingerprint).map(|(mine, theirs)| mine == theirs) {
            Some(false) if theirs.head <= self.committed => self.lineage = Lineage::Forked,
            // Raft may yet replace those records with the right ones.
            Some(false) => self.comparison.enough_since = None,
            is_same => drop(self.comparison.answers.insert(from, is_same.is_some())),
        }
    }

    /// For a stripe's group. A block that is already sealed would vouch for whatever a fork put
    /// under its numbers, so a group that may be all old disks first hears how far those go.
    pub fn await_sequencer(&mut self) {
        self.comparison.awaits_sequencer = true;
    }

    /// Takes in what another region has copied, or what the sequencer's leader has sealed.
    pub fn on_offers(&mut self, from: Peer, offers: &[Offer]) {
        if let Some(copy) = offers.iter().find(|offer| offer.tape == self.tape().id()) {
            self.copied = self.copied.max(copy.head);
            self.comparison.awaits_sequencer &= from.region() != self.config.me.region();
        }
    }

    /// The furthest that has been offered or sealed.
    pub fn copied(&self) -> Index {
        self.copied
    }

    /// Whether it lacks records that are known to be committed.
    pub(super) fn is_outrun(&self) -> bool {
        self.node.raft.raft_log.last_index() < self.copied.0 && !Bug::IgnoreCopies.is_planted()
    }

    /// One that is outrun can win an election only if all its group's disks are old copies. It would
    /// then fork the log, so the group had better stay without a leader.
    pub(super) fn may_lead(&self) -> bool {
        let is_doubtful = match self.lineage {
            Lineage::Checked => false,
            Lineage::Unchecked => {
                self.comparison.awaits_sequencer && self.standing == Standing::Unvouched
            }
            Lineage::Forked => !Bug::SkipComparison.is_planted(),
        };
        !is_doubtful && !self.is_outrun() && self.standing() != Standing::Superseded
    }
}
