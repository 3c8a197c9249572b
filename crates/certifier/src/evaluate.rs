//! Evaluates the conditions and writes of a transaction that has no conflicts.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use meridian_model::codec::RawBytes;
use meridian_model::{
    Decline, Field, Key, Mark, Precedence, Rules, Value, ValueRef, codec, cost, erasure, limits,
};
use meridian_protocol::flat::{
    FlatCondition, FlatEdit, FlatField, FlatIntent, FlatTarget, FlatTest, FlatTransaction,
    FlatWrite, GroupKind, Rows,
};
use meridian_protocol::planted::Bug;

use crate::budget::BudgetExceeded;

/// A transaction, with the value of each of its inputs just before its position.
#[derive(Clone, Copy)]
pub struct InputValues<'a, 'block> {
    pub transaction: &'a FlatTransaction<'block>,
    pub values: &'a [Option<ValueRef<'a>>],
    pub rules: Rules,
}

/// Why a transaction with no conflicts still does not commit.
pub enum AbortReason {
    Declined(Decline),
    TooLarge,
    OverBudget(BudgetExceeded),
}

impl From<Decline> for AbortReason {
    fn from(reason: Decline) -> Self {
        Self::Declined(reason)
    }
}

/// Where a transaction's writes are encoded. The next one uses its memory again.
#[derive(Debug, Default)]
pub struct WriteBuffer {
    writes: Vec<u8>,
    /// Of the write that is being encoded.
    changes: Vec<u8>,
    /// After a decline: the entities from which its values were copied.
    pub(crate) copied_from: Vec<Key>,
}

/// What one intent does to its entity, or to one attribute of it.
struct ResolvedEdit<'a> {
    entity: &'a str,
    removes: bool,
    set_as_of: Option<Mark>,
    change: Option<(&'a str, Option<ValueRef<'a>>)>,
    /// The entity that its value was copied from, perhaps before an amount was added.
    source: Option<&'a str>,
}

impl<'a> ResolvedEdit<'a> {
    fn name(&self) -> Option<&'a str> {
        self.change.map(|(name, _)| name)
    }
}

/// What the first of a transaction's writes come to.
#[derive(Default)]
struct Draft<'a> {
    writes: usize,
    steps: Rows<ResolvedEdit<'a>>,
    bytes: usize,
    /// Among the first `indexed` steps, the last to change each attribute, or with `None` to remove
    /// each entity. Few transactions need it, so it is built on demand.
    last: BTreeMap<(&'a str, Option<&'a str>), usize>,
    indexed: usize,
}

impl<'a> Draft<'a> {
    fn indexed(&mut self) -> &Self {
        for (at, step) in self.steps.iter().enumerate().skip(self.indexed) {
            if step.removes || step.change.is_some() {
                self.last.insert((step.entity, step.name()), at);
            }
        }
        self.indexed = self.steps.len();
        self
    }

    fn last_change<'s>(&'s self, field: FlatField<'s>) -> Option<&'s ResolvedEdit<'a>> {
        assert_eq!(self.indexed, self.steps.len(), "the index must cover every step");
        let last = |name| self.last.get(&(field.entity, name)).copied();
        Some(&self.steps[last(None).max(last(Some(field.attribute)))?])
    }

    /// The entities from which the values that the decline shows may have been copied.
    fn sources_of(&mut self, decline: &Decline) -> Vec<Key> {
        if self.steps.iter().all(|step| step.source.is_none()) {
            return Vec::new();
        }
        let draft = self.indexed();
        let sources = decline.fields().filter_map(|Field { entity, attribute }| {
            draft.last_change(FlatField { entity, attribute })?.source
        });
        BTreeSet::from_iter(sources).into_iter().map(Key::from).collect()
    }
}

impl<'a> InputValues<'a, '_> {
    /// The encoding of a list of what the transaction writes, one entity at a time in key order.
    pub fn evaluate(self, budget: u32, buffer: &mut WriteBuffer) -> Result<&[u8], AbortReason> {
        if self.values.iter().flatten().map(|it| it.size()).sum::<usize>() > limits::REQUEST_BYTES {
            return Err(AbortReason::TooLarge);
        }
        let mut draft = Draft::default();
        let ran = self.run(&mut draft);
        if let Err(AbortReason::Declined(decline)) = &ran {
            buffer.copied_from = draft.sources_of(decline);
        }
        ran?;
        // The log reserved no more than the budget for these writes.
        let cost = draft.bytes + draft.steps.len() * cost::ATTRIBUTE_OVERHEAD;
        if cost > budget as usize {
            return Err(AbortReason::OverBudget(BudgetExceeded(cost)));
        }
        Ok(buffer.pack(&mut draft.steps))
    }

    pub(crate) fn has_false_pending_value(self) -> bool {
        let state = State { stored: self, draft: None };
        self.transaction.conditions.iter().any(|row| {
            matches!(*row, FlatCondition::Test(field, test @ FlatTest::Pending(_))
                if state.passes(field, test) == Ok(false))
        })
    }

    /// Tests each condition, and drafts every write.
    fn run(self, draft: &mut Draft<'a>) -> Result<(), AbortReason> {
        for (index, condition) in (0..).zip(FlatCondition::each(&self.transaction.conditions)) {
            let mut state = State { stored: self, draft: None };
            if let FlatCondition::Group(GroupKind::AfterWrites(writes), _) = condition[0] {
                self.apply(writes as usize, draft)?;
                state.draft = Some(draft.indexed());
            }
            if !state.holds(condition)? {
                return Err(Decline::Condition { index, found: state.found_for(condition) }.into());
            }
        }
        self.apply(self.transaction.intents.len(), draft)
    }

    fn value(self, field: FlatField<'a>) -> Option<ValueRef<'a>> {
        let at = self.transaction.inputs.binary_search(&field);
        self.values[at.expect("`inputs` lists every field used")]
    }

    /// Brings the draft up to this many of the transaction's writes.
    fn apply(self, writes: usize, draft: &mut Draft<'a>) -> Result<(), AbortReason> {
        for intent in self.transaction.intents.iter().take(writes).skip(draft.writes) {
            draft.writes += 1;
            let Some(entity) = self.target(intent.target)? else { continue };
            draft.bytes += self.resolve(entity, intent, draft)?;
            if draft.bytes > limits::REQUEST_BYTES {
                return Err(AbortReason::TooLarge);
            }
        }
        Ok(())
    }

    /// Adds the steps of one intent, and returns their size.
    fn resolve(
        self,
        entity: &'a str,
        intent: &FlatIntent<'a>,
        draft: &mut Draft<'a>,
    ) -> Result<usize, AbortReason> {
        let (mut bytes, edits) = (entity.len(), self.transaction.edits(intent));
        let set_as_of = intent.set_as_of.filter(|_| !Bug::DropSetAsOf.is_planted());
        if intent.remove || edits.is_empty() {
            draft.steps.push(ResolvedEdit {
                entity,
                removes: intent.remove,
                set_as_of,
                change: None,
                source: None,
            });
        }
        for &(name, edit) in edits {
            let field = FlatField { entity, attribute: name };
            let value = match edit {
                FlatEdit::Set(value) => Some(value),
                FlatEdit::Remove => None,
                FlatEdit::Copy(source) => self.value(source),
                FlatEdit::Add(amount) => Some(sum(field, self.value(field), amount)?),
                FlatEdit::ChainedAdd(amount) => {
                    let state = State { stored: self, draft: Some(draft.indexed()) };
                    Some(sum(field, state.value(field), amount)?)
                }
            };
            bytes += name.len() + value.map_or(0, ValueRef::size);
            if bytes > limits::REQUEST_BYTES {
                return Err(AbortReason::TooLarge);
            }
            let source = match edit {
                FlatEdit::Copy(source) => Some(source.entity),
                FlatEdit::ChainedAdd(_) => draft.last_change(field).and_then(|step| step.source),
                FlatEdit::Set(_) | FlatEdit::Remove | FlatEdit::Add(_) => None,
            };
            let change = Some((name, value));
            draft.steps.push(ResolvedEdit { entity, removes: false, set_as_of, change, source });
        }
        Ok(bytes)
    }

    fn target(self, target: FlatTarget<'a>) -> Result<Option<&'a str>, Decline> {
        let field = match target {
            FlatTarget::Key(key) => return Ok(Some(key)),
            FlatTarget::From(field) => field,
        };
        let is_inside =
            |key| self.transaction.is_in_scope(key) || Bug::WriteOutsideScope.is_planted();
        let is_reserved = |key| {
            self.rules.reserves_names()
                && erasure::is_reserved(key)
                && !Bug::PointIntoLedger.is_planted()
        };
        let is_key = |key: &'a str| {
            (1..=limits::KEY_BYTES).contains(&key.len()) && is_inside(key) && !is_reserved(key)
        };
        match self.value(field) {
            None => Ok(None),
            Some(ValueRef::String(key)) if is_key(key) => Ok(Some(key)),
            Some(other) => Err(wrong_type(field, other)),
        }
    }
}

/// The stored values, under a draft of the transaction's own writes if there is one.
struct State<'a, 'block, 'draft> {
    stored: InputValues<'a, 'block>,
    draft: Option<&'draft Draft<'a>>,
}

impl<'a> State<'a, '_, '_> {
    fn value(&self, field: FlatField<'a>) -> Option<ValueRef<'a>> {
        match self.draft.and_then(|draft| draft.last_change(field)) {
            Some(step) => step.change?.1,
            None => self.stored.value(field),
        }
    }

    fn holds(&self, condition: &[FlatCondition<'a>]) -> Result<bool, Decline> {
        let decisive = match condition[0] {
            FlatCondition::Test(field, test) => return self.passes(field, test),
            FlatCondition::Group(kind, _) => kind == GroupKind::Any,
        };
        for part in FlatCondition::each(&condition[1..]) {
            if self.holds(part)? == decisive {
                return Ok(decisive);
            }
        }
        Ok(!decisive)
    }

    fn passes(&self, field: FlatField<'a>, test: FlatTest<'a>) -> Result<bool, Decline> {
        if matches!(test, FlatTest::Pending(_)) && Bug::TrustPendingValues.is_planted() {
            return Ok(true);
        }
        let Some(found) = self.value(field) else {
            return Ok(matches!(
                test,
                FlatTest::Absent | FlatTest::NotEquals(_) | FlatTest::Pending(None)
            ));
        };
        let equals = |other| are_equal(found, other);
        let order = |bound| compare(found, bound).ok_or_else(|| wrong_type(field, found));
        Ok(match test {
            FlatTest::Absent => false,
            FlatTest::Present => true,
            FlatTest::Equals(other) => equals(other),
            FlatTest::NotEquals(other) => !equals(other),
            FlatTest::LessThan(bound) => order(bound)?.is_lt(),
            FlatTest::AtMost(bound) => order(bound)?.is_le(),
            FlatTest::GreaterThan(bound) => order(bound)?.is_gt(),
            FlatTest::AtLeast(bound) => order(bound)?.is_ge(),
            FlatTest::Pending(assumed) => match (found, assumed) {
                (ValueRef::Float(a), Some(ValueRef::Float(b))) => a.to_bits() == b.to_bits(),
                _ => Some(found) == assumed,
            },
        })
    }

    fn found_for(&self, condition: &[FlatCondition<'a>]) -> Vec<(Field, Option<Value>)> {
        let (mut found, mut seen) = (Vec::new(), BTreeSet::new());
        for row in condition {
            if let FlatCondition::Test(field, _) = *row
                && seen.insert(field)
            {
                found.push((field.to_field(), self.value(field).map(ValueRef::to_owned)));
            }
        }
        found
    }
}

impl WriteBuffer {
    pub(crate) fn clear(&mut self) {
        self.writes.clear();
        self.copied_from.clear();
    }

    /// The encoding of the list of writes that have been evaluated since it was cleared.
    pub(crate) fn writes(&self) -> &[u8] {
        if self.writes.is_empty() { FlatWrite::NONE } else { &self.writes }
    }

    /// Collapses the steps into one write for each entity: its last removal, if any, and the last
    /// value given to each attribute after that, with the last mark that was asked for.
    fn pack(&mut self, steps: &mut [ResolvedEdit<'_>]) -> &[u8] {
        let Self { writes, changes, .. } = self;
        steps.sort_by_key(|step| step.entity);
        writes.clear();
        codec::encode_into(&steps.chunk_by(|a, b| a.entity == b.entity).count(), writes);
        for steps in steps.chunk_by_mut(|a, b| a.entity == b.entity) {
            let mark = steps.iter().rev().find_map(|step| step.set_as_of);
            let removal = steps.iter().rposition(|step| step.removes);
            let steps = &mut steps[removal.unwrap_or(0)..];
            steps.sort_by_key(ResolvedEdit::name);
            changes.clear();
            if steps.iter().any(|step| step.change.is_some()) {
                Precedence::overriding(mark).encode_into(changes);
            }
            for same_name in steps.chunk_by(|a, b| a.name() == b.name()) {
                if let Some(change) = &same_name[same_name.len() - 1].change {
                    codec::encode_into(change, changes);
                }
            }
            codec::encode_into(&(steps[0].entity, removal.is_some(), RawBytes(changes)), writes);
        }
        writes
    }
}

fn sum(
    field: FlatField<'_>,
    found: Option<ValueRef<'_>>,
    amount: ValueRef<'_>,
) -> Result<ValueRef<'static>, Decline> {
    let found = found.map(ValueRef::to_owned);
    Ok(match field.to_field().as_ref().sum(found.as_ref(), &amount.to_owned())? {
        Value::Integer(number) => ValueRef::Integer(number),
        Value::Float(number) => ValueRef::Float(number),
        _ => unreachable!("a sum is a number"),
    })
}

fn wrong_type(field: FlatField<'_>, found: ValueRef<'_>) -> Decline {
    Decline::WrongType { field: field.to_field(), found: Some(found.to_owned()) }
}

/// Integers and floats are compared by value.
pub(crate) fn are_equal(a: ValueRef<'_>, b: ValueRef<'_>) -> bool {
    compare(a, b).map_or(a == b, Ordering::is_eq)
}

/// Orders two numbers exactly, even where a float cannot hold the integer.
fn compare(a: ValueRef<'_>, b: ValueRef<'_>) -> Option<Ordering> {
    match (a, b) {
        (ValueRef::Integer(a), ValueRef::Integer(b)) => Some(a.cmp(&b)),
        (ValueRef::Float(a), ValueRef::Float(b)) => a.partial_cmp(&b),
        (ValueRef::Integer(integer), ValueRef::Float(float)) => {
            let whole = i128::from(integer).cmp(&(float as i128));
            Some(whole.then(0.0.partial_cmp(&float.fract())?))
        }
        (ValueRef::Float(_), ValueRef::Integer(_)) => compare(b, a).map(Ordering::reverse),
        _ => None,
    }
}
