//! A slow, obvious certifier: it decodes everything, keeps every write, and scans them for each read.
//!
//! It knows nothing of quotas, nor of how a budget is shared with the screens.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use super::*;

#[derive(Default)]
pub(super) struct Twin {
    pub writes: Vec<(Position, Write)>,
    outcomes: BTreeMap<RequestId, (Fingerprint, Result<Outcome, DenialReason>)>,
}

enum Stop {
    Denied(DenialReason),
    Expired,
    Rejected(Vec<Conflict>, bool),
    Declined(Decline),
    Spent(usize),
}

impl Twin {
    pub(super) fn certify(
        &mut self,
        proposal: Proposal,
        position: Position,
        (horizon, time): (Position, LogTime),
    ) -> Verdict {
        let Proposal { caller, idempotency_key: key, .. } = proposal.clone();
        let mut writes = Vec::new();
        let result = match self.outcomes.get(&key.id) {
            Some((fingerprint, first)) if *fingerprint == key.fingerprint => first.clone(),
            Some(_) => Err(DenialReason::IdReused),
            None => match self.run(&proposal, (horizon, position), time > proposal.deadline) {
                Ok(written) => {
                    writes = written;
                    Ok(Outcome::Committed { position })
                }
                Err(Stop::Denied(denial)) => Err(denial),
                Err(Stop::Spent(asked)) if asked <= 8 << 20 && proposal.budget < 8 << 20 => {
                    let next = (asked as u32 * 3 / 2).max(4 * proposal.budget);
                    Err(DenialReason::OverBudget(next.min(8 << 20)))
                }
                Err(Stop::Expired | Stop::Spent(_)) => Ok(Outcome::Expired { position }),
                Err(Stop::Declined(reason)) => Ok(Outcome::declined(position, reason)),
                Err(Stop::Rejected(mut conflicts, truncated)) => {
                    let values_omitted = conflicts.iter().any(|conflict| {
                        let nth =
                            self.writes.binary_search_by_key(&conflict.overtaken_at, |it| it.0);
                        nth.is_ok_and(|nth| self.writes[nth].1.changes.as_of().is_some())
                    });
                    conflicts.iter_mut().filter(|_| values_omitted).for_each(|it| it.value = None);
                    Ok(Outcome::Rejected { position, conflicts, truncated, values_omitted })
                }
            },
        };
        if matches!(result, Ok(_) | Err(DenialReason::TooLarge)) {
            let kept = result.clone().map(|outcome| outcome.abridged());
            self.outcomes.entry(key.id.clone()).or_insert((key.fingerprint, kept));
        }
        self.writes.extend(writes.iter().map(|write| (position, write.clone())));
        Verdict { position, origin: Region(0), caller, idempotency_key: key, result, writes }
    }

    fn run(
        &self,
        Proposal { command, budget, .. }: &Proposal,
        (horizon, position): (Position, Position),
        is_overdue: bool,
    ) -> Result<Vec<Write>, Stop> {
        let Command::Transact { transaction, pre_read } = command else { panic!("{command:?}") };
        let none = PreRead { position: Position::ZERO, inputs: Vec::new(), overtaken: None };
        let (pre_read, inputs) = (pre_read.clone().unwrap_or(none), transaction.inputs());
        let mut reads = transaction.reads.clone();
        if pre_read.position >= position || reads.iter().any(|it| it.position >= position) {
            return Err(Stop::Denied(DenialReason::Malformed));
        } else if is_overdue {
            return Err(Stop::Expired);
        } else if inputs.len() != pre_read.inputs.len() {
            return Err(Stop::Denied(DenialReason::TooLarge));
        }
        for read in reads.iter_mut().filter(|_| pre_read.overtaken.is_some()) {
            read.position = read.position.max(pre_read.position);
        }
        let is_stale = !inputs.is_empty() && pre_read.position < horizon;
        if is_stale || reads.iter().any(|it| it.position < horizon) {
            return Err(Stop::Expired);
        }
        let limit = (*budget as usize + Proposal::FREE_BYTES).min(8 << 20);
        let mut spending = Spending { limit, copied: 0, work: 0 };
        let mut conflicts = pre_read.overtaken.unwrap_or_default();
        let was_truncated = Conflict::are_truncated(&conflicts);
        for read in &reads {
            conflicts.extend(self.overtaken(read, &mut spending)?);
        }
        let mut stored = BTreeMap::new();
        for (field, Marked { mut value, mut mark }) in inputs.iter().zip(pre_read.inputs) {
            let attributes = Selection::only([field.attribute.clone()]);
            let read =
                Read { entity: field.entity.clone(), attributes, position: pre_read.position };
            self.overtaken(&read, &mut spending)?;
            let since = self.writes.partition_point(|(at, _)| *at <= read.position);
            for (_, write) in self.writes[since..].iter().filter(|it| it.1.entity == read.entity) {
                let has_lost = write.changes.as_of().is_some_and(|it| Some(it.mark) < mark);
                if let Some(new) = write.get(field.attribute).filter(|_| !has_lost) {
                    let is_named = write.changes.get(field.attribute).is_some();
                    (value, mark) = (
                        new.map(ValueRef::to_owned),
                        write.changes.precedence().mark().filter(|_| is_named),
                    );
                }
            }
            stored.insert(FieldRef::to_owned(*field), value);
        }
        let conflicts = Conflict::latest(conflicts);
        let mut assumes_wrongly = false;
        for condition in &transaction.conditions {
            condition.visit(&mut |field, test| {
                assumes_wrongly |= matches!(test, Test::Pending(assumed)
                    if format!("{assumed:?}") != format!("{:?}", stored[field]));
            });
        }
        match (Draft { stored, ..Draft::default() }).evaluate(transaction, *budget as usize) {
            declined @ Err(Stop::Declined(_)) if assumes_wrongly => declined,
            _ if !conflicts.is_empty() => {
                let is_truncated = was_truncated || Conflict::are_truncated(&conflicts);
                Err(Stop::Rejected(conflicts, is_truncated))
            }
            result => result,
        }
    }

    fn overtaken(&self, read: &Read, spending: &mut Spending) -> Result<Vec<Conflict>, Stop> {
        let since = self.writes.iter().rev().take_while(|(at, _)| *at > read.position);
        let since = since.filter(|(_, write)| write.entity == read.entity);
        let conflict = |name: Option<&str>, overtaken_at, value: Option<ValueRef<'_>>| {
            let (attribute, value) = (name.map(Name::from), value.map(ValueRef::to_owned));
            Conflict { entity: read.entity.clone(), attribute, overtaken_at, value }
        };
        let mut found = Vec::<Conflict>::new();
        if let Selection::Only(names) = &read.attributes {
            for name in BTreeSet::from_iter(names) {
                let last = since.clone().find(|(_, write)| write.get(name).is_some());
                let Some((at, write)) = last else { continue };
                if let Some(value) = write.changes.get(name) {
                    spending.work(16 + codec::encoded_len(&value) / 16)?;
                }
                found.push(spending.copy(conflict(Some(name), *at, write.get(name).flatten()))?);
            }
            return Ok(found);
        }
        for (at, write) in since {
            spending.work(16 + write.changes.as_bytes().len() / 16)?;
            for (name, value) in write.changes.iter() {
                spending.work(16)?;
                if found.iter().all(|it| it.attribute.as_deref() != Some(name)) {
                    found.push(spending.copy(conflict(Some(name), *at, value))?);
                }
            }
            if write.removed {
                found.push(conflict(None, *at, None));
                break;
            }
        }
        Ok(found)
    }
}

struct Spending {
    limit: usize,
    copied: usize,
    work: usize,
}

impl Spending {
    fn work(&mut self, amount: usize) -> Result<(), Stop> {
        self.work += amount;
        if self.work > self.limit { Err(Stop::Spent(self.work)) } else { Ok(()) }
    }

    fn copy(&mut self, found: Conflict) -> Result<Conflict, Stop> {
        self.copied += found.cost();
        if self.copied > self.limit { Err(Stop::Spent(self.copied)) } else { Ok(found) }
    }
}

#[derive(Default)]
struct Draft {
    stored: BTreeMap<Field, Option<Value>>,
    /// Whether each entity was removed, and what it was given since.
    written: BTreeMap<Key, (bool, BTreeMap<Name, Option<Value>>)>,
    marks: BTreeMap<Key, Mark>,
    intents: usize,
    steps: usize,
    bytes: usize,
}

impl Draft {
    fn evaluate(mut self, transaction: &Transaction, budget: usize) -> Result<Vec<Write>, Stop> {
        if self.stored.values().flatten().map(Value::size).sum::<usize>() > limits::REQUEST_BYTES {
            return Err(Stop::Denied(DenialReason::TooLarge));
        }
        for (index, condition) in (0..).zip(&transaction.conditions) {
            let sees_writes = matches!(condition, Condition::AfterWrites(..));
            if let Condition::AfterWrites(intents, _) = condition {
                self.write_through(transaction, *intents as usize)?;
            }
            if !self.holds(condition, sees_writes)? {
                let mut found = Vec::new();
                condition.visit(&mut |field, _| {
                    if found.iter().all(|(listed, _)| listed != field) {
                        found.push((field.clone(), self.value(field, sees_writes)));
                    }
                });
                return Err(Stop::Declined(Decline::Condition { index, found }));
            }
        }
        self.write_through(transaction, usize::MAX)?;
        let cost = self.bytes + self.steps * cost::ATTRIBUTE_OVERHEAD;
        let writes = self.written.into_iter().map(|(entity, (removed, values))| {
            let changes = values.iter().map(|(name, it)| (name, it.as_ref().map(Value::as_ref)));
            let mark = self.marks.get(&entity).filter(|_| !values.is_empty()).copied();
            Write {
                entity,
                removed,
                changes: Changes::from_iter(changes).with_precedence(Precedence::overriding(mark)),
            }
        });
        if cost > budget { Err(Stop::Spent(cost)) } else { Ok(writes.collect()) }
    }

    fn value(&self, field: &Field, sees_writes: bool) -> Option<Value> {
        match self.written.get(&field.entity).filter(|_| sees_writes) {
            Some((_, values)) if let Some(value) = values.get(&field.attribute) => value.clone(),
            Some((true, _)) => None,
            _ => self.stored[field].clone(),
        }
    }

    fn holds(&self, condition: &Condition, sees_writes: bool) -> Result<bool, Stop> {
        let holds = |part| self.holds(part, sees_writes);
        let (field, test) = match condition {
            Condition::Test(field, test) => (field, test),
            Condition::Any(parts) => {
                return parts.iter().try_fold(false, |any, it| Ok(any || holds(it)?));
            }
            Condition::All(parts) | Condition::AfterWrites(_, parts) => {
                return parts.iter().try_fold(true, |all, it| Ok(all && holds(it)?));
            }
        };
        let Some(found) = self.value(field, sees_writes) else {
            return Ok(matches!(test, Test::Absent | Test::NotEquals(_) | Test::Pending(None)));
        };
        // Numbers that round to the same float are told apart by their whole parts.
        let number = |value: &Value| match *value {
            Value::Integer(number) => Some((number as f64, i128::from(number))),
            Value::Float(number) => Some((number, number as i128)),
            _ => None,
        };
        let order = |other| {
            let order = number(&found).zip(number(other)).and_then(|(a, b)| a.partial_cmp(&b));
            order.ok_or_else(|| wrong_type(field, &found))
        };
        let equals = |other| order(other).map_or(found == *other, Ordering::is_eq);
        Ok(match test {
            Test::Absent => false,
            Test::Present => true,
            Test::Equals(other) => equals(other),
            Test::NotEquals(other) => !equals(other),
            Test::LessThan(bound) => order(bound)?.is_lt(),
            Test::AtMost(bound) => order(bound)?.is_le(),
            Test::GreaterThan(bound) => order(bound)?.is_gt(),
            Test::AtLeast(bound) => order(bound)?.is_ge(),
            Test::Pending(assumed) => format!("{assumed:?}") == format!("{:?}", Some(&found)),
        })
    }

    fn write_through(&mut self, transaction: &Transaction, intents: usize) -> Result<(), Stop> {
        let is_key = |key: &Key| {
            (1..=limits::KEY_BYTES).contains(&key.len()) && transaction.key_scope.admits(key)
        };
        for intent in transaction.writes.iter().take(intents).skip(self.intents) {
            self.intents += 1;
            match &intent.target {
                WriteTarget::Key(key) => self.write(key, intent)?,
                WriteTarget::From(field) => match self.stored[field].clone() {
                    Some(Value::String(key)) if is_key(&key) => self.write(&key, intent)?,
                    Some(other) => return Err(wrong_type(field, &other)),
                    None => {}
                },
            }
            if self.bytes > limits::REQUEST_BYTES {
                return Err(Stop::Denied(DenialReason::TooLarge));
            }
        }
        Ok(())
    }

    fn write(&mut self, entity: &Key, intent: &WriteIntent) -> Result<(), Stop> {
        self.marks.extend(intent.set_as_of.map(|as_of| (entity.clone(), as_of.mark)));
        let written = self.written.entry(entity.clone()).or_default();
        if intent.remove {
            *written = (true, BTreeMap::new());
        }
        self.bytes += entity.len();
        self.steps += (usize::from(intent.remove) + intent.edits.len()).max(1);
        for (name, edit) in &intent.edits {
            let field = Field::new(entity.clone(), name.clone());
            let value = match edit {
                Edit::Set(value) => Some(value.clone()),
                Edit::Remove => None,
                Edit::Copy(source) => self.stored[source].clone(),
                Edit::Add(amount) | Edit::ChainedAdd(amount) => {
                    let found = self.value(&field, matches!(edit, Edit::ChainedAdd(_)));
                    Some(field.as_ref().sum(found.as_ref(), amount).map_err(Stop::Declined)?)
                }
            };
            self.bytes += name.len() + value.as_ref().map_or(0, Value::size);
            self.written.get_mut(entity).unwrap().1.insert(name.clone(), value);
        }
        Ok(())
    }
}

fn wrong_type(field: &Field, found: &Value) -> Stop {
    Stop::Declined(Decline::WrongType { field: field.clone(), found: Some(found.clone()) })
}
