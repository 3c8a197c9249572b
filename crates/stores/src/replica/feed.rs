//! Decodes a record of the feed, as the codec would, but leaves each write's changes where they lie.
//!
//! Four stores decode every write, and a copy for each was a large part of their allocations.

use bytes::Bytes;
use meridian_model::{Changes, Entry, Write};
use meridian_protocol::records::FeedBatch;
use serde::Deserialize;

/// `None` if it is malformed.
pub fn decode(record: &Bytes) -> Option<FeedBatch> {
    let rest = &mut &record[..];
    let write = |rest: &mut &[u8]| {
        let (entity, removed, changes): (_, _, &[u8]) = take(rest)?;
        let changes = Changes::from_bytes(record.slice_ref(changes)).ok()?;
        Some(Write { entity, removed, changes })
    };
    let entry = |rest: &mut &[u8]| {
        let (position, origin, id) = take(rest)?;
        Some(Entry { position, origin, id, writes: list(rest, write)? })
    };
    let (after, through, time, import) = take(rest)?;
    let entries = list(rest, entry)?;
    rest.is_empty().then_some(FeedBatch { after, through, time, import, entries })
}

fn take<'a, T: Deserialize<'a>>(rest: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *rest) = postcard::take_from_bytes(rest).ok()?;
    Some(value)
}

fn list<T>(rest: &mut &[u8], item: impl Fn(&mut &[u8]) -> Option<T>) -> Option<Vec<T>> {
    /// A count is not trusted with more room than this until its items have come.
    const MOST_RESERVED: usize = 1 << 10;
    let count: usize = take(rest)?;
    let mut items = Vec::with_capacity(count.min(MOST_RESERVED));
    for _ in 0..count {
        items.push(item(rest)?);
    }
    Some(items)
}

#[cfg(test)]
mod tests {
    use meridian_model::{Position, Region, RequestId, ValueRef, codec};

    use super::*;

    #[test]
    fn it_agrees_with_the_codec_whatever_byte_is_changed() {
        let changes = [("a", Some(ValueRef::String("b"))), ("c", None)].into_iter().collect();
        let set = Write { entity: "e".into(), removed: false, changes };
        let removal = Write { entity: "f".into(), removed: true, changes: Changes::default() };
        let id = Some(RequestId { client: "me".into(), sequence: 9 });
        let entry =
            Entry { position: Position(2), origin: Region(1), id, writes: vec![set, removal] };
        let (through, import) = (Position(3), Some("recipe".into()));
        let batch = FeedBatch { through, import, entries: vec![entry; 2], ..FeedBatch::default() };
        let record = codec::encode(&batch);
        assert_eq!(decode(&record), Some(batch));
        for (at, byte) in (0..record.len()).flat_map(|at| [0, 1, 2, 0xff].map(|byte| (at, byte))) {
            let changed = Bytes::from([&record[..at], &[byte], &record[at + 1..]].concat());
            assert_eq!(decode(&changed), codec::decode(&changed).ok());
        }
    }
}
