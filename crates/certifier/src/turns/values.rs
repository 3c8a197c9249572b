//! The values that a [chain](super::chain) hands from one link to the next.

use std::collections::BTreeMap;

use meridian_model::api::PendingValue;
use meridian_model::{Field, Name, Value, ValueRef, codec, cost};
use meridian_protocol::flat::{FlatCondition, FlatEdit, FlatTarget, FlatTest, FlatTransaction};
use meridian_protocol::turns::{PENDING_COST, TurnSignal};

/// Of the hot attribute's value. It only orders links, so a collision costs no more than an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ValueHash(u64);

/// Values among which the hot attribute's is known.
#[derive(Clone, Debug)]
pub(super) struct Hashed {
    pub hash: ValueHash,
    pub values: Values,
}

/// What some of the hot entity's attributes hold. It is empty if the hot attribute's value is not known.
#[derive(Clone, Debug, Default)]
pub(super) struct Values(BTreeMap<Name, Option<Value>>);

impl Values {
    /// Adds these. Forgets every value if they come to too much, or lack the hot attribute's.
    pub(super) fn with<'a>(
        mut self,
        field: &Field,
        values: impl Iterator<Item = (&'a str, Option<ValueRef<'a>>)>,
    ) -> Self {
        let cost = |name: &str, value| field.entity.len() + cost::attribute(name, value);
        let mut added = 0;
        for (name, value) in values {
            added += cost(name, value);
            if added > PENDING_COST {
                return Self::default();
            }
            self.0.insert(name.into(), value.map(ValueRef::to_owned));
        }
        let costs = self.0.iter().map(|(name, it)| cost(name, it.as_ref().map(Value::as_ref)));
        let is_usable =
            costs.sum::<usize>() <= PENDING_COST && self.0.contains_key(&field.attribute);
        if is_usable { self } else { Self::default() }
    }

    /// What the transaction leaves, as far as that can be told before it is certified.
    pub(super) fn after(mut self, field: &Field, transaction: &FlatTransaction<'_>) -> Self {
        for intent in &transaction.intents {
            if !matches!(intent.target, FlatTarget::Key(key) if key == &*field.entity) {
                continue;
            }
            if intent.remove {
                return Self::default();
            }
            for &(name, edit) in transaction.edits(intent) {
                let known = match edit {
                    FlatEdit::Set(value) => Some((name, Some(value))),
                    FlatEdit::Remove => Some((name, None)),
                    _ => None,
                };
                self.0.remove(name);
                self = self.with(field, known.into_iter());
                if !self.are_known() {
                    return self;
                }
            }
        }
        self
    }

    pub(super) fn are_known(&self) -> bool {
        !self.0.is_empty()
    }

    /// What the transaction assumes.
    pub(super) fn assumed_by(field: &Field, transaction: &FlatTransaction<'_>) -> Self {
        Self::default().with(field, assumptions(&field.entity, transaction))
    }

    /// `None` if the hot attribute's value is not known.
    pub(super) fn hash(&self, field: &Field) -> Option<ValueHash> {
        self.0.get(&field.attribute).map(|value| ValueHash(codec::fingerprint(value)))
    }

    pub(super) fn hashed(self, field: &Field) -> Option<Hashed> {
        Some(Hashed { hash: self.hash(field)?, values: self })
    }

    /// Those of them that are of the hot entity.
    pub(super) fn of<'a>(
        field: &Field,
        values: impl IntoIterator<Item = &'a PendingValue>,
    ) -> Self {
        let own = values.into_iter().filter(|(it, _)| it.entity == field.entity);
        let own = own.map(|(it, value)| (&*it.attribute, value.as_ref().map(Value::as_ref)));
        Self::default().with(field, own)
    }

    pub(super) fn signal(&self, field: &Field) -> TurnSignal {
        let value =
            |(name, it): (&Name, &Option<Value>)| (Field::new(&*field.entity, &**name), it.clone());
        TurnSignal::Pending(self.0.iter().map(value).collect())
    }

    /// Whether the transaction assumes these values and no others. `None` if it assumes none at all.
    pub(super) fn lead_to(&self, entity: &str, transaction: &FlatTransaction<'_>) -> Option<bool> {
        let matches = assumptions(entity, transaction).map(|(name, assumed)| {
            self.0.get(name).is_some_and(|it| it.as_ref().map(Value::as_ref) == assumed)
        });
        matches.reduce(|all, is_same| all && is_same)
    }
}

fn assumptions<'a>(
    entity: &str,
    transaction: &FlatTransaction<'a>,
) -> impl Iterator<Item = (&'a str, Option<ValueRef<'a>>)> {
    transaction.conditions.iter().filter_map(move |row| match row {
        FlatCondition::Test(field, FlatTest::Pending(assumed)) if field.entity == entity => {
            Some((field.attribute, *assumed))
        }
        _ => None,
    })
}
