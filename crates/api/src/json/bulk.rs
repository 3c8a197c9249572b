//! The parts of an answer that may be large. Each is serialized in place, with no copy.

use base64::display::Base64Display;
use base64::engine::general_purpose::STANDARD;
use meridian_model::api::WriteResult;
use meridian_model::query::{Cell, Change, ChangeEvent, EntityState};
use meridian_model::{Changes, Cluster, Date, Key, Mark, Position, RequestId, ValueRef, Write};
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};

/// An array of the items of the function's iterator.
struct LazyArray<F>(F);

/// An object of the pairs of the function's iterator.
struct LazyObject<F>(F);

impl<F: Fn() -> I, I: Iterator<Item: Serialize>> Serialize for LazyArray<F> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0())
    }
}

impl<F: Fn() -> I, I: Iterator<Item = (K, V)>, K: Serialize, V: Serialize> Serialize
    for LazyObject<F>
{
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0())
    }
}

pub(super) struct ValueJson<'a>(ValueRef<'a>);

impl Serialize for ValueJson<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            ValueRef::String(text) => serializer.serialize_str(text),
            ValueRef::Integer(number) => serializer.serialize_i64(number),
            ValueRef::Float(number) => serializer.serialize_f64(number),
            ValueRef::Boolean(flag) => serializer.serialize_bool(flag),
            ValueRef::Bytes(bytes) => {
                let encoded = Base64Display::new(bytes, &STANDARD);
                serializer.collect_map([("base64", format_args!("{encoded}"))])
            }
        }
    }
}

pub(super) fn value(value: Option<ValueRef<'_>>) -> Option<ValueJson<'_>> {
    value.map(ValueJson)
}

pub(super) fn changes(changes: &Changes) -> impl Serialize {
    LazyObject(|| changes.iter().map(|(name, new)| (name, value(new))))
}

pub(super) fn results(results: &[WriteResult]) -> impl Serialize {
    #[derive(Serialize)]
    #[serde(untagged)]
    enum ResultJson {
        Acked { position: Option<Position> },
        Failed(serde_json::Value),
    }

    LazyArray(|| {
        results.iter().map(|result| match result {
            Ok(position) => ResultJson::Acked { position: *position },
            Err(error) => ResultJson::Failed(super::error(error)),
        })
    })
}

/// With `lists_marks`, a removed attribute that has a mark is listed too, with a null value.
pub(super) fn entities(entities: &[(Key, EntityState)], lists_marks: bool) -> impl Serialize {
    LazyObject(move || entities.iter().map(move |(key, state)| (key, cells(state, lists_marks))))
}

fn cells(state: &EntityState, lists_marks: bool) -> impl Serialize {
    #[derive(Serialize)]
    struct CellJson<'a> {
        value: Option<ValueJson<'a>>,
        version: Position,
        #[serde(skip_serializing_if = "Option::is_none")]
        as_of: Option<Mark>,
    }

    LazyObject(move || {
        state.shown_cells().map(Cell::as_ref).filter_map(move |(name, version, found, as_of)| {
            let is_listed = found.is_some() || (lists_marks && as_of.is_some());
            is_listed.then(|| (name, CellJson { value: value(found), version, as_of }))
        })
    })
}

struct TimeJson(Date);

impl Serialize for TimeJson {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

fn write(write: &Write) -> impl Serialize {
    #[derive(Serialize)]
    struct WriteJson<T> {
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        remove: bool,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        erased: bool,
        set: T,
        #[serde(skip_serializing_if = "Option::is_none")]
        as_of: Option<Mark>,
        #[serde(skip_serializing_if = "Option::is_none")]
        set_as_of: Option<Mark>,
    }

    let (as_of, set_as_of) = write.changes.precedence().fields();
    let set = LazyObject(|| write.shown_changes().map(|(name, new)| (name, value(new))));
    WriteJson { remove: write.removed, erased: write.is_erasure(), set, as_of, set_as_of }
}

#[derive(Serialize)]
struct EventWriteJson<'a, T, V> {
    entity: &'a Key,
    #[serde(flatten)]
    write: T,
    #[serde(skip_serializing_if = "Option::is_none")]
    values: Option<V>,
}

pub(super) fn history<'a>(changes: &'a [Change], cluster: &'a Cluster) -> impl Serialize {
    #[derive(Serialize)]
    struct ChangeJson<'a, T> {
        position: Position,
        time: Option<TimeJson>,
        origin: Option<&'a str>,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        forgotten: bool,
        #[serde(flatten)]
        write: T,
    }

    LazyArray(move || {
        changes.iter().map(move |it| ChangeJson {
            position: it.position,
            time: it.time.map(TimeJson),
            origin: it
                .origin
                .map(|region| cluster.region_name(region))
                .or(it.former_origin.as_deref()),
            forgotten: it.forgotten,
            write: write(&it.write),
        })
    })
}

pub(super) fn entries<'a>(entries: &'a [ChangeEvent], cluster: &'a Cluster) -> impl Serialize {
    LazyArray(move || entries.iter().map(move |entry| EntryJson { entry, cluster, bookmark: None }))
}

pub struct EntryJson<'a> {
    pub(super) entry: &'a ChangeEvent,
    pub(super) cluster: &'a Cluster,
    pub(super) bookmark: Option<String>,
}

impl Serialize for EntryJson<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let ChangeEvent { position, time, origin, id, writes, values } = self.entry;
        let writes = LazyArray(|| {
            writes.iter().enumerate().map(|(nth, it)| {
                let values = values.get(nth).map(|state| cells(state, false));
                EventWriteJson { entity: &it.entity, write: write(it), values }
            })
        });
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("position", position)?;
        map.serialize_entry("time", &time.map(TimeJson))?;
        map.serialize_entry("origin", self.cluster.region_name(*origin))?;
        map.serialize_entry("id", &id.as_ref().and_then(RequestId::public))?;
        map.serialize_entry("writes", &writes)?;
        self.bookmark.iter().try_for_each(|bookmark| map.serialize_entry("bookmark", bookmark))?;
        map.end()
    }
}
