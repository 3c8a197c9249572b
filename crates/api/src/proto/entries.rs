//! Spells the entries of a watch straight from their packed changes.
//!
//! Every write passes through here. Building a generated message for it took two allocations for
//! each attribute, and then its sizes were added up again at each of five levels of nesting.
//! The test compares these bytes with that message's.

use bytes::Bytes;
use meridian_model::api::Error;
use meridian_model::{Cluster, Entry, ValueRef, Write};
use prost::Message;
use prost::encoding::{WireType, bool, double, encode_key, encode_varint, sint64, uint64};

use super::v1;

/// Each is a `v1::Entry`.
pub(super) fn encode(entries: &[Entry], cluster: &Cluster) -> Vec<Bytes> {
    let weight = entries.iter().flat_map(|entry| &entry.writes).map(Write::weight).sum::<usize>();
    let mut all = Vec::with_capacity(weight + weight / 4);
    let end = |entry| {
        put_entry(entry, cluster, &mut all);
        all.len()
    };
    let ends: Vec<usize> = entries.iter().map(end).collect();
    let (all, starts) = (Bytes::from(all), [0].iter().chain(&ends));
    starts.zip(&ends).map(|(start, end)| all.slice(*start..*end)).collect()
}

pub(super) fn decode(entries: Vec<Bytes>) -> Result<Vec<Entry>, Error> {
    let malformed = |error: prost::DecodeError| Error::invalid(error.to_string());
    entries.into_iter().map(|it| v1::Entry::decode(it).map_err(malformed)?.try_into()).collect()
}

fn put_entry(entry: &Entry, cluster: &Cluster, out: &mut Vec<u8>) {
    put_number(1, entry.position.0, out);
    put_message(2, out, |out| {
        put_number(1, entry.origin.0.into(), out);
        put_bytes(2, cluster.region_name(entry.origin).as_bytes(), out);
    });
    if let Some(id) = entry.id.as_ref().and_then(|id| id.public()) {
        put_message(3, out, |out| {
            put_bytes(1, id.client.as_bytes(), out);
            put_number(2, id.sequence, out);
        });
    }
    for write in &entry.writes {
        put_message(4, out, |out| put_write(write, out));
    }
}

fn put_write(write: &Write, out: &mut Vec<u8>) {
    put_bytes(1, write.entity.as_bytes(), out);
    put_number(2, write.removed.into(), out);
    for (name, value) in write.changes.iter() {
        put_message(3, out, |out| {
            put_bytes(1, name.as_bytes(), out);
            value.into_iter().for_each(|value| put_message(2, out, |out| put_value(value, out)));
        });
    }
}

fn put_value(value: ValueRef<'_>, out: &mut Vec<u8>) {
    match value {
        ValueRef::String(text) => put_bytes(1, text.as_bytes(), out),
        ValueRef::Integer(number) => sint64::encode(2, &number, out),
        ValueRef::Float(number) => double::encode(3, &number, out),
        ValueRef::Boolean(flag) => bool::encode(4, &flag, out),
        ValueRef::Bytes(bytes) => put_bytes(5, bytes, out),
    }
}

/// A zero is left out.
fn put_number(field: u32, number: u64, out: &mut Vec<u8>) {
    if number != 0 {
        uint64::encode(field, &number, out);
    }
}

fn put_bytes(field: u32, bytes: &[u8], out: &mut Vec<u8>) {
    encode_key(field, WireType::LengthDelimited, out);
    encode_varint(bytes.len() as u64, out);
    out.extend_from_slice(bytes);
}

/// Leaves one byte for the length, and makes room for more if the body turns out to need it.
fn put_message(field: u32, out: &mut Vec<u8>, body: impl FnOnce(&mut Vec<u8>)) {
    encode_key(field, WireType::LengthDelimited, out);
    let start = out.len();
    out.push(0);
    body(out);
    let length = out.len() - start - 1;
    let extra = prost::length_delimiter_len(length) - 1;
    if extra > 0 {
        out.resize(out.len() + extra, 0);
        out.copy_within(start + 1..start + 1 + length, start + 1 + extra);
    }
    encode_varint(length as u64, &mut &mut out[start..]);
}

#[cfg(test)]
mod tests {
    use meridian_model::cluster::ClusterFile;
    use meridian_model::{ClusterId, Position, Region, RequestId};

    use super::super::data::encode_region;
    use super::*;

    #[test]
    fn the_bytes_are_those_of_the_generated_message() {
        let cluster =
            Cluster::new(ClusterFile::example(ClusterId(1), &["a", "b", "c"], 1, 1)).unwrap();
        let entry = |nth: u64| {
            let text = "é".repeat([0, 1, 58, 64, 9_000][nth as usize % 5] + nth as usize / 5);
            let values = [
                Some(ValueRef::String(&text)),
                None,
                Some(ValueRef::Integer(1 - nth as i64)),
                Some(ValueRef::Float(nth as f64 / 3.0)),
                Some(ValueRef::Boolean(nth.is_multiple_of(2))),
                Some(ValueRef::Bytes(&text.as_bytes()[..text.len() / 2])),
            ];
            let write = |count: u64| {
                let changes = ["a", "b", "c", "d", "e", "f"].into_iter().zip(values);
                let changes = changes.take((nth + count) as usize % 7).collect();
                Write { entity: format!("e{count}").into(), removed: count == 1, changes }
            };
            let id = RequestId { client: "depot".into(), sequence: nth - 1 };
            Entry {
                position: Position(nth << 20),
                origin: Region((nth % 2) as u8),
                id: (!nth.is_multiple_of(4)).then_some(id),
                writes: (0..nth % 3 + 1).map(write).collect(),
            }
        };
        let generated = |entry: &Entry| v1::Entry {
            position: entry.position.0,
            origin: Some(encode_region(entry.origin, &cluster)),
            id: entry.id.as_ref().map(Into::into),
            writes: entry.writes.iter().cloned().map(Into::into).collect(),
        };
        let entries: Vec<Entry> = (1..60).map(entry).collect();
        let encoded = encode(&entries, &cluster);
        assert!(entries.iter().map(|it| generated(it).encode_to_vec()).eq(encoded.iter().cloned()));
        assert_eq!(decode(encoded).unwrap(), entries);
    }
}
