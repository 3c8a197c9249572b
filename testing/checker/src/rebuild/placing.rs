//! Gives plain writes their positions, one entity at a time, and builds its timeline.
//!
//! A write is placed by its ack, by a resend's, by an event with its id, or by a history entry that
//! nothing else could have written. What is left over on either side is an unplaced write (a
//! request that nobody saw) or a breach (an observed write that nobody asked for).

use std::collections::BTreeMap;

use foldhash::HashMap;
use meridian_model::{Key, Origin, Position};

use super::coverage::Coverage;
use super::frame_index::{FrameIndex, ObservedWrite};
use super::request::{LogicalRequest, RequestFate};
use super::timeline::{PlacedWrite, Timeline, WrittenValue, could_explain};
use super::transactions::RebuiltTransactions;
use crate::Setup;
use crate::facts::{Fact, FactWriter, ReportedBy};
use crate::findings::{BreachCollector, breach};
use crate::prefix_max::PrefixMax;
use crate::record::{
    EntryHead, Frame, FrameKind, FrameOffset, RecordedHistory, RequestIdRef, WriteRef,
};

/// What is already known when plain writes are placed.
pub(crate) struct Placer<'a> {
    pub record: &'a RecordedHistory,
    pub setup: &'a Setup<'a>,
    pub findings: &'a BreachCollector,
    pub coverage: &'a Coverage,
    pub transactions: &'a RebuiltTransactions,
    pub anywhere: &'a Timeline,
    /// Of those unplaced writes, the ones from transactions that may not have been routed to this
    /// partition.
    pub elsewhere: &'a Timeline,
    /// The position of the final reads.
    pub end: Option<Position>,
}

pub(crate) struct Placings<'a, 'f> {
    pub facts: &'a mut FactWriter<'f>,
    /// The least positions of regional acks, by block.
    pub blocks: BTreeMap<Origin, PrefixMax>,
    /// Observed writes at the positions of committed transactions, which have yet to be replayed.
    pub of_transactions: Vec<(Position, ObservedWrite)>,
}

pub(crate) struct ObservedPlainWrite<'r> {
    pub request: LogicalRequest,
    pub written: WriteRef<'r>,
    write: FrameOffset,
    id: Option<RequestIdRef<'r>>,
    /// It is still open, but an observed write with no id could be its write.
    maybe_seen: bool,
}

#[derive(Clone, Copy)]
struct ShownWrite<'r> {
    observed: ObservedWrite,
    entry: EntryHead<'r>,
    written: WriteRef<'r>,
}

/// One entity's plain writes, in order of id, and its observed writes.
#[derive(Default)]
pub(crate) struct EntityObservations<'r> {
    pub writes: Vec<ObservedPlainWrite<'r>>,
    sends: Vec<(Option<RequestIdRef<'r>>, FrameOffset)>,
    observed_writes: Vec<ObservedWrite>,
}

impl<'r> Placer<'r> {
    pub(crate) fn by_entity(&self, index: &FrameIndex) -> HashMap<&'r str, EntityObservations<'r>> {
        let mut by_entity = HashMap::<&str, EntityObservations<'_>>::default();
        for send in &index.writes {
            let (id, entity) = self.record.frame(*send).body.take();
            by_entity.entry(entity).or_default().sends.push((id, *send));
        }
        for observed in &index.observed_writes {
            let entity = self.record.read(observed.write);
            by_entity.entry(entity).or_default().observed_writes.push(*observed);
        }
        by_entity
    }

    /// `timelines` already has the unplaced writes of unsettled transactions to the entity.
    pub(crate) fn place(
        &self,
        key: &str,
        observations: &mut EntityObservations<'r>,
        timelines: &mut HashMap<Key, Timeline>,
        out: &mut Placings<'_, '_>,
    ) {
        let EntityObservations { writes, sends, observed_writes } = observations;
        sends.sort_unstable();
        let groups = sends.chunk_by(|a, b| a.0.is_some() && a.0 == b.0);
        *writes = groups.map(|group| self.plain(group)).collect();
        let mut shown: Vec<ShownWrite<'r>> =
            observed_writes.iter().map(|it| self.shown(*it)).collect();
        shown.sort_unstable_by_key(|shown| (shown.entry.position, shown.observed.write));

        place_by_id(writes, &shown);
        let mut changes = Vec::new();
        let nameless = self.match_observed(writes, &shown, &mut changes, out);
        let timeline = timelines.entry(key.into()).or_default();
        changes.extend(self.place_by_content(writes, &nameless, timeline, out.facts));
        for plain in writes.iter() {
            if let Some(placed) = plain.request.placed() {
                let (position, by) = (placed.position, placed.first);
                changes.push((PlacedWrite { position, write: plain.write, by }, plain.written));
                placed.check(self.record, self.findings, out.facts);
            }
            self.account_for(plain, timeline, out);
        }
        timeline.fill(changes);
    }

    fn plain(&self, sends: &[(Option<RequestIdRef<'r>>, FrameOffset)]) -> ObservedPlainWrite<'r> {
        let frames: Vec<_> = sends.iter().map(|(_, send)| self.record.frame(*send)).collect();
        let request = LogicalRequest::of(&frames, self.findings);
        let mut body = self.record.frame(request.first).body;
        let (id, write, written) = (body.take(), body.offset(), body.take());
        ObservedPlainWrite { request, written, write, id, maybe_seen: false }
    }

    fn shown(&self, observed: ObservedWrite) -> ShownWrite<'r> {
        let (entry, written) = (self.record.read(observed.entry), self.record.read(observed.write));
        ShownWrite { observed, entry, written }
    }

    /// Checks each observed write against the request at its position. Returns those that have
    /// neither such a request nor an id.
    fn match_observed(
        &self,
        writes: &[ObservedPlainWrite<'r>],
        shown: &[ShownWrite<'r>],
        believed: &mut Vec<(PlacedWrite, WriteRef<'r>)>,
        out: &mut Placings<'_, '_>,
    ) -> Vec<ShownWrite<'r>> {
        let placed = writes.iter().filter_map(|it| Some((it.request.placed()?.position, it)));
        let placed: HashMap<Position, &ObservedPlainWrite<'r>> = placed.collect();
        let mut nameless = Vec::new();
        for shown in shown {
            let (position, offset) = (shown.entry.position, shown.observed.write);
            if let Some(plain) = placed.get(&position) {
                self.compare(plain, shown);
            } else if let Some(attempt) = self.transactions.at(position) {
                if attempt.committed {
                    out.of_transactions.push((position, shown.observed));
                } else {
                    let involved =
                        [offset, attempt.request.answer.unwrap_or(attempt.request.first)];
                    breach!(self.findings, RefusalTookEffect, involved, "{position} has a write");
                }
            } else if let Some(id) = shown.entry.id {
                let plain = named(writes, id).map(|index| writes[index].request);
                match plain.or_else(|| Some(self.transactions.named(self.record, id)?.request)) {
                    None if self.refer(shown, out.facts) => {
                        let placed = PlacedWrite { position, write: offset, by: offset };
                        believed.push((placed, shown.written));
                    }
                    request => self.report_stray(request, shown),
                }
            } else {
                nameless.push(*shown);
            }
        }
        nameless
    }

    fn compare(&self, plain: &ObservedPlainWrite<'_>, shown: &ShownWrite<'_>) {
        let EntryHead { position, origin, id, .. } = shown.entry;
        let involved = [shown.observed.write, plain.request.first];
        if !plain.written.same_as(shown.written) {
            let (due, found) = (plain.written, shown.written);
            breach!(self.findings, AlteredWrite, involved, "{position} is {due:?}, not {found:?}");
        }
        if let Some(origin) = origin
            && (id != plain.id || plain.request.region.is_some_and(|sent_to| sent_to != origin))
        {
            breach!(self.findings, WrongEvent, involved, "{position} is {id:?} of region {origin}");
        }
    }

    /// If another partition's transaction could have made this write, leaves it to the slice to say
    /// whether it did.
    fn refer(&self, shown: &ShownWrite<'_>, facts: &mut FactWriter<'_>) -> bool {
        let ShownWrite { observed, entry, written } = *shown;
        let could_have = could_explain([self.elsewhere; 2], written, entry.position);
        if could_have {
            let reported_by = match entry.origin {
                Some(_) => ReportedBy::Event(entry.id.map(RequestIdRef::to_owned)),
                None => ReportedBy::History,
            };
            let taken = Fact::Taken { write: written.to_owned(), reported_by: Some(reported_by) };
            facts.emit(entry.position, &self.record.frame_around(observed.write).head, &taken);
        }
        could_have
    }

    /// An event has an id, but no request with that id is at its position.
    fn report_stray(&self, request: Option<LogicalRequest>, shown: &ShownWrite<'_>) {
        let (position, offset, written) =
            (shown.entry.position, shown.observed.write, shown.written);
        match request {
            Some(LogicalRequest { fate: RequestFate::Refused, first, .. }) => {
                breach!(self.findings, RefusalTookEffect, [offset, first], "it is at {position}");
            }
            Some(LogicalRequest { fate: RequestFate::At(own), first, .. }) => {
                let involved = [offset, first];
                breach!(self.findings, RepeatedRequest, involved, "it is at {own} and {position}");
            }
            _ => breach!(self.findings, InventedWrite, [offset], "{written:?} at {position}"),
        }
    }

    /// Matches observed writes without ids to open requests. Where several requests could be the
    /// one, the write is believed but none of them is placed; such changes are returned.
    fn place_by_content(
        &self,
        writes: &mut [ObservedPlainWrite<'r>],
        nameless: &[ShownWrite<'r>],
        timeline: &Timeline,
        facts: &mut FactWriter<'_>,
    ) -> Vec<(PlacedWrite, WriteRef<'r>)> {
        if nameless.is_empty() {
            return Vec::new();
        }
        // For each content: the open requests that have it, and the positions it was shown at.
        let mut alike = HashMap::<Vec<u8>, (Vec<usize>, usize)>::default();
        for (index, it) in writes.iter().enumerate().filter(|it| it.1.request.is_open()) {
            alike.entry(it.written.content()).or_default().0.push(index);
        }
        let mut believed = Vec::new();
        for same in nameless.chunk_by(|a, b| a.entry.position == b.entry.position) {
            let ShownWrite { observed: ObservedWrite { write, .. }, entry, written } = same[0];
            let position = entry.position;
            if let Some(other) = same.iter().find(|other| !other.written.same_as(written)) {
                let involved = [write, other.observed.write];
                breach!(self.findings, AlteredWrite, involved, "two versions of {position}");
            }
            let (candidates, uses) = alike.entry(written.content()).or_default();
            let by_transaction = could_explain([timeline, self.anywhere], written, position);
            *uses += 1;
            if !by_transaction && *uses > candidates.len() {
                breach!(self.findings, InventedWrite, [write], "{written:?} at {position}");
            } else if let ([only], false) = (&candidates[..], by_transaction) {
                writes[*only].request.fate = RequestFate::At(position);
            } else {
                if candidates.is_empty() {
                    same.iter().for_each(|shown| _ = self.refer(shown, facts));
                }
                believed.push((PlacedWrite { position, write, by: write }, written));
            }
        }
        let maybe_seen = alike.values().filter(|(_, uses)| *uses > 0).flat_map(|(open, _)| open);
        maybe_seen.for_each(|index| writes[*index].maybe_seen = true);
        believed
    }

    /// Counts a request, records it as unplaced if it is open, and follows up its regional ack.
    fn account_for(
        &self,
        plain: &ObservedPlainWrite<'_>,
        timeline: &mut Timeline,
        out: &mut Placings<'_, '_>,
    ) {
        let LogicalRequest { fate, first, answer, .. } = plain.request;
        let least = match fate {
            RequestFate::Refused => return,
            RequestFate::At(position) => position,
            RequestFate::Open => {
                let after = self.record.frame(first).head.sent_after();
                let may_lose = plain.written.precedence().may_lose();
                for (name, value) in plain.written.changes() {
                    timeline.add_unplaced(name, WrittenValue::Value(value), may_lose, after);
                }
                let unseen_through = self.coverage.reach(plain.written.entity, after);
                if plain.maybe_seen { after.next() } else { unseen_through.next() }
            }
        };
        let Some(ack) = answer.map(|answer| self.record.frame(answer)) else {
            if fate == RequestFate::Open {
                self.findings.count(|report| &mut report.unsettled);
            }
            return;
        };
        self.findings.answer(|tally| &mut tally.writes);
        self.findings.note_certainty(fate != RequestFate::Open, |tally| &mut tally.writes);
        if fate == RequestFate::Open && may_be_lost(&ack, self.setup) {
            return;
        }
        if let Some(end) = self.end.filter(|end| *end < least) {
            breach!(self.findings, LostAck, [ack.offset], "it is not in the log through {end}");
        }
        if ack.head.kind == FrameKind::RegionalWrite {
            self.follow_up(&ack, least, out);
        }
    }

    /// `least` is the write's position, or a bound below it.
    fn follow_up(&self, ack: &Frame<'_>, least: Position, out: &mut Placings<'_, '_>) {
        let (region, answered) = (ack.head.region, ack.head.answered);
        out.facts.emit(least, &ack.head, &Fact::Acked { region, answered });
        let Some(mark) = ack.head.returned.as_ref().filter(|it| it.position < least) else {
            return;
        };
        match mark.unmerged.iter().filter(|block| block.origin.region == region).max() {
            Some(block) => out.blocks.entry(block.origin).or_default().raise(block.number.0, least),
            None => breach!(self.findings, WrongBookmark, [ack.offset], "{mark:?} omits the write"),
        }
    }
}

/// A regional ack does not survive the destruction of its region.
pub(crate) fn may_be_lost(ack: &Frame<'_>, setup: &Setup<'_>) -> bool {
    ack.position().is_none() && setup.destroyed.contains(&ack.head.region)
}

fn named(writes: &[ObservedPlainWrite<'_>], id: RequestIdRef<'_>) -> Option<usize> {
    writes.binary_search_by(|plain| plain.id.cmp(&Some(id))).ok()
}

fn place_by_id(writes: &mut [ObservedPlainWrite<'_>], shown: &[ShownWrite<'_>]) {
    if !writes.iter().any(|plain| plain.request.is_open()) {
        return;
    }
    for ShownWrite { entry, .. } in shown {
        if let Some(index) = entry.id.and_then(|id| named(writes, id))
            && writes[index].request.is_open()
        {
            writes[index].request.fate = RequestFate::At(entry.position);
        }
    }
}
