//! The format of a log file.
//!
//! ```text
//! file  = start start write*                           each start has a slot of two blocks
//! write = (record | moved | trim | metadata)* commit
//! item  = checksum:u32 length:u32 header payload       the checksum covers the rest
//! ```
//!
//! Files are recycled without being erased. So a checksum also covers its item's offset, and a salt
//! that is drawn for each use of the file, and stale items cannot pass for new ones.
//!
//! Writes are packed, so each rewrites a block that holds synced ones, and a power cut may ruin that
//! block. So each write also saves its partial last block in a start item, using the two slots in
//! turn, like a doublewrite buffer. The slot that is not being written protects the block that is.

use bytes::Bytes;
use meridian_model::{Format, FormatRegistry, Index, UnknownVersion, codec};
use meridian_protocol::disk::{MetadataKey, TapeId};
use serde::{Deserialize, Serialize};

use crate::volume::BLOCK_BYTES;

const SLOT_BYTES: u32 = 2 * BLOCK_BYTES as u32;
/// The offsets of a file's start items, and of its first write.
pub(super) const SLOTS: [u32; 2] = [0, SLOT_BYTES];
pub(super) const WRITES_AT: u32 = 2 * SLOT_BYTES;

const HEADER_BYTES: usize = 8;
/// An upper bound on the length of a commit item.
const COMMIT_BYTES: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ItemHeader {
    /// Salted with the file's number. The previous file ends at `previous_end`. It goes with the
    /// write from `began` to `end`, and its payload is the partial block before `end`. No format
    /// version may change the bytes through `versions`, or other releases would see a torn write.
    Start {
        versions: [u8; 3],
        salt: u32,
        previous_end: u32,
        began: u32,
        end: u32,
    },
    /// Replaces the tape's records from `index` on.
    Record {
        tape: TapeId,
        index: Index,
        term: u64,
        context: Bytes,
    },
    Trim {
        tape: TapeId,
        through: Index,
    },
    Metadata {
        tape: TapeId,
        key: MetadataKey,
    },
    /// Ends the write that began at `began`. No file before `oldest` is needed any more.
    Commit {
        began: u32,
        oldest: u64,
    },
    /// A [copy](super::compaction) of a live record, which leaves the tape's others as they are.
    Moved {
        tape: TapeId,
        index: Index,
        term: u64,
        context: Bytes,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ItemLocation {
    pub(super) file: u64,
    pub(super) offset: u32,
    pub(super) length: u32,
}

impl ItemLocation {
    pub(super) fn end(self) -> u32 {
        self.offset + self.length
    }

    pub(super) fn contains(self, item: Self) -> bool {
        self.file == item.file && (self.offset..self.end()).contains(&item.offset)
    }
}

pub(super) struct LogItem<'a> {
    pub(super) header: ItemHeader,
    pub(super) payload: &'a [u8],
    pub(super) length: u32,
}

impl<'a> LogItem<'a> {
    /// Appends an item that will be at `offset` in the file, and returns its length.
    pub(super) fn write(
        header: &ItemHeader,
        payload: &Bytes,
        (salt, offset): (u32, u32),
        buffer: &mut Vec<u8>,
    ) -> u32 {
        let start = buffer.len();
        buffer.extend([0; HEADER_BYTES]);
        codec::encode_into(&(header, payload), buffer);
        let item = &mut buffer[start..];
        let length = u32::try_from(item.len()).expect("no item is gigabytes long");
        item[4..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
        let checksum = checksum(salt, offset, &item[4..]);
        item[..4].copy_from_slice(&checksum.to_le_bytes());
        length
    }

    /// The unverified length of the item at the start of `bytes`.
    pub(super) fn length(bytes: &[u8]) -> Option<u32> {
        Some(u32::from_le_bytes(*bytes.get(4..)?.first_chunk()?))
    }

    /// The item at the start of `bytes`, which were read from `offset`, if its checksum matches.
    pub(super) fn read(bytes: &'a [u8], (salt, offset): (u32, u32)) -> Option<Self> {
        let body = verified_body(bytes, salt, offset)?;
        let (header, payload) = codec::decode(body).ok()?;
        Some(Self { header, payload, length: (HEADER_BYTES + body.len()) as u32 })
    }

    /// The start item in one of a file's slots. Its format versions are checked before it is decoded.
    pub(super) fn read_start(
        bytes: &'a [u8],
        file: u64,
        slot: u32,
    ) -> Result<Option<Self>, UnknownVersion> {
        let bytes = bytes.get(slot as usize..).unwrap_or_default();
        if let Some([_variant, header @ ..]) = verified_body(bytes, file as u32, slot) {
            Format::Log.strip_header(header)?;
        }
        Ok(Self::read(bytes, (file as u32, slot)))
    }
}

impl ItemHeader {
    pub(super) fn start(salt: u32, previous_end: u32, began: u32, end: u32) -> Self {
        let versions = Vec::from_iter(Format::Log.header()).try_into();
        let versions = versions.expect("a log carries two formats");
        Self::Start { versions, salt, previous_end, began, end }
    }
}

fn verified_body(bytes: &[u8], salt: u32, offset: u32) -> Option<&[u8]> {
    let (stated, length) = (bytes.first_chunk()?, LogItem::length(bytes)? as usize);
    let body = bytes.get(HEADER_BYTES..length)?;
    (checksum(salt, offset, &bytes[4..length]) == u32::from_le_bytes(*stated)).then_some(body)
}

/// Whether a write that began after `end` was committed anywhere in `file`.
pub(super) fn has_later_commit(file: &[u8], salt: u32, end: u32) -> bool {
    (end as usize..file.len()).any(|at| {
        let bytes = &file[at..file.len().min(at + COMMIT_BYTES)];
        let header = LogItem::read(bytes, (salt, at as u32)).map(|item| item.header);
        matches!(header, Some(ItemHeader::Commit { began, .. }) if began > end)
    })
}

fn checksum(salt: u32, offset: u32, bytes: &[u8]) -> u32 {
    crc32c::crc32c_append(salt ^ offset, bytes)
}

pub(crate) fn describe_format(formats: &mut impl FormatRegistry) {
    formats.shape::<(ItemHeader, Bytes)>(Format::Log, "item");
    let (header, mut item) = (ItemHeader::Commit { began: 1, oldest: 2 }, Vec::new());
    LogItem::write(&header, &"payload".into(), (3, 4), &mut item);
    formats.sample(Format::Log, "item with salt 3 at offset 4", &item);
}
