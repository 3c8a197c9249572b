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
use super::file::{File, Hallmark};
use super::names::Touched;
use super::shelf::{Shelf, Upload};
use crate::StoreError;

pub(super) const FOLDER: &str = "index";

/// This many runs of one tier become one of the next.
pub(super) const FAN_IN: usize = 4;

/// 48 bits of hash: in a shard of a hundred million keys, one in three million shares its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct KeyHash(u64);

impl KeyHash {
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
pub(super) struct Posting {
    pub(super) key: KeyHash,
    pub(super) group: GroupNumber,
    pub(super) touched: Touched,
}

impl Posting {
    fn order(&self) -> (KeyHash, GroupNumber) {
        (self.key, self.group)
    }
}

/// What the manifest says of a run. Its file is sealed blocks of postings, then sealed fences.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RunHeader {
    pub(super) file: File,
    pub(super) groups: Range<GroupNumber>,
    pub(super) tier: u8,
    /// A hash of what it was made from, so that no name is used for other bytes.
    source: u64,
    fences_at: u64,
    fences_hash: Hallmark,
}

impl RunHeader {
    pub(super) fn path(&self) -> String {
        let Range { start, end } = self.groups;
        format!("{FOLDER}/{:08}-{:08}-{:016x}.postings", start.0, end.0, self.source)
    }
}

/// A block's first posting, and its place in the file.
#[derive(Serialize, Deserialize)]
pub(super) struct Fence {
    first: (KeyHash, GroupNumber),
    offset: u64,
    hash: Hallmark,
}

pub(super) struct Run {
    pub(super) header: RunHeader,
    fences: Vec<Fence>,
}

impl Run {
    pub(super) fn open(shelf: &dyn Shelf, header: RunHeader) -> Result<Self, StoreError> {
        let place = header.fences_at..header.file.bytes;
        Ok(Self { fences: header.file.unseal(shelf, place, header.fences_hash)?, header })
    }

    /// Writes the run for one object.
    pub(super) fn create(
        shelf: &dyn Shelf,
        object: &File,
        groups: Range<GroupNumber>,
        mut postings: Vec<Posting>,
        block_postings: usize,
    ) -> Result<Self, StoreError> {
        postings.sort_unstable_by_key(Posting::order);
        postings.dedup_by(|twin, kept| {
            let same = twin.order() == kept.order();
            kept.touched.add(if same { twin.touched } else { Touched::NOTHING });
            same
        });
        let mut writer = Writer::new(shelf, groups, 0, &[object], block_postings)?;
        postings.into_iter().try_for_each(|posting| writer.push(posting))?;
        writer.finish()
    }

    /// The postings of `key` within `groups`, in order. Blocks are read as they are needed.
    pub(super) fn find<'a>(
        &'a self,
        shelf: &'a dyn Shelf,
        key: KeyHash,
        groups: Range<GroupNumber>,
    ) -> impl DoubleEndedIterator<Item = Result<Posting, StoreError>> + 'a {
        let own = &self.header.groups;
        let wanted = (key, groups.start.max(own.start))..(key, groups.end.min(own.end));
        let start = self.fences.partition_point(|fence| fence.first <= wanted.start);
        let end = self.fences.partition_point(|fence| fence.first < wanted.end);
        let blocks = if wanted.is_empty() { 0..0 } else { start.saturating_sub(1)..end };
        blocks.flat_map(move |block| match self.block(shelf, block) {
            Ok(all) => all.into_iter().filter(|it| wanted.contains(&it.order())).map(Ok).collect(),
            Err(error) => vec![Err(error)],
        })
    }

    fn block(&self, shelf: &dyn Shelf, block: usize) -> Result<Vec<Posting>, StoreError> {
        let (file, fence) = (&self.header.file, &self.fences[block]);
        let end = self.fences.get(block + 1).map_or(self.header.fences_at, |next| next.offset);
        let mut postings: Vec<Posting> = file.unseal(shelf, fence.offset..end, fence.hash)?;
        let mut key = fence.first.0;
        for posting in &mut postings {
            key.0 = key.0.wrapping_add(posting.key.0);
            posting.key = key;
        }
        Ok(postings)
    }
}

/// Writes one run with the postings of consecutive others, holding a block of each at a time.
pub(super) struct Merge {
    inputs: [Input; FAN_IN],
    writer: Writer,
}

struct Input {
    run: Arc<Run>,
    unread: Range<usize>,
    /// What is left of the block in hand.
    block: std::vec::IntoIter<Posting>,
}

impl Merge {
    pub(super) fn begin(
        shelf: &dyn Shelf,
        runs: &[Arc<Run>; FAN_IN],
        block_postings: usize,
    ) -> Result<Self, StoreError> {
        let (first, last) = (&runs[0].header, &runs[FAN_IN - 1].header);
        let (groups, tier) = (first.groups.start..last.groups.end, first.tier.saturating_add(1));
        let sources = runs.each_ref().map(|run| &run.header.file);
        let writer = Writer::new(shelf, groups, tier, &sources, block_postings)?;
        let input =
            |run: Arc<Run>| Input { unread: 0..run.fences.len(), run, block: Default::default() };
        Ok(Self { inputs: runs.clone().map(input), writer })
    }

    /// Moves up to so many postings. Returns whether none is left.
    pub(super) fn step(&mut self, shelf: &dyn Shelf, postings: usize) -> Result<bool, StoreError> {
        for _ in 0..postings {
            for Input { run, unread, block } in &mut self.inputs {
                if block.as_slice().is_empty()
                    && let Some(next) = unread.next()
                {
                    *block = run.block(shelf, next)?.into_iter();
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

    pub(super) fn finish(self) -> Result<Run, StoreError> {
        self.writer.finish()
    }
}

struct Writer {
    run: Run,
    upload: Box<dyn Upload>,
    block: Vec<Posting>,
    block_postings: usize,
}

impl Writer {
    fn new(
        shelf: &dyn Shelf,
        groups: Range<GroupNumber>,
        tier: u8,
        sources: &[&File],
        block_postings: usize,
    ) -> Result<Self, StoreError> {
        let source = xxh3_64(&codec::encode(&(sources, block_postings)));
        let (file, fences_at, fences_hash) = Default::default();
        let mut header = RunHeader { file, groups, tier, source, fences_at, fences_hash };
        header.file.path = header.path();
        let upload = shelf.upload(&header.file.path)?;
        let run = Run { header, fences: Vec::new() };
        Ok(Self { run, upload, block: Vec::new(), block_postings })
    }

    fn push(&mut self, posting: Posting) -> Result<(), StoreError> {
        self.block.push(posting);
        if self.block.len() >= self.block_postings { self.end_block() } else { Ok(()) }
    }

    /// Each hash is stored as its distance from the one before, which takes half the bytes.
    fn end_block(&mut self) -> Result<(), StoreError> {
        let Some(first) = self.block.first().map(Posting::order) else { return Ok(()) };
        let mut before = first.0;
        for posting in &mut self.block {
            (posting.key.0, before) = (posting.key.0.wrapping_sub(before.0), posting.key);
        }
        let bytes = codec::seal(FORMAT, &self.block);
        let (offset, hash) = (self.run.header.file.bytes, Hallmark::of(&bytes));
        self.run.fences.push(Fence { first, offset, hash });
        self.block.clear();
        self.write(&bytes)
    }

    fn write(&mut self, bytes: &[u8]) -> Result<(), StoreError> {
        self.run.header.file.extend(bytes);
        self.upload.write(bytes)
    }

    fn finish(mut self) -> Result<Run, StoreError> {
        self.end_block()?;
        self.run.header.fences_at = self.run.header.file.bytes;
        let fences = codec::seal(FORMAT, &self.run.fences);
        self.run.header.fences_hash = Hallmark::of(&fences);
        self.write(&fences)?;
        self.upload.finish()?;
        Ok(self.run)
    }
}
