//! Crash recovery: rebuilds the index from the log's files.
//!
//! Only the last write can be torn. Any other bad checksum is corruption, with one exception:
//! corruption in the last write, or in the start item of the newest file, looks like a torn write.
//! The log is then truncated, which leaves the disk as it was at an earlier time; every restart
//! allows for an old disk.

use super::directory::LogDirectory;
use super::index::LogIndex;
use super::item::{ItemHeader, ItemLocation, LogItem, has_later_commit};
use crate::failure::RoleFailure;

#[derive(Default)]
pub(super) struct RecoveredLog {
    pub(super) index: LogIndex,
    /// The last file with a complete write, and the offset at which that write ends.
    pub(super) newest: (u64, u32),
    /// Earlier files that are no longer needed.
    pub(super) spares: Vec<u64>,
}

/// The complete writes of one file.
struct FileContents {
    items: Vec<(ItemHeader, ItemLocation)>,
    previous_end: u32,
    end: u32,
    oldest: u64,
}

pub(super) fn recover(dir: &LogDirectory) -> Result<RecoveredLog, RoleFailure> {
    let files = dir.files()?;
    let Some(&last) = files.last() else { return Ok(RecoveredLog::default()) };
    let read = |number| match files.contains(&number) {
        true => contents(number, &dir.volume.read_whole(&dir.path_of(number))?),
        false => Err(damaged(number, "is missing")),
    };
    // A file is created before it is written to, so the last one may still be empty.
    let (number, newest) = match read(last)? {
        Some(newest) => (last, newest),
        None if last <= 1 => return Ok(RecoveredLog::default()),
        None => (last - 1, read(last - 1)?.ok_or_else(|| damaged(last - 1, "has no valid start"))?),
    };
    let mut recovery = RecoveredLog {
        index: LogIndex::default(),
        newest: (number, newest.end),
        spares: files.range(..newest.oldest).copied().collect(),
    };
    let older = (newest.oldest..number).map(|number| (number, read(number)));
    let mut end = None;
    for (number, contents) in older.chain([(number, Ok(Some(newest)))]) {
        let contents = contents?.ok_or_else(|| damaged(number, "has no valid start"))?;
        if end.replace(contents.end).is_some_and(|end| end != contents.previous_end) {
            return Err(damaged(number - 1, "is truncated"));
        }
        contents.items.iter().for_each(|(header, at)| recovery.index.insert(header, *at));
    }
    // A killed process can leave a write that is readable but not yet durable. The file's name is
    // durable, since it is synced before the first write.
    dir.volume.open(&dir.path_of(number))?.sync().map_err(RoleFailure::of_sync)?;
    Ok(recovery)
}

/// `None` if the file has no complete write.
fn contents(file: u64, bytes: &[u8]) -> Result<Option<FileContents>, RoleFailure> {
    let Some(start) = LogItem::read_start(bytes, file)? else { return Ok(None) };
    let ItemHeader::Start { salt, previous_end, .. } = start.header else { return Ok(None) };
    let mut contents = FileContents { items: Vec::new(), previous_end, end: 0, oldest: 0 };
    let (mut next, mut offset, mut whole) = (Some(start), 0, 0);
    while let Some(LogItem { header, length, .. }) = next {
        let location = ItemLocation { file, offset, length };
        offset = location.end();
        if let ItemHeader::Commit { oldest, .. } = header {
            (contents.end, contents.oldest, whole) = (offset, oldest, contents.items.len() + 1);
        }
        contents.items.push((header, location));
        next = LogItem::read(&bytes[offset as usize..], (salt, offset));
    }
    if has_later_commit(bytes, salt, contents.end) {
        return Err(corrupt_at(file, offset));
    }
    contents.items.truncate(whole);
    Ok((whole > 0).then_some(contents))
}

pub(super) fn corrupt_at(file: u64, offset: u32) -> RoleFailure {
    damaged(file, &format!("is corrupt at byte {offset}"))
}

pub(super) fn damaged(file: u64, how: &str) -> RoleFailure {
    RoleFailure::Damaged(format!("log file {file} {how}"))
}
