//! What a transaction asks for.
//!
//! It commits at its position if nothing in `reads` was written since it was read and every
//! condition holds. Conditions, targets and edits all see the state just before that position:
//! none sees the transaction's own writes.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, de};

use crate::{Field, FieldRef, Key, KeyScope, Name, Position, Selection, Value, limits};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Transaction {
    pub reads: Vec<Read>,
    pub conditions: Vec<Condition>,
    /// Applied in order, so where two touch the same attribute the later one wins.
    pub writes: Vec<WriteIntent>,
    /// Where a [`WriteTarget::From`] may point. Any other value is not a key, to this transaction.
    pub key_scope: KeyScope,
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
}

/// A write that the certifier has yet to resolve.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriteIntent {
    pub target: WriteTarget,
    /// Remove the whole entity before applying `edits`.
    pub remove: bool,
    pub edits: Vec<(Name, Edit)>,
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
    Add(Value),
    /// Sets the attribute to another field's value, or removes it if that is absent.
    Copy(Field),
}

impl Transaction {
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
                    (Edit::Add(_), WriteTarget::Key(entity)) => {
                        fields.push(FieldRef { entity, attribute })
                    }
                    _ => {}
                }
            }
        }
        fields
    }
}

impl Condition {
    /// Calls `visitor` with every test in the condition, in order.
    pub fn visit<'a>(&'a self, visitor: &mut impl FnMut(&'a Field, &'a Test)) {
        match self {
            Self::Test(field, test) => visitor(field, test),
            Self::All(parts) | Self::Any(parts) => {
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
