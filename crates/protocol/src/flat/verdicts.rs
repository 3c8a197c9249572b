//! A [`VerdictBatch`](crate::records::VerdictBatch) whose ids and writes stay in its record.

use std::ops::Range;

use bytes::Bytes;
use meridian_model::codec::{self, Trailing};
use meridian_model::{Date, Outcome, Position, Region};

use super::cursor::Cursor;
use super::{FlatKey, FlatProposal};
use crate::DenialReason;
use crate::OrUnreadable;
use crate::records::{FoldLayout, ReplyTo, StatedRules, Watermark};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct FlatVerdictBatch {
    pub layout: FoldLayout,
    pub horizon: Watermark,
    pub verdicts: Vec<FlatVerdict>,
    pub import: Option<String>,
    pub date: Trailing<Date>,
    pub stated: Trailing<StatedRules>,
    /// The whole batch, as its tape holds it.
    pub record: Bytes,
}

#[derive(Clone, Debug, PartialEq)]
pub struct FlatVerdict {
    pub position: Position,
    pub origin: Region,
    pub caller: ReplyTo,
    pub result: Result<Outcome, DenialReason>,
    /// In the record.
    key: Range<usize>,
    writes: Range<usize>,
}

impl FlatVerdictBatch {
    /// Panics as [`records::read`](crate::records::read) does.
    pub fn read(record: Bytes) -> Self {
        let mut bytes = Cursor(&record);
        let (layout, horizon, count): (_, _, usize) = bytes.decode().or_unreadable();
        let offset = |bytes: Cursor<'_>| record.len() - bytes.0.len();
        let mut verdict = || {
            let (position, origin, caller) = bytes.decode()?;
            let key = offset(bytes)..bytes.decode::<FlatKey<'_>>().map(|_| offset(bytes))?;
            let (result, first) = (bytes.decode()?, offset(bytes));
            (0..bytes.length()?).try_for_each(|_| FlatWrite::parse(&mut bytes).map(drop))?;
            Some(FlatVerdict {
                position,
                origin,
                caller,
                result,
                key,
                writes: first..offset(bytes),
            })
        };
        let mut verdicts = Vec::new();
        (0..count).for_each(|_| verdicts.push(verdict().or_unreadable()));
        let (import, date, stated) = codec::decode(bytes.0).or_unreadable();
        Self { layout, horizon, verdicts, import, date, stated, record }
    }

    /// `verdict` must be one of this batch's, here and below.
    pub fn key(&self, verdict: &FlatVerdict) -> FlatKey<'_> {
        codec::decode(self.encoded_key(verdict)).or_unreadable()
    }

    pub(super) fn encoded_key(&self, verdict: &FlatVerdict) -> &[u8] {
        &self.record[verdict.key.clone()]
    }

    #[inline]
    pub fn writes(&self, verdict: &FlatVerdict) -> impl Iterator<Item = FlatWrite<'_>> {
        FlatWrite::list(&self.record[verdict.writes.clone()])
    }
}

/// A [`Write`](meridian_model::Write) in its encoding. Its text is not checked.
#[derive(Clone, Copy, Debug)]
pub struct FlatWrite<'a> {
    pub entity: &'a [u8],
    pub removed: bool,
    /// See [`Changes::as_bytes`](meridian_model::Changes::as_bytes).
    pub changes: &'a [u8],
    /// Of all three.
    pub encoding: &'a [u8],
}

impl<'a> FlatWrite<'a> {
    /// The encoding of a list that has none.
    pub const NONE: &'static [u8] = &[0];

    /// The write that `bytes` start with.
    #[inline]
    pub fn first(bytes: &'a [u8]) -> Self {
        Self::parse(&mut Cursor(bytes)).or_unreadable()
    }

    /// The writes in the encoding of a list.
    #[inline]
    pub fn list(encoding: &'a [u8]) -> impl Iterator<Item = Self> {
        let mut bytes = Cursor(encoding);
        let count = bytes.length().or_unreadable();
        (0..count).map(move |_| Self::parse(&mut bytes).or_unreadable())
    }

    /// See [`Write::is_erasure`](meridian_model::Write::is_erasure).
    #[inline]
    pub fn is_erasure(&self) -> bool {
        self.removed
            && meridian_model::Changes::unpack(self.changes)
                .any(|it| it.0 == meridian_model::erasure::MARKER)
    }

    #[inline(always)]
    fn parse(bytes: &mut Cursor<'a>) -> Option<Self> {
        let start = *bytes;
        let (entity, removed, changes) = (bytes.bytes()?, bytes.flag()?, bytes.bytes()?);
        Some(Self { entity, removed, changes, encoding: bytes.since(start) })
    }
}

/// Encodes a verdict batch as its verdicts are made.
pub struct VerdictWriter {
    /// Its `import`, `date` and `stated` may be set until it is finished.
    pub batch: FlatVerdictBatch,
    record: Vec<u8>,
    count: usize,
}

impl VerdictWriter {
    /// For a batch of `count` verdicts.
    pub fn new(layout: FoldLayout, horizon: Watermark, count: usize) -> Self {
        const TYPICAL_BYTES: usize = 320;
        let mut record = Vec::with_capacity((count + layout.runs.len() + 1) * TYPICAL_BYTES);
        codec::encode_into(&(&layout, horizon, count), &mut record);
        let verdicts = Vec::with_capacity(count);
        let batch = FlatVerdictBatch { layout, horizon, verdicts, ..FlatVerdictBatch::default() };
        Self { batch, record, count }
    }

    /// `writes` is the encoding of a list.
    pub fn push(
        &mut self,
        (position, origin): (Position, Region),
        proposal: &FlatProposal<'_>,
        result: Result<Outcome, DenialReason>,
        writes: &[u8],
    ) -> &FlatVerdict {
        codec::encode_into(&(position, origin), &mut self.record);
        self.append(proposal.encoded_caller);
        let key = self.append(proposal.encoded_key);
        codec::encode_into(&result, &mut self.record);
        let (caller, writes) = (proposal.caller, self.append(writes));
        self.batch.verdicts.push_mut(FlatVerdict { position, origin, caller, result, key, writes })
    }

    #[inline]
    fn append(&mut self, bytes: &[u8]) -> Range<usize> {
        self.record.extend_from_slice(bytes);
        self.record.len() - bytes.len()..self.record.len()
    }

    /// If the fold states its rules, this extends the log's hash by the whole batch.
    pub fn finish(self) -> FlatVerdictBatch {
        let Self { mut batch, mut record, count } = self;
        assert_eq!(batch.verdicts.len(), count, "every proposal has one verdict");
        assert!(batch.stated.is_absent() || !batch.date.is_absent(), "rules follow a date");
        codec::encode_into(&(&batch.import, batch.date, &batch.stated), &mut record);
        let before = codec::encoded_len(&batch.layout);
        if !batch.stated.is_absent() {
            batch.layout.hash.value = codec::hash(&record);
        }
        // A hash's encoding has no fixed length.
        let after = codec::encoded_len(&batch.layout);
        for range in batch.verdicts.iter_mut().flat_map(|it| [&mut it.key, &mut it.writes]) {
            *range = range.start - before + after..range.end - before + after;
        }
        // A tape counts only a record's length, so it must have no spare room.
        let mut exact = Vec::with_capacity(record.len() - before + after);
        codec::encode_into(&batch.layout, &mut exact);
        exact.extend_from_slice(&record[before..]);
        FlatVerdictBatch { record: exact.into(), ..batch }
    }
}
