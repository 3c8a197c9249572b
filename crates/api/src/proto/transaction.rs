//! The messages of `transaction.proto`.

use meridian_model::{
    Condition, Conflict, Date, Decline, Edit, Erase, Field, Name, Outcome, Position, Read,
    SearchRead, Test, Value, WriteIntent, WriteTarget,
};

use super::codec::{Decoded, ProtoMessage, ProtoReader, ProtoWriter, invalid, message};
use super::data::{as_of_guards, take_as_of};

message!(Read { entity = 1, attributes = 2, position = 3 });
message!(Conflict { entity = 1, attribute = 2, overtaken_at = 3, value = 4 });
// `Found`.
message!((field: Field = 1, value: Option<Value> = 2));

/// A `Read` that has a `search`. It names no entity, so a gateway from before searches refuses it.
impl ProtoMessage<'_> for SearchRead {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        out.put(3, &self.position).embed(4, |out| {
            _ = out.put(1, &self.attribute).put(2, &self.equals).put(3, &self.hits);
        });
    }

    fn read(read: &ProtoReader<'_>) -> Decoded<Self> {
        if read.has(1) || read.has(2) {
            return invalid("a read with a `search` has no `entity` or `attributes`");
        }
        read.embedded(4, |it| Ok(Self::new(it.get(1)?, it.get(2)?, read.get(3)?, it.get(3)?)))
    }
}

/// A `Read` of either kind.
enum AnyRead {
    Entity(Read),
    Search(Box<SearchRead>),
}

impl ProtoMessage<'_> for AnyRead {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        match self {
            Self::Entity(read) => read.write(out),
            Self::Search(search) => search.write(out),
        }
    }

    fn read(read: &ProtoReader<'_>) -> Decoded<Self> {
        match read.has(4) {
            true => SearchRead::read(read).map(|search| Self::Search(search.into())),
            false => Read::read(read).map(Self::Entity),
        }
    }
}

/// The `reads` of a `TransactRequest`, by kind.
pub(super) fn read_set(request: &ProtoReader<'_>) -> Decoded<(Vec<Read>, Vec<SearchRead>)> {
    let (mut reads, mut searches) = (Vec::new(), Vec::new());
    for read in request.each(1) {
        match read? {
            AnyRead::Entity(read) => reads.push(read),
            AnyRead::Search(search) => searches.push(*search),
        }
    }
    Ok((reads, searches))
}

impl ProtoMessage<'_> for Condition {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        match self {
            Self::Test(field, test) => out.embed(1, |out| test.write(out.put(1, field))),
            Self::All(parts) => out.embed(2, |out| _ = out.put(1, parts)),
            Self::Any(parts) => out.embed(3, |out| _ = out.put(1, parts)),
            Self::AfterWrites(writes, parts) => {
                out.embed(4, |out| _ = out.put(1, parts).put(2, writes));
            }
        }
    }

    fn read(condition: &ProtoReader<'_>) -> Decoded<Self> {
        match condition.which(1..=4)? {
            1 => condition.embedded(1, |test| Ok(Self::Test(test.get(1)?, Test::read(test)?))),
            2 => condition.embedded(2, |group| group.get(1).map(Self::All)),
            3 => condition.embedded(3, |group| group.get(1).map(Self::Any)),
            4 => condition.embedded(4, |group| Ok(Self::AfterWrites(group.get(2)?, group.get(1)?))),
            _ => invalid("a condition's kind is missing"),
        }
    }
}

/// The `kind` of a `Test`.
impl ProtoMessage<'_> for Test {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        match self {
            Self::Absent => out.put(2, &false),
            Self::Present => out.put(2, &true),
            Self::Equals(value) => out.put(3, value),
            Self::NotEquals(value) => out.put(4, value),
            Self::LessThan(value) => out.put(5, value),
            Self::AtMost(value) => out.put(6, value),
            Self::GreaterThan(value) => out.put(7, value),
            Self::AtLeast(value) => out.put(8, value),
            Self::Pending(value) => return out.embed(9, |out| _ = out.put(1, value)),
        };
    }

    fn read(test: &ProtoReader<'_>) -> Decoded<Self> {
        match test.which(2..=9)? {
            2 => Ok(if test.get(2)? { Self::Present } else { Self::Absent }),
            3 => test.get(3).map(Self::Equals),
            4 => test.get(4).map(Self::NotEquals),
            5 => test.get(5).map(Self::LessThan),
            6 => test.get(6).map(Self::AtMost),
            7 => test.get(7).map(Self::GreaterThan),
            8 => test.get(8).map(Self::AtLeast),
            9 => test.embedded(9, |pending| pending.get(1).map(Self::Pending)),
            _ => invalid("a test's kind is missing"),
        }
    }
}

impl ProtoMessage<'_> for WriteIntent {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        match &self.target {
            WriteTarget::Key(entity) => out.put(1, entity),
            WriteTarget::From(field) => out.put(2, field),
        };
        let erase = [self.erase.map(|_| 1), self.erase.and_then(Erase::date).map(Date::as_micros)];
        out.put(3, &self.remove).put(4, &self.edits);
        out.put_guards(as_of_guards(self.set_as_of).into_iter().chain(erase));
    }

    fn read(intent: &ProtoReader<'_>) -> Decoded<Self> {
        let target = match intent.which(1..=2)? {
            1 => WriteTarget::Key(intent.get(1)?),
            2 => WriteTarget::From(intent.get(2)?),
            _ => return invalid("a write's target is missing"),
        };
        let [erase, erased_at] = [2, 3].map(|nth| intent.take_guard(nth));
        let erase = Erase::from_fields(erase > Some(0), erased_at.map(Date::from_micros))?;
        Ok(Self {
            target,
            erase,
            remove: intent.get::<bool>(3)? || erase.is_some(),
            edits: intent.get(4)?,
            set_as_of: take_as_of(intent)?,
        })
    }
}

/// `Edit`.
impl ProtoMessage<'_> for (Name, Edit) {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        out.put(1, &self.0);
        match &self.1 {
            Edit::Set(value) => out.put(2, value),
            Edit::Remove => out.put(3, &true),
            Edit::Add(amount) | Edit::ChainedAdd(amount) => out.put(4, amount),
            Edit::Copy(field) => out.put(5, field),
        };
    }

    fn read(edit: &ProtoReader<'_>) -> Decoded<Self> {
        let kind = match edit.which(2..=5)? {
            2 => Edit::Set(edit.get(2)?),
            3 if edit.get(3)? => Edit::Remove,
            3 => return invalid("`remove` must be true"),
            4 => Edit::Add(edit.get(4)?),
            5 => Edit::Copy(edit.get(5)?),
            _ => return invalid("an edit's kind is missing"),
        };
        Ok((edit.get(1)?, kind))
    }
}

/// The `position` and the `outcome` of a `TransactResponse`.
impl ProtoMessage<'_> for Outcome {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        out.put(1, &self.position());
        match self {
            Self::Committed { .. } => out.embed(2, |_| ()),
            Self::Rejected { conflicts, truncated, values_omitted, .. } => {
                out.embed(3, |out| {
                    _ = out.put(1, conflicts).put(2, truncated).put(3, values_omitted)
                });
            }
            Self::Declined { reason, values_omitted, .. } => {
                out.embed(4, |out| reason.write(out.put(4, values_omitted)));
            }
            Self::Expired { .. } => out.embed(5, |_| ()),
        }
    }

    fn read(response: &ProtoReader<'_>) -> Decoded<Self> {
        let position: Position = response.get(1)?;
        match response.which(2..=5)? {
            2 => Ok(Self::Committed { position }),
            3 => response.embedded(3, |it| {
                let (conflicts, truncated, values_omitted) = (it.get(1)?, it.get(2)?, it.get(3)?);
                Ok(Self::Rejected { position, conflicts, truncated, values_omitted })
            }),
            4 => response.embedded(4, |it| {
                let (reason, values_omitted) = (Decline::read(it)?, it.get(4)?);
                Ok(Self::Declined { position, reason, values_omitted })
            }),
            5 => Ok(Self::Expired { position }),
            _ => invalid("the outcome is missing"),
        }
    }
}

/// The `reason` of a `Declined`.
impl ProtoMessage<'_> for Decline {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        match self {
            Self::Condition { index, found } => {
                out.embed(1, |out| _ = out.put(1, index).put(2, found))
            }
            Self::WrongType { field, found } => {
                out.embed(2, |out| _ = out.put(1, field).put(2, found))
            }
            Self::Overflow { field, found } => {
                out.embed(3, |out| _ = out.put(1, field).put(2, found))
            }
        }
    }

    fn read(declined: &ProtoReader<'_>) -> Decoded<Self> {
        let reason = declined.which(1..=3)?;
        declined.embedded(reason, |it| match reason {
            1 => Ok(Self::Condition { index: it.get(1)?, found: it.get(2)? }),
            2 => Ok(Self::WrongType { field: it.get(1)?, found: it.get(2)? }),
            3 => Ok(Self::Overflow { field: it.get(1)?, found: it.get(2)? }),
            _ => invalid("the reason is missing"),
        })
    }
}
