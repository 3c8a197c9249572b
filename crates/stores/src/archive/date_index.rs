//! Turns a time into a position, exactly and however long ago it was.
//!
//! It has a mark for every fold that has a time and took a position, whichever shards that wrote to.
//! So any shard can answer for the whole log. A save writes its marks as one file, together with those
//! of the newest files that are not much larger, so the files are few and a lookup reads one.
//!
//! After an [undated](Date::is_undated) mark, no time is answered until the next dated one. So the
//! first dated fold has a mark even if it took no position, which then repeats the last one.

use meridian_model::query::UndatedSpan;
use meridian_model::{Date, Position, codec};
use serde::{Deserialize, Serialize};

use super::blob_store::{BlobStore, damaged};
use super::file::FileRef;
use super::postings;
use crate::{LOOKUP_WORK, Result, StoreError};

/// The work charged for each mark of a file that is read.
const MARK_WORK: usize = 8;

/// A fold's time, and its last position. In a list of marks, neither ever falls.
pub(super) type DateMark = (Date, Position);

/// A file's contents: how far each mark is past the one before, in microseconds and positions.
pub(super) type DateSteps = Vec<(u64, u64)>;

/// Oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct DateIndex(pub(super) Vec<DateFile>);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct DateFile {
    pub(super) file: FileRef,
    first_date: Date,
    last_position: Position,
    marks: usize,
}

/// The last position that was merged by some time. It is `None` if every mark is later.
pub(super) type PositionAtTime = std::result::Result<Option<Position>, UndatedSpan>;

/// `None` if all of `marks` are later than `date`.
fn last_mark_by(marks: &[DateMark], date: Date) -> Option<DateMark> {
    marks[..marks.partition_point(|mark| mark.0 <= date)].last().copied()
}

impl DateIndex {
    pub(super) fn last_position(&self) -> Position {
        self.0.last().map_or(Position::ZERO, |last| last.last_position)
    }

    /// `marks` follow all that it has. No merge makes a file of more than `max_marks`.
    pub(super) fn append(
        &mut self,
        blobs: &dyn BlobStore,
        max_marks: usize,
        mut marks: Vec<DateMark>,
    ) -> Result<()> {
        // A mark that repeats a position stays in one file with the mark before it.
        let repeats =
            |it: &mut DateFile| marks.first().map(|mark| mark.1) == Some(it.last_position);
        if let Some(earlier) = self.0.pop_if(repeats) {
            match earlier.read(blobs) {
                Ok(read) if read.last().is_some_and(|mark| mark.0.is_undated()) => {
                    marks.splice(..0, read);
                }
                Ok(_) | Err(StoreError::Unreadable(_)) => {
                    self.0.push(earlier);
                    marks.remove(0);
                }
                Err(error) => return Err(error),
            }
        }
        marks.dedup_by(|mark, before| mark.1 == before.1 && !before.0.is_undated());
        let Some(&(_, last_position)) = marks.last() else { return Ok(()) };
        while let Some(earlier) =
            self.0.pop_if(|it| it.marks <= 2 * marks.len() && it.marks + marks.len() <= max_marks)
        {
            let read = earlier.read(blobs);
            if let Err(StoreError::Unreadable(_)) = read {
                self.0.push(earlier);
                break;
            }
            marks.splice(..0, read?);
        }
        let step = |last: &mut (u64, u64), (date, Position(position)): &DateMark| {
            let before = std::mem::replace(last, (date.as_micros(), *position));
            Some((last.0.wrapping_sub(before.0), last.1.wrapping_sub(before.1)))
        };
        let bytes = codec::encode(&DateSteps::from_iter(marks.iter().scan((0, 0), step)));
        let ((first_date, Position(first)), hash) = (marks[0], codec::extend_hash(0, &bytes));
        let path = format!("{}/{first:016}-{hash:016x}.dates", postings::FOLDER);
        let mut file = FileRef { path: blobs.unused_path(path), ..FileRef::default() };
        file.extend(&bytes);
        blobs.put(&file.path, bytes)?;
        self.0.push(DateFile { file, first_date, last_position, marks: marks.len() });
        Ok(())
    }

    /// It goes by its own marks, and by the `unsaved` ones that follow them.
    pub(super) fn position_at(
        &self,
        blobs: &dyn BlobStore,
        unsaved: &[DateMark],
        date: Date,
    ) -> Result<PositionAtTime> {
        let mut last_read = (None, Vec::new());
        let mut mark_by = |date| -> Result<Option<DateMark>> {
            let (found, file) = (last_mark_by(unsaved, date), self.file_at(date));
            let (None, Some(file)) = (found, file) else { return Ok(found) };
            if last_read.0 != Some(&file.file.path) {
                last_read = (Some(&file.file.path), file.read(blobs)?);
            }
            Ok(last_mark_by(&last_read.1, date))
        };
        // An undated time has been rounded up, so its entries may have been merged by `date` too.
        let rounded_up = mark_by(date.next_undated())?.filter(|mark| mark.0.is_undated());
        Ok(match rounded_up.or(mark_by(date)?) {
            Some((time, through)) if time.is_undated() => {
                let before = mark_by(Date::from_micros(time.as_micros() - 1))?;
                Err(UndatedSpan { after: before.map_or(Position::ZERO, |mark| mark.1), through })
            }
            found => Ok(found.map(|mark| mark.1)),
        })
    }

    /// The last position that is known to be at least this old, or else 0.
    pub(super) fn aged_through(
        &self,
        blobs: &dyn BlobStore,
        now: Date,
        age: std::time::Duration,
    ) -> Result<Position> {
        let date = Date::ZERO + (now - Date::ZERO).saturating_sub(age);
        let found = self.position_at(blobs, &[], date)?;
        Ok(found.map_or_else(|undated| undated.after, Option::unwrap_or_default))
    }

    /// What a query is charged for that.
    pub(super) fn work_at(&self, date: Date) -> usize {
        self.file_at(date).map_or(0, |file| LOOKUP_WORK + MARK_WORK * file.marks)
    }

    fn file_at(&self, date: Date) -> Option<&DateFile> {
        self.0[..self.0.partition_point(|it| it.first_date <= date)].last()
    }

    /// Drops the files whose marks are all earlier than `position`.
    pub(super) fn forget_before(&mut self, position: Position) {
        self.0.retain(|file| file.last_position >= position);
    }

    /// The mark that repeats this position, if an undated span ended there.
    pub(super) fn span_end_at(
        &self,
        blobs: &dyn BlobStore,
        position: Position,
    ) -> Result<Option<DateMark>> {
        let file = self.0.get(self.0.partition_point(|it| it.last_position < position));
        let marks = file.map_or(Ok(Vec::new()), |file| file.read(blobs))?;
        Ok(marks.into_iter().filter(|mark| mark.1 == position).nth(1))
    }

    /// The marks after `position` in the first file that has any.
    pub(super) fn next_marks(
        &self,
        blobs: &dyn BlobStore,
        position: Position,
    ) -> Result<Vec<DateMark>> {
        let next = self.0.get(self.0.partition_point(|it| it.last_position <= position));
        let mut marks = next.map_or(Ok(Vec::new()), |file| file.read(blobs))?;
        marks.retain(|mark| mark.1 > position);
        Ok(marks)
    }
}

impl DateFile {
    fn read(&self, blobs: &dyn BlobStore) -> Result<Vec<DateMark>> {
        let bytes = self.file.read_next(blobs, &mut FileRef::default(), usize::MAX)?;
        let steps: DateSteps =
            codec::decode(&bytes).map_err(|why| damaged(&self.file.path, why))?;
        let mark = |last: &mut (u64, u64), step: (u64, u64)| {
            *last = (last.0.wrapping_add(step.0), last.1.wrapping_add(step.1));
            Some((Date::from_micros(last.0), Position(last.1)))
        };
        Ok(steps.into_iter().scan((0, 0), mark).collect())
    }
}
