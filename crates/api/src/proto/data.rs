//! The messages of `data.proto`.

use meridian_model::api::At;
use meridian_model::query::{Cell, ChangeEvent, EntityState, KeyFilter};
use meridian_model::{
    AsOf, Buckets, Changes, Date, Field, Key, Mark, Name, Position, Precedence, Region, RequestId,
    Selection, Value, ValueRef, Write,
};

use super::codec::{
    Decoded, ProtoField, ProtoMessage, ProtoReader, ProtoWriter, encoded_as, invalid, message,
};

message!(Field { entity = 1, attribute = 2 });
message!(RequestId { client = 1, sequence = 2 });
message!(Cell { attribute = 1, version = 2, value = 3, mark = 4 });
message!(Buckets { start = 1, end = 2 });
// `Attribute`, in a write and in a search.
message!((name: &'a str = 1, value: Option<ValueRef<'a>> = 2));
message!((name: Name = 1, value: Value = 2));
// `Selection`.
message!((entity: Key = 1, attributes: Selection = 2));

encoded_as! {
    Position as u64: |it| it.0, |it| Ok(Position(it));
    Date as u64: |it| it.as_micros(), |it| Ok(Date::from_micros(it));
    Mark as u64: |it| it.get(), |it| Ok(Mark::try_from(it)?);
    Value as ValueRef<'_>: Value::as_ref, |it| Ok(it.to_owned());
}

impl<'a> ProtoMessage<'a> for ValueRef<'a> {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        match self {
            Self::String(text) => out.put(1, text),
            Self::Integer(number) => out.put(2, number),
            Self::Float(number) => out.put(3, number),
            Self::Boolean(flag) => out.put(4, flag),
            Self::Bytes(bytes) => out.put(5, bytes),
        };
    }

    fn read(value: &ProtoReader<'a>) -> Decoded<Self> {
        match value.which(1..=5)? {
            1 => value.get(1).map(Self::String),
            2 => value.get(2).map(Self::Integer),
            3 => value.get(3).map(Self::Float),
            4 => value.get(4).map(Self::Boolean),
            5 => value.get(5).map(Self::Bytes),
            _ => invalid("a value's kind is missing"),
        }
    }
}

impl ProtoMessage<'_> for Write {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        let (as_of, set_as_of) = self.changes.precedence().fields();
        out.put(1, &self.entity).put(2, &self.removed);
        self.shown_changes().for_each(|change| change.put(3, out));
        out.put(4, &as_of).put(5, &set_as_of).put(6, &self.is_erasure());
    }

    fn read(write: &ProtoReader<'_>) -> Decoded<Self> {
        let precedence = Precedence::from_fields(write.get(4)?, write.get(5)?);
        let mut changes = write.get::<Changes>(3)?;
        if write.get(6)? {
            changes = changes.with_marker();
        }
        let changes = changes.with_precedence(precedence);
        Ok(Self { entity: write.get(1)?, removed: write.get(2)?, changes })
    }
}

/// A `repeated Attribute`. Its message has the mark in fields of its own.
impl ProtoField<'_> for Changes {
    fn put(&self, number: usize, out: &mut ProtoWriter<'_>) {
        self.iter().for_each(|(name, value)| Attribute(name, value).put(number, out));
    }

    fn get(message: &ProtoReader<'_>, number: usize) -> Decoded<Self> {
        message.each(number).map(|it| it.map(|Attribute(name, value)| (name, value))).collect()
    }
}

/// An `Attribute` of a write. Nearly all are a short name and a short string, in the one way that
/// every library encodes those. Such an attribute is read where it lies, with one check of its text.
struct Attribute<'a>(&'a str, Option<ValueRef<'a>>);

impl<'a> Attribute<'a> {
    /// Its name, its value, and the value's string.
    const FIELDS: usize = 3;

    #[inline]
    fn of_short_strings(bytes: &'a [u8]) -> Option<Self> {
        // Keys and short lengths are ASCII.
        let field = |key: char, text: &'a str| {
            let text = text.strip_prefix(key)?;
            let length = text.bytes().next().filter(u8::is_ascii)?;
            text[1..].split_at_checked(length.into())
        };
        let (name, rest) = field('\x0a', str::from_utf8(bytes).ok()?)?;
        let (value, "") = field('\x12', rest)? else { return None };
        let (text, "") = field('\x0a', value)? else { return None };
        Some(Self(name, Some(ValueRef::String(text))))
    }
}

impl<'a> ProtoField<'a> for Attribute<'a> {
    fn put(&self, number: usize, out: &mut ProtoWriter<'_>) {
        (self.0, self.1).put(number, out);
    }

    #[inline]
    fn get(message: &ProtoReader<'a>, number: usize) -> Decoded<Self> {
        match Self::of_short_strings(message.get(number)?) {
            Some(attribute) => message.count_fields(Self::FIELDS).map(|()| attribute),
            None => message.get(number).map(|(name, value)| Self(name, value)),
        }
    }
}

/// A `repeated string`, where none means all.
impl ProtoField<'_> for Selection {
    fn put(&self, number: usize, out: &mut ProtoWriter<'_>) {
        if let Self::Only(names) = self {
            out.put(number, names);
        }
    }

    fn get(message: &ProtoReader<'_>, number: usize) -> Decoded<Self> {
        Ok(message.get::<Option<_>>(number)?.map_or(Self::All, Self::Only))
    }
}

/// `Entity`.
impl ProtoMessage<'_> for (Key, EntityState) {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        out.put(1, &self.0);
        self.1.shown_cells().for_each(|cell| cell.put(2, out));
        out.put(3, &self.1.removed_at);
    }

    fn read(entity: &ProtoReader<'_>) -> Decoded<Self> {
        Ok((entity.get(1)?, EntityState { cells: entity.get(2)?, removed_at: entity.get(3)? }))
    }
}

impl ProtoMessage<'_> for ChangeEvent {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        let id = self.id.as_ref().and_then(RequestId::public);
        out.put(1, &self.position)
            .put(2, &self.origin)
            .put(3, &id)
            .put(4, &self.writes)
            .put(5, &self.time);
        for (write, state) in self.writes.iter().zip(&self.values) {
            out.embed(6, |entity| _ = entity.put(1, &write.entity).put(2, &state.cells));
        }
    }

    fn read(entry: &ProtoReader<'_>) -> Decoded<Self> {
        let (position, origin) = (entry.get(1)?, entry.get(2)?);
        let values = entry.each::<(Key, _)>(6).map(|it| Ok(it?.1)).collect::<Decoded<_>>()?;
        Ok(Self {
            position,
            time: entry.get(5)?,
            origin,
            id: entry.get(3)?,
            writes: entry.get(4)?,
            values,
        })
    }
}

impl ProtoMessage<'_> for Region {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        let name = out.cluster.map(|cluster| cluster.region_name(*self));
        out.put(1, &self.0).put(2, &name);
    }

    fn read(region: &ProtoReader<'_>) -> Decoded<Self> {
        region.get(1).map(Self)
    }
}

impl ProtoMessage<'_> for KeyFilter {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        out.put(1, &self.entity).put(2, &self.prefix).put(3, &self.buckets);
    }

    fn read(filter: &ProtoReader<'_>) -> Decoded<Self> {
        let buckets = filter.get::<Option<_>>(3)?.unwrap_or(Buckets::ALL);
        Ok(Self { entity: filter.get(1)?, prefix: filter.get(2)?, buckets })
    }
}

impl ProtoMessage<'_> for At {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        match self {
            Self::Recent => out,
            Self::Exactly(position) => out.put(1, position),
            Self::AtLeast(position) => out.put(2, position),
            Self::Latest => out.put(3, &true),
            Self::Time(date) => out.put(4, date),
        };
    }

    fn read(at: &ProtoReader<'_>) -> Decoded<Self> {
        if at.has_other_than(&[1, 2, 3, 4]) {
            return invalid("the choice of snapshot is of a later release than this gateway");
        }
        match at.which(1..=4)? {
            1 => at.get(1).map(Self::Exactly),
            2 => at.get(2).map(Self::AtLeast),
            3 if at.get(3)? => Ok(Self::Latest),
            4 => at.get(4).map(Self::Time),
            _ => Ok(Self::Recent),
        }
    }
}

/// The guards of a write: its mark as a number, or as a time.
pub(super) fn as_of_guards(as_of: Option<AsOf>) -> [Option<u64>; 2] {
    [false, true].map(|is_time| as_of.filter(|it| it.is_time == is_time).map(|it| it.mark.get()))
}

pub(super) fn take_as_of(write: &ProtoReader<'_>) -> Decoded<Option<AsOf>> {
    let [number, time] = write.take_guards();
    Ok(AsOf::from_fields(number, time.map(Date::from_micros))?)
}
