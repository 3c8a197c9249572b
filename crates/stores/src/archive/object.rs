//! One Parquet object: the writes of a range of positions, sorted by entity and then position.
//!
//! Between its last row group and its footer lies a *directory*, which other readers never see. It
//! has each row group's place and checksum, so that a lookup need not parse the footer, and decodes
//! nothing that it has not checked.

use std::ops::Range;

use bytes::Bytes;
use meridian_model::{Key, Position, Write, codec};
use parquet::errors::ParquetError;
use serde::{Deserialize, Serialize};

use super::columns::{self, COLUMNS, Chunks, Columns, FileWriter, Row};
use super::file::{File, Hallmark};
use super::names::{Names, Touched};
use super::postings::{GroupNumber, KeyHash, Posting};
use super::shelf::{Shelf, damaged};
use crate::StoreError;

pub(super) const FOLDER: &str = "objects";

/// What the manifest says of an object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Object {
    pub(super) file: File,
    pub(super) first_position: Position,
    pub(super) last_position: Position,
    pub(super) rows: u64,
    pub(super) groups: Range<GroupNumber>,
    pub(super) directory: Range<u64>,
    directory_hash: Hallmark,
}

/// What an object's directory says of a row group.
#[derive(Serialize, Deserialize)]
pub(super) struct Group {
    pub(super) first_entity: Key,
    pub(super) least_position: Position,
    pub(super) most_position: Position,
    rows: usize,
    offset: u64,
    lengths: [u32; COLUMNS],
    checksum: u32,
}

impl Object {
    /// Names sort by position. The checksum is part of one, so no name is used for other bytes.
    pub(super) fn path(&self) -> String {
        let (first, last) = (self.first_position.0, self.last_position.0);
        let (group, checksum) = (self.groups.start.0, self.file.crc32c);
        format!("{FOLDER}/{first:016}-{last:016}-{group:08}-{checksum:08x}.parquet")
    }

    pub(super) fn directory(&self, shelf: &dyn Shelf) -> Result<Vec<Group>, StoreError> {
        self.file.unseal(shelf, self.directory.clone(), self.directory_hash)
    }

    /// Visits a group's rows of the entities from `first` up to, but not including, `end`.
    pub(super) fn scan(
        &self,
        shelf: &dyn Shelf,
        group: &Group,
        first: &str,
        end: Option<&str>,
        visit: impl FnMut(Row<'_>),
    ) -> Result<(), StoreError> {
        let path = &self.file.path;
        let length: u64 = group.lengths.into_iter().map(u64::from).sum();
        let mut bytes = shelf.read(path, group.offset..group.offset.saturating_add(length))?;
        if crc32c::crc32c(&bytes) != group.checksum {
            return Err(damaged(path, "a row group's checksum does not match"));
        }
        let columns = group.lengths.map(|length| bytes.split_to(length as usize));
        Chunks { rows: group.rows, columns }
            .scan(first, end, visit)
            .map_err(|why| damaged(path, why))
    }
}

/// An object that is not on the shelf yet, and what the index must learn of it.
pub(super) struct Draft {
    pub(super) object: Object,
    pub(super) bytes: Bytes,
    pub(super) postings: Vec<Posting>,
}

impl Draft {
    /// `rows` is sorted and not empty. Its groups are numbered from `first`.
    pub(super) fn new(
        mut rows: &[(Position, &Write)],
        first: GroupNumber,
        group_bytes: usize,
        names: &mut Names,
    ) -> Result<Self, ParquetError> {
        let mut file = columns::file_writer(rows.len() * 128)?;
        let (mut groups, mut postings) = (Vec::new(), Vec::with_capacity(rows.len()));
        while !rows.is_empty() {
            let mut bytes = 0;
            let full = rows.iter().position(|(_, write)| {
                bytes += write.weight();
                bytes >= group_bytes
            });
            let group;
            (group, rows) = rows.split_at(full.map_or(rows.len(), |last| last + 1));
            let columns = shred(group, first.plus(groups.len()), names, &mut postings);
            groups.push(write_group(&mut file, group, columns)?);
        }
        let directory_start = file.bytes_written() as u64;
        let sealed = codec::seal(&groups);
        file.write_all(&sealed)?;
        let directory = directory_start..file.bytes_written() as u64;
        let bytes = Bytes::from(file.into_inner()?);
        let mut object = Object {
            file: File::of(String::new(), &bytes),
            first_position: groups.iter().map(|group| group.least_position).min().expect("rows"),
            last_position: groups.iter().map(|group| group.most_position).max().expect("rows"),
            rows: groups.iter().map(|group| group.rows as u64).sum(),
            groups: first..first.plus(groups.len()),
            directory,
            directory_hash: Hallmark::of(&sealed),
        };
        object.file.path = object.path();
        Ok(Self { object, bytes, postings })
    }
}

/// Splits one group's rows into columns, and adds a posting for each of its entities.
fn shred(
    rows: &[(Position, &Write)],
    group: GroupNumber,
    names: &mut Names,
    postings: &mut Vec<Posting>,
) -> Columns {
    let mut columns = Columns::of(rows);
    for writes in rows.chunk_by(|(_, one), (_, next)| one.entity == next.entity) {
        let mut touched = Touched::NOTHING;
        for (position, write) in writes {
            columns.push(*position, write, |attribute| touched.add(names.learn(attribute)));
            if write.removed {
                touched.add(Touched::REMOVAL);
            }
        }
        postings.push(Posting { key: KeyHash::of(&writes[0].1.entity), group, touched });
    }
    columns
}

fn write_group(
    file: &mut FileWriter,
    rows: &[(Position, &Write)],
    columns: Columns,
) -> Result<Group, ParquetError> {
    let offset = file.bytes_written();
    let written = columns.write_to(file)?;
    file.flush()?;
    let positions = rows.iter().map(|(position, _)| *position);
    Ok(Group {
        first_entity: rows[0].1.entity.clone(),
        least_position: positions.clone().min().expect("a group has rows"),
        most_position: positions.max().expect("a group has rows"),
        rows: rows.len(),
        offset: offset as u64,
        lengths: std::array::from_fn(|column| written.column(column).compressed_size() as u32),
        checksum: crc32c::crc32c(&file.inner()[offset..]),
    })
}
