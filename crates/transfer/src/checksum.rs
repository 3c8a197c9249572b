//! The checksum of an export, which covers every byte after itself.
//!
//! It lies between Parquet's opening magic and the first page, where no reader looks. So a tool that
//! edits the table drops it, as it would not drop metadata. Such a tool also replaces the writer's
//! name in the footer. A file that has either mark is checked, so damage to one hides nothing.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;

use anyhow::{Result, ensure};
use parquet::file::writer::SerializedFileWriter;
use xxhash_rust::xxh3::Xxh3;

/// How the footer's `created_by` starts.
pub(crate) const WRITER: &str = "meridian-export";
/// How the file starts. The checksum follows.
const OPENING: &[u8] = b"PAR1meridian-xxh3";
const HEAD_BYTES: usize = OPENING.len() + size_of::<u64>();

/// A hash of the file from its cursor on.
pub(crate) fn of_rest(file: &File) -> io::Result<u64> {
    let (mut reader, mut hash) = (BufReader::with_capacity(1 << 20, file), Xxh3::new());
    while !reader.fill_buf()?.is_empty() {
        hash.update(reader.buffer());
        reader.consume(reader.buffer().len());
    }
    Ok(hash.digest())
}

/// Call it before the first row group.
pub(crate) fn leave_room(writer: &mut SerializedFileWriter<&File>) -> io::Result<()> {
    writer.write_all(&[0; HEAD_BYTES][writer.bytes_written()..])
}

/// Call it once the footer is written.
pub(crate) fn seal(file: &File) -> io::Result<()> {
    file.write_all_at(&right_head(file)?, 0)
}

/// Any file passes that is not an export, or is one from before checksums.
pub(crate) fn verify(file: &File, created_by: Option<&str>) -> Result<()> {
    let mut head = Vec::new();
    file.take(HEAD_BYTES as u64).read_to_end(&mut head)?;
    if head.starts_with(OPENING) || created_by.is_some_and(|it| it.starts_with(WRITER)) {
        ensure!(head == right_head(file)?, "this export is damaged: its checksum does not match");
    }
    Ok(())
}

fn right_head(mut file: &File) -> io::Result<Vec<u8>> {
    file.seek(SeekFrom::Start(HEAD_BYTES as u64))?;
    Ok([OPENING, &of_rest(file)?.to_le_bytes()].concat())
}
