//! What a transaction asks for.
//!
//! It commits at its position if nothing in `reads` was written since it was read, its `searches` would
//! find the same, and every condition holds.
//!
//! Changes to one attribute apply in turn. Conditions, [`WriteTarget::From`] and
//! [`Edit::Copy`] see the state just before that position, except in [`Condition::AfterWrites`].

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::BTreeSet;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{
    AsOf, Decline, Erase, Field, FieldRef, Key, KeyScope, Name, Position, SearchRead, Selection,
    Value, limits,
};

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(from = "StoredTransaction<'_>")]
pub struct Transaction {
    pub reads: Vec<Read>,
    pub searches: Vec<SearchRead>,
    pub conditions: Vec<Condition>,
    /// Applied in order.
    pub writes: Vec<WriteIntent>,
    /// Where a [`WriteTarget::From`] may point. Any other value is not a key, to this transaction.
    pub key_scope: KeyScope,
}

/// A [`Transaction`] as it is encoded. One with no searches takes no bytes for them.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Transaction")]
struct StoredTransaction<'a> {
    reads: Cow<'a, [Read]>,
    conditions: Cow<'a, [Condition]>,
    writes: Cow<'a, [WriteIntent]>,
    key_scope: ScopeAndSearches<'a>,
}

/// The first two are also how records from before searches have a [`KeyScope`].
#[derive(Serialize, Deserialize)]
enum ScopeAndSearches<'a> {
    Unrestricted,
    Prefixes(Cow<'a, [Key]>),
    Searching(Cow<'a, KeyScope>, Cow<'a, [SearchRead]>),
}

impl From<StoredTransaction<'_>> for Transaction {
    fn from(stored: StoredTransaction<'_>) -> Self {
        let (key_scope, searches) = match stored.key_scope {
            ScopeAndSearches::Unrestricted => (KeyScope::Unrestricted, Vec::new()),
            ScopeAndSearches::Prefixes(prefixes) => {
                (KeyScope::Prefixes(prefixes.into()), Vec::new())
            }
            ScopeAndSearches::Searching(scope, searches) => (scope.into_owned(), searches.into()),
        };
        let (reads, conditions) = (stored.reads.into(), stored.conditions.into());
        Self { reads, searches, conditions, writes: stored.writes.into(), key_scope }
    }
}

impl Serialize for Transaction {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { reads, searches, conditions, writes, key_scope } = self;
        let key_scope = match (key_scope, &searches[..]) {
            (KeyScope::Unrestricted, []) => ScopeAndSearches::Unrestricted,
            (KeyScope::Prefixes(prefixes), []) => ScopeAndSearches::Prefixes(prefixes[..].into()),
            _ => ScopeAndSearches::Searching(Cow::Borrowed(key_scope), searches.into()),
        };
        let (reads, conditions, writes) = (reads.into(), conditions.into(), writes.into());
        StoredTransaction { reads, conditions, writes, key_scope }.serialize(serializer)
    }
}

/// One item of the read set: these attributes, as read from the snapshot at `position`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub entity: Key,
    pub attributes: Selection,
    pub position: Position,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Condition {
    Test(Field, Test),
    /// Evaluated in order, until one is false.
    All(#[serde(deserialize_with = "nested")] Vec<Condition>),
    /// Evaluated in order, until one is true.
    Any(#[serde(deserialize_with = "nested")] Vec<Condition>),
    /// Like `All`, on the state that this many of the transaction's writes leave. It is never inside
    /// a group, and counts no fewer writes than one before it.
    AfterWrites(u32, #[serde(deserialize_with = "nested")] Vec<Condition>),
}

/// Integers and floats compare by value. An absent attribute is unequal to everything, and fails
/// every ordering; ordering a value that is not a number declines the transaction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Test {
    Absent,
    Present,
    Equals(Value),
    NotEquals(Value),
    LessThan(Value),
    AtMost(Value),
    GreaterThan(Value),
    AtLeast(Value),
    /// It has this very value, of the same type and sign; or with `None`, it is absent. This stands in
    /// for the read of a value from a [`PendingRead`](crate::api::Reply::PendingRead).
    Pending(Option<Value>),
}

/// A write that the certifier has yet to resolve.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(from = "StoredIntent<'_, WriteTarget>")]
pub struct WriteIntent {
    pub target: WriteTarget,
    /// Remove the whole entity before applying `edits`.
    pub remove: bool,
    pub edits: Vec<(Name, Edit)>,
    /// The mark to leave on every attribute that the transaction writes in this entity. If several of
    /// its writes give one, the last counts. With none, those attributes lose their marks.
    pub set_as_of: Option<AsOf>,
    /// The removal is an [erasure](crate::erasure). Only a request has this: see
    /// [`Transaction::record_erasures`].
    pub erase: Option<Erase>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "WriteIntent")]
struct StoredIntent<'a, Target> {
    target: Target,
    remove: Removal,
    edits: Cow<'a, [(Name, Edit)]>,
}

/// A write's `remove`, `set_as_of` and `erase`, as they are encoded. The first two have the bytes of a `bool`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Removal {
    No,
    Yes,
    WithAsOf(bool, AsOf),
    Erasing(Erase),
}

impl Removal {
    pub(crate) fn of(remove: bool, set_as_of: Option<AsOf>, erase: Option<Erase>) -> Self {
        match (erase, set_as_of) {
            (Some(erase), _) => Self::Erasing(erase),
            (None, Some(as_of)) => Self::WithAsOf(remove, as_of),
            (None, None) if remove => Self::Yes,
            (None, None) => Self::No,
        }
    }

    #[inline]
    pub fn into_parts(self) -> (bool, Option<AsOf>) {
        match self {
            Self::No => (false, None),
            Self::Yes | Self::Erasing(_) => (true, None),
            Self::WithAsOf(remove, as_of) => (remove, Some(as_of)),
        }
    }
}

impl From<StoredIntent<'_, WriteTarget>> for WriteIntent {
    fn from(StoredIntent { target, remove, edits }: StoredIntent<'_, WriteTarget>) -> Self {
        let erase = if let Removal::Erasing(erase) = remove { Some(erase) } else { None };
        let (remove, set_as_of) = remove.into_parts();
        Self { target, remove, edits: edits.into(), set_as_of, erase }
    }
}

impl Serialize for WriteIntent {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (target, edits) = (&self.target, self.edits[..].into());
        let remove = Removal::of(self.remove, self.set_as_of, self.erase);
        StoredIntent { target, remove, edits }.serialize(serializer)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteTarget {
    Key(Key),
    /// The entity whose key is this field's value. If the field is absent the write is skipped.
    From(Field),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Edit {
    Set(Value),
    Remove,
    /// Adds a number; an absent attribute counts as 0. The target must be a [`WriteTarget::Key`].
    ///
    /// In the log it adds to the stored value, whatever the transaction has written. See
    /// [`Transaction::chain_adds`].
    Add(Value),
    /// Sets the attribute to another field's value, or removes it if that is absent.
    Copy(Field),
    /// Adds to what the transaction's earlier changes have left. Only a gateway makes this.
    #[doc(hidden)]
    ChainedAdd(Value),
}

impl Transaction {
    /// Where each of its reads and searches was made.
    pub fn positions(&self) -> impl Iterator<Item = Position> {
        let searches = self.searches.iter().map(|search| search.position);
        self.reads.iter().map(|read| read.position).chain(searches)
    }

    /// Chains each add to the earlier changes that may be to its attribute. A gateway calls this
    /// after it has taken the request's fingerprint, and before it logs the transaction.
    ///
    /// The amounts are not summed here. Rounding and overflow depend on the stored value, and only
    /// the certifier knows which entity a [`WriteTarget::From`] is.
    pub fn chain_adds(&mut self) {
        let is_add = |(_, edit): &(Name, Edit)| matches!(edit, Edit::Add(_));
        if !self.writes.iter().flat_map(|it| &it.edits).any(is_add) {
            return;
        }
        let (mut changed, mut has_removed) = (BTreeSet::new(), false);
        for WriteIntent { remove, edits, .. } in &mut self.writes {
            has_removed |= *remove;
            for (name, edit) in edits {
                let may_follow = !changed.insert(&*name) || has_removed;
                if may_follow && let Edit::Add(amount) = edit {
                    *edit = Edit::ChainedAdd(amount.clone());
                }
            }
        }
    }

    /// The fields whose values the certifier needs, sorted and without repeats.
    pub fn inputs(&self) -> Vec<FieldRef<'_>> {
        let mut fields = self.inputs_as_named();
        fields.sort_unstable();
        fields.dedup();
        fields
    }

    /// Like [`Self::inputs`], in the order that the transaction names them, and with repeats.
    pub fn inputs_as_named(&self) -> Vec<FieldRef<'_>> {
        let mut fields = Vec::new();
        for condition in &self.conditions {
            condition.visit(&mut |field, _| fields.push(field.as_ref()));
        }
        for intent in &self.writes {
            if let WriteTarget::From(field) = &intent.target {
                fields.push(field.as_ref());
            }
            for (attribute, edit) in &intent.edits {
                match (edit, &intent.target) {
                    (Edit::Copy(field), _) => fields.push(field.as_ref()),
                    (Edit::Add(_) | Edit::ChainedAdd(_), WriteTarget::Key(entity)) => {
                        fields.push(FieldRef { entity, attribute })
                    }
                    _ => {}
                }
            }
        }
        fields
    }
}

impl FieldRef<'_> {
    /// What adding `amount` makes of the value `found` in this field. Two integers make an integer;
    /// a float on either side makes a float.
    pub fn sum(self, found: Option<&Value>, amount: &Value) -> Result<Value, Decline> {
        let found = found.unwrap_or(&Value::Integer(0));
        let finite = |sum: f64| sum.is_finite().then_some(Value::Float(sum));
        let sum = match (found, amount) {
            (Value::Integer(a), Value::Integer(b)) => a.checked_add(*b).map(Value::Integer),
            (Value::Float(a), Value::Float(b)) => finite(a + b),
            (Value::Integer(a), Value::Float(b)) | (Value::Float(b), Value::Integer(a)) => {
                finite(*a as f64 + b)
            }
            _ => {
                return Err(Decline::WrongType {
                    field: self.to_owned(),
                    found: Some(found.clone()),
                });
            }
        };
        sum.ok_or_else(|| Decline::Overflow { field: self.to_owned(), found: found.clone() })
    }
}

impl Condition {
    /// Calls `visitor` with every test in the condition, in order.
    pub fn visit<'a>(&'a self, visitor: &mut impl FnMut(&'a Field, &'a Test)) {
        match self {
            Self::Test(field, test) => visitor(field, test),
            Self::All(parts) | Self::Any(parts) | Self::AfterWrites(_, parts) => {
                parts.iter().for_each(|part| part.visit(visitor));
            }
        }
    }
}

/// Decodes one level of nesting, so that hostile bytes cannot overflow the stack.
fn nested<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Condition>, D::Error> {
    thread_local!(static DEPTH: Cell<usize> = const { Cell::new(0) });
    let depth = DEPTH.get();
    if depth >= limits::CONDITION_DEPTH {
        return Err(de::Error::custom("conditions nest too deeply"));
    }
    DEPTH.set(depth + 1);
    let parts = Vec::deserialize(deserializer);
    DEPTH.set(depth);
    parts
}
