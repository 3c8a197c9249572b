//! The parts of an answer that may be large. Each is serialized in place, with no copy.

use base64::display::Base64Display;
use base64::engine::general_purpose::STANDARD;
use meridian_model::api::WriteResult;
use meridian_model::query::EntityState;
use meridian_model::{Changes, Cluster, Entry, Key, Position, RequestId, ValueRef, Write};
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

pub(super) fn entities(entities: &[(Key, EntityState)]) -> impl Serialize {
    LazyObject(|| entities.iter().map(|(key, state)| (key, present(state))))
}

fn present(state: &EntityState) -> impl Serialize {
    #[derive(Serialize)]
    struct CellJson<'a> {
        value: ValueJson<'a>,
        version: Position,
    }

    LazyObject(|| {
        let cells = state.cell_refs();
        cells
            .filter_map(|(name, version, it)| Some((name, CellJson { value: value(it)?, version })))
    })
}

/// A write, led by the name and the value of the one field that identifies it.
struct WriteJson<'a, T>(&'static str, T, &'a Write);

impl<T: Serialize> Serialize for WriteJson<'_, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (Self(name, which, write), mut map) = (self, serializer.serialize_map(None)?);
        map.serialize_entry(name, which)?;
        if write.removed {
            map.serialize_entry("remove", &true)?;
        }
        map.serialize_entry("set", &changes(&write.changes))?;
        map.end()
    }
}

pub(super) fn history(changes: &[(Position, Write)]) -> impl Serialize {
    LazyArray(|| changes.iter().map(|(at, write)| WriteJson("position", at, write)))
}

pub(super) fn entries<'a>(entries: &'a [Entry], cluster: &'a Cluster) -> impl Serialize {
    LazyArray(move || entries.iter().map(move |entry| EntryJson { entry, cluster, bookmark: None }))
}

pub struct EntryJson<'a> {
    pub(super) entry: &'a Entry,
    pub(super) cluster: &'a Cluster,
    pub(super) bookmark: Option<String>,
}

impl Serialize for EntryJson<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Entry { position, origin, id, writes } = self.entry;
        let writes = LazyArray(|| writes.iter().map(|it| WriteJson("entity", &it.entity, it)));
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("position", position)?;
        map.serialize_entry("origin", self.cluster.region_name(*origin))?;
        map.serialize_entry("id", &id.as_ref().and_then(RequestId::public))?;
        map.serialize_entry("writes", &writes)?;
        self.bookmark.iter().try_for_each(|bookmark| map.serialize_entry("bookmark", bookmark))?;
        map.end()
    }
}
