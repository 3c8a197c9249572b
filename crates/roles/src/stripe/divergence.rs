//! A stripe replica's part in noticing a fork: its region's hubs confirm its commit batches, and it
//! confirms its stores' marks.
//!
//! Its disk may be newer than the hubs', and then holds folds that the log will replace. So
//! **after a start it passes on to stores only what it has seen a hub agree with.** If most of the
//! hubs differ from it, or the log names other batches than its own group has, it stops. Nor does
//! it drop what it holds to follow a replica that is on another branch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::{FoldNumber, Instant, LogId, Peer, Position};
use meridian_protocol::disk::TapeId;
use meridian_protocol::records::{FoldSpan, Watermark};
use meridian_protocol::status::LogCheck;
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{Agreement, Effect, Message, SendTo, TapeMessage, TapeOffer};
use meridian_replication::{CommittedTape, Dissenters, Mirror};

use super::StripeReplica;
use crate::hubs_of;

/// How long another replica's word is good for a rebase. It is asked again at each heartbeat.
const AGREEMENT_LIFE: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct LogComparison {
    /// That of its disk when it started.
    pub(super) log: Option<LogId>,
    /// The end of the commit batches, while a hub has yet to confirm it.
    in_doubt: Option<Watermark>,
    /// The furthest that a hub has agreed with.
    agreed: FoldNumber,
    pub(super) dissenters: Dissenters,
    /// The log names batches under whose numbers it holds others.
    pub(super) has_other_batches: bool,
    confirmed_stores: BTreeSet<Peer>,
    /// When each of these replicas last said that its log has what this one has fed.
    agreeing_sources: BTreeMap<Peer, Instant>,
}

impl LogComparison {
    pub(super) fn of(commit_batches: CommittedTape<'_>) -> Self {
        let in_doubt = commit_batches.mark().filter(|mark| mark.fold > FoldNumber::ZERO);
        Self { log: in_doubt.and_then(|mark| mark.hash.log), in_doubt, ..Self::default() }
    }

    pub(super) fn on_source_checked(&mut self, now: Instant, source: Peer, agreement: Agreement) {
        match agreement {
            Agreement::Same | Agreement::Trimmed => self.agreeing_sources.insert(source, now),
            Agreement::Different | Agreement::Ahead => self.agreeing_sources.remove(&source),
        };
    }
}

impl StripeReplica {
    pub(super) fn has_diverged(&self) -> bool {
        self.comparison.has_other_batches || self.is_outvoted()
    }

    pub(super) fn is_outvoted(&self) -> bool {
        self.comparison.dissenters.outvote(self.cluster.lanes().len())
    }

    pub(super) fn log_check(&self) -> LogCheck {
        match self.comparison.in_doubt {
            _ if self.has_diverged() => LogCheck::Diverged,
            Some(_) => LogCheck::Unconfirmed,
            None => LogCheck::Confirmed,
        }
    }

    /// How far stores may be fed.
    pub(super) fn feed_head(&self) -> FoldNumber {
        let LogComparison { in_doubt, agreed, .. } = self.comparison;
        in_doubt.map_or(self.fed.fold, |_| self.fed.fold.min(agreed.max(self.feed_base())))
    }

    /// Takes only those that continue its own. Any other means that one of the two is on a fork.
    pub(super) fn on_commit_batches(&mut self, now: Instant, from: Peer, message: TapeMessage) {
        let mark = self.commit_batches.tape.committed().mark();
        let (mut last, mut continues) = (mark.map(|mark| mark.hash), true);
        self.commit_batches.receive_while(now, from, message, &mut self.disk, |record| {
            continues = FoldSpan::of(record).continues(&mut last);
            continues
        });
        if !continues {
            self.doubt();
        }
    }

    /// A rebase drops a mirror's batches, which may be the last copy of a branch that `source` has lost.
    pub(super) fn may_rebase(&self, now: Instant, source: Peer) -> bool {
        let agreed = self.comparison.agreeing_sources.get(&source);
        let has_fed = self.fed.position > Position::ZERO && self.fed.fold > self.feed_base();
        !has_fed || agreed.is_some_and(|at| now - *at < AGREEMENT_LIFE)
    }

    /// Asks a replica that has trimmed past a mirror, so that the answer comes ahead of the rebase.
    pub(super) fn ask_before_rebase(
        &self,
        source: Peer,
        offers: &[TapeOffer],
        effects: &mut Vec<Effect>,
    ) {
        let is_outrun = |Mirror { tape, .. }: &Mirror| {
            offers.iter().any(|offer| offer.tape == tape.id() && offer.base > tape.head())
        };
        if matches!(source, Peer::Stripe { .. })
            && !self.unfinished
            && self.batches.mirrors.iter().flatten().any(is_outrun)
        {
            effects.send(source, Message::LogMark { mark: self.fed, wants_answer: true });
        }
    }

    /// Has the hubs confirm its commit batches again.
    pub(super) fn doubt(&mut self) {
        self.comparison.in_doubt = self.commit_batches.tape.committed().mark();
    }

    pub(super) fn on_mark(&mut self, from: Peer, mark: Watermark, effects: &mut Vec<Effect>) {
        let own = self.commit_batches.tape.committed();
        let agreement = own.compare_with(&self.trim_points.history, mark);
        let may_vouch = match self.log_check() {
            LogCheck::Confirmed => true,
            LogCheck::Unconfirmed => mark.fold <= self.comparison.agreed,
            LogCheck::Diverged => false,
        };
        match from {
            Peer::Hub { .. } => self.note_agreement(from, mark, agreement),
            Peer::Stripe { .. } => effects.send(from, Message::MarkChecked(mark, agreement)),
            Peer::Store { .. } if may_vouch => {
                // The question may be from before the store was emptied. So a mark that the history
                // will go on refusing is not held against its name.
                let is_settled = agreement == Agreement::Different
                    && self.trim_points.history.lacks(mark.destination().unwrap_or(mark.point()));
                if !is_settled && self.diverged_stores.note(from, agreement) {
                    self.diverged_stores.save(TapeId::CommitBatches, &mut self.disk);
                }
                let agreement = match agreement {
                    Agreement::Trimmed if self.diverged_stores.contains(from) => {
                        Agreement::Different
                    }
                    agreement => agreement,
                };
                if agreement == Agreement::Same {
                    self.comparison.confirmed_stores.insert(from);
                }
                effects.send(from, Message::MarkChecked(mark, agreement));
            }
            _ => {}
        }
    }

    pub(super) fn on_mark_checked(&mut self, hub: Peer, mark: Watermark, agreement: Agreement) {
        if self.comparison.in_doubt == Some(mark) {
            self.note_agreement(hub, mark, agreement);
            // The commit batches that it fetches next will show whether they continue these.
            self.comparison.in_doubt.take_if(|_| agreement == Agreement::Trimmed);
        }
    }

    fn note_agreement(&mut self, hub: Peer, mark: Watermark, agreement: Agreement) {
        let LogComparison { in_doubt, agreed, dissenters, .. } = &mut self.comparison;
        dissenters.note(hub, agreement);
        if agreement == Agreement::Same {
            *agreed = mark.fold.max(*agreed);
            in_doubt.take_if(|doubted| doubted.fold <= mark.fold);
        }
        if self.is_outvoted() {
            self.comparison = LogComparison {
                has_other_batches: self.comparison.has_other_batches,
                dissenters: std::mem::take(&mut self.comparison.dissenters),
                ..LogComparison::of(self.commit_batches.tape.committed())
            };
        }
    }

    /// Call it every heartbeat.
    pub(super) fn ask_about_marks(&self, effects: &mut Vec<Effect>) {
        if let Some(mark) = self.comparison.in_doubt {
            for hub in hubs_of(&self.cluster, self.me.region()) {
                effects.send(hub, Message::LogMark { mark, wants_answer: true });
            }
        }
        let stores = self.retention.readers().filter(|it| matches!(it, Peer::Store { .. }));
        for store in stores.filter(|it| !self.comparison.confirmed_stores.contains(it)) {
            effects.send(store, Message::AskMark);
        }
    }

    /// All that a stopped replica does. To the rest of it, this is a pause.
    pub(super) fn tick_diverged(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        if now >= self.next_heartbeat {
            self.next_heartbeat = now.next_beat(HEARTBEAT);
            self.ask_about_marks(effects);
        }
    }
}
