//! The protobuf wire format: reading fields where they lie, and appending them to a buffer.
//!
//! As in any proto3 parser, an unknown field is skipped, a missing one has its default, and of a
//! scalar that is sent twice the last counts. Nothing else is ever dropped: an embedded message that
//! is sent twice is refused instead of merged, and so are two members of a `oneof`. The rules are at
//! the top of `service.proto`.

use std::cell::Cell;
use std::ops::RangeInclusive;

use meridian_model::api::Error;
use meridian_model::{Cluster, Key};

/// The error is boxed to keep results small enough for registers.
pub(super) type Decoded<T> = Result<T, Box<Error>>;

#[cold]
pub(super) fn invalid<T>(why: impl Into<String>) -> Decoded<T> {
    Err(Error::invalid(why).into())
}

/// Every field in `proto/` but the guards has a number below this, so its key is one byte.
const FIELD_NUMBERS: usize = 16;
/// The numbers kept for later fields that change a message's meaning, and so cannot be skipped.
const MUST_UNDERSTAND: RangeInclusive<u32> = 1_000..=1_999;
/// The *guards* are those of them that some message has. Each is a varint.
const GUARDS: [u32; 4] = [1_000, 1_001, 1_002, 1_003];
/// How deeply messages may nest.
const DEPTH: u8 = 32;

// The wire types.
const VARINT: u8 = 0;
const FIXED_64: u8 = 1;
const LENGTH_DELIMITED: u8 = 2;
const FIXED_32: u8 = 5;

/// A type that is one field of a message: a scalar, an embedded message, or a list of either.
pub(super) trait ProtoField<'a>: Sized {
    fn put(&self, number: usize, out: &mut ProtoWriter<'_>);
    fn get(message: &ProtoReader<'a>, number: usize) -> Decoded<Self>;
}

/// A type that is a whole message.
pub(super) trait ProtoMessage<'a>: Sized {
    fn write(&self, out: &mut ProtoWriter<'_>);
    fn read(message: &ProtoReader<'a>) -> Decoded<Self>;
}

/// Implements [`ProtoMessage`] for a struct or a tuple, given the number of each of its fields.
macro_rules! message {
    ($type:ident { $($field:ident = $number:literal),* }) => {
        message!($type, [Self { $($field),* }], $($field = $number),*);
    };
    (($($field:ident: $type:ty = $number:literal),*)) => {
        message!(($($type),*), [($($field),*)], $($field = $number),*);
    };
    ($type:ty, [$($shape:tt)*], $($field:ident = $number:literal),*) => {
        impl<'a> ProtoMessage<'a> for $type {
            fn write(&self, out: &mut ProtoWriter<'_>) {
                let $($shape)* = self;
                $(out.put($number, $field);)*
            }

            fn read(message: &ProtoReader<'a>) -> Decoded<Self> {
                $(let $field = message.get($number)?;)*
                Ok($($shape)*)
            }
        }
    };
}
pub(super) use message;

/// Appends fields to a buffer.
pub(super) struct ProtoWriter<'w> {
    pub bytes: &'w mut Vec<u8>,
    /// Responses name regions as well as number them.
    pub cluster: Option<&'w Cluster>,
}

impl ProtoWriter<'_> {
    #[inline]
    pub(super) fn put<'a>(&mut self, number: usize, value: &impl ProtoField<'a>) -> &mut Self {
        value.put(number, self);
        self
    }

    /// Writes those of the first [`GUARDS`] that are set.
    pub(super) fn put_guards(
        &mut self,
        values: impl IntoIterator<Item = Option<u64>>,
    ) -> &mut Self {
        for (number, value) in GUARDS.into_iter().zip(values) {
            value
                .iter()
                .for_each(|value| prost::encoding::uint64::encode(number, value, self.bytes));
        }
        self
    }

    /// Reserves one byte for the length, and moves the body along if it turns out to need more.
    #[inline]
    pub(super) fn embed(&mut self, number: usize, body: impl FnOnce(&mut Self)) {
        self.varint(key(number, LENGTH_DELIMITED), 0);
        let start = self.bytes.len();
        body(self);
        match self.bytes.len() - start {
            length @ ..0x80 => self.bytes[start - 1] = length as u8,
            length => self.insert_length(start, length),
        }
    }

    fn insert_length(&mut self, start: usize, length: usize) {
        let extra = prost::length_delimiter_len(length) - 1;
        self.bytes.resize(start + length + extra, 0);
        self.bytes.copy_within(start..start + length, start + extra);
        prost::encoding::encode_varint(length as u64, &mut &mut self.bytes[start - 1..]);
    }

    #[inline(always)]
    fn varint(&mut self, key: u8, mut value: u64) {
        // One byte is held back, so that a key and a small value are appended together.
        let mut previous = key;
        while value >= 0x80 {
            self.bytes.push(previous);
            (previous, value) = (value as u8 | 0x80, value >> 7);
        }
        self.bytes.extend_from_slice(&[previous, value as u8]);
    }
}

fn key(number: usize, wire_type: u8) -> u8 {
    debug_assert!(number < FIELD_NUMBERS);
    (number as u8) << 3 | wire_type
}

/// Bounds what a message may unpack into. Two bytes can encode an empty message that takes
/// hundreds in memory, so a limit on bytes is not enough. Each item of a list counts as a field.
pub(super) struct FieldBudget {
    in_one_message: usize,
    in_all: Cell<usize>,
}

impl FieldBudget {
    pub(super) fn of_request() -> Self {
        Self { in_one_message: 4_096, in_all: Cell::new(1 << 18) }
    }

    pub(super) fn unlimited() -> Self {
        Self { in_one_message: usize::MAX, in_all: Cell::new(usize::MAX) }
    }
}

/// A message whose fields have been located, so that they can be read by number in any order.
#[derive(Clone)]
pub(super) struct ProtoReader<'a> {
    bytes: &'a [u8],
    /// By field number: the offset just past the key of its last occurrence, or 0 if it has none.
    offsets: [u32; FIELD_NUMBERS],
    /// A bit for each field number that occurs. Bit 0 stands for all the numbers that have no bit.
    present: u16,
    /// A bit for each field number that occurs more than once.
    repeated: u16,
    /// As `offsets`, for the guards that have yet to be [taken](Self::take_guards).
    guards: Cell<[u32; GUARDS.len()]>,
    budget: &'a FieldBudget,
    depth: u8,
}

impl<'a> ProtoReader<'a> {
    /// Reads a message that is inside no other.
    pub(super) fn read<T>(
        bytes: &'a [u8],
        budget: &'a FieldBudget,
        read: impl FnOnce(&Self) -> Decoded<T>,
    ) -> Decoded<T> {
        Self::read_at_depth(bytes, budget, 0, read)
    }

    /// Fails if the message has a guard that `read` does not take.
    #[inline]
    fn read_at_depth<T>(
        bytes: &'a [u8],
        budget: &'a FieldBudget,
        depth: u8,
        read: impl FnOnce(&Self) -> Decoded<T>,
    ) -> Decoded<T> {
        let (offsets, guards) = ([0; FIELD_NUMBERS], Cell::default());
        let mut reader = Self { bytes, offsets, present: 0, repeated: 0, guards, budget, depth };
        reader.locate_fields()?;
        let message = read(&reader);
        match reader.guards.get().iter().position(|offset| *offset != 0) {
            None => message,
            Some(nth) => message.and_then(|_| not_understood(GUARDS[nth])),
        }
    }

    #[inline]
    fn locate_fields(&mut self) -> Decoded<()> {
        let (mut rest, mut count) = (self.bytes, 0);
        while let [key, payload @ ..] = rest {
            let next = match usize::from(key >> 3) {
                0 => None,
                number @ ..FIELD_NUMBERS => {
                    self.offsets[number] = (self.bytes.len() - payload.len()) as u32;
                    self.repeated |= self.present & 1 << number;
                    self.present |= 1 << number;
                    skip_payload(*key, payload)
                }
                // A longer key, so a guard or an unknown field.
                _ => {
                    match guard_or_unknown(rest)? {
                        Some((nth, value)) => {
                            self.guards.get_mut()[nth] = (self.bytes.len() - value.len()) as u32
                        }
                        None => self.present |= 1,
                    }
                    skip_field(rest)
                }
            };
            let Some(next) = next else { return invalid("the message is not valid protobuf") };
            (rest, count) = (next, count + 1);
        }
        self.count_fields(count)
    }

    /// Takes the fields of one message from the budget.
    #[inline]
    pub(super) fn count_fields(&self, count: usize) -> Decoded<()> {
        let FieldBudget { in_one_message, in_all } = self.budget;
        if count > in_all.get().min(*in_one_message) || self.depth > DEPTH {
            return invalid("the message has too many fields, or nests too deeply");
        }
        in_all.set(in_all.get() - count);
        Ok(())
    }

    #[inline]
    pub(super) fn get<T: ProtoField<'a>>(&self, number: usize) -> Decoded<T> {
        T::get(self, number)
    }

    /// The values of the first two [`GUARDS`], for a message that has both.
    #[inline]
    pub(super) fn take_guards(&self) -> [Option<u64>; 2] {
        [0, 1].map(|nth| self.take_guard(nth))
    }

    #[inline]
    pub(super) fn take_guard(&self, nth: usize) -> Option<u64> {
        let mut offsets = self.guards.get();
        let offset = std::mem::take(&mut offsets[nth]) as usize;
        self.guards.set(offsets);
        (offset > 0).then(|| split_varint(&self.bytes[offset..]).expect(LOCATED).0)
    }

    pub(super) fn has(&self, number: usize) -> bool {
        self.offsets[number] != 0
    }

    /// Whether the message has any field but these.
    pub(super) fn has_other_than(&self, known: &[usize]) -> bool {
        known.iter().fold(self.present, |others, number| others & !(1 << number)) != 0
    }

    /// Which field of a `oneof` is set, or 0 if none that this release knows is.
    #[inline]
    pub(super) fn which(&self, oneof: RangeInclusive<usize>) -> Decoded<usize> {
        let members = (2 << oneof.end()) - (1 << oneof.start());
        match u32::from(self.present) & members {
            0 => Ok(0),
            set if set.is_power_of_two() => Ok(set.trailing_zeros() as usize),
            _ => invalid("two members of a oneof are set"),
        }
    }

    /// The items of a repeated field.
    #[inline]
    pub(super) fn each<T: ProtoField<'a>>(
        &self,
        number: usize,
    ) -> impl Iterator<Item = Decoded<T>> {
        let (mut cursor, mut rest) = (self.clone(), self.bytes);
        (cursor.offsets[number], cursor.repeated) = (0, 0);
        std::iter::from_fn(move || {
            while cursor.offsets[number] < self.offsets[number] {
                let field = rest;
                rest = skip_field(field).expect(LOCATED);
                if usize::from(field[0] >> 3) == number {
                    cursor.offsets[number] = (self.bytes.len() - field.len() + 1) as u32;
                    return Some(cursor.get(number));
                }
            }
            None
        })
    }

    /// Reads an embedded message. One that is missing reads as empty.
    #[inline]
    pub(super) fn embedded<T>(
        &self,
        number: usize,
        read: impl FnOnce(&Self) -> Decoded<T>,
    ) -> Decoded<T> {
        if self.repeated & 1 << number != 0 {
            return invalid("an embedded message is sent twice, and the two are not merged");
        }
        Self::read_at_depth(self.get(number)?, self.budget, self.depth + 1, read)
    }

    /// What follows a field's key. A missing field reads as zeros, which encode every default.
    #[inline]
    fn payload(&self, number: usize, wire_type: u8) -> Decoded<&'a [u8]> {
        match self.bytes.split_at(self.offsets[number] as usize) {
            ([], _) => Ok(&[0; 8]),
            ([.., key], payload) if key & 7 == wire_type => Ok(payload),
            _ => invalid("a field of the message has the wrong wire type"),
        }
    }
}

/// Checks a field whose key has several bytes, since a padded key could hide a known field. Returns
/// which guard it is and what follows its key, or `None` if it may be skipped.
fn guard_or_unknown(field: &[u8]) -> Decoded<Option<(usize, &[u8])>> {
    let mut payload = field;
    let key = prost::encoding::decode_key(&mut payload).ok();
    let is_shortest =
        |(number, _): &(u32, _)| prost::encoding::key_len(*number) == field.len() - payload.len();
    let Some((number, wire_type)) = key.filter(is_shortest) else {
        return invalid("a field's key is overlong or out of range");
    };
    match GUARDS.iter().position(|guard| *guard == number) {
        Some(nth) if wire_type as u8 == VARINT => Ok(Some((nth, payload))),
        _ if MUST_UNDERSTAND.contains(&number) => not_understood(number),
        _ => Ok(None),
    }
}

#[cold]
fn not_understood<T>(number: u32) -> Decoded<T> {
    invalid(format!("field {number} is of a later release, and cannot be ignored"))
}

/// Each of these three returns the bytes that follow, or `None` if the input is malformed.
#[inline(always)]
fn skip_field(field: &[u8]) -> Option<&[u8]> {
    split_varint(field).and_then(|(key, payload)| skip_payload(key as u8, payload))
}

#[inline(always)]
fn skip_payload(key: u8, payload: &[u8]) -> Option<&[u8]> {
    match key & 7 {
        LENGTH_DELIMITED => {
            split_varint(payload).and_then(|(length, rest)| rest.get(length as usize..))
        }
        VARINT => split_varint(payload).map(|(_, rest)| rest),
        FIXED_64 => payload.get(8..),
        FIXED_32 => payload.get(4..),
        _ => None,
    }
}

#[inline(always)]
fn split_varint(bytes: &[u8]) -> Option<(u64, &[u8])> {
    if let [byte @ ..0x80, rest @ ..] = bytes {
        return Some((u64::from(*byte), rest));
    }
    let mut rest = bytes;
    Some((prost::encoding::decode_varint(&mut rest).ok()?, rest))
}

const LOCATED: &str = "a field that was located is whole";

impl ProtoField<'_> for u64 {
    #[inline]
    fn put(&self, number: usize, out: &mut ProtoWriter<'_>) {
        out.varint(key(number, VARINT), *self);
    }

    #[inline]
    fn get(message: &ProtoReader<'_>, number: usize) -> Decoded<Self> {
        Ok(split_varint(message.payload(number, VARINT)?).expect(LOCATED).0)
    }
}

/// A `fixed64`, or the bits of a `double`.
pub(super) struct Fixed64(pub u64);

impl ProtoField<'_> for Fixed64 {
    fn put(&self, number: usize, out: &mut ProtoWriter<'_>) {
        out.bytes.push(key(number, FIXED_64));
        out.bytes.extend(self.0.to_le_bytes());
    }

    fn get(message: &ProtoReader<'_>, number: usize) -> Decoded<Self> {
        let bytes = message.payload(number, FIXED_64)?.first_chunk().expect(LOCATED);
        Ok(Self(u64::from_le_bytes(*bytes)))
    }
}

impl<'a> ProtoField<'a> for &'a [u8] {
    #[inline]
    fn put(&self, number: usize, out: &mut ProtoWriter<'_>) {
        out.varint(key(number, LENGTH_DELIMITED), self.len() as u64);
        out.bytes.extend_from_slice(self);
    }

    #[inline(always)]
    fn get(message: &ProtoReader<'a>, number: usize) -> Decoded<Self> {
        let (length, rest) =
            split_varint(message.payload(number, LENGTH_DELIMITED)?).expect(LOCATED);
        Ok(&rest[..length as usize])
    }
}

/// Implements [`ProtoField`] for types that are encoded as another one, given the conversion to
/// that type and the conversion back, which may fail.
macro_rules! encoded_as {
    ($($type:ty as $wire:ty: $to:expr, $from:expr;)*) => {$(
        impl<'a> ProtoField<'a> for $type {
            #[inline]
            fn put(&self, number: usize, out: &mut ProtoWriter<'_>) {
                fn convert<'v, T, W>(value: &'v T, to: impl FnOnce(&'v T) -> W) -> W {
                    to(value)
                }
                out.put(number, &convert(self, $to));
            }

            #[inline]
            fn get(message: &ProtoReader<'a>, number: usize) -> Decoded<Self> {
                message.get::<$wire>(number).and_then($from)
            }
        }
    )*};
}
pub(super) use encoded_as;

encoded_as! {
    bool as u64: |it| u64::from(*it), |it| Ok(it != 0);
    u8 as u64: |it| u64::from(*it), narrow;
    u16 as u64: |it| u64::from(*it), narrow;
    u32 as u64: |it| u64::from(*it), narrow;
    // A `sint64`, in zigzag encoding.
    i64 as u64: |it| (it << 1 ^ it >> 63) as u64, |it| Ok((it >> 1) as i64 ^ -(it as i64 & 1));
    f64 as Fixed64: |it| Fixed64(it.to_bits()), |it| Ok(f64::from_bits(it.0));
    &'a str as &[u8]: |it| it.as_bytes(), |it| str::from_utf8(it).or_else(|_| invalid("a string is not UTF-8"));
    String as &str: |it| it.as_bytes(), |it| Ok(it.into());
    Key as &str: |it| it.as_bytes(), |it| Ok(it.into());
}

fn narrow<T: TryFrom<u64>>(number: u64) -> Decoded<T> {
    T::try_from(number).or_else(|_| invalid(format!("{number} is too large for its field")))
}

impl<'a, T: ProtoMessage<'a>> ProtoField<'a> for T {
    #[inline]
    fn put(&self, number: usize, out: &mut ProtoWriter<'_>) {
        out.embed(number, |out| self.write(out));
    }

    #[inline]
    fn get(message: &ProtoReader<'a>, number: usize) -> Decoded<Self> {
        message.embedded(number, T::read)
    }
}

impl<'a, T: ProtoField<'a>> ProtoField<'a> for Option<T> {
    #[inline]
    fn put(&self, number: usize, out: &mut ProtoWriter<'_>) {
        self.iter().for_each(|value| value.put(number, out));
    }

    #[inline]
    fn get(message: &ProtoReader<'a>, number: usize) -> Decoded<Self> {
        message.has(number).then(|| message.get(number)).transpose()
    }
}

/// Only for strings and messages: a list of numbers would be packed.
impl<'a, T: ProtoField<'a>> ProtoField<'a> for Vec<T> {
    fn put(&self, number: usize, out: &mut ProtoWriter<'_>) {
        self.iter().for_each(|item| item.put(number, out));
    }

    fn get(message: &ProtoReader<'a>, number: usize) -> Decoded<Self> {
        let mut items = Vec::new();
        for item in message.each(number) {
            items.push(item?);
        }
        Ok(items)
    }
}
