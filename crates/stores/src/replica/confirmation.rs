//! Checks that what a store holds came from its region's log.
//!
//! A store may outlive the log that it applied: an archive on S3, or a copy in PostgreSQL, is not
//! put back with the disks. So **a store answers, donates and counts as a safe copy only while some
//! replica of its stripe vouches for its mark.** It asks after a start, and again when a replica
//! starts or has been silent. A store that differs stays as it is, since it may be the last copy
//! of what the log lost.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use meridian_model::{Instant, Peer};
use meridian_protocol::records::Watermark;
use meridian_protocol::status::LogCheck;
use meridian_protocol::timing::{FAILURE_TIMEOUT, VOUCH_TIMEOUT};
use meridian_protocol::{Agreement, Effect, Message, SendTo};
use meridian_replication::Dissenters;

/// It asks about at most a few marks in a heartbeat, so this covers any round trip.
const MARKS_KEPT: usize = 1024;

pub(super) struct Confirmation {
    /// The stripe's replicas in this region.
    replicas: Vec<Peer>,
    /// The latest marks that it has asked about since the store was opened or seeded, oldest first.
    /// An answer about any other is for contents that the store no longer has.
    asked: VecDeque<Watermark>,
    /// With when each was last heard.
    vouching: BTreeMap<Peer, Instant>,
    /// Those whose log differs, or ends before the mark.
    disputing: BTreeSet<Peer>,
    /// Those that have trimmed past the mark, and whose history has it.
    outrunning: BTreeSet<Peer>,
    dissenters: Dissenters,
}

impl Confirmation {
    pub(super) fn new(replicas: Vec<Peer>, start: Watermark) -> Self {
        let (vouching, disputing, outrunning, dissenters) = Default::default();
        Self { replicas, asked: [start].into(), vouching, disputing, outrunning, dissenters }
    }

    /// The store's contents have been replaced.
    pub(super) fn restart(&mut self, start: Watermark) {
        *self = Self::new(std::mem::take(&mut self.replicas), start);
    }

    pub(super) fn log_check(&self, applied: Watermark) -> LogCheck {
        if self.dissenters.outvote(self.replicas.len()) {
            LogCheck::Diverged
        } else if self.vouching.is_empty() && applied != Watermark::default() {
            LogCheck::Unconfirmed
        } else {
            LogCheck::Confirmed
        }
    }

    /// Whether the store is known to hold nothing that the log has lost, and so may be re-seeded.
    pub(super) fn may_replace(&self, applied: Watermark) -> bool {
        let agreeing = self.vouching.keys().chain(&self.outrunning).collect::<BTreeSet<_>>();
        applied == Watermark::default() || agreeing.len() > self.disputing.len()
    }

    /// `None` while no replica has said either.
    pub(super) fn is_disputed(&self, applied: Watermark) -> Option<bool> {
        match self.log_check(applied) {
            LogCheck::Confirmed => Some(false),
            _ => (!self.disputing.is_empty()).then_some(true),
        }
    }

    pub(super) fn heard(&mut self, now: Instant, from: Peer) {
        self.vouching.entry(from).and_modify(|heard| *heard = now);
    }

    /// Call it every heartbeat.
    pub(super) fn ask(&mut self, now: Instant, mark: Watermark, effects: &mut Vec<Effect>) {
        self.vouching.retain(|_, heard| now - *heard < VOUCH_TIMEOUT);
        self.remember(mark);
        for replica in self.replicas.iter().filter(|it| !self.vouching.contains_key(it)) {
            effects.send(*replica, Message::LogMark { mark, wants_answer: true });
        }
    }

    pub(super) fn on_ask_mark(
        &mut self,
        now: Instant,
        from: Peer,
        mark: Watermark,
        effects: &mut Vec<Effect>,
    ) {
        if self.replicas.contains(&from) {
            // One that is silent may have started too, out of this store's reach.
            self.vouching.retain(|peer, heard| *peer != from && now - *heard <= FAILURE_TIMEOUT);
            self.remember(mark);
            effects.send(from, Message::LogMark { mark, wants_answer: true });
        }
    }

    fn remember(&mut self, mark: Watermark) {
        if self.asked.back() != Some(&mark) {
            if self.asked.len() == MARKS_KEPT {
                self.asked.pop_front();
            }
            self.asked.push_back(mark);
        }
    }

    pub(super) fn on_checked(
        &mut self,
        now: Instant,
        from: Peer,
        mark: Watermark,
        agreement: Agreement,
    ) {
        // Only a replica that is not vouching is asked again. That also clears the store's name with
        // one that has just been sent a question from before the store was emptied.
        if matches!(agreement, Agreement::Different | Agreement::Ahead) {
            self.vouching.remove(&from);
        }
        if self.replicas.contains(&from) && self.asked.iter().rev().any(|it| *it == mark) {
            self.dissenters.note(from, agreement);
            self.disputing.remove(&from);
            self.outrunning.remove(&from);
            match agreement {
                Agreement::Same => self.vouching.insert(from, now).is_none(),
                Agreement::Different | Agreement::Ahead => self.disputing.insert(from),
                Agreement::Trimmed => self.outrunning.insert(from),
            };
        }
    }

    /// The feed did not continue what the store has.
    pub(super) fn doubt(&mut self) {
        self.vouching.clear();
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::{FoldNumber, Lane, Region, Stripe};

    use super::*;

    /// It answers a question from before the store was emptied, and is overtaken by a newer answer.
    #[test]
    fn a_late_dispute_is_asked_about_again() {
        let replica = Peer::Stripe { region: Region(0), stripe: Stripe(0), lane: Lane(0) };
        let mark = |fold| Watermark { fold: FoldNumber(fold), ..Watermark::default() };
        for late in [Agreement::Ahead, Agreement::Different] {
            let (now, mut asked) = (Instant::ZERO, Vec::new());
            let mut confirmation = Confirmation::new(vec![replica], mark(0));
            confirmation.on_checked(now, replica, mark(0), Agreement::Same);
            confirmation.on_checked(now, replica, mark(20), late);
            confirmation.ask(now, mark(1), &mut asked);
            assert_eq!(asked.len(), 1, "the dispute stands for ever");
            confirmation.on_checked(now, replica, mark(1), Agreement::Trimmed);
            assert!(confirmation.may_replace(mark(1)));
        }
    }

    #[test]
    fn a_late_answer_about_a_fork_stops_no_emptied_store() {
        let replica = Peer::Stripe { region: Region(0), stripe: Stripe(0), lane: Lane(0) };
        let mark = |fold| Watermark { fold: FoldNumber(fold), ..Watermark::default() };
        let mut confirmation = Confirmation::new(vec![replica], mark(0));
        confirmation.on_checked(Instant::ZERO, replica, mark(20), Agreement::Different);
        confirmation.ask(Instant::ZERO, mark(1), &mut Vec::new());
        confirmation.on_checked(Instant::ZERO, replica, mark(1), Agreement::Trimmed);
        assert!(confirmation.log_check(mark(1)) != LogCheck::Diverged, "the store has stopped");
        assert!(confirmation.may_replace(mark(1)));
    }

    /// The node was restarted from a disk of another branch while its last question was on its way.
    #[test]
    fn a_late_answer_vouches_for_no_other_contents() {
        let replica = Peer::Stripe { region: Region(0), stripe: Stripe(0), lane: Lane(0) };
        let mark = |fold| Watermark { fold: FoldNumber(fold), ..Watermark::default() };
        let mut confirmation = Confirmation::new(vec![replica], mark(10));
        confirmation.on_checked(Instant::ZERO, replica, mark(20), Agreement::Same);
        assert_eq!(confirmation.log_check(mark(10)), LogCheck::Unconfirmed);
    }
}
