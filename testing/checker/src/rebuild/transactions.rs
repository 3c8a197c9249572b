//! Finds out which transactions committed, and replays those in the order of the log.

use std::collections::BTreeSet;
use std::mem::discriminant;

use meridian_model::{Field, Outcome, Position, RequestId, Transaction};

use super::frame_index::{FrameIndex, ObservedWrite};
use super::log::{RebuiltLog, Timelines};
use super::request::{LogicalRequest, RequestFate};
use super::timeline::{PlacedWrite, Timeline, could_explain};
use crate::facts::{Fact, FactWriter, SendId};
use crate::findings::{BreachCollector, breach};
use crate::record::{EntryHead, Frame, FrameOffset, RecordedHistory, RequestIdRef, WriteRef};
use crate::rules::{self, StateBefore};

#[derive(Clone, Copy)]
pub(crate) struct TransactionAttempt {
    pub request: LogicalRequest,
    /// As its verdict said, or as an event showed.
    pub committed: bool,
}

pub(crate) struct RebuiltTransactions {
    /// In order of id.
    pub all: Vec<TransactionAttempt>,
    /// Those that have a position, in that order.
    pub decided: Vec<(Position, TransactionAttempt)>,
}

pub(crate) fn id_of(record: &RecordedHistory, send: FrameOffset) -> Option<RequestIdRef<'_>> {
    record.frame(send).body.take()
}

pub(crate) fn outcome_of(send: &Frame<'_>) -> Option<Outcome> {
    { send.body }.take::<(Option<RequestIdRef<'_>>, Option<Outcome>)>().1
}

pub(crate) fn transaction_of(send: &Frame<'_>) -> Transaction {
    { send.body }.take::<(Option<RequestIdRef<'_>>, Option<Outcome>, Transaction)>().2
}

impl RebuiltTransactions {
    pub(crate) fn of(
        record: &RecordedHistory,
        index: &FrameIndex,
        findings: &BreachCollector,
    ) -> Self {
        let sends = index.transactions.iter().map(|send| (id_of(record, *send), *send));
        let mut sends: Vec<_> = sends.collect();
        sends.sort_unstable();
        let all = sends.chunk_by(|a, b| a.0.is_some() && a.0 == b.0).map(|group| {
            let sends: Vec<_> = group.iter().map(|(_, send)| record.frame(*send)).collect();
            TransactionAttempt::of(&sends, findings)
        });
        let mut this = Self { all: all.collect(), decided: Vec::new() };
        this.settle_from_events(record, &index.observed_writes);
        let decided = |it: &TransactionAttempt| Some((it.request.placed()?.position, *it));
        this.decided = this.all.iter().filter_map(decided).collect();
        this.decided.sort_by_key(|(position, _)| *position);
        this
    }

    fn settle_from_events(&mut self, record: &RecordedHistory, observed_writes: &[ObservedWrite]) {
        let open = self.all.iter().enumerate().filter(|(_, it)| it.request.is_open());
        let open = open.filter_map(|(index, it)| Some((id_of(record, it.request.first)?, index)));
        let open: foldhash::HashMap<_, _> = open.collect();
        if open.is_empty() {
            return;
        }
        let shown = observed_writes.iter().filter_map(|observed| {
            let entry: EntryHead<'_> = record.read(observed.entry);
            Some((*open.get(&entry.id?)?, entry.position))
        });
        let mut shown: Vec<_> = shown.collect();
        shown.sort_unstable();
        shown.dedup_by_key(|(index, _)| *index);
        for (index, position) in shown {
            self.all[index].request.fate = RequestFate::At(position);
            self.all[index].committed = true;
        }
    }

    pub(crate) fn at(&self, position: Position) -> Option<&TransactionAttempt> {
        let index = self.decided.binary_search_by_key(&position, |(at, _)| *at).ok()?;
        Some(&self.decided[index].1)
    }

    pub(crate) fn named(
        &self,
        record: &RecordedHistory,
        id: RequestIdRef<'_>,
    ) -> Option<&TransactionAttempt> {
        let order = |it: &TransactionAttempt| id_of(record, it.request.first).cmp(&Some(id));
        Some(&self.all[self.all.binary_search_by(order).ok()?])
    }

    /// Adds the unplaced writes of unsettled transactions, and returns their ids.
    pub(crate) fn add_unsettled(
        &self,
        record: &RecordedHistory,
        timelines: &mut Timelines,
        findings: &BreachCollector,
    ) -> BTreeSet<Option<RequestId>> {
        let mut ids = BTreeSet::new();
        for open in self.all.iter().filter(|it| it.request.is_open()) {
            let first = record.frame(open.request.first);
            let transaction = transaction_of(&first);
            timelines.add_unplaced_writes(&transaction, first.head.sent_after());
            if timelines.partition.holds(&rules::entities(&transaction)[0]) {
                findings.count(|report| &mut report.unsettled);
            }
            ids.insert(id_of(record, first.offset).map(RequestIdRef::to_owned));
        }
        ids
    }

    /// Adds the writes of committed transactions to a log that has all the plain writes, in order:
    /// what a transaction writes may depend on what any earlier one wrote. `shown` has the
    /// observed writes at their positions, in that order.
    pub(crate) fn replay(
        &self,
        log: &mut RebuiltLog<'_>,
        shown: &[(Position, ObservedWrite)],
        facts: &mut FactWriter<'_>,
    ) {
        for &(position, TransactionAttempt { request, .. }) in
            self.decided.iter().filter(|it| it.1.committed)
        {
            let first = log.record.frame(request.first);
            let (who, transaction) = (SendId::from(&first.head), transaction_of(&first));
            let may_differ =
                request.answer.is_none() || rules::writes_depend_on_state(&transaction);
            for write in writes_of(log, position, &transaction, shown) {
                let written: WriteRef<'_> = log.record.read(write);
                let change = PlacedWrite { position, write, by: request.first };
                log.timelines.get_mut(written.entity).insert(change, written);
                if may_differ {
                    let taken = Fact::Taken { write: written.to_owned(), reported_by: None };
                    facts.emit(position, who, &taken);
                }
            }
        }
    }
}

impl TransactionAttempt {
    fn of(sends: &[Frame<'_>], findings: &BreachCollector) -> Self {
        let request = LogicalRequest::of(sends, findings);
        let answer = sends.iter().find(|send| Some(send.offset) == request.answer);
        let Some((answer, outcome)) = answer.and_then(|it| Some((it.offset, outcome_of(it)?)))
        else {
            return Self { request, committed: false };
        };
        for resend in sends.iter().filter(|send| send.offset != answer) {
            if outcome_of(resend).is_some_and(|it| discriminant(&it) != discriminant(&outcome)) {
                breach!(findings, RepeatedRequest, [answer, resend.offset], "one id, two outcomes");
            }
        }
        Self { request, committed: matches!(outcome, Outcome::Committed { .. }) }
    }
}

/// What a committed transaction wrote to this partition's entities.
fn writes_of(
    log: &mut RebuiltLog<'_>,
    position: Position,
    transaction: &Transaction,
    shown: &[(Position, ObservedWrite)],
) -> Vec<FrameOffset> {
    let look = |field: &Field| log.look(field, position.previous());
    let (before, partition) = (StateBefore::new(&look), log.timelines.partition);
    if let Some(writes) = before.writes(transaction).ok().filter(|_| before.is_sure()) {
        let own = writes.iter().filter(|write| partition.holds(&write.entity));
        return own.map(|write| log.record.keep(write)).collect();
    }
    // Its inputs are in doubt or in another partition, so its writes are in doubt, except for those
    // that somebody saw.
    log.timelines.add_unplaced_writes(transaction, position.previous());
    let from = shown.partition_point(|(at, _)| *at < position);
    let seen = shown[from..].iter().take_while(|(at, _)| *at == position);
    let is_explained = |write: &FrameOffset| {
        let (written, blank): (WriteRef<'_>, _) = (log.record.read(*write), Timeline::default());
        let own = log.timelines.entities.get(written.entity).unwrap_or(&blank);
        could_explain([own, &log.timelines.anywhere], written, position)
    };
    seen.map(|(_, observed)| observed.write).filter(is_explained).collect()
}

/// Checks a write that was shown at a committed transaction's position against the replay.
pub(crate) fn check_observed(
    log: &RebuiltLog<'_>,
    attempt: &TransactionAttempt,
    observed: ObservedWrite,
    findings: &BreachCollector,
) {
    let entry: EntryHead<'_> = log.record.read(observed.entry);
    let shown: WriteRef<'_> = log.record.read(observed.write);
    let (position, involved) = (entry.position, [observed.write, attempt.request.first]);
    let change = log.entity(shown.entity).change(position);
    match change.map(|change| log.record.read::<WriteRef<'_>>(change.write)) {
        None => breach!(findings, InventedWrite, involved, "{shown:?} is not part of {position}"),
        Some(due) if !due.same_as(shown) => {
            breach!(findings, AlteredWrite, involved, "{position} is {due:?}, not {shown:?}");
        }
        Some(_) => {}
    }
    if entry.origin.is_some() && entry.id != id_of(&log.record, attempt.request.first) {
        breach!(findings, WrongEvent, involved, "the event at {position} has id {:?}", entry.id);
    }
}
