//! Conversions for `transaction.proto`.

use meridian_model::api::Error;
use meridian_model::{
    Condition, Conflict, Decline, Edit, Field, Name, Outcome, Position, Read, Test, Value,
    WriteIntent, WriteTarget,
};

use super::data::{decode_optional, decode_selection, encode_selection};
use super::v1::declined::Reason;
use super::v1::transact_response::Outcome as Verdict;
use super::v1::{condition, edit, intent, test};
use super::{each, required, v1};

impl From<&Read> for v1::Read {
    fn from(read: &Read) -> Self {
        let attributes = encode_selection(&read.attributes);
        Self { entity: read.entity.as_str().into(), attributes, position: read.position.0 }
    }
}

impl From<v1::Read> for Read {
    fn from(read: v1::Read) -> Self {
        let attributes = decode_selection(read.attributes);
        Self { entity: read.entity.into(), attributes, position: Position(read.position) }
    }
}

impl From<&Condition> for v1::Condition {
    fn from(condition: &Condition) -> Self {
        let group =
            |parts: &[Condition]| v1::Conditions { parts: parts.iter().map(Into::into).collect() };
        let kind = match condition {
            Condition::All(parts) => condition::Kind::All(group(parts)),
            Condition::Any(parts) => condition::Kind::Any(group(parts)),
            Condition::Test(field, test) => condition::Kind::Test(v1::Test {
                field: Some(field.into()),
                kind: Some(test.into()),
            }),
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<v1::Condition> for Condition {
    type Error = Error;

    fn try_from(condition: v1::Condition) -> Result<Self, Error> {
        Ok(match required(condition.kind, "a condition's kind")? {
            condition::Kind::All(group) => Self::All(each(group.parts)?),
            condition::Kind::Any(group) => Self::Any(each(group.parts)?),
            condition::Kind::Test(test) => Self::Test(
                required(test.field, "a test's field")?.into(),
                required(test.kind, "a test's kind")?.try_into()?,
            ),
        })
    }
}

impl From<&Test> for test::Kind {
    fn from(test: &Test) -> Self {
        match test {
            Test::Absent => Self::Present(false),
            Test::Present => Self::Present(true),
            Test::Equals(value) => Self::Equals(value.into()),
            Test::NotEquals(value) => Self::NotEquals(value.into()),
            Test::LessThan(value) => Self::LessThan(value.into()),
            Test::AtMost(value) => Self::AtMost(value.into()),
            Test::GreaterThan(value) => Self::GreaterThan(value.into()),
            Test::AtLeast(value) => Self::AtLeast(value.into()),
        }
    }
}

impl TryFrom<test::Kind> for Test {
    type Error = Error;

    fn try_from(kind: test::Kind) -> Result<Self, Error> {
        Ok(match kind {
            test::Kind::Present(false) => Self::Absent,
            test::Kind::Present(true) => Self::Present,
            test::Kind::Equals(value) => Self::Equals(value.try_into()?),
            test::Kind::NotEquals(value) => Self::NotEquals(value.try_into()?),
            test::Kind::LessThan(value) => Self::LessThan(value.try_into()?),
            test::Kind::AtMost(value) => Self::AtMost(value.try_into()?),
            test::Kind::GreaterThan(value) => Self::GreaterThan(value.try_into()?),
            test::Kind::AtLeast(value) => Self::AtLeast(value.try_into()?),
        })
    }
}

impl From<&WriteIntent> for v1::Intent {
    fn from(intent: &WriteIntent) -> Self {
        let target = match &intent.target {
            WriteTarget::Key(key) => intent::Target::Entity(key.as_str().into()),
            WriteTarget::From(field) => intent::Target::From(field.into()),
        };
        let edits = intent.edits.iter().map(|(name, edit)| {
            let kind = match edit {
                Edit::Set(value) => edit::Kind::Set(value.into()),
                Edit::Remove => edit::Kind::Remove(true),
                Edit::Add(amount) => edit::Kind::Add(amount.into()),
                Edit::Copy(field) => edit::Kind::Copy(field.into()),
            };
            v1::Edit { attribute: name.as_str().into(), kind: Some(kind) }
        });
        Self { target: Some(target), remove: intent.remove, edits: edits.collect() }
    }
}

impl TryFrom<v1::Intent> for WriteIntent {
    type Error = Error;

    fn try_from(intent: v1::Intent) -> Result<Self, Error> {
        let target = match required(intent.target, "a write's target")? {
            intent::Target::Entity(key) => WriteTarget::Key(key.into()),
            intent::Target::From(field) => WriteTarget::From(field.into()),
        };
        Ok(Self { target, remove: intent.remove, edits: each(intent.edits)? })
    }
}

impl TryFrom<v1::Edit> for (Name, Edit) {
    type Error = Error;

    fn try_from(v1::Edit { attribute, kind }: v1::Edit) -> Result<Self, Error> {
        let edit = match required(kind, "an edit's kind")? {
            edit::Kind::Set(value) => Edit::Set(value.try_into()?),
            edit::Kind::Remove(true) => Edit::Remove,
            edit::Kind::Remove(false) => return Err(Error::invalid("`remove` must be true")),
            edit::Kind::Add(amount) => Edit::Add(amount.try_into()?),
            edit::Kind::Copy(field) => Edit::Copy(field.into()),
        };
        Ok((attribute.into(), edit))
    }
}

impl From<Outcome> for Verdict {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Committed { .. } => Self::Committed(v1::Committed {}),
            Outcome::Expired { .. } => Self::Expired(v1::Expired {}),
            Outcome::Declined { reason, values_omitted, .. } => {
                Self::Declined(v1::Declined { reason: Some(reason.into()), values_omitted })
            }
            Outcome::Rejected { conflicts, truncated, values_omitted, .. } => {
                Self::Rejected(v1::Rejected {
                    truncated,
                    values_omitted,
                    conflicts: conflicts.into_iter().map(Into::into).collect(),
                })
            }
        }
    }
}

pub(super) fn decode_outcome(position: u64, verdict: Option<Verdict>) -> Result<Outcome, Error> {
    let position = Position(position);
    Ok(match required(verdict, "the outcome")? {
        Verdict::Committed(_) => Outcome::Committed { position },
        Verdict::Expired(_) => Outcome::Expired { position },
        Verdict::Rejected(v1::Rejected { conflicts, truncated, values_omitted }) => {
            Outcome::Rejected { position, conflicts: each(conflicts)?, truncated, values_omitted }
        }
        Verdict::Declined(v1::Declined { reason, values_omitted }) => {
            let reason = required(reason, "the reason")?.try_into()?;
            Outcome::Declined { position, reason, values_omitted }
        }
    })
}

impl From<Conflict> for v1::Conflict {
    fn from(conflict: Conflict) -> Self {
        Self {
            entity: conflict.entity.into(),
            attribute: conflict.attribute.map(Into::into),
            overtaken_at: conflict.overtaken_at.0,
            value: conflict.value.as_ref().map(Into::into),
        }
    }
}

impl TryFrom<v1::Conflict> for Conflict {
    type Error = Error;

    fn try_from(conflict: v1::Conflict) -> Result<Self, Error> {
        Ok(Self {
            entity: conflict.entity.into(),
            attribute: conflict.attribute.map(Into::into),
            overtaken_at: Position(conflict.overtaken_at),
            value: decode_optional(conflict.value)?,
        })
    }
}

impl From<Decline> for Reason {
    fn from(reason: Decline) -> Self {
        let one = |field: &Field, value: Option<&Value>| v1::Found {
            field: Some(field.into()),
            value: value.map(Into::into),
        };
        match reason {
            Decline::Condition { index, found } => Self::Condition(v1::FalseCondition {
                index,
                found: found.iter().map(|(field, value)| one(field, value.as_ref())).collect(),
            }),
            Decline::WrongType { field, found } => Self::WrongType(one(&field, found.as_ref())),
            Decline::Overflow { field, found } => Self::Overflow(one(&field, Some(&found))),
        }
    }
}

impl TryFrom<Reason> for Decline {
    type Error = Error;

    fn try_from(reason: Reason) -> Result<Self, Error> {
        match reason {
            Reason::Condition(v1::FalseCondition { index, found }) => {
                Ok(Self::Condition { index, found: each(found)? })
            }
            Reason::WrongType(found) => {
                found.try_into().map(|(field, found)| Self::WrongType { field, found })
            }
            Reason::Overflow(found) => {
                let (field, found) = found.try_into()?;
                Ok(Self::Overflow { field, found: required(found, "the value found")? })
            }
        }
    }
}

impl TryFrom<v1::Found> for (Field, Option<Value>) {
    type Error = Error;

    fn try_from(found: v1::Found) -> Result<Self, Error> {
        Ok((required(found.field, "the field found")?.into(), decode_optional(found.value)?))
    }
}
