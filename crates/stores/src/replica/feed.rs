//! A zero-copy decoder for feed records, which takes half the time of the general codec.
//!
//! Four stores decode every write, so this does the least that it can. Only the stream passes
//! entries on unchanged, so only the stream needs their changes validated again, and only it and
//! the archive need request ids. The other stores iterate over the changes, which would just end early if they were
//! malformed.

use bytes::Bytes;
use meridian_model::{Changes, Entry, Key, Position, Region, RequestId, StoreKind, Write, codec};
use meridian_protocol::records::FeedBatch;
use meridian_storage::varint;

/// Decodes what a store of this `kind` needs. `None` if the record is malformed.
pub(super) fn decode(record: &Bytes, kind: StoreKind) -> Option<FeedBatch> {
    let (rest, is_stream) = (&mut &record[..], kind == StoreKind::Stream);
    let write = |rest: &mut &[u8]| {
        let (entity, removed) = (Key::from_utf8(bytes(rest)?).ok()?, flag(rest)?);
        let changes = record.slice_ref(bytes(rest)?);
        let changes = if is_stream {
            Changes::from_bytes(changes).ok()?
        } else {
            Changes::from_logged_bytes(changes)
        };
        Some(Write { entity, removed, changes })
    };
    let entry = |rest: &mut &[u8]| {
        let (position, origin) = (Position(number(rest)?), Region(*rest.split_off_first()?));
        let id = if flag(rest)? { Some((bytes(rest)?, number(rest)?)) } else { None };
        let id = match id.filter(|_| is_stream || kind == StoreKind::Archive) {
            Some((client, sequence)) => {
                Some(RequestId { client: str::from_utf8(client).ok()?.into(), sequence })
            }
            None => None,
        };
        let writes = match number(rest)? {
            1 => [write(rest)?].into(),
            count => list(count, rest, write)?.into(),
        };
        Some(Entry { position, origin, id, writes })
    };
    let (after, through, parent, hash, time, import, date) = codec::take(rest).ok()?;
    let entries = list(number(rest)?, rest, entry)?;
    rest.is_empty().then_some(FeedBatch {
        after,
        through,
        parent,
        hash,
        time,
        import,
        date,
        entries,
        floor: Position::ZERO,
    })
}

fn number(rest: &mut &[u8]) -> Option<u64> {
    varint::take(rest).ok()
}

fn bytes<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    varint::take_bytes(rest).ok()
}

fn flag(rest: &mut &[u8]) -> Option<bool> {
    rest.split_off_first().filter(|byte| **byte <= 1).map(|byte| *byte == 1)
}

fn list<T>(count: u64, rest: &mut &[u8], item: impl Fn(&mut &[u8]) -> Option<T>) -> Option<Vec<T>> {
    /// The count is untrusted, so preallocation is capped.
    const MAX_RESERVED: u64 = 1 << 10;
    let mut items = Vec::with_capacity(count.min(MAX_RESERVED) as usize);
    for _ in 0..count {
        items.push(item(rest)?);
    }
    Some(items)
}

#[cfg(test)]
mod tests {
    use meridian_model::ValueRef;

    use super::*;

    #[test]
    fn it_agrees_with_the_codec_whatever_byte_is_changed() {
        let changes = [("a", Some(ValueRef::String("b"))), ("c", None)].into_iter().collect();
        let set = Write { entity: "e".into(), removed: false, changes };
        let removal = Write { entity: "f".into(), removed: true, changes: Changes::default() };
        let id = Some(RequestId { client: "me".into(), sequence: 9 });
        let entry = Entry {
            position: Position(2),
            origin: Region(1),
            id,
            writes: vec![set, removal].into(),
        };
        let (through, import) = (Position(3), Some("recipe".into()));
        let batch = FeedBatch { through, import, entries: vec![entry; 2], ..FeedBatch::default() };
        let record = codec::encode(&batch);
        assert_eq!(decode(&record, StoreKind::Stream), Some(batch));
        assert!((0..record.len()).all(|end| decode(&record.slice(..end), StoreKind::Kv).is_none()));
        for (at, byte) in (0..record.len()).flat_map(|at| [0, 1, 2, 0xff].map(|byte| (at, byte))) {
            let changed = Bytes::from([&record[..at], &[byte], &record[at + 1..]].concat());
            let [whole, lean] = [StoreKind::Stream, StoreKind::Kv].map(|it| decode(&changed, it));
            assert_eq!(whole, codec::decode(&changed).ok());
            let Some(mut expected) = whole else { continue };
            expected.entries.iter_mut().for_each(|entry| entry.id = None);
            assert_eq!(lean, Some(expected));
        }
    }
}
