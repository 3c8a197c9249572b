//! What a transaction must come to, if it is simply run on the whole state before its position.
//!
//! This is a slow reference model of the certifier, and follows `docs/guide/api.md`. It knows nothing of screens,
//! pre-reads or horizons, and is built unlike the certifier, so that the two do not share a mistake:
//! it works out every test whether or not that is needed, compares numbers by their decimal digits,
//! and finds what is written by looking back through a flat list of steps.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use meridian_model::{
    Changes, Condition, Conflict, Decline, Edit, Field, Key, KeyScope, Name, Outcome, Position,
    Precedence, Read, Rules, SearchRead, Selection, Test, Transaction, Value, Write, WriteIntent,
    WriteTarget, limits,
};

use super::rights::is_inside;
use super::state::OracleState;

/// Whether a condition holds; or why that cannot be said.
type Truth = Result<bool, Decline>;
/// An entity is given an attribute's new value, or with `None` is removed.
type SerialEdit = (Key, Option<(Name, Option<Value>)>);

pub(super) fn run(
    state: &OracleState,
    transaction: &Transaction,
    position: Position,
    rules: Rules,
) -> (Outcome, Vec<Write>) {
    let before = PriorState { state, at: position.previous(), own: &[], rules };
    let result = before.check(transaction).and_then(|()| before.writes(transaction));
    let mut assumes_wrongly = false;
    for condition in transaction.conditions.iter().filter(|_| rules >= Rules::FOURTH) {
        condition.visit(&mut |field, test| {
            assumes_wrongly |=
                matches!(test, Test::Pending(_)) && before.test(field, test) != Ok(true);
        });
    }
    let mut conflicts: Vec<Conflict> =
        transaction.reads.iter().flat_map(|read| before.conflicts(read)).collect();
    conflicts.extend(transaction.searches.iter().flat_map(|search| before.phantoms(search)));
    conflicts.sort_by(|a, b| (&a.entity, &a.attribute).cmp(&(&b.entity, &b.attribute)));
    conflicts.dedup();
    if !conflicts.is_empty() && (result.is_ok() || !assumes_wrongly) {
        // A long list ends with the conflict that takes it past its limit.
        let end = (1..conflicts.len()).find(|end| Conflict::are_truncated(&conflicts[..*end]));
        conflicts.truncate(end.unwrap_or(conflicts.len()));
        return (Outcome::rejected(position, conflicts), Vec::new());
    }
    match result {
        Ok(writes) => (Outcome::Committed { position }, writes),
        Err(reason) => (Outcome::declined(position, reason), Vec::new()),
    }
}

/// The state just before the transaction, under any of its own steps.
#[derive(Clone, Copy)]
struct PriorState<'a> {
    state: &'a OracleState,
    at: Position,
    own: &'a [SerialEdit],
    rules: Rules,
}

impl PriorState<'_> {
    fn value(&self, field: &Field) -> Option<Value> {
        let mut newest_first = self.own.iter().rev().filter(|(key, _)| *key == field.entity);
        let own = newest_first.find_map(|(_, step)| match step {
            None => Some(None),
            Some((name, value)) => (*name == field.attribute).then(|| value.clone()),
        });
        own.unwrap_or_else(|| self.state.value(field, self.at))
    }

    fn conflicts(&self, read: &Read) -> Vec<Conflict> {
        let now = self.state.stored_entity(&read.entity, &read.attributes, self.at);
        // What has version 0 was written by an import.
        let import = Position(1);
        let mut last_writes: Vec<_> = (now.cells.iter())
            .map(|cell| {
                (Some(cell.attribute.clone()), cell.version.max(import), cell.value.clone())
            })
            .collect();
        // A removal is the last write to whatever has not been written since.
        match (&read.attributes, now.removed_at) {
            (_, None) => {}
            (Selection::All, Some(removal)) => last_writes.push((None, removal, None)),
            (Selection::Only(names), Some(removal)) => {
                let gone = names.iter().filter(|name| now.cell(name).is_none());
                last_writes.extend(gone.map(|name| (Some(name.clone()), removal, None)));
            }
        }
        let overtaken = last_writes.into_iter().filter(|(_, at, _)| *at > read.position);
        let conflict = |(attribute, overtaken_at, value)| Conflict {
            entity: read.entity.clone(),
            attribute,
            overtaken_at,
            value,
        };
        overtaken.map(conflict).collect()
    }

    /// Makes the search at its own position and here, and trusts none of the hits that came with it.
    fn phantoms(&self, read: &SearchRead) -> Vec<Conflict> {
        let [then, now] = [read.position, self.at].map(|at| {
            BTreeSet::from_iter(self.state.search(&read.search(), &Default::default(), at))
        });
        let last_write = |entity: &Key| {
            let (entity, attributes) = (entity.clone(), Selection::only([&*read.attribute]));
            self.conflicts(&Read { entity, attributes, position: read.position })
        };
        then.symmetric_difference(&now).flat_map(last_write).collect()
    }

    /// Every condition must hold. The first that does not is named.
    fn check(&self, transaction: &Transaction) -> Result<(), Decline> {
        let checks = (0..).zip(&transaction.conditions).map(|(index, condition)| {
            let writes =
                if let Condition::AfterWrites(writes, _) = condition { *writes } else { 0 };
            let own = self.first_steps(transaction, writes as usize)?;
            let state = PriorState { own: &own, ..*self };
            let fields = fields_in(condition);
            let firsts = (0..fields.len()).filter(|at| !fields[..*at].contains(&fields[*at]));
            let found = firsts.map(|at| (fields[at].clone(), state.value(&fields[at]))).collect();
            state.truth(condition)?.then_some(()).ok_or(Decline::Condition { index, found })
        });
        Vec::from_iter(checks).into_iter().collect()
    }

    fn truth(&self, condition: &Condition) -> Truth {
        let truths =
            |parts: &[Condition]| parts.iter().map(|it| self.truth(it)).collect::<Vec<_>>();
        match condition {
            Condition::All(parts) | Condition::AfterWrites(_, parts) => {
                truths(parts).into_iter().find(|truth| *truth != Ok(true)).unwrap_or(Ok(true))
            }
            Condition::Any(parts) => {
                truths(parts).into_iter().find(|truth| *truth != Ok(false)).unwrap_or(Ok(false))
            }
            Condition::Test(field, test) => self.test(field, test),
        }
    }

    fn test(&self, field: &Field, test: &Test) -> Truth {
        use Ordering::{Equal, Greater, Less};
        let found = self.value(field);
        let (bound, wanted): (_, &[Ordering]) = match test {
            Test::Absent => return Ok(found.is_none()),
            Test::Present => return Ok(found.is_some()),
            Test::Equals(value) => return Ok(found.is_some_and(|found| same(&found, value))),
            Test::NotEquals(value) => return Ok(!self.test(field, &Test::Equals(value.clone()))?),
            Test::Pending(assumed) => return Ok(format!("{found:?}") == format!("{assumed:?}")),
            Test::LessThan(bound) => (bound, &[Less]),
            Test::AtMost(bound) => (bound, &[Less, Equal]),
            Test::GreaterThan(bound) => (bound, &[Greater]),
            Test::AtLeast(bound) => (bound, &[Greater, Equal]),
        };
        match found.map(|found| (Digits::of(&found), found)) {
            None => Ok(false),
            Some((None, found)) => {
                Err(Decline::WrongType { field: field.clone(), found: Some(found) })
            }
            Some((digits, _)) => Ok(wanted.contains(&digits.cmp(&Digits::of(bound)))),
        }
    }

    /// Each attribute gets its last edit since its entity was last removed.
    fn writes(&self, transaction: &Transaction) -> Result<Vec<Write>, Decline> {
        let steps = self.first_steps(transaction, transaction.writes.len())?;
        let write = |entity: &Key| {
            let newest_first = steps.iter().rev().filter(|(key, _)| key == entity);
            let edits: Vec<_> = newest_first.clone().map_while(|(_, step)| step.as_ref()).collect();
            let names: BTreeSet<&Name> = edits.iter().map(|(name, _)| name).collect();
            let last_value = |name: &Name| edits.iter().find(|(it, _)| it == name)?.1.as_ref();
            let changes = names.into_iter().map(|name| (name, last_value(name).map(Value::as_ref)));
            let removed = edits.len() < newest_first.count();
            let is_for_it = |it: &&WriteIntent| match &it.target {
                WriteTarget::Key(key) => key == entity,
                WriteTarget::From(field) => self.value(field) == Some(entity.clone().into()),
            };
            let as_of =
                transaction.writes.iter().rev().filter(is_for_it).find_map(|it| it.set_as_of);
            let precedence =
                Precedence::overriding(as_of.filter(|_| !edits.is_empty()).map(|it| it.mark));
            Write {
                entity: entity.clone(),
                removed,
                changes: Changes::from_iter(changes).with_precedence(precedence),
            }
        };
        let entities: BTreeSet<&Key> = steps.iter().map(|(entity, _)| entity).collect();
        Ok(entities.into_iter().map(write).collect())
    }

    /// The steps of this many writes.
    fn first_steps(
        &self,
        transaction: &Transaction,
        writes: usize,
    ) -> Result<Vec<SerialEdit>, Decline> {
        let mut steps = Vec::new();
        for intent in &transaction.writes[..writes] {
            self.add_steps(intent, &transaction.key_scope, &mut steps)?;
        }
        Ok(steps)
    }

    fn add_steps(
        &self,
        WriteIntent { target, remove, edits, .. }: &WriteIntent,
        key_scope: &KeyScope,
        steps: &mut Vec<SerialEdit>,
    ) -> Result<(), Decline> {
        let entity = match target {
            WriteTarget::Key(key) => key.clone(),
            WriteTarget::From(field) => match self.value(field) {
                None => return Ok(()),
                Some(Value::String(key))
                    if !key.is_empty()
                        && key.len() <= limits::KEY_BYTES
                        && (self.rules < Rules::THIRD
                            || !key.starts_with(limits::RESERVED_PREFIX))
                        && is_inside(key_scope, &key) =>
                {
                    key
                }
                Some(found) => {
                    return Err(Decline::WrongType { field: field.clone(), found: Some(found) });
                }
            },
        };
        steps.extend(remove.then(|| (entity.clone(), None)));
        for (name, edit) in edits {
            let value = match edit {
                Edit::Remove => None,
                Edit::Set(value) => Some(value.clone()),
                Edit::Copy(source) => self.value(source),
                Edit::Add(amount) | Edit::ChainedAdd(amount) => Some(
                    PriorState { own: steps, ..*self }
                        .sum(Field::new(&*entity, &**name), amount)?,
                ),
            };
            steps.push((entity.clone(), Some((name.clone(), value))));
        }
        Ok(())
    }

    /// Two integers make an integer, and any other two numbers a float.
    fn sum(&self, field: Field, amount: &Value) -> Result<Value, Decline> {
        let found = self.value(&field).unwrap_or(Value::Integer(0));
        let float = |sum: f64| (sum.abs() <= f64::MAX).then_some(Value::Float(sum));
        let sum = match (&found, amount) {
            (Value::Integer(a), Value::Integer(b)) => {
                i64::try_from(i128::from(*a) + i128::from(*b)).ok().map(Value::Integer)
            }
            (Value::Integer(a), Value::Float(b)) => float(*a as f64 + b),
            (Value::Float(a), Value::Integer(b)) => float(a + *b as f64),
            (Value::Float(a), Value::Float(b)) => float(a + b),
            _ => return Err(Decline::WrongType { field, found: Some(found) }),
        };
        sum.ok_or(Decline::Overflow { field, found })
    }
}

fn fields_in(condition: &Condition) -> Vec<Field> {
    match condition {
        Condition::Test(field, _) => vec![field.clone()],
        Condition::All(parts) | Condition::Any(parts) | Condition::AfterWrites(_, parts) => {
            parts.iter().flat_map(fields_in).collect()
        }
    }
}

pub(super) fn same(a: &Value, b: &Value) -> bool {
    match (Digits::of(a), Digits::of(b)) {
        (None, None) => a == b,
        (a, b) => a == b,
    }
}

/// A number written out in full, to a fixed width, so that it sorts as its value does. Each digit
/// of a negative number is negated.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Digits(Vec<i8>);

impl Digits {
    /// Enough for any float, before the point and after it.
    const WHOLE: usize = 309;
    const FRACTION: usize = 1_074;

    pub(super) fn of(value: &Value) -> Option<Self> {
        let text = match value {
            Value::Integer(number) => format!("{number}{}", "0".repeat(Self::FRACTION)),
            Value::Float(number) => format!("{number:.*}", Self::FRACTION),
            _ => return None,
        };
        let sign = if text.starts_with('-') { -1 } else { 1 };
        let digits = text.bytes().filter(u8::is_ascii_digit).map(|it| sign * (it - b'0') as i8);
        let padding = Self::WHOLE + Self::FRACTION - digits.clone().count();
        Some(Self(std::iter::repeat_n(0, padding).chain(digits).collect()))
    }
}
