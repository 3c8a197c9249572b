//! Reads frames back, without copying them.

use meridian_model::api::Call;
use meridian_model::codec::{decode_prefix, encode_into};
use meridian_model::query::{KeyFilter, Search};
use meridian_model::{Outcome, Position, Selection, Transaction, Write};
use serde::Deserialize;

use super::{
    EntryHead, FrameHeader, FrameKind, RecordedHistory, RecordedPage, RequestIdRef, WriteRef,
    open_block,
};

/// Where a frame, or something inside one, begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FrameOffset {
    block: u32,
    offset: u32,
}

#[derive(Clone, Copy)]
pub(crate) struct FrameCursor<'r> {
    offset: FrameOffset,
    rest: &'r [u8],
}

impl<'r> FrameCursor<'r> {
    pub(crate) fn offset(&self) -> FrameOffset {
        self.offset
    }

    /// From here to the end of the frame.
    pub(crate) fn bytes(&self) -> &'r [u8] {
        self.rest
    }

    pub(crate) fn take<T: Deserialize<'r>>(&mut self) -> T {
        let (value, rest) = postcard::take_from_bytes(self.rest).expect("frames are well formed");
        self.offset.offset += (self.rest.len() - rest.len()) as u32;
        self.rest = rest;
        value
    }

    /// The next value, with its encoding.
    pub(crate) fn span<T: Deserialize<'r>>(&mut self) -> (T, &'r [u8]) {
        let (before, value) = (self.rest, self.take());
        (value, &before[..before.len() - self.rest.len()])
    }

    pub(crate) fn spans<T: Deserialize<'r>>(mut self) -> impl Iterator<Item = (T, &'r [u8])> {
        std::iter::from_fn(move || (!self.rest.is_empty()).then(|| self.span()))
    }

    /// The values from here to the end of the frame.
    pub(crate) fn items<T: Deserialize<'r>>(mut self) -> impl Iterator<Item = (FrameOffset, T)> {
        std::iter::from_fn(move || (!self.rest.is_empty()).then(|| (self.offset, self.take())))
    }

    /// The entries from here to the end of the frame, each with its writes.
    pub(crate) fn entries(
        mut self,
    ) -> impl Iterator<Item = (FrameOffset, EntryHead<'r>, Vec<(FrameOffset, WriteRef<'r>)>)> {
        std::iter::from_fn(move || {
            let offset = (!self.rest.is_empty()).then_some(self.offset)?;
            let head: EntryHead<'r> = self.take();
            Some((offset, head, (0..head.writes).map(|_| (self.offset, self.take())).collect()))
        })
    }
}

pub(crate) struct Frame<'r> {
    pub offset: FrameOffset,
    pub head: FrameHeader,
    pub body: FrameCursor<'r>,
}

impl Frame<'_> {
    /// The position that the reply names, if there was a reply and it names one.
    pub(crate) fn position(&self) -> Option<Position> {
        self.head.answer.ok().flatten()
    }

    fn end(&self) -> FrameOffset {
        FrameOffset { offset: self.body.offset.offset + self.body.rest.len() as u32, ..self.offset }
    }
}

impl RecordedHistory {
    pub(crate) fn frames(&self) -> impl Iterator<Item = Frame<'_>> {
        (0..self.blocks.len()).flat_map(|block| self.frames_in(block))
    }

    fn frames_in(&self, block: usize) -> impl Iterator<Item = Frame<'_>> {
        let mut next = FrameOffset { block: block as u32, offset: 0 };
        std::iter::from_fn(move || {
            let more = (next.offset as usize) < self.blocks[block].len();
            more.then(|| self.frame(next)).inspect(|frame| next = frame.end())
        })
    }

    pub(crate) fn frame(&self, offset: FrameOffset) -> Frame<'_> {
        let (length, rest) = self.bytes_from(offset).split_first_chunk().expect("a frame's length");
        let rest = &rest[..u32::from_le_bytes(*length) as usize];
        let mut body =
            FrameCursor { offset: FrameOffset { offset: offset.offset + 4, ..offset }, rest };
        Frame { offset, head: body.take(), body }
    }

    /// The frame that holds `offset`.
    pub(crate) fn frame_around(&self, offset: FrameOffset) -> Frame<'_> {
        let mut start = FrameOffset { offset: 0, ..offset };
        loop {
            let length = self.bytes_from(start).first_chunk().expect("an offset lies in a frame");
            let end = start.offset + 4 + u32::from_le_bytes(*length);
            if offset.offset < end {
                return self.frame(start);
            }
            start.offset = end;
        }
    }

    pub(crate) fn read<'r, T: Deserialize<'r>>(&'r self, offset: FrameOffset) -> T {
        FrameCursor { offset, rest: self.bytes_from(offset) }.take()
    }

    fn bytes_from(&self, offset: FrameOffset) -> &[u8] {
        let block = match (offset.block as usize).checked_sub(self.blocks.len()) {
            Some(kept) => &self.kept[kept],
            None => &self.blocks[offset.block as usize],
        };
        &block[offset.offset as usize..]
    }

    /// Stores a write that the checker worked out, where it can be [read](Self::read) like any
    /// that was recorded.
    pub(crate) fn keep(&mut self, write: &Write) -> FrameOffset {
        let block = open_block(&mut self.kept);
        let offset = block.len() as u32;
        encode_into(write, block);
        FrameOffset { block: (self.blocks.len() + self.kept.len() - 1) as u32, offset }
    }

    /// Describes the exchange that holds `offset`, for a person. A frame that has yet to be routed
    /// must be told its `clock`.
    pub(crate) fn describe(&self, offset: FrameOffset, clock: Option<u16>) -> String {
        let Frame { head, body, .. } = self.frame_around(offset);
        let clock = clock.unwrap_or(head.clock);
        let FrameHeader { kind, client, region, snapshot, .. } = head;
        let (sent, answered) = (head.sent.as_micros(), head.answered.as_micros());
        let answer = match head.answer {
            Ok(Some(position)) => format!("position {position}"),
            Ok(None) => "no position".to_owned(),
            Err(failure) => failure.code.name().to_owned(),
        };
        let bookmark = head.carried.map_or(String::new(), |mark| format!(" with {mark:?}"));
        let call = match kind {
            FrameKind::GlobalWrite | FrameKind::RegionalWrite | FrameKind::Transact => {
                request(kind, body)
            }
            FrameKind::Invalid => format!("{:?}", decode_prefix::<Call>(body.bytes())),
            _ if body.bytes().is_empty() => format!("{snapshot:?}"),
            _ => format!("{snapshot:?} {}", query(kind, body)),
        };
        format!(
            "client {client} of machine {clock}, region {region}, {sent} to {answered} µs\
             {bookmark} -> {answer}: {kind:?} {call}"
        )
    }
}

fn request(kind: FrameKind, mut body: FrameCursor<'_>) -> String {
    let id = body.take::<Option<RequestIdRef<'_>>>();
    let id = id.map_or(String::new(), |id| format!("{}#{} ", id.client, id.sequence));
    if kind == FrameKind::Transact {
        let (outcome, transaction): (Option<Outcome>, Transaction) = body.take();
        format!("{id}{transaction:?} {outcome:?}")
    } else {
        format!("{id}{:?}", body.take::<WriteRef<'_>>())
    }
}

fn query(kind: FrameKind, mut body: FrameCursor<'_>) -> String {
    match kind {
        FrameKind::Read => format!("{:?}", body.take::<Vec<(&str, Selection)>>()),
        FrameKind::Scan => format!("{:?}", body.take::<(KeyFilter, Option<&str>)>()),
        FrameKind::Search => format!("{:?}", body.take::<(RecordedPage<'_>, Search)>().1),
        FrameKind::History => body.take::<(RecordedPage<'_>, &str)>().1.to_owned(),
        FrameKind::Events => format!("{:?}", body.take::<(KeyFilter, Option<Position>)>()),
        _ => String::new(),
    }
}
