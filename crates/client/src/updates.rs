//! Builders for conditions and writes.

use std::collections::BTreeSet;

use meridian_model::api::{Error, PlainWrite};
use meridian_model::{
    AsOf, Changes, Condition, Edit, Erase, Field, Key, Name, Test, Value, WriteIntent, WriteTarget,
};

/// Changes to one entity, started by [`update`], [`update_from`], [`remove`] or [`erase`].
///
/// A plain write can only [`set`](Update::set) and [`unset`](Update::unset). The rest needs
/// [`Client::write_if`](crate::Client::write_if) or [`Client::transact`](crate::Client::transact).
/// Several changes to one attribute apply in turn.
#[derive(Clone, Debug, PartialEq)]
#[must_use]
pub struct Update(WriteIntent);

/// An [`Update`] for a plain write, which may have an [`as_of`](Update::as_of).
#[derive(Clone, Debug, PartialEq)]
#[must_use]
pub struct PlainUpdate(Update, Option<AsOf>);

impl From<Update> for PlainUpdate {
    fn from(update: Update) -> Self {
        Self(update, None)
    }
}

/// Starts an update of the entity with this key. The entity need not exist.
pub fn update(entity: impl Into<Key>) -> Update {
    let target = WriteTarget::Key(entity.into());
    Update(WriteIntent { target, remove: false, edits: Vec::new(), set_as_of: None, erase: None })
}

/// Starts an update of the entity that an attribute points to: the one whose key is that
/// attribute's value just before the commit. If the attribute is absent, the update is skipped.
/// In an [`Attempt`](crate::Attempt), the pointer is read after the earlier updates.
pub fn update_from(entity: impl Into<Key>, attribute: impl Into<Name>) -> Update {
    let target = WriteTarget::From(Field::new(entity, attribute));
    Update(WriteIntent { target, remove: false, edits: Vec::new(), set_as_of: None, erase: None })
}

/// Removes a whole entity. Attributes set by the same update make it anew.
pub fn remove(entity: impl Into<Key>) -> Update {
    Update(WriteIntent { remove: true, ..update(entity).0 })
}

/// Erases an entity as part of a transaction: see [`Client::erase`](crate::Client::erase). Attributes
/// set by the same update make it anew, and are not erased.
pub fn erase(entity: impl Into<Key>) -> Update {
    Update(WriteIntent::erasure(entity, Erase::Now))
}

impl Update {
    /// Sets an attribute to a string, a number, a boolean or bytes.
    pub fn set(self, attribute: impl Into<Name>, value: impl Into<Value>) -> Self {
        self.edit(attribute, Edit::Set(value.into()))
    }

    /// Removes an attribute.
    pub fn unset(self, attribute: impl Into<Name>) -> Self {
        self.edit(attribute, Edit::Remove)
    }

    /// Adds to a number at the commit, so that concurrent additions do not conflict. An absent
    /// attribute counts as 0.
    pub fn add(self, attribute: impl Into<Name>, amount: impl Into<Value>) -> Self {
        self.edit(attribute, Edit::Add(amount.into()))
    }

    /// Sets an attribute to the value that `source` has just before the commit, or removes it if
    /// `source` is absent. In an [`Attempt`](crate::Attempt), that is after the earlier updates.
    pub fn copy(self, attribute: impl Into<Name>, source: Field) -> Self {
        self.edit(attribute, Edit::Copy(source))
    }

    /// Makes it a plain write that changes an attribute only if `as_of` is at least that attribute's
    /// [mark](meridian_model::query::Cell::mark). **A write with no `as_of` always wins, and clears the mark.**
    ///
    /// ```no_run
    /// # use meridian_client::{Client, Error, model::AsOf, update};
    /// # async fn example(client: Client) -> Result<(), Error> {
    /// let scanned = AsOf::time("2027-01-05T14:30:00Z".parse()?)?;
    /// client.write_regional(update("shipment/1").set("status", "loaded").as_of(scanned)).await?;
    /// # Ok(())
    /// # }
    /// ```
    pub fn as_of(self, as_of: AsOf) -> PlainUpdate {
        PlainUpdate(self, Some(as_of))
    }

    /// In a transaction, which always wins: leaves this mark on every attribute that the transaction
    /// writes in the entity. Without one, any late write with an `as_of` overwrites those.
    pub fn set_as_of(self, as_of: AsOf) -> Self {
        Self(WriteIntent { set_as_of: Some(as_of), ..self.0 })
    }

    fn edit(mut self, attribute: impl Into<Name>, edit: Edit) -> Self {
        let attribute = attribute.into();
        if !matches!(edit, Edit::Add(_)) {
            self.0.edits.retain(|(earlier, _)| *earlier != attribute);
        }
        self.0.edits.push((attribute, edit));
        self
    }
}

impl PlainUpdate {
    pub(crate) fn into_plain_write(self) -> Result<PlainWrite, Error> {
        let Self(Update(intent), as_of) = self;
        if intent.set_as_of.is_some() {
            return Err(Error::invalid("only a transaction has a `set_as_of`; use `as_of`"));
        }
        let not_plain = || Error::invalid("only a transaction can add, copy or remove an entity");
        let WriteIntent { target: WriteTarget::Key(entity), remove: false, edits, .. } = intent
        else {
            return Err(not_plain());
        };
        let changes = edits.iter().map(|(name, edit)| match edit {
            Edit::Set(value) => Ok((name, Some(value.as_ref()))),
            Edit::Remove => Ok((name, None)),
            Edit::Add(_) | Edit::ChainedAdd(_) | Edit::Copy(_) => Err(not_plain()),
        });
        let changes = changes.collect::<Result<Changes, _>>()?.with_as_of(as_of);
        Ok(PlainWrite { idempotency_key: None, entity, changes })
    }
}

/// Splits a write wherever it comes back to an attribute, since the cluster takes each once in a write.
pub(crate) fn in_turn(mut intent: WriteIntent) -> Vec<WriteIntent> {
    let edits = std::mem::take(&mut intent.edits);
    let empty = WriteIntent { remove: false, erase: None, ..intent.clone() };
    let (mut done, mut last, mut names) = (Vec::new(), intent, BTreeSet::new());
    for (name, edit) in edits {
        if names.contains(&name) {
            done.push(std::mem::replace(&mut last, empty.clone()));
            names.clear();
        }
        names.insert(name.clone());
        last.edits.push((name, edit));
    }
    done.push(last);
    done
}

impl From<Update> for WriteIntent {
    fn from(update: Update) -> Self {
        update.0
    }
}

/// An attribute that is about to be tested, from [`when`].
///
/// Integers and floats compare by value. An absent attribute fails every ordering, and ordering a
/// value that is not a number declines the transaction.
#[derive(Clone, Debug, PartialEq)]
#[must_use]
pub struct When(Field);

/// Starts a condition, as in `when("slot/8", "holder").is_absent()`.
pub fn when(entity: impl Into<Key>, attribute: impl Into<Name>) -> When {
    When(Field::new(entity, attribute))
}

/// True if every one of the conditions is.
pub fn all(conditions: impl IntoIterator<Item = Condition>) -> Condition {
    Condition::All(conditions.into_iter().collect())
}

/// True if at least one of the conditions is.
pub fn any(conditions: impl IntoIterator<Item = Condition>) -> Condition {
    Condition::Any(conditions.into_iter().collect())
}

impl When {
    /// True if the attribute has no value.
    pub fn is_absent(self) -> Condition {
        Condition::Test(self.0, Test::Absent)
    }

    /// True if the attribute has a value.
    pub fn is_present(self) -> Condition {
        Condition::Test(self.0, Test::Present)
    }

    /// True if the attribute has this value.
    pub fn equals(self, value: impl Into<Value>) -> Condition {
        Condition::Test(self.0, Test::Equals(value.into()))
    }

    /// True if the attribute has another value, or is absent.
    pub fn not_equals(self, value: impl Into<Value>) -> Condition {
        Condition::Test(self.0, Test::NotEquals(value.into()))
    }

    /// True if the attribute is `< bound`.
    pub fn less_than(self, bound: impl Into<Value>) -> Condition {
        Condition::Test(self.0, Test::LessThan(bound.into()))
    }

    /// True if the attribute is `<= bound`.
    pub fn at_most(self, bound: impl Into<Value>) -> Condition {
        Condition::Test(self.0, Test::AtMost(bound.into()))
    }

    /// True if the attribute is `> bound`.
    pub fn greater_than(self, bound: impl Into<Value>) -> Condition {
        Condition::Test(self.0, Test::GreaterThan(bound.into()))
    }

    /// True if the attribute is `>= bound`.
    pub fn at_least(self, bound: impl Into<Value>) -> Condition {
        Condition::Test(self.0, Test::AtLeast(bound.into()))
    }
}
