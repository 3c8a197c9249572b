//! Strict deserializers for requests, where serde's defaults would be too forgiving.

use std::cell::Cell;
use std::fmt;
use std::marker::PhantomData;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use meridian_model::api::Error;
use meridian_model::{AsOf, Name, Value, limits};
use serde::de::value::MapAccessDeserializer;
use serde::de::{self, MapAccess, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

/// The longest error message. Messages quote the input, which may be megabytes long.
const MESSAGE_CHARS: usize = 500;

/// The limit on the items of all the arrays and objects in one body. A valid body has fewer.
const ALL_ITEMS: usize = 2 * limits::PARTS;

/// The fields that say what a write or a transaction does. A resend may change the others.
const CONTENT: [&str; 6] = ["entity", "set", "writes", "reads", "searches", "conditions"];

thread_local! {
    /// The items read so far from the current body. Serde passes no state from one level to the next.
    static ITEMS: Cell<usize> = const { Cell::new(0) };
}

/// Reads a whole body. The error names the field at fault.
pub(super) fn parse<'de, T: Deserialize<'de>>(body: &'de [u8]) -> Result<T, Error> {
    ITEMS.set(0);
    let error = match serde_json::from_slice(body) {
        Ok(StrictObject(parsed)) => return Ok(parsed),
        Err(error) => error,
    };
    // Tracking the path slows parsing, so it is done only once there is something to report.
    ITEMS.set(0);
    let mut again = serde_json::Deserializer::from_slice(body);
    let traced = serde_path_to_error::deserialize::<_, StrictObject<T>>(&mut again).err();
    let message = match traced.as_ref().map(|traced| traced.path()) {
        _ if !error.is_data() => format!("the body is not valid JSON: {error}"),
        Some(path) if path.iter().len() > 0 => format!("{path}: {error}"),
        _ => error.to_string(),
    };
    let field = traced.as_ref().and_then(|traced| traced.path().iter().next());
    // A later release may know more fields than this one.
    let in_every_send = error.is_data()
        && field.is_some_and(|field| CONTENT.contains(&&*field.to_string()))
        && !error.to_string().starts_with("unknown ")
        && !message.contains(".settled_below: ");
    let message = String::from_iter(message.chars().take(MESSAGE_CHARS));
    Err(Error { in_every_send, ..Error::invalid(message) })
}

/// A struct that must be written as an object. Serde would take an array of its fields too.
pub(super) struct StrictObject<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for StrictObject<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(StrictVisitor::<Self>(PhantomData))
    }
}

/// The visitor that makes a `T`.
struct StrictVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for StrictVisitor<StrictObject<T>> {
    type Value = StrictObject<T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<StrictObject<T>, A::Error> {
        T::deserialize(MapAccessDeserializer::new(map)).map(StrictObject)
    }
}

/// An array of at most `MAX` items, so that a small body cannot unpack into a huge request.
pub(super) struct BoundedList<T, const MAX: usize = { limits::ENTITIES }>(pub Vec<T>);

impl<'de, T: Deserialize<'de>, const MAX: usize> Deserialize<'de> for BoundedList<T, MAX> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(StrictVisitor::<Self>(PhantomData))
    }
}

impl<'de, T: Deserialize<'de>, const MAX: usize> Visitor<'de>
    for StrictVisitor<BoundedList<T, MAX>>
{
    type Value = BoundedList<T, MAX>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut seq: A) -> Result<Self::Value, A::Error> {
        collect_bounded(MAX, || seq.next_element()).map(BoundedList)
    }
}

/// An object keyed by attribute. It keeps their order, and repeats, which validation reports.
pub(super) struct ByName<T>(pub Vec<(Name, T)>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for ByName<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(StrictVisitor::<Self>(PhantomData))
    }
}

impl<'de, T: Deserialize<'de>> Visitor<'de> for StrictVisitor<ByName<T>> {
    type Value = ByName<T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object keyed by attribute")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        collect_bounded(limits::ATTRIBUTES, || map.next_entry()).map(ByName)
    }
}

fn collect_bounded<T, E: de::Error>(
    max: usize,
    mut next: impl FnMut() -> Result<Option<T>, E>,
) -> Result<Vec<T>, E> {
    let mut items = Vec::new();
    while let Some(item) = next()? {
        if items.len() == max {
            return Err(E::custom(format_args!("too many items; at most {max} are allowed")));
        } else if ITEMS.replace(ITEMS.get() + 1) == ALL_ITEMS {
            let max = limits::PARTS;
            return Err(E::custom(format_args!("one request may name at most {max} attributes")));
        }
        items.push(item);
    }
    Ok(items)
}

pub(super) fn items<T, const MAX: usize>(
    list: Option<BoundedList<T, MAX>>,
) -> impl Iterator<Item = T> {
    list.into_iter().flat_map(|list| list.0)
}

pub(super) fn entries<T>(map: Option<ByName<T>>) -> impl Iterator<Item = (Name, T)> {
    map.into_iter().flat_map(|map| map.0)
}

/// For `deserialize_with`: tells a field that is `null` from one that is left out.
pub(super) fn given<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

/// For `deserialize_with`, on an unsigned integer. JSON Schema counts `10.0` and `1e1` as integers too.
pub(super) fn whole<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    /// From here on, a float may be a rounded integer.
    const INEXACT: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

    let json = <&RawValue>::deserialize(deserializer)?.get();
    let is_whole = |number: &f64| number.fract() == 0.0 && (0.0..INEXACT).contains(number);
    let from_float = || json.parse().ok().filter(is_whole).map(|number| number as u64);
    match json.parse::<u64>().ok().or_else(from_float) {
        None if json != "null" => {
            Err(de::Error::invalid_type(Unexpected::Other(json), &"a whole number, from 0"))
        }
        number => T::deserialize(serde_json::Value::from(number)).map_err(de::Error::custom),
    }
}

/// [`given`] and [`whole`] together.
pub(super) fn given_whole<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Option<u64>>, D::Error> {
    whole(deserializer).map(Some)
}

/// The mark that a write's two [`given`] fields name. A `null` is often a time that could not be
/// parsed, and a write with no mark would replace anything. So it needs a mark in the other field.
pub(super) fn mark(
    name: &str,
    number: Option<Option<u64>>,
    time: Option<Option<String>>,
) -> Result<Option<AsOf>, Error> {
    let is_named = number.is_some() || time.is_some();
    let mark = crate::as_of(number.flatten(), time.flatten().as_deref())?;
    if is_named && mark.is_none() {
        return Err(Error::invalid(format!(
            "`{name}` and `{name}_time` may not be null; to clear the mark, leave both out"
        )));
    }
    Ok(mark)
}

/// An attribute's value.
pub(super) struct Scalar(pub Value);

impl<'de> Deserialize<'de> for Scalar {
    /// Looks at the text, since serde would round an integer that is too large to a float.
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        scalar(<&RawValue>::deserialize(deserializer)?.get()).map(Self).map_err(de::Error::custom)
    }
}

/// Reads one JSON value as an attribute's. `null` is `None`.
pub fn parse_value(json: &str) -> Result<Option<Value>, Error> {
    let raw: &RawValue = serde_json::from_str(json).map_err(|e| Error::invalid(e.to_string()))?;
    (raw.get() != "null").then(|| scalar(raw.get()).map_err(Error::invalid)).transpose()
}

/// `json` is one well-formed JSON value.
pub(super) fn scalar(json: &str) -> Result<Value, &'static str> {
    const SHAPE: &str = r#"a value must be a string, a number, a boolean or {"base64": "..."}"#;

    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Encoded {
        base64: String,
    }

    match json.as_bytes() {
        b"true" => Ok(true.into()),
        b"false" => Ok(false.into()),
        [b'"', ..] => (serde_json::from_str(json).map(Value::String))
            .map_err(|_| "a string must be valid Unicode"),
        [b'-' | b'0'..=b'9', ..] if json.contains(['.', 'e', 'E']) => {
            let number = json.parse().ok().filter(|number: &f64| number.is_finite());
            number.map(Value::Float).ok_or("the float is out of range")
        }
        [b'-' | b'0'..=b'9', ..] => (json.parse().map(Value::Integer))
            .map_err(|_| "the integer is out of range; it must fit in 64 bits, signed"),
        [b'{', ..] => {
            let Encoded { base64 } = serde_json::from_str(json).map_err(|_| SHAPE)?;
            let bytes = STANDARD.decode(base64).map_err(|_| "the bytes are not valid base64")?;
            Ok(Value::Bytes(bytes.into()))
        }
        _ => Err(SHAPE),
    }
}
