//! Conversions for `data.proto`.

use bytes::Bytes;
use meridian_model::api::{At, Error};
use meridian_model::query::{Cell, EntityState, KeyFilter};
use meridian_model::{
    Buckets, Changes, Cluster, Entry, Field, Key, Position, Region, RequestId, Selection, Value,
    ValueRef, Write,
};

use super::v1::value::Kind;
use super::{each, narrow, required, v1};

impl From<ValueRef<'_>> for v1::Value {
    fn from(value: ValueRef<'_>) -> Self {
        let kind = match value {
            ValueRef::String(text) => Kind::String(text.into()),
            ValueRef::Integer(number) => Kind::Integer(number),
            ValueRef::Float(number) => Kind::Float(number),
            ValueRef::Boolean(flag) => Kind::Boolean(flag),
            ValueRef::Bytes(bytes) => Kind::Bytes(Bytes::copy_from_slice(bytes)),
        };
        Self { kind: Some(kind) }
    }
}

impl From<&Value> for v1::Value {
    fn from(value: &Value) -> Self {
        value.as_ref().into()
    }
}

impl TryFrom<v1::Value> for Value {
    type Error = Error;

    /// Copies, so that a value that is kept does not pin a connection's buffer.
    fn try_from(value: v1::Value) -> Result<Self, Error> {
        borrow(&value).map(ValueRef::to_owned)
    }
}

fn borrow(value: &v1::Value) -> Result<ValueRef<'_>, Error> {
    Ok(match required(value.kind.as_ref(), "a value's kind")? {
        Kind::String(text) => ValueRef::String(text),
        Kind::Integer(number) => ValueRef::Integer(*number),
        Kind::Float(number) => ValueRef::Float(*number),
        Kind::Boolean(flag) => ValueRef::Boolean(*flag),
        Kind::Bytes(bytes) => ValueRef::Bytes(bytes),
    })
}

pub(super) fn decode_optional(value: Option<v1::Value>) -> Result<Option<Value>, Error> {
    value.map(Value::try_from).transpose()
}

pub(super) fn encode_changes(changes: &Changes) -> Vec<v1::Attribute> {
    (changes.iter())
        .map(|(name, value)| v1::Attribute { name: name.into(), value: value.map(Into::into) })
        .collect()
}

pub(super) fn decode_changes(set: &[v1::Attribute]) -> Result<Changes, Error> {
    set.iter()
        .map(|change| Ok((&change.name, change.value.as_ref().map(borrow).transpose()?)))
        .collect()
}

impl From<&Field> for v1::Field {
    fn from(field: &Field) -> Self {
        Self { entity: field.entity.as_str().into(), attribute: field.attribute.as_str().into() }
    }
}

impl From<v1::Field> for Field {
    fn from(field: v1::Field) -> Self {
        Self::new(field.entity, field.attribute)
    }
}

pub(super) fn encode_selection(selection: &Selection) -> Vec<String> {
    match selection {
        Selection::All => Vec::new(),
        Selection::Only(names) => names.iter().map(|name| name.as_str().into()).collect(),
    }
}

pub(super) fn decode_selection(names: Vec<String>) -> Selection {
    if names.is_empty() { Selection::All } else { Selection::only(names) }
}

impl From<(Key, EntityState)> for v1::Entity {
    fn from((key, state): (Key, EntityState)) -> Self {
        let cells = state.cells.into_iter().map(|cell| v1::Cell {
            attribute: cell.attribute.into(),
            version: cell.version.0,
            value: cell.value.as_ref().map(Into::into),
        });
        let removed_at = state.removed_at.map(|position| position.0);
        Self { key: key.into(), cells: cells.collect(), removed_at }
    }
}

impl TryFrom<v1::Entity> for (Key, EntityState) {
    type Error = Error;

    fn try_from(entity: v1::Entity) -> Result<Self, Error> {
        let removed_at = entity.removed_at.map(Position);
        Ok((entity.key.into(), EntityState { cells: each(entity.cells)?.into(), removed_at }))
    }
}

impl TryFrom<v1::Cell> for Cell {
    type Error = Error;

    fn try_from(cell: v1::Cell) -> Result<Self, Error> {
        let value = decode_optional(cell.value)?;
        Ok(Self { attribute: cell.attribute.into(), version: Position(cell.version), value })
    }
}

impl From<Write> for v1::Write {
    fn from(Write { entity, removed, changes }: Write) -> Self {
        Self { entity: entity.into(), removed, set: encode_changes(&changes) }
    }
}

impl TryFrom<v1::Write> for Write {
    type Error = Error;

    fn try_from(v1::Write { entity, removed, set }: v1::Write) -> Result<Self, Error> {
        Ok(Self { entity: entity.into(), removed, changes: decode_changes(&set)? })
    }
}

impl TryFrom<v1::Entry> for Entry {
    type Error = Error;

    fn try_from(entry: v1::Entry) -> Result<Self, Error> {
        Ok(Self {
            position: Position(entry.position),
            origin: decode_region(entry.origin)?,
            id: entry.id.map(Into::into),
            writes: each(entry.writes)?,
        })
    }
}

pub(super) fn encode_region(region: Region, cluster: &Cluster) -> v1::Region {
    v1::Region { index: region.0.into(), name: cluster.region_name(region).into() }
}

pub(super) fn decode_region(region: Option<v1::Region>) -> Result<Region, Error> {
    narrow(required(region, "a region")?.index, "a region").map(Region)
}

impl From<&RequestId> for v1::RequestId {
    fn from(id: &RequestId) -> Self {
        Self { client: id.client.as_str().into(), sequence: id.sequence }
    }
}

impl From<v1::RequestId> for RequestId {
    fn from(id: v1::RequestId) -> Self {
        Self { client: id.client.into(), sequence: id.sequence }
    }
}

impl From<&KeyFilter> for v1::Filter {
    fn from(KeyFilter { entity, prefix, buckets }: &KeyFilter) -> Self {
        Self {
            entity: entity.as_deref().map(Into::into),
            prefix: prefix.as_str().into(),
            buckets: Some(v1::Buckets { start: buckets.start.into(), end: buckets.end.into() }),
        }
    }
}

pub(super) fn decode_filter(filter: Option<v1::Filter>) -> Result<KeyFilter, Error> {
    let v1::Filter { entity, prefix, buckets } = filter.unwrap_or_default();
    let buckets = match buckets {
        None => Buckets::ALL,
        Some(v1::Buckets { start, end }) => {
            Buckets { start: narrow(start, "a bucket")?, end: narrow(end, "a bucket")? }
        }
    };
    Ok(KeyFilter { entity: entity.map(Into::into), prefix: prefix.into(), buckets })
}

pub(super) fn encode_at(at: At) -> Option<v1::At> {
    let snapshot = match at {
        At::Recent => return None,
        At::Exactly(position) => v1::at::Snapshot::Exactly(position.0),
        At::AtLeast(position) => v1::at::Snapshot::AtLeast(position.0),
        At::Latest => v1::at::Snapshot::Latest(true),
    };
    Some(v1::At { snapshot: Some(snapshot) })
}

pub(super) fn decode_at(at: Option<v1::At>) -> At {
    match at.and_then(|at| at.snapshot) {
        None | Some(v1::at::Snapshot::Latest(false)) => At::Recent,
        Some(v1::at::Snapshot::Exactly(position)) => At::Exactly(Position(position)),
        Some(v1::at::Snapshot::AtLeast(position)) => At::AtLeast(Position(position)),
        Some(v1::at::Snapshot::Latest(true)) => At::Latest,
    }
}
