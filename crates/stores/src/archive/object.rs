//! One Parquet object: the writes of a range of positions, sorted by entity and then position.
//!
//! Between its last row group and its footer is a *directory*, which other readers ignore. It has
//! each row group's offset and checksum, so a lookup need not parse the footer, and verifies all
//! that it decodes.

use std::num::Wrapping;
use std::ops::Range;

use bytes::Bytes;
use meridian_model::codec::Trailing;
use meridian_model::{Key, LogTime, Mark, Position};
use meridian_protocol::records::Watermark;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::blob_store::{BlobStore, damaged};
use super::columns::{ArchiveRow, ColumnChunks, MARK_COLUMNS, PROVENANCE_COLUMNS, WRITE_COLUMNS};
use super::file::{FileRef, PartChecksum};
use super::postings::GroupNumber;
use crate::{MemoryDisk, Result};

pub(super) const FOLDER: &str = "objects";
/// Begins the name of each folder in there. It sorts after the objects of version 6, which had none.
pub(super) const SUBFOLDER: &str = "part-";
/// A file that is no Parquet, kept beside any such objects. A reader of `objects/*.parquet` then fails,
/// instead of missing the later writes. Readers of whole folders skip a name that begins with `_`.
pub(super) const NOTICE: &str = "objects/_read-the-subfolders-too.parquet";
pub(super) const NOTICE_TEXT: &str =
    "Later writes are in subfolders. Read objects/**/[0-9]*.parquet.\n";

/// A sum of the hashes of some writes, which does not depend on how they are divided into objects.
pub(super) type WritesChecksum = Wrapping<u64>;

/// An object's entry in the manifest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ObjectMeta {
    pub(super) file: FileRef,
    pub(super) first_entity: Key,
    pub(super) first_position: Position,
    pub(super) last_position: Position,
    pub(super) rows: u64,
    pub(super) groups: Range<GroupNumber>,
    pub(super) directory: Range<u64>,
    pub(super) directory_hash: PartChecksum,
    /// A hash of everything that determines the object's bytes.
    pub(super) source: u64,
    pub(super) writes: WritesChecksum,
    /// The watermark and log time of the save that made it.
    pub(super) saved: (Watermark, LogTime),
    /// Among its writes. It tells a get when no older write can have beaten what it has found.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(serialize_with = "write_only_to_json", deserialize_with = "read_only_from_json")]
    pub(super) greatest_mark: Option<Mark>,
}

/// The binary encoding must keep the bytes of version 7, so a checkpoint's recipient finds the
/// greatest mark for itself.
fn write_only_to_json<S: Serializer>(mark: &Option<Mark>, to: S) -> Result<S::Ok, S::Error> {
    if to.is_human_readable() { mark.serialize(to) } else { to.serialize_unit() }
}

fn read_only_from_json<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Mark>, D::Error> {
    if from.is_human_readable() {
        Option::deserialize(from)
    } else {
        <()>::deserialize(from).map(|()| None)
    }
}

/// A row group's entry in its object's directory.
#[derive(Serialize, Deserialize)]
pub(super) struct RowGroupMeta {
    pub(super) first_entity: Key,
    pub(super) least_position: Position,
    pub(super) most_position: Position,
    pub(super) rows: usize,
    pub(super) offset: u64,
    pub(super) lengths: [u32; WRITE_COLUMNS],
    pub(super) checksum: u32,
    /// Zeros if the object lacks these columns. The [`Directory`] has them apart.
    #[serde(skip)]
    pub(super) provenance_lengths: [u32; PROVENANCE_COLUMNS],
    #[serde(skip)]
    pub(super) mark_lengths: [u32; MARK_COLUMNS],
}

pub(super) type Directory = (Vec<RowGroupMeta>, Trailing<LaterLengths>);
type LaterLengths = (Vec<[u32; PROVENANCE_COLUMNS]>, Trailing<Vec<[u32; MARK_COLUMNS]>>);

impl RowGroupMeta {
    fn column_lengths(&self) -> impl Iterator<Item = usize> {
        let later = self.provenance_lengths.into_iter().chain(self.mark_lengths);
        self.lengths.into_iter().chain(later).map(|length| length as usize)
    }

    pub(super) fn stored_bytes(&self) -> usize {
        self.column_lengths().sum()
    }

    pub(super) fn range(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.stored_bytes() as u64)
    }
}

impl ObjectMeta {
    /// Names sort by position. They include `source`, so no name is reused for other contents.
    /// A folder has at most 10,000 objects, or 1,000 folders.
    pub(super) fn path(&self) -> String {
        let (first, last) = (self.first_position.0, self.last_position.0);
        let (group, source) = (self.groups.start.0, self.source);
        let folder = format!(
            "{FOLDER}/{SUBFOLDER}{:04}/{SUBFOLDER}{:03}",
            group / 10_000_000,
            group / 10_000 % 1_000
        );
        format!("{folder}/{first:016}-{last:016}-{group:08}-{source:016x}.parquet")
    }

    /// Imported objects hold each entity once and in key order, so they need no postings.
    pub(super) fn is_imported(&self) -> bool {
        self.last_position == Position::ZERO
    }

    pub(super) fn directory(&self, blobs: &dyn BlobStore) -> Result<Vec<RowGroupMeta>> {
        let (mut groups, Trailing(lengths)): Directory =
            self.file.unseal(blobs, self.directory.clone(), self.directory_hash)?;
        let (provenances, Trailing(marks)) = lengths.unwrap_or_default();
        groups.iter_mut().zip(provenances).for_each(|(group, it)| group.provenance_lengths = it);
        groups
            .iter_mut()
            .zip(marks.unwrap_or_default())
            .for_each(|(group, it)| group.mark_lengths = it);
        Ok(groups)
    }

    /// Splits the whole object, whose checksum has been verified, into its row groups.
    pub(super) fn split(&self, bytes: Bytes) -> Result<Vec<(RowGroupMeta, Bytes)>> {
        let (memory, path) = (MemoryDisk::default(), &self.file.path);
        memory.set_file(path, Some(bytes))?;
        let read = |group: RowGroupMeta| memory.read(path, group.range()).map(|it| (group, it));
        self.directory(&memory)?.into_iter().map(read).collect()
    }

    /// Reads all of its row groups in one go.
    pub(super) fn read_groups(&self, blobs: &dyn BlobStore) -> Result<Vec<(RowGroupMeta, Bytes)>> {
        self.split(self.file.read_next(blobs, &mut FileRef::default(), usize::MAX)?)
    }

    /// Visits a group's rows of the entities from `first` up to, but not including, `end`.
    /// `bytes` are those of the group's [range](RowGroupMeta::range).
    pub(super) fn scan(
        &self,
        (group, mut bytes): (&RowGroupMeta, Bytes),
        first: &str,
        end: Option<&str>,
        visit: impl FnMut(ArchiveRow<'_>),
    ) -> Result<()> {
        let path = &self.file.path;
        if crc32c::crc32c(&bytes) != group.checksum {
            return Err(damaged(path, "a row group's checksum does not match"));
        }
        let mut lengths = group.column_lengths();
        let columns =
            std::array::from_fn(|_| bytes.split_to(lengths.next().expect("each has one")));
        ColumnChunks { rows: group.rows, columns }
            .scan(first, end, visit)
            .map_err(|why| damaged(path, why))
    }
}
