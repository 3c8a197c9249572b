//! Evaluates the conditions and writes of a transaction that has no conflicts.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::BTreeSet;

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
        for (index, condition) in (0..).zip(&transaction.conditions) {
            if !self.holds(condition)? {
                return Err(Decline::Condition { index, found: self.found_for(condition) }.into());
            }
        }
        let mut steps = Vec::with_capacity(2 * transaction.writes.len());
        let mut bytes = 0;
        for intent in &transaction.writes {
            bytes += self.resolve(intent, &transaction.key_scope, &mut steps)?;
            if bytes > limits::REQUEST_BYTES {
                return Err(AbortReason::TooLarge);
            }
        }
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

    fn holds(&self, condition: &Condition) -> Result<bool, Decline> {
        let (parts, decisive) = match condition {
            Condition::Test(field, test) => return self.passes(field, test),
            Condition::All(parts) => (parts, false),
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

    /// Adds the steps of one intent, and returns their size.
    fn resolve<'t>(
        &'t self,
        intent: &'t WriteIntent,
        key_scope: &KeyScope,
        steps: &mut Vec<ResolvedEdit<'t>>,
    ) -> Result<usize, AbortReason> {
        let Some(entity) = self.target(&intent.target, key_scope)? else { return Ok(0) };
        let mut bytes = entity.len();
        if intent.remove || intent.edits.is_empty() {
            steps.push(ResolvedEdit { entity, removes: intent.remove, change: None });
        }
        for (name, edit) in &intent.edits {
            let value = match edit {
                Edit::Set(value) => Some(Cow::Borrowed(value)),
                Edit::Remove => None,
                Edit::Copy(source) => self.value(source.as_ref()).map(Cow::Borrowed),
                Edit::Add(amount) => {
                    Some(Cow::Owned(self.add(FieldRef { entity, attribute: name }, amount)?))
                }
            };
            bytes += name.len() + value.as_deref().map_or(0, Value::size);
            if bytes > limits::REQUEST_BYTES {
                return Err(AbortReason::TooLarge);
            }
            steps.push(ResolvedEdit { entity, removes: false, change: Some((name, value)) });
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

    /// Two integers make an integer; a float on either side makes a float.
    fn add(&self, field: FieldRef<'_>, amount: &Value) -> Result<Value, Decline> {
        let found = self.value(field).unwrap_or(&Value::Integer(0));
        let finite = |sum: f64| sum.is_finite().then_some(Value::Float(sum));
        let sum = match (found, amount) {
            (Value::Integer(a), Value::Integer(b)) => a.checked_add(*b).map(Value::Integer),
            (Value::Float(a), Value::Float(b)) => finite(a + b),
            (Value::Integer(a), Value::Float(b)) | (Value::Float(b), Value::Integer(a)) => {
                finite(*a as f64 + b)
            }
            _ => return Err(wrong_type(&field.to_owned(), found)),
        };
        sum.ok_or_else(|| Decline::Overflow { field: field.to_owned(), found: found.clone() })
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
