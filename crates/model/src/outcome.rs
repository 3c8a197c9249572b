//! A transaction's final verdict. Only `Committed` has any effect.

use serde::{Deserialize, Serialize};

use crate::{Field, Key, Name, Position, Value, limits};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Committed {
        position: Position,
    },
    /// Something it read was written after it read it. `conflicts` is sorted and never empty; it
    /// lists every overtaken attribute if [`Conflict::are_complete`].
    Rejected {
        position: Position,
        conflicts: Vec<Conflict>,
    },
    /// Its reads held, but it could not be carried out on the state it met.
    Declined {
        position: Position,
        reason: Decline,
    },
    /// It reached the log too late to be judged.
    Expired {
        position: Position,
    },
}

impl Outcome {
    /// Where it was decided.
    pub fn position(&self) -> Position {
        let (Self::Committed { position }
        | Self::Rejected { position, .. }
        | Self::Declined { position, .. }
        | Self::Expired { position }) = self;
        *position
    }

    pub fn is_committed(&self) -> bool {
        matches!(self, Self::Committed { .. })
    }
}

/// The last write to an attribute before the verdict's position.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conflict {
    pub entity: Key,
    /// `None` when a whole entity was read, and then removed. An attribute that is not listed
    /// beside such a conflict is absent.
    pub attribute: Option<Name>,
    pub overtaken_at: Position,
    pub value: Option<Value>,
}

impl Conflict {
    /// What it counts for against the request size limit.
    pub fn size(&self) -> usize {
        let name = self.attribute.as_ref().map_or(0, |name| name.len());
        self.entity.len() + name + self.value.as_ref().map_or(0, Value::size)
    }

    /// A rejection's list stops at the first conflict that takes it past the request size limit,
    /// so a list within that limit has left nothing out.
    pub fn are_complete(conflicts: &[Self]) -> bool {
        conflicts.iter().map(Self::size).sum::<usize>() <= limits::REQUEST_BYTES
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Decline {
    /// `conditions[index]` is the first that was false. `found` has each field that it names.
    Condition { index: u32, found: Vec<(Field, Option<Value>)> },
    /// A number or a key was needed, and the field held something else.
    WrongType { field: Field, found: Value },
    /// Adding to the field would leave the range of its type.
    Overflow { field: Field, found: Value },
}
