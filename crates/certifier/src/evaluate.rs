//! Evaluates the conditions and writes of a transaction that has no conflicts.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{
    Changes, Condition, Decline, Edit, Field, FieldRef, Key, KeyScope, Name, Test, Transaction,
    Value, Write, WriteIntent, WriteTarget, codec, cost, limits,
};
use meridian_protocol::planted::Bug;

use crate::budget::BudgetExceeded;

/// The value of each of [`Transaction::inputs`] just before the transaction's position.
pub struct InputValues<'a> {
    pub fields: &'a [FieldRef<'a>],
    pub values: Vec<Option<Value>>,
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

/// What one intent does to its entity, or to one attribute of it.
struct ResolvedEdit<'a> {
    entity: &'a Key,
    removes: bool,
    change: Option<(&'a Name, Option<Cow<'a, Value>>)>,
}

impl<'a> ResolvedEdit<'a> {
    fn name(&self) -> Option<&'a Name> {
        self.change.as_ref().map(|(name, _)| *name)
    }
}

/// What the first of a transaction's writes come to.
#[derive(Default)]
struct Draft<'a> {
    writes: usize,
    steps: Vec<ResolvedEdit<'a>>,
    bytes: usize,
    /// Among the first `indexed` steps, the last to change each attribute, or with `None` to remove
    /// each entity. Few transactions need it, so it is built on demand.
    last: BTreeMap<(&'a Key, Option<&'a Name>), usize>,
    indexed: usize,
}

impl Draft<'_> {
    fn indexed(&mut self) -> &Self {
        for (at, step) in self.steps.iter().enumerate().skip(self.indexed) {
            if step.removes || step.change.is_some() {
                self.last.insert((step.entity, step.name()), at);
            }
        }
        self.indexed = self.steps.len();
        self
    }

    fn last_change(&self, field: FieldRef<'_>) -> Option<&ResolvedEdit<'_>> {
        assert_eq!(self.indexed, self.steps.len(), "the index must cover every step");
        let last = |name| self.last.get(&(field.entity, name)).copied();
        Some(&self.steps[last(None).max(last(Some(field.attribute)))?])
    }
}

impl InputValues<'_> {
    /// What the transaction writes, one entity at a time in key order.
    pub fn evaluate(
        &self,
        transaction: &Transaction,
        budget: u32,
    ) -> Result<Vec<Write>, AbortReason> {
        if self.values.iter().flatten().map(Value::size).sum::<usize>() > limits::REQUEST_BYTES {
            return Err(AbortReason::TooLarge);
        }
        let steps = Vec::with_capacity(2 * transaction.writes.len());
        let mut draft = Draft { steps, ..Draft::default() };
        for (index, condition) in (0..).zip(&transaction.conditions) {
            let mut state = State { stored: self, draft: None };
            if let Condition::AfterWrites(writes, _) = condition {
                self.apply(transaction, *writes as usize, &mut draft)?;
                state.draft = Some(draft.indexed());
            }
            if !state.holds(condition)? {
                return Err(Decline::Condition { index, found: state.found_for(condition) }.into());
            }
        }
        self.apply(transaction, transaction.writes.len(), &mut draft)?;
        let Draft { steps, bytes, .. } = draft;
        // The log reserved no more than the budget for these writes.
        let cost = bytes + steps.len() * cost::ATTRIBUTE_OVERHEAD;
        if cost > budget as usize {
            return Err(AbortReason::OverBudget(BudgetExceeded(cost)));
        }
        Ok(pack(steps, bytes))
    }

    fn value(&self, field: FieldRef<'_>) -> Option<&Value> {
        let at = self.fields.binary_search(&field).expect("`inputs` lists every field used");
        self.values[at].as_ref()
    }

    /// Brings the draft up to this many of the transaction's writes.
    fn apply<'t>(
        &'t self,
        transaction: &'t Transaction,
        writes: usize,
        draft: &mut Draft<'t>,
    ) -> Result<(), AbortReason> {
        for intent in transaction.writes.iter().take(writes).skip(draft.writes) {
            draft.writes += 1;
            let Some(entity) = self.target(&intent.target, &transaction.key_scope)? else {
                continue;
            };
            draft.bytes += self.resolve(entity, intent, draft)?;
            if draft.bytes > limits::REQUEST_BYTES {
                return Err(AbortReason::TooLarge);
            }
        }
        Ok(())
    }

    /// Adds the steps of one intent, and returns their size.
    fn resolve<'t>(
        &'t self,
        entity: &'t Key,
        intent: &'t WriteIntent,
        draft: &mut Draft<'t>,
    ) -> Result<usize, AbortReason> {
        let mut bytes = entity.len();
        if intent.remove || intent.edits.is_empty() {
            draft.steps.push(ResolvedEdit { entity, removes: intent.remove, change: None });
        }
        for (name, edit) in &intent.edits {
            let field = FieldRef { entity, attribute: name };
            let value = match edit {
                Edit::Set(value) => Some(Cow::Borrowed(value)),
                Edit::Remove => None,
                Edit::Copy(source) => self.value(source.as_ref()).map(Cow::Borrowed),
                Edit::Add(amount) => Some(Cow::Owned(field.sum(self.value(field), amount)?)),
                Edit::ChainedAdd(amount) => {
                    let state = State { stored: self, draft: Some(draft.indexed()) };
                    Some(Cow::Owned(field.sum(state.value(field), amount)?))
                }
            };
            bytes += name.len() + value.as_deref().map_or(0, Value::size);
            if bytes > limits::REQUEST_BYTES {
                return Err(AbortReason::TooLarge);
            }
            draft.steps.push(ResolvedEdit { entity, removes: false, change: Some((name, value)) });
        }
        Ok(bytes)
    }

    fn target<'t>(
        &'t self,
        target: &'t WriteTarget,
        key_scope: &KeyScope,
    ) -> Result<Option<&'t Key>, Decline> {
        let field = match target {
            WriteTarget::Key(key) => return Ok(Some(key)),
            WriteTarget::From(field) => field,
        };
        let is_inside = |key: &Key| key_scope.admits(key) || Bug::WriteOutsideScope.is_planted();
        let is_key = |key: &Key| (1..=limits::KEY_BYTES).contains(&key.len()) && is_inside(key);
        match self.value(field.as_ref()) {
            None => Ok(None),
            Some(Value::String(key)) if is_key(key) => Ok(Some(key)),
            Some(other) => Err(wrong_type(field, other)),
        }
    }
}

/// The stored values, under a draft of the transaction's own writes if there is one.
struct State<'a> {
    stored: &'a InputValues<'a>,
    draft: Option<&'a Draft<'a>>,
}

impl State<'_> {
    fn value(&self, field: FieldRef<'_>) -> Option<&Value> {
        match self.draft.and_then(|draft| draft.last_change(field)) {
            Some(step) => step.change.as_ref()?.1.as_deref(),
            None => self.stored.value(field),
        }
    }

    fn holds(&self, condition: &Condition) -> Result<bool, Decline> {
        let (parts, decisive) = match condition {
            Condition::Test(field, test) => return self.passes(field, test),
            Condition::All(parts) | Condition::AfterWrites(_, parts) => (parts, false),
            Condition::Any(parts) => (parts, true),
        };
        for part in parts {
            if self.holds(part)? == decisive {
                return Ok(decisive);
            }
        }
        Ok(!decisive)
    }

    fn passes(&self, field: &Field, test: &Test) -> Result<bool, Decline> {
        let Some(found) = self.value(field.as_ref()) else {
            return Ok(matches!(test, Test::Absent | Test::NotEquals(_)));
        };
        let equals = |other| compare(found, other).map_or(found == other, Ordering::is_eq);
        let order = |bound| compare(found, bound).ok_or_else(|| wrong_type(field, found));
        Ok(match test {
            Test::Absent => false,
            Test::Present => true,
            Test::Equals(other) => equals(other),
            Test::NotEquals(other) => !equals(other),
            Test::LessThan(bound) => order(bound)?.is_lt(),
            Test::AtMost(bound) => order(bound)?.is_le(),
            Test::GreaterThan(bound) => order(bound)?.is_gt(),
            Test::AtLeast(bound) => order(bound)?.is_ge(),
        })
    }

    fn found_for(&self, condition: &Condition) -> Vec<(Field, Option<Value>)> {
        let (mut found, mut seen) = (Vec::new(), BTreeSet::new());
        condition.visit(&mut |field, _| {
            if seen.insert(field) {
                found.push((field.clone(), self.value(field.as_ref()).cloned()));
            }
        });
        found
    }
}

/// Collapses the steps into one write for each entity: its last removal, if any, and the last value
/// given to each attribute after that.
fn pack(mut steps: Vec<ResolvedEdit<'_>>, bytes: usize) -> Vec<Write> {
    let (mut packed, mut writes) = (Vec::with_capacity(bytes), Vec::with_capacity(steps.len()));
    steps.sort_by_key(|step| step.entity);
    for steps in steps.chunk_by_mut(|a, b| a.entity == b.entity) {
        let entity = steps[0].entity.clone();
        let removal = steps.iter().rposition(|step| step.removes);
        let steps = &mut steps[removal.unwrap_or(0)..];
        steps.sort_by_key(ResolvedEdit::name);
        packed.clear();
        for same_name in steps.chunk_by(|a, b| a.name() == b.name()) {
            if let Some((name, value)) = &same_name[same_name.len() - 1].change {
                codec::encode_into(&(name, value), &mut packed);
            }
        }
        let changes = Changes::copy_logged_bytes(&packed);
        writes.push(Write { entity, removed: removal.is_some(), changes });
    }
    writes
}

fn wrong_type(field: &Field, found: &Value) -> Decline {
    Decline::WrongType { field: field.clone(), found: Some(found.clone()) }
}

/// Orders two numbers exactly, even where a float cannot hold the integer.
fn compare(a: &Value, b: &Value) -> Option<Ordering> {
    match (a, b) {
        (Value::Integer(a), Value::Integer(b)) => Some(a.cmp(b)),
        (Value::Float(a), Value::Float(b)) => a.partial_cmp(b),
        (Value::Integer(integer), Value::Float(float)) => {
            let whole = i128::from(*integer).cmp(&(*float as i128));
            Some(whole.then(0.0.partial_cmp(&float.fract())?))
        }
        (Value::Float(_), Value::Integer(_)) => compare(b, a).map(Ordering::reverse),
        _ => None,
    }
}
