//! The record: what clients sent and got, as compact frames in append-only blocks.
//!
//! The frames of a partition are never decoded as a whole. The checker keeps their blocks, and its
//! tables point into them with eight-byte `FrameOffset`s: a few words for each write.

mod compressed;
mod frame;
mod reader;
mod spool;

use std::io;

use meridian_model::api::{Call, CallResponse, Error};
use meridian_model::{Bookmark, Instant, Region};

pub(crate) use compressed::CompressedBlock;
pub(crate) use frame::{
    EntryHead, FrameHeader, FrameKind, RecordedBookmark, RecordedError, RecordedPage, RequestIdRef,
    SnapshotChoice, StateRef, WriteRef, decode_each, put_frame,
};
pub(crate) use reader::{Frame, FrameCursor, FrameOffset};
pub(crate) use spool::SpoolReader;
pub use spool::{Recorder, Spool};

/// A block is closed by the first frame that takes it past this size.
const BLOCK_BYTES: usize = 256 << 10;

/// One send of one request, and its answer.
///
/// Record every send that may have had an effect, resends included. One that was never answered
/// is an error with [`Code::Unknown`](meridian_model::api::Code::Unknown). An id must name one
/// request, and every send of it must be in the same [`Spool`].
#[derive(Clone, Copy, Debug)]
pub struct Exchange<'a> {
    /// Only for naming the exchange in a breach.
    pub client: u32,
    /// The region of the gateway that it was sent to.
    pub region: Region,
    /// No later than when it was sent.
    pub sent: Instant,
    /// No earlier than when the answer came.
    pub answered: Instant,
    pub call: &'a Call,
    pub bookmark: Option<&'a Bookmark>,
    pub result: Result<&'a CallResponse, &'a Error>,
    /// Marks a read or scan of the final state. All of these must be at one position, taken after
    /// the last write was answered and every backlog was merged.
    pub closing: bool,
}

/// Some frames in memory.
#[derive(Default)]
pub(crate) struct RecordedHistory {
    blocks: Vec<Vec<u8>>,
    /// More blocks, of writes without frames, that checking adds.
    kept: Vec<Vec<u8>>,
}

impl RecordedHistory {
    pub(crate) fn unpack(
        blocks: impl IntoIterator<Item = io::Result<CompressedBlock>>,
    ) -> io::Result<Self> {
        let blocks = blocks.into_iter().map(|block| block?.unpack());
        Ok(Self { blocks: blocks.collect::<io::Result<_>>()?, kept: Vec::new() })
    }

    pub(crate) fn bytes(&self) -> usize {
        self.blocks.iter().map(Vec::len).sum()
    }

    pub(crate) fn copy(&mut self, frame: &Frame<'_>) {
        let body = |block: &mut Vec<u8>| block.extend_from_slice(frame.body.bytes());
        put_frame(&frame.head, open_block(&mut self.blocks), body);
    }
}

fn open_block(blocks: &mut Vec<Vec<u8>>) -> &mut Vec<u8> {
    if blocks.last().is_none_or(|block| block.len() >= BLOCK_BYTES) {
        blocks.push(Vec::new());
    }
    blocks.last_mut().expect("a block was just opened")
}
