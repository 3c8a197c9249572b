//! The final state against the acks alone. Nothing here looks at a position or a version, so it
//! catches a system that is wrong in a way that agrees with itself.
//!
//! An attribute must end with the value of some write that was not plainly overwritten, meaning
//! that no acked write to it was sent after that one's ack, and could not lose to it. If all of its
//! writes have an `as_of`, it must end with one that is as new as every acked one.

use foldhash::HashMap;
use meridian_model::query::EntityState;
use meridian_model::{
    Instant, Key, Position, Precedence, Region, Selection, Transaction, Value, ValueRef,
    WriteTarget,
};

use super::scans::Scans;
use crate::Setup;
use crate::facts::{Fact, FactWriter};
use crate::findings::{BreachCollector, breach};
use crate::rebuild::frame_index::FinalRead;
use crate::rebuild::placing::{ObservedPlainWrite, may_be_lost};
use crate::rebuild::request::{LogicalRequest, RequestFate};
use crate::rebuild::timeline::{Timeline, WHOLE, WrittenValue};
use crate::rebuild::transactions::{RebuiltTransactions, transaction_of};
use crate::record::{FrameKind, FrameOffset, RecordedHistory, StateRef};
use crate::rules;
use crate::setup::Partition;

pub(crate) struct FinalStateCheck<'a> {
    record: &'a RecordedHistory,
    setup: &'a Setup<'a>,
    findings: &'a BreachCollector,
    scans: &'a Scans,
    /// The entities that transactions named, if they committed or may have.
    targets: Vec<(Key, LogicalRequest)>,
    /// What those transactions wrote to entities that they did not name.
    anywhere: Timeline,
}

/// What is known of the final state of the entities, and of the transactions on them.
pub(crate) struct FinalState<'a>(HashMap<&'a str, (Vec<FinalRead>, Vec<LogicalRequest>)>);

/// When a request was sent, and acked.
#[derive(Clone, Copy)]
struct RequestTiming {
    offset: FrameOffset,
    clock: u16,
    region: Option<Region>,
    sent: Instant,
    acked: Option<Instant>,
    regional: bool,
    /// For a transaction, it has the greatest mark that it could leave.
    precedence: Precedence,
}

impl RequestTiming {
    /// Whether the log must have `later`, and after this one.
    fn precedes(&self, later: &Self) -> bool {
        self.clock == later.clock
            && self.acked.is_some_and(|acked| acked < later.sent)
            && (!self.regional || self.region == later.region)
    }
}

/// One write to one attribute.
type AttributeWrite<'a> = (WrittenValue<'a>, RequestTiming);

impl<'a> FinalStateCheck<'a> {
    /// `anywhere` has what other partitions' transactions wrote to entities that they did not name.
    pub(crate) fn new(
        record: &'a RecordedHistory,
        setup: &'a Setup<'a>,
        findings: &'a BreachCollector,
        scans: &'a Scans,
        transactions: &RebuiltTransactions,
        partition: Partition,
        mut anywhere: Timeline,
    ) -> Self {
        let mut targets = Vec::new();
        let live = transactions.all.iter().filter(|it| it.committed || it.request.is_open());
        for request in live.map(|attempt| attempt.request) {
            for intent in &transaction_of(&record.frame(request.first)).writes {
                match &intent.target {
                    WriteTarget::Key(key) if !partition.holds(key) => {}
                    WriteTarget::Key(key) => targets.push((key.clone(), request)),
                    WriteTarget::From(_) => anywhere.add_intent(intent, Position::ZERO),
                }
            }
        }
        Self { record, setup, findings, scans, targets, anywhere }
    }

    pub(crate) fn final_state(&self, closing: &[FinalRead]) -> FinalState<'_> {
        let mut final_state = FinalState(HashMap::default());
        for closing in closing {
            final_state.0.entry(self.record.read(closing.state)).or_default().0.push(*closing);
            self.findings.count(|report| &mut report.closing_entities);
        }
        for (key, request) in &self.targets {
            final_state.0.entry(key).or_default().1.push(*request);
        }
        final_state
    }

    /// Checks the entities that are left in the final state, which have no plain writes.
    pub(crate) fn check_rest(&self, mut final_state: FinalState<'_>) {
        let written = final_state.0.iter().filter(|(_, (_, requests))| !requests.is_empty());
        for key in written.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.check_entity(key, &[], &mut final_state);
        }
    }

    /// Checks one entity, and takes it out of the final state.
    pub(crate) fn check_entity(
        &self,
        key: &str,
        writes: &[ObservedPlainWrite<'_>],
        final_state: &mut FinalState<'_>,
    ) {
        let (closing, requests) = final_state.0.remove(key).unwrap_or_default();
        let views = self.views(key, &closing);
        if views.is_empty() {
            return;
        }
        let unpack = |it: &LogicalRequest| {
            let transaction = transaction_of(&self.record.frame(it.first));
            let mark = transaction.writes.iter().filter_map(|it| Some(it.set_as_of?.mark)).max();
            (transaction, self.timing(it, Precedence::overriding(mark)))
        };
        let transactions: Vec<(Transaction, RequestTiming)> = requests.iter().map(unpack).collect();
        let mut claims = HashMap::<&str, Vec<AttributeWrite<'_>>>::default();
        let mut claim = |name, left, timing| claims.entry(name).or_default().push((left, timing));
        for plain in writes.iter().filter(|plain| plain.request.fate != RequestFate::Refused) {
            let timing = self.timing(&plain.request, plain.written.precedence());
            for (name, value) in plain.written.changes() {
                claim(name, WrittenValue::Value(value), timing);
            }
        }
        for (transaction, timing) in &transactions {
            let own =
                |target: &WriteTarget| matches!(target, WriteTarget::Key(named) if named == key);
            let intents = transaction.writes.iter().filter(|intent| own(&intent.target));
            intents.flat_map(WrittenValue::by).for_each(|(name, left)| claim(name, left, *timing));
        }
        let removals = claims.remove(WHOLE).unwrap_or_default();
        for (offset, selection, state) in &views {
            // A removal is a write to the attributes that nothing else wrote, too.
            let mut names: Vec<&str> = claims.keys().copied().collect();
            let others = state.cells.iter().map(|cell| cell.attribute.as_str());
            names.extend(others.filter(|name| !removals.is_empty() && !claims.contains_key(name)));
            for name in names.into_iter().filter(|name| selection.contains(name)) {
                let value = state.value(name).map(Value::as_ref);
                let claims = claims.get(name).into_iter().flatten().chain(&removals);
                if let Some(lost) = self.lost(name, value, claims) {
                    breach!(self.findings, LostAck, [lost, *offset], "{key}.{name} is {value:?}");
                }
            }
        }
    }

    fn views(
        &self,
        key: &str,
        closing: &[FinalRead],
    ) -> Vec<(FrameOffset, Selection, EntityState)> {
        let listed = closing.iter().map(|FinalRead { asked, state, .. }| {
            let asked = asked.map(|asked| self.record.read::<(&str, Selection)>(asked).1);
            let (_, found): (&str, EntityState) = self.record.read(*state);
            (*state, asked.unwrap_or(Selection::All), found)
        });
        let omitted = self.scans.omitting(key).filter(|scan| scan.closing);
        listed
            .chain(omitted.map(|it| (it.offset, Selection::All, EntityState::default())))
            .collect()
    }

    fn timing(&self, request: &LogicalRequest, precedence: Precedence) -> RequestTiming {
        let first = self.record.frame(request.first);
        let ack = request.answer.map(|answer| self.record.frame(answer));
        RequestTiming {
            offset: request.answer.unwrap_or(request.first),
            clock: first.head.clock,
            region: request.region,
            sent: first.head.sent,
            acked: ack.filter(|ack| !may_be_lost(ack, self.setup)).map(|ack| ack.head.answered),
            regional: first.head.kind == FrameKind::RegionalWrite,
            precedence,
        }
    }

    /// An ack that is missing, if the attribute ends with `value` after these writes.
    fn lost<'c>(
        &self,
        name: &str,
        value: Option<ValueRef<'_>>,
        claims: impl Iterator<Item = &'c AttributeWrite<'c>> + Clone,
    ) -> Option<FrameOffset> {
        // Only the last acked write from each clock and region can overwrite the most.
        let mut last: Vec<RequestTiming> = Vec::new();
        let acked = claims.clone().map(|claim| claim.1).filter(|it| it.acked.is_some());
        let (yielding, overriding): (Vec<_>, Vec<_>) =
            acked.clone().partition(|it| it.precedence.may_lose());
        for timing in overriding {
            match last.iter_mut().find(|it| (it.clock, it.region) == (timing.clock, timing.region))
            {
                Some(known) if known.sent < timing.sent => *known = timing,
                Some(_) => {}
                None => last.push(timing),
            }
        }
        let unnamed = [name, WHOLE].into_iter().filter_map(|name| self.anywhere.unplaced(name));
        let only_rises =
            unnamed.clone().next().is_none() && claims.clone().all(|it| it.1.precedence.may_lose());
        let newest = yielding.iter().filter(|_| only_rises).max_by_key(|it| it.precedence.mark());
        let is_overwritten = |source: &RequestTiming| {
            let mark = source.precedence.mark();
            newest.is_some_and(|it| rules::loses(source.precedence, it.precedence.mark()))
                || last.iter().any(|it| source.precedes(it))
                || yielding
                    .iter()
                    .any(|it| source.precedes(it) && !rules::loses(it.precedence, mark))
        };
        let mut sources = claims.filter(|claim| {
            [WrittenValue::Anything, WrittenValue::Value(value)].contains(&claim.0)
        });
        let stands = sources.any(|(_, timing)| !is_overwritten(timing));
        if stands || unnamed.clone().any(|unplaced| unplaced.admits(value)) {
            return None;
        }
        newest.copied().or_else(|| acked.max_by_key(|timing| timing.sent)).map(|it| it.offset)
    }
}

/// Two entities with the same value may be in different partitions, so a slice compares them.
pub(crate) fn emit_held(
    record: &RecordedHistory,
    closing: &[FinalRead],
    setup: &Setup<'_>,
    facts: &mut FactWriter<'_>,
) {
    for closing in closing {
        let (key, state): (&str, StateRef<'_>) = record.read(closing.state);
        for (name, _, value, _) in state.cells() {
            if let Some(value) = value.filter(|_| setup.exclusive.iter().any(|it| it == name)) {
                let (name, value, entity) = (name.into(), value.to_owned(), key.into());
                let head = record.frame(closing.frame).head;
                facts.emit(Position::ZERO, &head, &Fact::Held { name, value, entity });
            }
        }
    }
}
