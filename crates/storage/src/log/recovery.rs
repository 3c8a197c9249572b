//! Reads a log's files back into a catalog.
//!
//! Only the last write can be torn. Any other flaw is damage, with one exception: a flaw in the
//! last write, or in the start of the newest file, looks like a tear. The log is then cut back to
//! before it, which leaves the disk as it was at an earlier time, and every restart allows for that.

use super::catalog::Catalog;
use super::directory::Directory;
use super::item::{Item, Label, Place, has_later_commit};
use crate::failure::Failure;

#[derive(Default)]
pub(super) struct Recovery {
    pub(super) catalog: Catalog,
    /// The last file with a whole write in it, and where its last such write ends.
    pub(super) newest: (u64, u32),
    /// Earlier files that nothing needs.
    pub(super) spares: Vec<u64>,
}

/// The whole writes of one file.
struct Contents {
    items: Vec<(Label, Place)>,
    previous_end: u32,
    end: u32,
    oldest: u64,
}

pub(super) fn recover(dir: &Directory) -> Result<Recovery, Failure> {
    let files = dir.files()?;
    let Some(&last) = files.last() else { return Ok(Recovery::default()) };
    let read = |number| match files.contains(&number) {
        true => contents(number, &dir.volume.read_whole(&dir.path_of(number))?),
        false => Err(damaged(number, "is missing")),
    };
    // A file is made before it is written to, so the last may hold nothing yet.
    let (number, newest) = match read(last)? {
        Some(newest) => (last, newest),
        None if last <= 1 => return Ok(Recovery::default()),
        None => (last - 1, read(last - 1)?.ok_or_else(|| damaged(last - 1, "starts badly"))?),
    };
    let mut recovery = Recovery {
        catalog: Catalog::default(),
        newest: (number, newest.end),
        spares: files.range(..newest.oldest).copied().collect(),
    };
    let older = (newest.oldest..number).map(|number| (number, read(number)));
    let mut end = None;
    for (number, contents) in older.chain([(number, Ok(Some(newest)))]) {
        let contents = contents?.ok_or_else(|| damaged(number, "starts badly"))?;
        if end.replace(contents.end).is_some_and(|end| end != contents.previous_end) {
            return Err(damaged(number - 1, "ends badly"));
        }
        contents.items.iter().for_each(|(label, place)| recovery.catalog.enter(label, *place));
    }
    // A killed process leaves a write that can be read but is not yet on the disk. Its file's
    // name is, since that is synced before the first write.
    dir.volume.open(&dir.path_of(number))?.sync().map_err(Failure::of_sync)?;
    Ok(recovery)
}

/// `None` if the file has no whole write.
fn contents(file: u64, bytes: &[u8]) -> Result<Option<Contents>, Failure> {
    let Some(start) = Item::read_start(bytes, file)? else { return Ok(None) };
    let Label::Start { salt, previous_end, .. } = start.label else { return Ok(None) };
    let mut contents = Contents { items: Vec::new(), previous_end, end: 0, oldest: 0 };
    let (mut next, mut offset, mut whole) = (Some(start), 0, 0);
    while let Some(Item { label, length, .. }) = next {
        let place = Place { file, offset, length };
        offset = place.end();
        if let Label::Commit { oldest, .. } = label {
            (contents.end, contents.oldest, whole) = (offset, oldest, contents.items.len() + 1);
        }
        contents.items.push((label, place));
        next = Item::read(&bytes[offset as usize..], (salt, offset));
    }
    if has_later_commit(bytes, salt, contents.end) {
        return Err(flawed(file, offset));
    }
    contents.items.truncate(whole);
    Ok((whole > 0).then_some(contents))
}

pub(super) fn flawed(file: u64, offset: u32) -> Failure {
    damaged(file, &format!("has a flaw at byte {offset}"))
}

pub(super) fn damaged(file: u64, how: &str) -> Failure {
    Failure::Damaged(format!("log file {file} {how}"))
}
