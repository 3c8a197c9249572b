//! One sorted file of packs. Its blocks, index, filter and checksums are those of `lsm-tree`.
//!
//! A pack is stored under its key, with its *oldest* version as the sequence number. So the filter
//! knows keys rather than versions, and one point read finds the pack that a position falls in.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};

use lsm_tree::table::Writer;
use lsm_tree::{Cache, Checksum, CompressionType, DescriptorTable, InternalValue, ValueType};
use meridian_model::Position;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use super::pack::{self, Change, Cursor, Pack};
use super::{Flow, Search};
use crate::engine::Slice;
use crate::store::SCRUB_BYTES;
use crate::{Pace, StoreError, Tuning};

const OPEN_FILES: usize = 256;

/// A point read copies, checks and unpacks a whole block. A pack ends at about this size too.
const BLOCK_BYTES: usize = 4 << 10;

/// Each engine has caches of its own, so its tables need no number to tell them from others'.
const TREE: u64 = 0;

impl From<lsm_tree::Error> for StoreError {
    fn from(error: lsm_tree::Error) -> Self {
        match error {
            lsm_tree::Error::Io(error) => error.into(),
            damage => Self::Damaged(damage.to_string()),
        }
    }
}

/// The folder of an engine's tables, and what they share.
pub(super) struct Shelf {
    pub(super) folder: PathBuf,
    pub(super) table_bytes: usize,
    pub(super) keys_rise: bool,
    /// Half the cache's memory is for whole indexes and filters, and this much of it is taken.
    resident_bytes: AtomicUsize,
    most_resident_bytes: usize,
    blocks: Arc<Cache>,
    files: Arc<DescriptorTable>,
    /// Higher than that of any table or run.
    pub(super) next_number: AtomicU64,
    /// The folder may have another owner now, so a late reader must delete nothing in it.
    pub(super) is_closed: AtomicBool,
}

impl Shelf {
    pub(super) fn new(folder: PathBuf, tuning: &Tuning) -> Self {
        Self {
            folder,
            table_bytes: tuning.table_bytes,
            keys_rise: tuning.keys_rise,
            resident_bytes: AtomicUsize::new(0),
            most_resident_bytes: tuning.cache_bytes / 2,
            blocks: Arc::new(Cache::with_capacity_bytes(tuning.cache_bytes as u64 / 2)),
            files: Arc::new(DescriptorTable::new(OPEN_FILES)),
            next_number: AtomicU64::new(0),
            is_closed: AtomicBool::new(false),
        }
    }

    pub(super) fn take_number(&self) -> u64 {
        self.next_number.fetch_add(1, SeqCst)
    }

    pub(super) fn path(&self, number: u64) -> PathBuf {
        self.folder.join(number.to_string())
    }
}

/// What a manifest says of a table.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Label {
    pub(super) number: u64,
    /// Drawn when it was written, and kept inside it. Numbers recur in every store.
    identity: u64,
    pub(super) bytes: u64,
    checksum: u128,
}

/// Its file goes with its last reader, unless a manifest may name it.
pub(super) struct Table {
    shelf: Arc<Shelf>,
    number: u64,
    inner: lsm_tree::Table,
    pub(super) is_listed: AtomicBool,
}

impl Table {
    pub(super) fn open(shelf: &Arc<Shelf>, label: Label) -> Result<Self, StoreError> {
        let path = shelf.path(label.number);
        check_sections(&path)?;
        let table = Self::read(shelf, label.number, Checksum::from_raw(label.checksum))?;
        table.is_listed.store(true, SeqCst);
        let damaged = || StoreError::Damaged(format!("{} is another table", path.display()));
        (table.label() == label).then_some(table).ok_or_else(damaged)
    }

    fn read(shelf: &Arc<Shelf>, number: u64, checksum: Checksum) -> Result<Self, StoreError> {
        let (blocks, files) = (Arc::clone(&shelf.blocks), Some(Arc::clone(&shelf.files)));
        let path = shelf.path(number);
        let inner = lsm_tree::Table::recover(path, checksum, 0, TREE, blocks, files, true, true)?;
        let table =
            Self { shelf: Arc::clone(shelf), number, inner, is_listed: AtomicBool::new(false) };
        shelf.resident_bytes.fetch_add(table.resident_bytes(), SeqCst);
        Ok(table)
    }

    fn resident_bytes(&self) -> usize {
        self.inner.pinned_filter_size() + self.inner.pinned_block_index_size()
    }

    pub(super) fn label(&self) -> Label {
        let checksum = self.inner.checksum().into_u128();
        Label {
            number: self.number,
            identity: self.inner.id(),
            bytes: self.inner.metadata.file_size,
            checksum,
        }
    }

    pub(super) fn rows(&self) -> u64 {
        self.inner.metadata.item_count
    }

    pub(super) fn first_key(&self) -> &Slice {
        self.inner.metadata.key_range.min()
    }

    pub(super) fn last_key(&self) -> &Slice {
        self.inner.metadata.key_range.max()
    }

    pub(super) fn search(&self, search: &mut Search<'_>) -> Flow {
        while let Some(row) = self.inner.get(search.key, search.below.0, search.hash)? {
            let mut cursor = Cursor::START;
            while let Some((version, value)) = cursor.next(&row.value)? {
                if search.offer(version, value.map(|value| &row.value[value]))?.is_break() {
                    return Ok(ControlFlow::Break(()));
                }
            }
            if !pack::goes_on(&row.value) {
                break;
            }
            search.below = search.below.min(Position(row.key.seqno));
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Reads through the cache.
    pub(super) fn range(
        self: Arc<Self>,
        keys: std::ops::Range<Slice>,
    ) -> impl Iterator<Item = Result<Pack, StoreError>> + Send {
        self.inner.range(keys).map(move |row| self.pack(row))
    }

    /// Reads all of it, past the cache.
    pub(super) fn scan(self: Arc<Self>) -> impl Iterator<Item = Result<Pack, StoreError>> + Send {
        let (rows, failure) = match self.inner.scan() {
            Ok(rows) => (Some(rows), None),
            Err(failure) => (None, Some(Err(failure))),
        };
        rows.into_iter().flatten().chain(failure).map(move |row| self.pack(row))
    }

    /// It takes `self` so that an iterator that calls it keeps the file.
    fn pack(&self, row: lsm_tree::Result<InternalValue>) -> Result<Pack, StoreError> {
        Ok(row.map(|row| (row.key.user_key, row.value))?)
    }

    /// Whether to go on.
    pub(super) fn scrub(&self, pace: Pace<'_>) -> Result<bool, StoreError> {
        let path = &*self.inner.path;
        let (mut file, mut piece) = (File::open(path)?, vec![0; SCRUB_BYTES]);
        let mut hash = Xxh3Default::new();
        while let count @ 1.. = std::io::Read::read(&mut file, &mut piece)? {
            hash.update(&piece[..count]);
            if !pace(count) {
                return Ok(false);
            }
        }
        let damaged = || StoreError::Damaged(format!("{} has changed", path.display()));
        (hash.digest128() == self.label().checksum).then_some(true).ok_or_else(damaged)
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        self.shelf.resident_bytes.fetch_sub(self.resident_bytes(), SeqCst);
        if !self.is_listed.load(SeqCst) && !self.shelf.is_closed.load(SeqCst) {
            self.shelf.files.remove_for_table(&(TREE, self.inner.id()).into());
            // If this fails, the next opening clears the file away.
            fs::remove_file(&*self.inner.path).ok();
        }
    }
}

/// The library allocates for as many sections as a table claims, before it checks that claim. With
/// one bit flipped that is more memory than there is, and the process would abort at every start.
fn check_sections(path: &Path) -> Result<(), StoreError> {
    const MOST_SECTIONS: u32 = 64;
    let sections = || {
        let (file, mut bytes) = (File::open(path).ok()?, [0; 8]);
        file.read_exact_at(&mut bytes, file.metadata().ok()?.len().checked_sub(16)?).ok()?;
        let contents_at = u64::from_le_bytes(bytes);
        file.read_exact_at(&mut bytes, contents_at).ok()?;
        Some(u32::from_le_bytes(bytes.strip_prefix(b"TOC!")?.try_into().ok()?))
    };
    let damaged = || StoreError::Damaged(format!("the end of {}", path.display()));
    (sections() <= Some(MOST_SECTIONS)).then_some(()).ok_or_else(damaged)
}

/// How long a table is expected to last, which decides how it is written.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Age {
    /// Straight from memory. There are only a few, so their indexes and filters stay in memory.
    Young,
    /// Theirs do while there is room, and are otherwise cut into blocks that go through the cache.
    Middle,
    /// It has the bulk of the data, and is rewritten so seldom that it is worth compressing.
    Old,
}

/// Writes changes, which come in order, into tables. It never splits a key between two.
pub(super) struct Scribe<'a> {
    shelf: &'a Arc<Shelf>,
    age: Age,
    tables: Vec<Table>,
    open: Option<(u64, Writer)>,
    open_bytes: usize,
    key: Slice,
    pack: Vec<u8>,
    oldest: Position,
}

impl<'a> Scribe<'a> {
    pub(super) fn new(shelf: &'a Arc<Shelf>, age: Age) -> Self {
        let (tables, key, pack) = (Vec::new(), Slice::empty(), Vec::new());
        Self { shelf, age, tables, open: None, open_bytes: 0, key, pack, oldest: Position::ZERO }
    }

    pub(super) fn write(&mut self, change: Change) -> Result<(), StoreError> {
        if change.key != self.key {
            assert!(change.key > self.key, "keys must rise");
            self.close_pack()?;
            if self.open_bytes >= self.shelf.table_bytes {
                self.close_table()?;
            }
            self.key = change.key;
        } else if self.pack.len() >= BLOCK_BYTES {
            pack::mark_going_on(&mut self.pack);
            self.close_pack()?;
        }
        pack::push(&mut self.pack, change.version, change.value.as_deref());
        self.oldest = change.version;
        Ok(())
    }

    /// The tables are durable, but nothing names them yet.
    pub(super) fn finish(mut self) -> Result<Vec<Table>, StoreError> {
        self.close_pack()?;
        self.close_table()?;
        Ok(self.tables)
    }

    fn close_pack(&mut self) -> Result<(), StoreError> {
        if self.pack.is_empty() {
            return Ok(());
        }
        let (_, writer) = match &mut self.open {
            Some(writer) => writer,
            none => none.insert(new_writer(self.shelf, self.age)?),
        };
        let (key, pack) = (self.key.clone(), &self.pack[..]);
        writer.write(InternalValue::from_components(key, pack, self.oldest.0, ValueType::Value))?;
        self.open_bytes += self.key.len() + self.pack.len();
        self.pack.clear();
        Ok(())
    }

    fn close_table(&mut self) -> Result<(), StoreError> {
        self.open_bytes = 0;
        if let Some((number, writer)) = self.open.take()
            && let Some((_, checksum)) = writer.finish()?
        {
            self.tables.push(Table::read(self.shelf, number, checksum)?);
        }
        Ok(())
    }
}

fn new_writer(shelf: &Shelf, age: Age) -> Result<(u64, Writer), StoreError> {
    let number = shelf.take_number();
    let identity = RandomState::new().hash_one(number);
    let mut writer =
        Writer::new(shelf.path(number), identity, 0)?.use_data_block_size(BLOCK_BYTES as u32);
    if age != Age::Young && shelf.resident_bytes.load(SeqCst) >= shelf.most_resident_bytes {
        writer = writer.use_partitioned_index().use_partitioned_filter();
    }
    if age == Age::Old && !shelf.keys_rise {
        writer = writer.use_data_block_compression(CompressionType::Lz4);
    }
    Ok((number, writer))
}
