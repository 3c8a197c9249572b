//! A batch that has been decompressed and parsed once, and from then on is only sliced.
//!
//! The dedup table, the screen and every feed of a replica share one. `journal/unpack-once.md` says
//! why its table of offsets is not in the log.

use bytes::Bytes;
use meridian_model::LogTime;
use meridian_model::api::{IdempotencyKey, StoredKey};
use meridian_model::codec::{self, RawBytes};
use serde::Deserialize;

use crate::OrUnreadable;
use crate::records::Batch;

#[derive(Debug, Default)]
pub struct UnpackedBatch {
    /// See [`Batch::time`].
    pub time: LogTime,
    /// The encoding of a [`Batch`].
    bytes: Bytes,
    writes: Box<[WriteOffsets]>,
}

/// Where one write's parts are in its batch. It ends where the next begins.
#[derive(Clone, Copy, Debug)]
struct WriteOffsets {
    start: u32,
    entity: u32,
}

/// A write inside an [`UnpackedBatch`]. Its text was checked before it was logged.
#[derive(Clone, Copy, Debug)]
pub struct WriteSlice<'a> {
    key: &'a [u8],
    pub entity: &'a [u8],
    /// As [`Changes::as_bytes`](meridian_model::Changes::as_bytes) has them.
    pub changes: &'a [u8],
}

impl UnpackedBatch {
    /// A record that Raft added has no writes. Panics as [`crate::records::read`] does.
    pub fn of(record: &[u8]) -> Self {
        let bytes = Batch::unpack(record);
        if bytes.is_empty() { Self::default() } else { Self::parse(bytes) }
    }

    fn parse(bytes: Bytes) -> Self {
        assert!(u32::try_from(bytes.len()).is_ok(), "a batch has a few megabytes");
        let (rest, offset) = (&mut &bytes[..], |rest: &[u8]| (bytes.len() - rest.len()) as u32);
        let (time, count): (LogTime, usize) = take(rest);
        let locate = |_| {
            let start = offset(rest);
            take::<StoredKey<(RawBytes<'_>, u64)>>(rest);
            let entity = offset(rest);
            take_write(rest);
            WriteOffsets { start, entity }
        };
        let writes = (0..count).map(locate).collect();
        Self { time, bytes, writes }
    }

    /// The size of its encoding, before compression.
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn writes(&self) -> impl ExactSizeIterator<Item = WriteSlice<'_>> + Clone {
        (0..self.writes.len()).map(|nth| self.write(nth))
    }

    #[inline]
    pub fn write(&self, nth: usize) -> WriteSlice<'_> {
        let WriteOffsets { start, entity } = self.writes[nth];
        let (earlier, mut rest) = self.bytes.split_at(entity as usize);
        let (entity, changes) = take_write(&mut rest);
        WriteSlice { key: &earlier[start as usize..], entity, changes }
    }
}

impl From<&Batch> for UnpackedBatch {
    fn from(batch: &Batch) -> Self {
        Self::parse(codec::encode(batch))
    }
}

impl<'a> WriteSlice<'a> {
    pub fn idempotency_key(self) -> IdempotencyKey {
        take(&mut { self.key })
    }

    /// Its client and sequence.
    #[inline]
    pub fn id(self) -> (RawBytes<'a>, u64) {
        take(&mut { self.key })
    }
}

#[inline]
fn take<'a, T: Deserialize<'a>>(rest: &mut &'a [u8]) -> T {
    codec::take(rest).or_unreadable()
}

#[inline]
fn take_write<'a>(rest: &mut &'a [u8]) -> (&'a [u8], &'a [u8]) {
    codec::take_bytes(rest).zip(codec::take_bytes(rest)).or_unreadable()
}
