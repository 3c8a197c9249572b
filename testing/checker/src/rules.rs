//! What a transaction means, written from "Transact" in `docs/guide/api.md` and from nothing else.
//!
//! It deliberately works differently from the certifier, so that the two are unlikely to share a
//! mistake: every test is evaluated before any group, numbers are compared by their whole and
//! fractional parts, and each value is traced back from the last write to the first.

use std::cell::Cell;
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{
    Changes, Condition, Decline, Edit, Field, Key, KeyScope, Mark, Name, Precedence, Test,
    Transaction, Value, ValueRef, Write, WriteIntent, WriteTarget, codec, limits,
};

/// A field's value, and whether no write in doubt could have changed it.
pub(crate) type KnownValue = (Option<Value>, bool);

/// Whether a write leaves an attribute that has this mark as it is.
pub(crate) fn loses(write: Precedence, mark: Option<Mark>) -> bool {
    matches!((write, mark), (Precedence::Yields(own), Some(mark)) if own.get() < mark.get())
}

/// Every field whose value may bear on the transaction.
pub(crate) fn needs(transaction: &Transaction) -> BTreeSet<Field> {
    let tested = transaction.conditions.iter().flat_map(tests).map(|(field, _)| field.clone());
    tested.chain(transaction.writes.iter().flat_map(sources)).collect()
}

/// The fields that a write's target and values come from.
pub(crate) fn sources(intent: &WriteIntent) -> impl Iterator<Item = Field> {
    let target =
        if let WriteTarget::From(field) = &intent.target { Some(field.clone()) } else { None };
    let edits = intent.edits.iter().filter_map(|(name, edit)| match (edit, &intent.target) {
        (Edit::Copy(field), _) => Some(field.clone()),
        (Edit::Add(_), WriteTarget::Key(key)) => Some(Field::new(&**key, &**name)),
        _ => None,
    });
    target.into_iter().chain(edits)
}

/// Whether the caller's token lets a pointer or a search come to this entity.
pub(crate) fn is_inside(key_scope: &KeyScope, key: &str) -> bool {
    let KeyScope::Prefixes(prefixes) = key_scope else { return true };
    prefixes.iter().any(|prefix| key.starts_with(prefix.as_str()))
}

pub(crate) fn writes_depend_on_state(transaction: &Transaction) -> bool {
    transaction.writes.iter().flat_map(sources).next().is_some()
}

/// Every entity that it names, once. The first is its *home*, and is written if any is.
pub(crate) fn entities(transaction: &Transaction) -> Vec<Key> {
    let written = transaction.writes.iter().filter_map(|intent| match &intent.target {
        WriteTarget::Key(key) => Some(key.clone()),
        WriteTarget::From(_) => None,
    });
    let read = transaction.reads.iter().map(|read| read.entity.clone());
    let needed = needs(transaction).into_iter().map(|field| field.entity);
    let mut entities: Vec<Key> = written.chain(read).chain(needed).collect();
    let home = entities.first().cloned().unwrap_or_default();
    entities.retain(|key| *key != home);
    entities.sort_unstable();
    entities.dedup();
    entities.insert(0, home);
    entities
}

/// The tests in a condition, from left to right.
pub(crate) fn tests(condition: &Condition) -> Vec<(&Field, &Test)> {
    let (mut tests, mut unread) = (Vec::new(), vec![condition]);
    while let Some(condition) = unread.pop() {
        match condition {
            Condition::Test(field, test) => tests.push((field, test)),
            Condition::All(parts) | Condition::Any(parts) | Condition::AfterWrites(_, parts) => {
                unread.extend(parts.iter().rev())
            }
        }
    }
    tests
}

/// The state just before a position. It remembers whether anything that mattered was in doubt.
pub(crate) struct StateBefore<'a> {
    look: &'a dyn Fn(&Field) -> KnownValue,
    sure: Cell<bool>,
}

/// What a test or a group comes to, and whether that is certain.
type TestResult = (Result<bool, Decline>, bool);

impl<'a> StateBefore<'a> {
    pub(crate) fn new(look: &'a dyn Fn(&Field) -> KnownValue) -> Self {
        Self { look, sure: Cell::new(true) }
    }

    pub(crate) fn is_sure(&self) -> bool {
        self.sure.get()
    }

    pub(crate) fn get(&self, field: &Field) -> Option<Value> {
        let (value, sure) = (self.look)(field);
        self.sure.set(self.is_sure() && sure);
        value
    }

    /// Why the transaction must be declined, if it must. A false condition's `found` is left empty.
    pub(crate) fn obstacle(&self, transaction: &Transaction) -> Option<Decline> {
        let marks: Vec<TestResult> =
            transaction.conditions.iter().map(|it| self.mark_in_place(transaction, it)).collect();
        let (index, (mark, sure)) = first_unlike(true, marks);
        self.sure.set(self.is_sure() && sure);
        match mark {
            Ok(true) => self.writes(transaction).err(),
            Ok(false) => Some(Decline::Condition { index: index as u32, found: Vec::new() }),
            Err(decline) => Some(decline),
        }
    }

    fn mark_in_place(&self, transaction: &Transaction, condition: &Condition) -> TestResult {
        let earlier = writes_before(transaction, condition);
        let own = StateBefore::new(self.look);
        if let Err(decline) = own.writes_of(earlier, &transaction.key_scope) {
            return (Err(decline), own.is_sure());
        }
        let look = |field: &Field| self.seen_by(transaction, condition, field);
        let (mark, sure) = StateBefore::new(&look).mark(condition);
        (mark, sure && own.is_sure())
    }

    /// The value that one of a transaction's conditions finds, if no write before it is declined.
    pub(crate) fn get_for(
        &self,
        transaction: &Transaction,
        condition: &Condition,
        field: &Field,
    ) -> Option<Value> {
        self.after(writes_before(transaction, condition), field).unwrap_or_default()
    }

    fn seen_by(
        &self,
        transaction: &Transaction,
        condition: &Condition,
        field: &Field,
    ) -> KnownValue {
        let own = StateBefore::new(self.look);
        (own.get_for(transaction, condition, field), own.is_sure())
    }

    /// What these writes leave in a field.
    fn after(&self, writes: &[WriteIntent], field: &Field) -> Result<Option<Value>, Decline> {
        let mut amounts = Vec::new();
        let start =
            writes.iter().rev().find_map(|WriteIntent { target, remove, edits, .. }| {
                let edit = edits.iter().find(|(name, _)| *name == field.attribute).map(|it| &it.1);
                let is_target = || match target {
                    WriteTarget::Key(key) => *key == field.entity,
                    WriteTarget::From(pointer) => {
                        self.get(pointer) == Some(field.entity.clone().into())
                    }
                };
                if (edit.is_none() && !remove) || !is_target() {
                    return None;
                }
                match edit {
                    None | Some(Edit::Remove) => Some(None),
                    Some(Edit::Set(value)) => Some(Some(value.clone())),
                    Some(Edit::Copy(source)) => Some(self.get(source)),
                    Some(Edit::Add(amount) | Edit::ChainedAdd(amount)) => {
                        amounts.push(amount);
                        remove.then_some(None)
                    }
                }
            });
        amounts.into_iter().rev().try_fold(
            start.unwrap_or_else(|| self.get(field)),
            |found, amount| {
                sum(found.unwrap_or(Value::Integer(0)), amount, field.clone()).map(Some)
            },
        )
    }

    fn mark(&self, condition: &Condition) -> TestResult {
        let marks = |parts: &[Condition]| parts.iter().map(|part| self.mark(part)).collect();
        match condition {
            Condition::All(parts) | Condition::AfterWrites(_, parts) => {
                first_unlike(true, marks(parts)).1
            }
            Condition::Any(parts) => first_unlike(false, marks(parts)).1,
            Condition::Test(field, test) => {
                let (found, sure) = (self.look)(field);
                (passes(found.as_ref(), test).ok_or_else(|| wrong_type(field, found)), sure)
            }
        }
    }

    /// What the transaction writes if it commits, in order of entity.
    pub(crate) fn writes(&self, transaction: &Transaction) -> Result<Vec<Write>, Decline> {
        self.writes_of(&transaction.writes, &transaction.key_scope)
    }

    fn writes_of(
        &self,
        writes: &[WriteIntent],
        key_scope: &KeyScope,
    ) -> Result<Vec<Write>, Decline> {
        let resolved = (0..writes.len()).map(|at| self.resolve(&writes[..=at], key_scope));
        let resolved: Vec<_> = resolved.collect::<Result<_, _>>()?;
        // Going backwards, the first write to an attribute wins, and a removal ends the search.
        let mut entities = BTreeMap::<Key, (bool, BTreeMap<&Name, Option<Value>>)>::new();
        let mut marks = BTreeMap::new();
        for (intent, resolved) in writes.iter().zip(resolved).rev() {
            let Some((key, values)) = resolved else { continue };
            if let Some(as_of) = intent.set_as_of {
                marks.entry(key.clone()).or_insert(as_of.mark);
            }
            let (removed, changes) = entities.entry(key).or_default();
            if !*removed {
                *removed = intent.remove;
                for ((name, _), value) in intent.edits.iter().zip(values).rev() {
                    changes.entry(name).or_insert(value);
                }
            }
        }
        let writes = entities.into_iter().map(|(entity, (removed, changes))| {
            let mark = marks.get(&entity).copied().filter(|_| !changes.is_empty());
            let changes = changes.iter().map(|(name, it)| (name, it.as_ref().map(Value::as_ref)));
            let changes = Changes::from_iter(changes).with_precedence(Precedence::overriding(mark));
            Write { entity, removed, changes }
        });
        Ok(writes.collect())
    }

    /// The last write's entity, and a value for each of its edits; `None` if it is skipped.
    #[expect(clippy::type_complexity, reason = "it has one caller")]
    fn resolve(
        &self,
        writes: &[WriteIntent],
        key_scope: &KeyScope,
    ) -> Result<Option<(Key, Vec<Option<Value>>)>, Decline> {
        let intent = writes.last().expect("there is a write to resolve");
        let key = match &intent.target {
            WriteTarget::Key(key) => key.clone(),
            WriteTarget::From(field) => {
                let Some(found) = self.get(field) else { return Ok(None) };
                let key = found.as_str().filter(|key| (1..=limits::KEY_BYTES).contains(&key.len()));
                let key = key.filter(|key| !key.starts_with(limits::RESERVED_PREFIX));
                let key = key.filter(|key| is_inside(key_scope, key));
                key.map(Key::from).ok_or_else(|| wrong_type(field, Some(found)))?
            }
        };
        let values = intent.edits.iter().map(|(name, edit)| match edit {
            Edit::Set(value) => Ok(Some(value.clone())),
            Edit::Remove => Ok(None),
            Edit::Copy(field) => Ok(self.get(field)),
            Edit::Add(_) | Edit::ChainedAdd(_) => self.after(writes, &Field::new(&*key, &**name)),
        });
        let values = values.collect::<Result<_, _>>()?;
        Ok(Some((key, values)))
    }
}

fn writes_before<'a>(transaction: &'a Transaction, condition: &Condition) -> &'a [WriteIntent] {
    let &Condition::AfterWrites(count, _) = condition else { return &[] };
    transaction.writes.get(..count as usize).unwrap_or(&transaction.writes)
}

/// A group comes to its first part that is not `usual`; later parts count for nothing, even if
/// they are of the wrong type or in doubt. With no such part it comes to `usual`.
fn first_unlike(usual: bool, mut marks: Vec<TestResult>) -> (usize, TestResult) {
    marks.push((Ok(usual), true));
    let index = marks.iter().position(|mark| mark.0 != Ok(usual)).unwrap_or(marks.len() - 1);
    let sure = marks[..=index].iter().all(|mark| mark.1);
    (index, (marks.swap_remove(index).0, sure))
}

/// `None` if an ordering meets something that is not a number.
fn passes(found: Option<&Value>, test: &Test) -> Option<bool> {
    use Ordering::{Equal, Greater, Less};
    let same = |other: &Value| found.is_some_and(|found| equals(found.as_ref(), other.as_ref()));
    let (bound, allowed): (_, &[Ordering]) = match test {
        Test::Absent => return Some(found.is_none()),
        Test::Present => return Some(found.is_some()),
        Test::Equals(other) => return Some(same(other)),
        Test::NotEquals(other) => return Some(!same(other)),
        Test::Pending(assumed) => return Some(codec::encode(&found) == codec::encode(assumed)),
        Test::LessThan(bound) => (bound, &[Less]),
        Test::AtMost(bound) => (bound, &[Less, Equal]),
        Test::GreaterThan(bound) => (bound, &[Greater]),
        Test::AtLeast(bound) => (bound, &[Greater, Equal]),
    };
    found.map_or(Some(false), |found| Some(allowed.contains(&compare(found, bound)?)))
}

/// As a condition or a search compares them.
pub(crate) fn equals(a: ValueRef<'_>, b: ValueRef<'_>) -> bool {
    let is_number = |it| matches!(it, ValueRef::Integer(_) | ValueRef::Float(_));
    let are_numbers = is_number(a) && is_number(b);
    a == b || are_numbers && compare(&a.to_owned(), &b.to_owned()) == Some(Ordering::Equal)
}

/// Exactly, even where an integer has no float. `None` unless both are numbers.
fn compare(a: &Value, b: &Value) -> Option<Ordering> {
    // A float too large for this whole part is cut down to one that still passes every integer.
    let parts = |value: &Value| match *value {
        Value::Integer(number) => Some((i128::from(number), 0.0)),
        Value::Float(number) => Some((number.trunc() as i128, number.fract())),
        _ => None,
    };
    match (a, b) {
        (Value::Float(a), Value::Float(b)) => a.partial_cmp(b),
        _ => parts(a)?.partial_cmp(&parts(b)?),
    }
}

fn sum(found: Value, amount: &Value, field: Field) -> Result<Value, Decline> {
    let float = |sum: f64| sum.is_finite().then_some(Value::Float(sum));
    let sum = match (&found, amount) {
        (&Value::Integer(a), &Value::Integer(b)) => {
            i64::try_from(i128::from(a) + i128::from(b)).ok().map(Value::Integer)
        }
        (&Value::Integer(a), &Value::Float(b)) | (&Value::Float(b), &Value::Integer(a)) => {
            float(a as f64 + b)
        }
        (&Value::Float(a), &Value::Float(b)) => float(a + b),
        _ => return Err(Decline::WrongType { field, found: Some(found) }),
    };
    sum.ok_or(Decline::Overflow { field, found })
}

fn wrong_type(field: &Field, found: Option<Value>) -> Decline {
    Decline::WrongType { field: field.clone(), found }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn integers_and_floats_compare_exactly() {
        let order = |a: i64, b: f64| compare(&a.into(), &b.into());
        assert_eq!(order(2, 2.0), Some(Ordering::Equal));
        assert_eq!(order(0, -0.0), Some(Ordering::Equal));
        assert_eq!(order(2, 2.5), Some(Ordering::Less));
        assert_eq!(order(-2, -2.5), Some(Ordering::Greater));
        assert_eq!(order(0, -1e-300), Some(Ordering::Greater));
        assert_eq!(order((1 << 53) + 1, 9_007_199_254_740_992.0), Some(Ordering::Greater));
        assert_eq!(order(i64::MAX, 9_223_372_036_854_775_808.0), Some(Ordering::Less));
        assert_eq!(order(i64::MIN, -1e300), Some(Ordering::Greater));
        assert_eq!(compare(&"2".into(), &2.into()), None);
    }

    #[test]
    fn what_follows_the_deciding_part_counts_for_nothing() {
        let look = |field: &Field| (Some("text".into()), field.attribute == "sure");
        let test = |name, test| Condition::Test(Field::new("e", name), test);
        let evaluate = |parts| {
            let conditions = vec![Condition::Any(parts)];
            let before = StateBefore::new(&look);
            (before.obstacle(&Transaction { conditions, ..Default::default() }), before.is_sure())
        };
        let (holds, misfit) = (test("sure", Test::Present), test("n", Test::AtMost(1.into())));
        assert_eq!(evaluate(vec![holds.clone(), misfit.clone()]), (None, true));
        assert!(matches!(evaluate(vec![misfit, holds]), (Some(Decline::WrongType { .. }), false)));
    }
}
