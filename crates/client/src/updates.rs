//! Builders for conditions and writes.

use meridian_model::api::{Error, PlainWrite};
use meridian_model::{Condition, Edit, Field, Key, Name, Test, Value, WriteIntent, WriteTarget};

/// A write to one entity. A plain write can `set` and `unset`; the rest needs a transaction.
#[derive(Clone, Debug, PartialEq)]
#[must_use]
pub struct Update(WriteIntent);

pub fn update(entity: impl Into<Key>) -> Update {
    Update(WriteIntent {
        target: WriteTarget::Key(entity.into()),
        remove: false,
        edits: Vec::new(),
    })
}

/// Updates the entity whose key this attribute holds just before the commit, if it holds any.
pub fn update_from(entity: impl Into<Key>, attribute: impl Into<Name>) -> Update {
    let target = WriteTarget::From(Field::new(entity, attribute));
    Update(WriteIntent { target, remove: false, edits: Vec::new() })
}

/// Removes a whole entity. Anything that is then set makes it anew.
pub fn remove(entity: impl Into<Key>) -> Update {
    Update(WriteIntent { remove: true, ..update(entity).0 })
}

impl Update {
    pub fn set(self, attribute: impl Into<Name>, value: impl Into<Value>) -> Self {
        self.edit(attribute, Edit::Set(value.into()))
    }

    pub fn unset(self, attribute: impl Into<Name>) -> Self {
        self.edit(attribute, Edit::Remove)
    }

    /// An absent attribute counts as 0.
    pub fn add(self, attribute: impl Into<Name>, amount: impl Into<Value>) -> Self {
        self.edit(attribute, Edit::Add(amount.into()))
    }

    /// Takes the value that `source` has just before the commit.
    pub fn copy(self, attribute: impl Into<Name>, source: Field) -> Self {
        self.edit(attribute, Edit::Copy(source))
    }

    fn edit(mut self, attribute: impl Into<Name>, edit: Edit) -> Self {
        self.0.edits.push((attribute.into(), edit));
        self
    }

    pub(crate) fn into_plain_write(self) -> Result<PlainWrite, Error> {
        let not_plain = || Error::invalid("only a transaction can add, copy or remove an entity");
        let WriteIntent { target: WriteTarget::Key(entity), remove: false, edits } = self.0 else {
            return Err(not_plain());
        };
        let changes = edits.iter().map(|(name, edit)| match edit {
            Edit::Set(value) => Ok((name, Some(value.as_ref()))),
            Edit::Remove => Ok((name, None)),
            Edit::Add(_) | Edit::Copy(_) => Err(not_plain()),
        });
        Ok(PlainWrite {
            idempotency_key: None,
            entity,
            changes: changes.collect::<Result<_, _>>()?,
        })
    }
}

impl From<Update> for WriteIntent {
    fn from(update: Update) -> Self {
        update.0
    }
}

/// The start of a condition, as in `when("slot/8", "holder").is_absent()`.
#[derive(Clone, Debug, PartialEq)]
#[must_use]
pub struct When(Field);

pub fn when(entity: impl Into<Key>, attribute: impl Into<Name>) -> When {
    When(Field::new(entity, attribute))
}

pub fn all(conditions: impl IntoIterator<Item = Condition>) -> Condition {
    Condition::All(conditions.into_iter().collect())
}

pub fn any(conditions: impl IntoIterator<Item = Condition>) -> Condition {
    Condition::Any(conditions.into_iter().collect())
}

impl When {
    pub fn is_absent(self) -> Condition {
        Condition::Test(self.0, Test::Absent)
    }

    pub fn is_present(self) -> Condition {
        Condition::Test(self.0, Test::Present)
    }

    pub fn equals(self, value: impl Into<Value>) -> Condition {
        Condition::Test(self.0, Test::Equals(value.into()))
    }

    /// True of an absent attribute too.
    pub fn not_equals(self, value: impl Into<Value>) -> Condition {
        Condition::Test(self.0, Test::NotEquals(value.into()))
    }

    pub fn less_than(self, bound: impl Into<Value>) -> Condition {
        Condition::Test(self.0, Test::LessThan(bound.into()))
    }

    pub fn at_most(self, bound: impl Into<Value>) -> Condition {
        Condition::Test(self.0, Test::AtMost(bound.into()))
    }

    pub fn greater_than(self, bound: impl Into<Value>) -> Condition {
        Condition::Test(self.0, Test::GreaterThan(bound.into()))
    }

    pub fn at_least(self, bound: impl Into<Value>) -> Condition {
        Condition::Test(self.0, Test::AtLeast(bound.into()))
    }
}
