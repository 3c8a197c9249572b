//! The index: which row groups hold an entity's writes.
//!
//! It is a few immutable *runs* of postings, each for a range of row groups, and sorted by the
//! hash of the key and then by group. Runs are merged in tiers, so their number grows with the
//! logarithm of the number of objects. A posting may be for another key with the same hash; that
//! costs a read, and changes no answer.

use std::ops::Range;
use std::sync::Arc;

use meridian_model::codec;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::FORMAT;
use super::blob_store::{BlobStore, Upload};
use super::file::{FileRef, PartChecksum};
use super::names::AttributeMask;
use crate::StoreError;

pub(super) const FOLDER: &str = "index";

/// This many runs of one tier become one of the next.
pub(super) const FAN_IN: usize = 4;

/// 48 bits of hash: in a shard of a hundred million keys, one in three million shares its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct PostingHash(u64);

impl PostingHash {
    pub(super) fn of(key: &[u8]) -> Self {
        // The low bits chose the shard, so they say little here.
        Self(xxh3_64(key) >> 16)
    }
}

/// Counts the row groups of all objects. An entity's later writes are never in an earlier group.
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

/// What the manifest says of a run. Its file is sealed blocks of postings, then sealed fences.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RunHeader {
    pub(super) file: FileRef,
    pub(super) groups: Range<GroupNumber>,
    pub(super) tier: u8,
    /// A hash of what it was made from, so that no name is used for other bytes.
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

/// A block's first posting, and its place in the file.
#[derive(Serialize, Deserialize)]
pub(super) struct FencePointer {
    first: (PostingHash, GroupNumber),
    offset: u64,
    hash: PartChecksum,
}

pub(super) struct PostingRun {
    pub(super) header: RunHeader,
    fences: Vec<FencePointer>,
}

impl PostingRun {
    pub(super) fn open(blob_store: &dyn BlobStore, header: RunHeader) -> Result<Self, StoreError> {
        let place = header.fences_at..header.file.bytes;
        Ok(Self { fences: header.file.unseal(blob_store, place, header.fences_hash)?, header })
    }

    /// Writes the run for one object.
    pub(super) fn create(
        blob_store: &dyn BlobStore,
        object: &FileRef,
        groups: Range<GroupNumber>,
        mut postings: Vec<GroupPosting>,
        block_postings: usize,
    ) -> Result<Self, StoreError> {
        postings.sort_unstable_by_key(GroupPosting::order);
        postings.dedup_by(|twin, kept| {
            let same = twin.order() == kept.order();
            kept.touched.add(if same { twin.touched } else { AttributeMask::NOTHING });
            same
        });
        let mut writer = RunWriter::new(blob_store, groups, 0, &[object], block_postings)?;
        postings.into_iter().try_for_each(|posting| writer.push(posting))?;
        writer.finish()
    }

    /// The postings of `key` within `groups`, in order. Blocks are read as they are needed.
    pub(super) fn find<'a>(
        &'a self,
        blob_store: &'a dyn BlobStore,
        key: PostingHash,
        groups: Range<GroupNumber>,
    ) -> impl DoubleEndedIterator<Item = Result<GroupPosting, StoreError>> + 'a {
        let own = &self.header.groups;
        let wanted = (key, groups.start.max(own.start))..(key, groups.end.min(own.end));
        let start = self.fences.partition_point(|fence| fence.first <= wanted.start);
        let end = self.fences.partition_point(|fence| fence.first < wanted.end);
        let blocks = if wanted.is_empty() { 0..0 } else { start.saturating_sub(1)..end };
        blocks.flat_map(move |block| match self.block(blob_store, block) {
            Ok(all) => all.into_iter().filter(|it| wanted.contains(&it.order())).map(Ok).collect(),
            Err(error) => vec![Err(error)],
        })
    }

    fn block(
        &self,
        blob_store: &dyn BlobStore,
        block: usize,
    ) -> Result<Vec<GroupPosting>, StoreError> {
        let (file, fence) = (&self.header.file, &self.fences[block]);
        let end = self.fences.get(block + 1).map_or(self.header.fences_at, |next| next.offset);
        let mut postings: Vec<GroupPosting> =
            file.unseal(blob_store, fence.offset..end, fence.hash)?;
        let mut key = fence.first.0;
        for posting in &mut postings {
            key.0 = key.0.wrapping_add(posting.key.0);
            posting.key = key;
        }
        Ok(postings)
    }
}

/// Writes one run with the postings of consecutive others, holding a block of each at a time.
pub(super) struct RunMerge {
    inputs: [MergeInput; FAN_IN],
    writer: RunWriter,
}

struct MergeInput {
    run: Arc<PostingRun>,
    unread: Range<usize>,
    /// What is left of the block in hand.
    block: std::vec::IntoIter<GroupPosting>,
}

impl RunMerge {
    pub(super) fn begin(
        blob_store: &dyn BlobStore,
        runs: &[Arc<PostingRun>; FAN_IN],
        block_postings: usize,
    ) -> Result<Self, StoreError> {
        let (first, last) = (&runs[0].header, &runs[FAN_IN - 1].header);
        let (groups, tier) = (first.groups.start..last.groups.end, first.tier.saturating_add(1));
        let sources = runs.each_ref().map(|run| &run.header.file);
        let writer = RunWriter::new(blob_store, groups, tier, &sources, block_postings)?;
        let input = |run: Arc<PostingRun>| MergeInput {
            unread: 0..run.fences.len(),
            run,
            block: Default::default(),
        };
        Ok(Self { inputs: runs.clone().map(input), writer })
    }

    /// Moves up to so many postings. Returns whether none is left.
    pub(super) fn step(
        &mut self,
        blob_store: &dyn BlobStore,
        postings: usize,
    ) -> Result<bool, StoreError> {
        for _ in 0..postings {
            for MergeInput { run, unread, block } in &mut self.inputs {
                if block.as_slice().is_empty()
                    && let Some(next) = unread.next()
                {
                    *block = run.block(blob_store, next)?.into_iter();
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

    pub(super) fn finish(self) -> Result<PostingRun, StoreError> {
        self.writer.finish()
    }
}

struct RunWriter {
    run: PostingRun,
    upload: Box<dyn Upload>,
    block: Vec<GroupPosting>,
    block_postings: usize,
}

impl RunWriter {
    fn new(
        blob_store: &dyn BlobStore,
        groups: Range<GroupNumber>,
        tier: u8,
        sources: &[&FileRef],
        block_postings: usize,
    ) -> Result<Self, StoreError> {
        let source = xxh3_64(&codec::encode(&(sources, block_postings)));
        let (file, fences_at, fences_hash) = Default::default();
        let mut header = RunHeader { file, groups, tier, source, fences_at, fences_hash };
        header.file.path = header.path();
        let upload = blob_store.upload(&header.file.path)?;
        let run = PostingRun { header, fences: Vec::new() };
        Ok(Self { run, upload, block: Vec::new(), block_postings })
    }

    fn push(&mut self, posting: GroupPosting) -> Result<(), StoreError> {
        self.block.push(posting);
        if self.block.len() >= self.block_postings { self.end_block() } else { Ok(()) }
    }

    /// Each hash is stored as its distance from the one before, which takes half the bytes.
    fn end_block(&mut self) -> Result<(), StoreError> {
        let Some(first) = self.block.first().map(GroupPosting::order) else { return Ok(()) };
        let mut before = first.0;
        for posting in &mut self.block {
            (posting.key.0, before) = (posting.key.0.wrapping_sub(before.0), posting.key);
        }
        let bytes = codec::seal(FORMAT, &self.block);
        let (offset, hash) = (self.run.header.file.bytes, PartChecksum::of(&bytes));
        self.run.fences.push(FencePointer { first, offset, hash });
        self.block.clear();
        self.write(&bytes)
    }

    fn write(&mut self, bytes: &[u8]) -> Result<(), StoreError> {
        self.run.header.file.extend(bytes);
        self.upload.write(bytes)
    }

    fn finish(mut self) -> Result<PostingRun, StoreError> {
        self.end_block()?;
        self.run.header.fences_at = self.run.header.file.bytes;
        let fences = codec::seal(FORMAT, &self.run.fences);
        self.run.header.fences_hash = PartChecksum::of(&fences);
        self.write(&fences)?;
        self.upload.finish()?;
        Ok(self.run)
    }
}
