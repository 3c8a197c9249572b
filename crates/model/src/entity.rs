//! Entities, their attributes, and the writes that change them.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use compact_str::CompactString;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

use crate::{Position, Precedence, Region, codec};

/// An entity's key, such as `container/MSKU1234567`.
pub type Key = CompactString;

/// An attribute's name.
pub type Name = CompactString;

/// One of the fixed hash partitions of the key space. Stripes and shards are ranges of buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Bucket(pub u16);

impl Bucket {
    pub const COUNT: u16 = 4_096;

    /// Part of the disk format: changing the hash would move every entity.
    pub fn of(key: &str) -> Self {
        Self::of_bytes(key.as_bytes())
    }

    pub fn of_bytes(key: &[u8]) -> Self {
        Self((xxhash_rust::xxh3::xxh3_64(key) % u64::from(Self::COUNT)) as u16)
    }

    /// Which of `parts` equal ranges holds this bucket.
    pub fn part(self, parts: u16) -> u16 {
        (u32::from(self.0) * u32::from(parts) / u32::from(Self::COUNT)) as u16
    }
}

/// A short hash of a key. Different hashes prove that two keys differ; equal ones prove nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyHash([u8; 4]);

impl KeyHash {
    /// Part of the log's format. It shares no bits with the key's bucket.
    pub fn of(key: &[u8]) -> Self {
        Self(((xxhash_rust::xxh3::xxh3_64(key) >> 32) as u32).to_le_bytes())
    }
}

/// The buckets from `start` up to, but not including, `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Buckets {
    pub start: u16,
    pub end: u16,
}

impl Buckets {
    pub const ALL: Self = Self { start: 0, end: Bucket::COUNT };

    /// The buckets whose [`Bucket::part`] of `parts` is `part`.
    pub fn part(part: u16, parts: u16) -> Self {
        let edge = |part: u32| (part * u32::from(Bucket::COUNT)).div_ceil(parts.into()) as u16;
        Self { start: edge(part.into()), end: edge(u32::from(part) + 1) }
    }

    pub fn contains(self, bucket: Bucket) -> bool {
        (self.start..self.end).contains(&bucket.0)
    }

    pub fn holds(self, key: &str) -> bool {
        self == Self::ALL || self.contains(Bucket::of(key))
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.start < other.end && other.start < self.end
    }
}

/// An attribute's value. Floats are always finite.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    String(CompactString),
    Integer(i64),
    Float(f64),
    Boolean(bool),
    Bytes(Bytes),
}

/// A borrowed [`Value`], with the same encoding.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ValueRef<'a> {
    String(&'a str),
    Integer(i64),
    Float(f64),
    Boolean(bool),
    Bytes(&'a [u8]),
}

impl Value {
    pub fn as_ref(&self) -> ValueRef<'_> {
        match self {
            Self::String(text) => ValueRef::String(text),
            Self::Integer(number) => ValueRef::Integer(*number),
            Self::Float(number) => ValueRef::Float(*number),
            Self::Boolean(flag) => ValueRef::Boolean(*flag),
            Self::Bytes(bytes) => ValueRef::Bytes(bytes),
        }
    }

    pub fn as_str(&self) -> Option<&str> {
        match self {
            Self::String(text) => Some(text),
            _ => None,
        }
    }

    /// What the value counts for against a size limit.
    pub fn size(&self) -> usize {
        self.as_ref().size()
    }
}

impl ValueRef<'_> {
    pub fn to_owned(self) -> Value {
        match self {
            Self::String(text) => Value::String(text.into()),
            Self::Integer(number) => Value::Integer(number),
            Self::Float(number) => Value::Float(number),
            Self::Boolean(flag) => Value::Boolean(flag),
            Self::Bytes(bytes) => Value::Bytes(Bytes::copy_from_slice(bytes)),
        }
    }

    /// What the value counts for against a size limit.
    pub fn size(self) -> usize {
        match self {
            Self::String(text) => text.len(),
            Self::Bytes(bytes) => bytes.len(),
            Self::Integer(_) | Self::Float(_) | Self::Boolean(_) => 8,
        }
    }
}

macro_rules! value_from {
    ($($source:ty => $variant:ident),*) => {$(
        impl From<$source> for Value {
            fn from(value: $source) -> Self {
                Self::$variant(value.into())
            }
        }
    )*};
}

value_from!(&str => String, String => String, CompactString => String, i64 => Integer);
value_from!(f64 => Float, bool => Boolean, Bytes => Bytes);

/// New values for some of an entity's attributes; `None` removes one.
///
/// A write is copied to dozens of replicas and decoded by few. So it stays encoded, and costs at
/// most one allocation however many attributes it sets. The bytes are always well formed.
///
/// They begin with the write's [`Precedence`], if it has a mark. Changes that are collected from
/// [`Changes::iter`] have none until they are [given it](Changes::with_precedence) again.
#[derive(Clone)]
pub struct Changes(ChangeBytes);

#[derive(Clone)]
enum ChangeBytes {
    /// Part of a record.
    Shared(Bytes),
    /// Unlike new `Bytes`, it needs no second allocation to be cloned.
    Copied(Arc<[u8]>),
    /// A length and the bytes. A transaction's typical write fits, and so needs no allocation.
    Inline(u8, [u8; INLINE_BYTES]),
}

const INLINE_BYTES: usize = 38;

impl Changes {
    pub fn iter(&self) -> impl Iterator<Item = (&str, Option<ValueRef<'_>>)> + Clone {
        Self::unpack(self.as_bytes())
    }

    /// Like [`Changes::iter`], for bytes that were copied from [`Changes::as_bytes`].
    pub fn unpack(bytes: &[u8]) -> impl Iterator<Item = (&str, Option<ValueRef<'_>>)> + Clone {
        ChangeDecoder::new(bytes)
    }

    /// Finds each change in such bytes, in a time that does not depend on the sizes of its name and value.
    #[inline]
    pub fn split(bytes: &[u8]) -> impl Iterator<Item = RawChange<'_>> + Clone {
        let mut rest = Precedence::split(bytes).1;
        std::iter::from_fn(move || RawChange::take(bytes.len() - rest.len(), &mut rest))
    }

    /// `None` if the attribute is left alone, and `Some(None)` if it is removed.
    pub fn get(&self, attribute: &str) -> Option<Option<ValueRef<'_>>> {
        self.iter().find_map(|(name, value)| (name == attribute).then_some(value))
    }

    pub fn is_empty(&self) -> bool {
        Precedence::split(self.as_bytes()).1.is_empty()
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match &self.0 {
            ChangeBytes::Shared(bytes) => bytes,
            ChangeBytes::Copied(bytes) => bytes,
            ChangeBytes::Inline(length, bytes) => &bytes[..usize::from(*length)],
        }
    }

    /// Skips validation, for bytes that were validated before they were logged.
    pub fn from_logged_bytes(bytes: Bytes) -> Self {
        Self(ChangeBytes::Shared(bytes))
    }

    /// Like [`Self::from_logged_bytes`], for bytes that must be copied.
    pub fn copy_logged_bytes(bytes: &[u8]) -> Self {
        let mut inline = [0; INLINE_BYTES];
        match inline.get_mut(..bytes.len()) {
            Some(start) => start.copy_from_slice(bytes),
            None => return Self(ChangeBytes::Copied(bytes.into())),
        }
        Self(ChangeBytes::Inline(bytes.len() as u8, inline))
    }

    /// The inverse of [`Changes::as_bytes`].
    pub fn from_bytes(bytes: Bytes) -> Result<Self, codec::DecodeError> {
        let mut decoder = ChangeDecoder::new(&bytes);
        decoder.by_ref().for_each(drop);
        let is_whole = decoder.rest.is_empty();
        is_whole.then_some(Self(ChangeBytes::Shared(bytes))).ok_or(codec::DecodeError::Malformed)
    }
}

/// One of some [`Changes`], with no text checked and its value still encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RawChange<'a> {
    /// Where its encoding starts.
    pub offset: usize,
    pub name: &'a [u8],
    /// An `Option<ValueRef>`.
    pub value: &'a [u8],
}

impl<'a> RawChange<'a> {
    #[inline]
    fn take(offset: usize, rest: &mut &'a [u8]) -> Option<Self> {
        let name = codec::take_bytes(rest)?;
        let value = *rest;
        if let Some(text) = value.strip_prefix(ChangeDecoder::SOME_STRING.as_bytes()) {
            *rest = text;
            codec::take_bytes(rest)?;
        } else if codec::take(rest).ok()? {
            // By the variants of `ValueRef`.
            match codec::take::<u32>(rest).ok()? {
                0 | 4 => _ = codec::take_bytes(rest)?,
                1 | 3 => _ = codec::take::<u64>(rest).ok()?,
                2 => _ = codec::take::<f64>(rest).ok()?,
                _ => return None,
            }
        }
        Some(Self { offset, name, value: &value[..value.len() - rest.len()] })
    }
}

/// Decodes changes until the bytes end or are malformed.
///
/// Validating each short string as UTF-8 costs more than all the rest. But if the values are short
/// strings, their tags and lengths are ASCII, so one check of the whole buffer is enough. A
/// property test compares this with the plain codec.
#[derive(Clone)]
struct ChangeDecoder<'a> {
    rest: &'a [u8],
    /// The same bytes, if they are known to be UTF-8.
    text: Option<&'a str>,
}

impl<'a> ChangeDecoder<'a> {
    /// How `Some(ValueRef::String(_))` starts.
    const SOME_STRING: &'static str = "\x01\x00";

    fn new(bytes: &'a [u8]) -> Self {
        let bytes = Precedence::split(bytes).1;
        Self { rest: bytes, text: str::from_utf8(bytes).ok() }
    }

    /// The next name, its value and what follows, if the first two are short strings.
    #[inline]
    fn short_strings(&self) -> Option<[&'a str; 3]> {
        let short = |text: &'a str| {
            let length = text.bytes().next().filter(u8::is_ascii)?;
            text.get(1..)?.split_at_checked(length.into())
        };
        let (name, text) = short(self.text?)?;
        let (value, text) = short(text.strip_prefix(Self::SOME_STRING)?)?;
        Some([name, value, text])
    }
}

impl<'a> Iterator for ChangeDecoder<'a> {
    type Item = (&'a str, Option<ValueRef<'a>>);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if let Some([name, value, text]) = self.short_strings() {
            (self.rest, self.text) = (text.as_bytes(), Some(text));
            return Some((name, Some(ValueRef::String(value))));
        }
        let change;
        (change, self.rest) = postcard::take_from_bytes(self.rest).ok()?;
        self.text = self.text.and_then(|text| text.get(text.len() - self.rest.len()..));
        Some(change)
    }
}

impl<'a, N: AsRef<str>> FromIterator<(N, Option<ValueRef<'a>>)> for Changes {
    fn from_iter<I: IntoIterator<Item = (N, Option<ValueRef<'a>>)>>(changes: I) -> Self {
        codec::with_scratch(|packed| {
            for (name, value) in changes {
                codec::encode_into(&(name.as_ref(), value), packed);
            }
            Self::copy_logged_bytes(packed)
        })
    }
}

impl Default for Changes {
    fn default() -> Self {
        Self::copy_logged_bytes(&[])
    }
}

impl PartialEq for Changes {
    fn eq(&self, other: &Self) -> bool {
        self.as_bytes() == other.as_bytes()
    }
}

impl Eq for Changes {}

impl Serialize for Changes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.as_bytes())
    }
}

impl<'de> Deserialize<'de> for Changes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_bytes(Bytes::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

impl fmt::Debug for Changes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.precedence() != Precedence::Unmarked {
            write!(f, "{:?} ", self.precedence())?;
        }
        f.debug_map().entries(self.iter()).finish()
    }
}

/// What happened to one entity at one position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub entity: Key,
    /// The entity was removed before `changes` were applied. That writes every attribute, even
    /// those it lacked. Only a transaction can do it.
    pub removed: bool,
    /// No attribute is named twice.
    pub changes: Changes,
}

impl Write {
    /// `None` if the attribute is left alone, and `Some(None)` if it is removed.
    pub fn get(&self, attribute: &str) -> Option<Option<ValueRef<'_>>> {
        self.changes.get(attribute).or(self.removed.then_some(None))
    }

    /// Roughly its memory while encoded. Page boundaries depend on it, so it is the same in every
    /// build.
    pub fn weight(&self) -> usize {
        64 + self.entity.len() + self.changes.as_bytes().len()
    }
}

/// A committed entry of the global log, or one shard's part of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub position: Position,
    /// The region whose log it came through.
    pub origin: Region,
    pub id: Option<RequestId>,
    /// One write for each entity, in key order. A plain write needs no allocation.
    pub writes: SmallVec<[Write; 1]>,
}

/// Names a request, so that resending it is safe.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId {
    pub client: CompactString,
    pub sequence: u64,
}

impl RequestId {
    /// Starts the client names that gateways use for requests that came without an id.
    pub const GATEWAY_PREFIX: char = '\0';
    /// Separates a token's holder from the client name that it gave. No holder's name contains it.
    pub const SCOPE: char = ':';

    /// The holder of the token, for an id that came with one.
    pub fn holder(&self) -> &str {
        self.client.split(Self::SCOPE).next().unwrap_or_default()
    }

    /// The id as clients may see it: `None` if a gateway made it up.
    pub fn public(&self) -> Option<Self> {
        (!self.client.starts_with(Self::GATEWAY_PREFIX)).then(|| self.clone())
    }
}

/// One attribute of one entity: the unit of conflict detection.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Field {
    pub entity: Key,
    pub attribute: Name,
}

impl Field {
    pub fn new(entity: impl Into<Key>, attribute: impl Into<Name>) -> Self {
        Self { entity: entity.into(), attribute: attribute.into() }
    }

    pub fn as_ref(&self) -> FieldRef<'_> {
        FieldRef { entity: &self.entity, attribute: &self.attribute }
    }
}

/// A borrowed [`Field`], with the same order. A write's thousand attributes share one long key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FieldRef<'a> {
    pub entity: &'a Key,
    pub attribute: &'a Name,
}

impl FieldRef<'_> {
    pub fn to_owned(self) -> Field {
        Field { entity: self.entity.clone(), attribute: self.attribute.clone() }
    }
}

impl fmt::Display for Field {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.entity, self.attribute)
    }
}

/// Which of an entity's attributes are read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Selection {
    /// All of them, including those that the entity lacks.
    All,
    Only(Vec<Name>),
}

impl Selection {
    pub fn only<N: Into<Name>>(names: impl IntoIterator<Item = N>) -> Self {
        Self::Only(names.into_iter().map(Into::into).collect())
    }

    pub fn contains(&self, attribute: &str) -> bool {
        match self {
            Self::All => true,
            Self::Only(names) => names.iter().any(|name| name == attribute),
        }
    }
}
