//! The archive's index, from an entity to the row groups that hold its writes.
//!
//! It is a few immutable *runs* of postings, each for a range of row groups, and sorted by key hash
//! and then by group. Runs are merged in tiers, so their number is logarithmic in the number of
//! objects. A hash collision costs a read, and changes no answer.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use meridian_model::codec;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::FORMAT;
use super::blob_store::{BlobStore, Upload};
use super::file::{FileRef, PartChecksum};
use super::names::AttributeMask;
use super::read_ahead::ReadAhead;
use crate::{Result, StoreError};

pub(super) const FOLDER: &str = "index";

/// This many runs of one tier become one of the next.
pub(super) const FAN_IN: usize = 4;

/// 48 bits of hash: in a shard of 100 million keys, one key in three million collides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct PostingHash(u64);

impl PostingHash {
    pub(super) fn of(key: &[u8]) -> Self {
        // The low bits chose the shard, so they are skipped.
        Self(xxh3_64(key) >> 16)
    }
}

/// Numbers row groups across all objects. An entity's later writes are never in an earlier group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct GroupNumber(pub(super) u64);

impl GroupNumber {
    pub(super) fn plus(self, groups: usize) -> Self {
        Self(self.0 + groups as u64)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct GroupPosting {
    pub(super) key: PostingHash,
    pub(super) group: GroupNumber,
    pub(super) touched: AttributeMask,
}

impl GroupPosting {
    fn order(&self) -> (PostingHash, GroupNumber) {
        (self.key, self.group)
    }
}

/// A run's entry in the manifest. Its file has checksummed blocks, and then their fence pointers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RunHeader {
    pub(super) file: FileRef,
    pub(super) groups: Range<GroupNumber>,
    pub(super) tier: u8,
    /// A hash of the run's inputs, so that no name is reused for other contents.
    source: u64,
    fences_at: u64,
    fences_hash: PartChecksum,
}

impl RunHeader {
    pub(super) fn path(&self) -> String {
        let Range { start, end } = self.groups;
        format!("{FOLDER}/{:08}-{:08}-{:016x}.postings", start.0, end.0, self.source)
    }
}

/// A block's first posting, offset and checksum.
#[derive(Serialize, Deserialize)]
pub(super) struct FencePointer {
    first: (PostingHash, GroupNumber),
    offset: u64,
    hash: PartChecksum,
}

pub(super) struct PostingRun {
    pub(super) header: RunHeader,
    /// Unset while the blob store has refused to give them, as it does a file in cold storage.
    fences: OnceLock<Vec<FencePointer>>,
}

impl PostingRun {
    pub(super) fn open(blobs: &dyn BlobStore, header: RunHeader) -> Result<Self> {
        let run = Self { header, fences: OnceLock::new() };
        match run.blocks(blobs) {
            Ok(_) | Err(StoreError::Unreadable(_)) => Ok(run),
            Err(error) => Err(error),
        }
    }

    fn known_blocks(&self) -> Option<RunBlocks<'_>> {
        Some(RunBlocks { header: &self.header, fences: self.fences.get()? })
    }

    /// Reads the fence pointers, unless it has them.
    fn blocks(&self, blobs: &dyn BlobStore) -> Result<RunBlocks<'_>> {
        if let Some(known) = self.known_blocks() {
            return Ok(known);
        }
        let header @ RunHeader { file, fences_at, fences_hash, .. } = &self.header;
        let fences = file.unseal(blobs, *fences_at..file.bytes, *fences_hash)?;
        Ok(RunBlocks { header, fences: self.fences.get_or_init(|| fences) })
    }

    /// Writes the run for one object.
    pub(super) fn create(
        blobs: &dyn BlobStore,
        object: &FileRef,
        groups: Range<GroupNumber>,
        mut postings: Vec<GroupPosting>,
        block_len: usize,
    ) -> Result<Self> {
        postings.sort_unstable_by_key(GroupPosting::order);
        postings.dedup_by(|duplicate, kept| {
            let same = duplicate.order() == kept.order();
            kept.touched.add(if same { duplicate.touched } else { AttributeMask::NOTHING });
            same
        });
        let mut writer = RunWriter::new(blobs, groups, 0, &[object], block_len)?;
        postings.into_iter().try_for_each(|posting| writer.push(posting))?;
        writer.finish()
    }

    /// The postings of `key` within `groups`, in order. Blocks are read as they are needed.
    pub(super) fn find<'a>(
        &'a self,
        blobs: &'a dyn BlobStore,
        key: PostingHash,
        groups: Range<GroupNumber>,
    ) -> impl DoubleEndedIterator<Item = Result<GroupPosting>> + 'a {
        let wanted = self.wanted(key, groups);
        let (run, failure) = match (!wanted.is_empty()).then(|| self.blocks(blobs)).transpose() {
            Ok(run) => (run, None),
            Err(error) => (None, Some(Err(error))),
        };
        let blocks = run.map(|run| {
            run.holding(&wanted).map(move |block| {
                run.decode(block, &blobs.read(&run.header.file.path, run.range_of(block))?)
            })
        });
        blocks.into_iter().flatten().chain(failure).flat_map(move |block| match block {
            Ok(all) => all.into_iter().filter(|it| wanted.contains(&it.order())).map(Ok).collect(),
            Err(error) => vec![Err(error)],
        })
    }

    /// What [`Self::find`] will read first. Even two postings may be in two blocks.
    pub(super) fn first_parts(
        &self,
        key: PostingHash,
        groups: Range<GroupNumber>,
    ) -> impl Iterator<Item = (&str, Range<u64>)> {
        let wanted = self.wanted(key, groups);
        self.known_blocks().into_iter().flat_map(move |run| {
            let blocks = run.holding(&wanted).take(2);
            blocks.map(move |block| (&*run.header.file.path, run.range_of(block)))
        })
    }

    fn wanted(
        &self,
        key: PostingHash,
        groups: Range<GroupNumber>,
    ) -> Range<(PostingHash, GroupNumber)> {
        let own = &self.header.groups;
        (key, groups.start.max(own.start))..(key, groups.end.min(own.end))
    }
}

/// A run whose fence pointers have been read.
#[derive(Clone, Copy)]
struct RunBlocks<'a> {
    header: &'a RunHeader,
    fences: &'a [FencePointer],
}

impl RunBlocks<'_> {
    fn holding(&self, wanted: &Range<(PostingHash, GroupNumber)>) -> Range<usize> {
        let start = self.fences.partition_point(|fence| fence.first <= wanted.start);
        let end = self.fences.partition_point(|fence| fence.first < wanted.end);
        if wanted.is_empty() { 0..0 } else { start.saturating_sub(1)..end }
    }

    fn range_of(&self, block: usize) -> Range<u64> {
        let end = self.fences.get(block + 1).map_or(self.header.fences_at, |next| next.offset);
        self.fences[block].offset..end
    }

    fn decode(&self, block: usize, sealed: &[u8]) -> Result<Vec<GroupPosting>> {
        let fence = &self.fences[block];
        let mut postings: Vec<GroupPosting> = self.header.file.decode(sealed, fence.hash)?;
        let mut key = fence.first.0;
        for posting in &mut postings {
            key.0 = key.0.wrapping_add(posting.key.0);
            posting.key = key;
        }
        Ok(postings)
    }
}

/// Reads a whole run, in order.
pub(super) struct RunReader {
    run: Arc<PostingRun>,
    reader: ReadAhead,
    next_block: usize,
}

impl RunReader {
    pub(super) fn new(run: &Arc<PostingRun>) -> Self {
        Self { run: Arc::clone(run), reader: ReadAhead::default(), next_block: 0 }
    }

    /// It fetches up to `read_bytes` at once. After an error it can be called again.
    pub(super) fn next_block(
        &mut self,
        blobs: &dyn BlobStore,
        read_bytes: usize,
    ) -> Result<Option<Vec<GroupPosting>>> {
        let (run, next) = (self.run.blocks(blobs)?, self.next_block);
        if next == run.fences.len() {
            return Ok(None);
        }
        let sealed = self.reader.read(blobs, (&run.header.file, run.range_of(next)), read_bytes)?;
        let postings = run.decode(next, &sealed)?;
        self.next_block += 1;
        Ok(Some(postings))
    }
}

/// Merges consecutive runs into one, with one block of each decoded at a time.
pub(super) struct RunMerge {
    inputs: Vec<MergeInput>,
    writer: RunWriter,
}

struct MergeInput {
    reader: RunReader,
    /// The postings of earlier row groups are left out.
    from: GroupNumber,
    /// The rest of the current block.
    block: std::vec::IntoIter<GroupPosting>,
}

impl RunMerge {
    /// Its result will be in this `tier`.
    pub(super) fn begin(
        blobs: &dyn BlobStore,
        runs: &[Arc<PostingRun>],
        tier: u8,
        block_len: usize,
    ) -> Result<Self> {
        let first = runs.iter().map(|run| run.header.groups.start).min().expect("it has inputs");
        let groups = first..runs[runs.len() - 1].header.groups.end;
        let sources = Vec::from_iter(runs.iter().map(|run| &run.header.file));
        let input = |run: &Arc<PostingRun>| {
            let (from, block) = Default::default();
            run.blocks(blobs).map(|_| MergeInput { reader: RunReader::new(run), from, block })
        };
        let inputs = runs.iter().map(input).collect::<Result<_>>()?;
        Ok(Self { inputs, writer: RunWriter::new(blobs, groups, tier, &sources, block_len)? })
    }

    pub(super) fn with_last_input_from(mut self, from: GroupNumber) -> Self {
        self.inputs.last_mut().expect("it has inputs").from = from;
        self
    }

    pub(super) fn ends_with_one_of(&self, runs: &[Arc<PostingRun>]) -> bool {
        let last = self.inputs.last().expect("it has inputs");
        runs.iter().any(|run| Arc::ptr_eq(run, &last.reader.run))
    }

    /// Where its inputs are among `runs`, if they still are.
    pub(super) fn place_among(&self, runs: &[Arc<PostingRun>]) -> Option<Range<usize>> {
        let are_inputs = |runs: &[Arc<PostingRun>]| {
            runs.iter().zip(&self.inputs).all(|(run, input)| Arc::ptr_eq(run, &input.reader.run))
        };
        let first = runs.windows(self.inputs.len()).position(are_inputs)?;
        Some(first..first + self.inputs.len())
    }

    /// Moves at most this many postings. Returns whether the merge is complete.
    pub(super) fn step(&mut self, blobs: &dyn BlobStore, postings: usize) -> Result<bool> {
        let read_bytes = blobs.sequential_bytes() / self.inputs.len();
        for _ in 0..postings {
            for MergeInput { reader, from, block } in &mut self.inputs {
                while block.as_slice().is_empty()
                    && let Some(mut postings) = reader.next_block(blobs, read_bytes)?
                {
                    postings.retain(|posting| posting.group >= *from);
                    *block = postings.into_iter();
                }
            }
            let blocks = self.inputs.iter_mut().map(|input| &mut input.block);
            let heads = blocks.filter_map(|block| Some((block.as_slice().first()?.order(), block)));
            match heads.min_by_key(|(order, _)| *order).and_then(|(_, block)| block.next()) {
                Some(posting) => self.writer.push(posting)?,
                None => return Ok(true),
            }
        }
        Ok(false)
    }

    pub(super) fn finish(self) -> Result<PostingRun> {
        self.writer.finish()
    }
}

struct RunWriter {
    header: RunHeader,
    fences: Vec<FencePointer>,
    upload: Box<dyn Upload>,
    block: Vec<GroupPosting>,
    block_len: usize,
}

impl RunWriter {
    fn new(
        blobs: &dyn BlobStore,
        groups: Range<GroupNumber>,
        tier: u8,
        sources: &[&FileRef],
        block_len: usize,
    ) -> Result<Self> {
        let source = xxh3_64(&codec::encode(&(sources, block_len)));
        let (file, fences_at, fences_hash) = Default::default();
        let mut header = RunHeader { file, groups, tier, source, fences_at, fences_hash };
        header.file.path = blobs.unused_path(header.path());
        let upload = blobs.upload(&header.file.path)?;
        Ok(Self { header, fences: Vec::new(), upload, block: Vec::new(), block_len })
    }

    fn push(&mut self, posting: GroupPosting) -> Result<()> {
        self.block.push(posting);
        if self.block.len() >= self.block_len { self.end_block() } else { Ok(()) }
    }

    /// Hashes are delta-encoded, which halves their size.
    fn end_block(&mut self) -> Result<()> {
        let Some(first) = self.block.first().map(GroupPosting::order) else { return Ok(()) };
        let mut before = first.0;
        for posting in &mut self.block {
            (posting.key.0, before) = (posting.key.0.wrapping_sub(before.0), posting.key);
        }
        let bytes = codec::seal(FORMAT, &self.block);
        let (offset, hash) = (self.header.file.bytes, PartChecksum::of(&bytes));
        self.fences.push(FencePointer { first, offset, hash });
        self.block.clear();
        self.write(&bytes)
    }

    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.header.file.extend(bytes);
        self.upload.write(bytes)
    }

    fn finish(mut self) -> Result<PostingRun> {
        self.end_block()?;
        self.header.fences_at = self.header.file.bytes;
        let fences = codec::seal(FORMAT, &self.fences);
        self.header.fences_hash = PartChecksum::of(&fences);
        self.write(&fences)?;
        self.upload.finish()?;
        Ok(PostingRun { header: self.header, fences: self.fences.into() })
    }
}
