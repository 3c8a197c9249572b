//! Checks that what a store holds came from its region's log.
//!
//! A store may outlive the log that it applied: an archive on S3, or a copy in PostgreSQL, is not
//! put back with the disks. So **a store answers, donates and counts as a safe copy only while some
//! replica of its stripe vouches for its mark.** It asks after a start, and again when a replica
//! starts. A store that differs stays as it is, since it may be the last copy of what the log lost.

use std::collections::BTreeSet;

use meridian_model::Peer;
use meridian_protocol::records::Watermark;
use meridian_protocol::status::LogCheck;
use meridian_protocol::{Agreement, Effect, Message, SendTo};
use meridian_replication::Dissenters;

pub(super) struct Confirmation {
    /// The stripe's replicas in this region.
    replicas: Vec<Peer>,
    /// The store's mark when it was opened or seeded. It has only followed the feed since.
    start: Watermark,
    vouching: BTreeSet<Peer>,
    /// Those whose log differs, or ends before the mark.
    disputing: BTreeSet<Peer>,
    dissenters: Dissenters,
}

impl Confirmation {
    pub(super) fn new(replicas: Vec<Peer>, start: Watermark) -> Self {
        let (vouching, disputing, dissenters) = Default::default();
        Self { replicas, start, vouching, disputing, dissenters }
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

    /// `None` while no replica has said either.
    pub(super) fn is_disputed(&self, applied: Watermark) -> Option<bool> {
        match self.log_check(applied) {
            LogCheck::Confirmed => Some(false),
            _ => (!self.disputing.is_empty()).then_some(true),
        }
    }

    /// Call it every heartbeat.
    pub(super) fn ask(&self, mark: Watermark, effects: &mut Vec<Effect>) {
        for replica in self.replicas.iter().filter(|it| !self.vouching.contains(it)) {
            effects.send(*replica, Message::LogMark { mark, wants_answer: true });
        }
    }

    pub(super) fn on_ask_mark(&mut self, from: Peer, mark: Watermark, effects: &mut Vec<Effect>) {
        if self.replicas.contains(&from) {
            self.vouching.remove(&from);
            effects.send(from, Message::LogMark { mark, wants_answer: true });
        }
    }

    pub(super) fn on_checked(&mut self, from: Peer, mark: Watermark, agreement: Agreement) {
        // An answer about any other mark is for contents that the store no longer has.
        let is_current = mark == self.start || mark.fold > self.start.fold;
        if is_current && self.replicas.contains(&from) {
            self.dissenters.note(from, agreement);
            self.disputing.remove(&from);
            match agreement {
                Agreement::Same => self.vouching.insert(from),
                Agreement::Different | Agreement::Ahead => self.disputing.insert(from),
                Agreement::Trimmed => false,
            };
        }
    }

    /// The feed did not continue what the store has.
    pub(super) fn doubt(&mut self) {
        self.vouching.clear();
    }
}
