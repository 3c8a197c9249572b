//! Streams an object to the blob store, one row group at a time, so it is never whole in memory.

use bytes::Bytes;
use meridian_model::codec::Trailing;
use meridian_model::{Position, Precedence, codec};
use parquet::file::properties::DEFAULT_CREATED_BY;
use zstd::bulk::Compressor;

use super::blob_store::{BlobStore, Upload};
use super::catalog::ArchiveSizes;
use super::columns::{self, COLUMNS, FileWriter, PROVENANCE_COLUMNS, WRITE_COLUMNS};
use super::file::PartChecksum;
use super::names::{AttributeBits, AttributeMask};
use super::object::{ObjectMeta, RowGroupMeta};
use super::postings::{GroupNumber, GroupPosting, PostingHash};
use super::row_group::RowGroupBuilder;
use super::write_buffer::{BufferedWrite, WriteBuffer};
use super::{FORMAT, pages};
use crate::{MemoryDisk, Result};

const ENCODES: &str = "any write can be encoded in memory";
/// The first version whose objects all have columns for marks.
const VERSION_WITH_MARKS: u8 = 8;

pub(super) struct ObjectWriter<'a> {
    writes: &'a WriteBuffer,
    group_bytes: usize,
    object: ObjectMeta,
    upload: Box<dyn Upload>,
    file: FileWriter,
    compressor: Compressor<'static>,
    groups: Vec<RowGroupMeta>,
    postings: Vec<GroupPosting>,
}

impl<'a> ObjectWriter<'a> {
    /// `None` if there are no `writes`. Row groups are numbered from `first`.
    pub(super) fn begin(
        blobs: &dyn BlobStore,
        writes: &'a WriteBuffer,
        first: GroupNumber,
        ArchiveSizes { group_bytes, .. }: ArchiveSizes,
    ) -> Result<Option<Self>> {
        let Some((first_position, last_position)) = writes.positions() else { return Ok(None) };
        let marks = writes.packed().map(|write| Precedence::split(write.changes()).0.mark());
        let (greatest_mark, version) = (marks.max().flatten(), FORMAT.version());
        // A mark may arrive just before this node hears that the edition which has them is written.
        let has_mark_columns = version >= VERSION_WITH_MARKS || greatest_mark.is_some();
        // Another version of the library may encode the same writes as other bytes.
        let source =
            codec::fingerprint(&(writes.fingerprint(), version, group_bytes, DEFAULT_CREATED_BY));
        let groups = first..first;
        let mut object = ObjectMeta {
            first_position,
            last_position,
            groups,
            source,
            greatest_mark,
            ..ObjectMeta::default()
        };
        object.file.path = blobs.unused_path(object.path());
        Ok(Some(Self {
            writes,
            group_bytes,
            upload: blobs.upload(&object.file.path)?,
            object,
            file: columns::file_writer(has_mark_columns).expect(ENCODES),
            compressor: pages::compressor(),
            groups: Vec::new(),
            postings: Vec::new(),
        }))
    }

    /// An object that is only to be sent, and its bytes. `None` if there are no `writes`.
    pub(super) fn in_memory(
        writes: &'a WriteBuffer,
        sizes: ArchiveSizes,
    ) -> Result<Option<(ObjectMeta, Bytes)>> {
        let memory = MemoryDisk::default();
        let writer = Self::begin(&memory, writes, GroupNumber::default(), sizes)?;
        let Some(writer) = writer else { return Ok(None) };
        let (object, _) = writer.write(&mut AttributeBits::default())?;
        let bytes = memory.read(&object.file.path, 0..object.file.bytes)?;
        Ok(Some((object, bytes)))
    }

    /// Returns the object, which is then durable, and its postings.
    pub(super) fn write(
        mut self,
        names: &mut AttributeBits,
    ) -> Result<(ObjectMeta, Vec<GroupPosting>)> {
        let (mut sorted, mut rows) = (self.writes.sorted().peekable(), Vec::new());
        while sorted.peek().is_some() {
            let mut bytes = 0;
            while bytes < self.group_bytes
                && let Some(write) = sorted.next()
            {
                bytes += write.0.len();
                rows.push(write);
            }
            self.write_group(&rows, names)?;
            rows.clear();
        }
        let Self { mut object, mut upload, mut file, groups, postings, .. } = self;
        let provenances = Vec::from_iter(groups.iter().map(|it| it.provenance_lengths));
        let has_mark_columns = file.schema_descr().num_columns() == COLUMNS;
        let marks =
            has_mark_columns.then(|| Vec::from_iter(groups.iter().map(|it| it.mark_lengths)));
        let lengths = Trailing(Some((provenances, Trailing(marks))));
        let (start, directory) =
            (file.bytes_written() as u64, codec::seal(FORMAT, &(&groups, lengths)));
        file.write_all(&directory).expect(ENCODES);
        object.directory = start..file.bytes_written() as u64;
        object.directory_hash = PartChecksum::of(&directory);
        object.first_entity = groups[0].first_entity.clone();
        let rest = file.into_inner().expect(ENCODES);
        object.file.extend(&rest);
        upload.write(&rest)?;
        upload.finish()?;
        Ok((object, postings))
    }

    fn write_group(&mut self, rows: &[BufferedWrite<'_>], names: &mut AttributeBits) -> Result<()> {
        let (columns, offset) = (RowGroupBuilder::of(rows, names), self.file.bytes_written());
        self.post(rows, &columns.touched);
        self.object.writes += columns.checksum;
        let metadata = columns.write(&mut self.file, &mut self.compressor).expect(ENCODES);
        self.file.flush().expect(ENCODES);
        let length = self.file.bytes_written() - offset;
        // Before the first row group, this also holds the file's magic number.
        let written = self.file.inner_mut();
        let positions = rows.iter().map(|write| write.position());
        let length_of =
            |nth: usize| metadata.columns().get(nth).map_or(0, |it| it.compressed_size() as u32);
        self.groups.push(RowGroupMeta {
            first_entity: rows[0].key(),
            least_position: positions.clone().min().unwrap_or(Position::ZERO),
            most_position: positions.max().unwrap_or(Position::ZERO),
            rows: rows.len(),
            offset: offset as u64,
            lengths: std::array::from_fn(length_of),
            provenance_lengths: std::array::from_fn(|nth| length_of(WRITE_COLUMNS + nth)),
            mark_lengths: std::array::from_fn(|nth| {
                length_of(WRITE_COLUMNS + PROVENANCE_COLUMNS + nth)
            }),
            checksum: crc32c::crc32c(&written[written.len() - length..]),
        });
        self.object.rows += rows.len() as u64;
        self.object.groups.end = self.object.groups.end.plus(1);
        self.object.file.extend(written);
        self.upload.write(written)?;
        written.clear();
        Ok(())
    }

    /// Adds a posting for each entity of the next row group.
    fn post(&mut self, rows: &[BufferedWrite<'_>], masks: &[AttributeMask]) {
        let mut masks = masks.iter();
        for writes in rows.chunk_by(|one, next| one.entity() == next.entity()) {
            let mut touched = AttributeMask::NOTHING;
            masks.by_ref().take(writes.len()).for_each(|mask| touched.add(*mask));
            let (key, group) = (PostingHash::of(writes[0].entity()), self.object.groups.end);
            self.postings.push(GroupPosting { key, group, touched });
        }
    }
}
