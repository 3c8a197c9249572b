//! A scan's entities, compressed in a file with no name, which vanishes with the process.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::path::Path;

use anyhow::Result;
use meridian_model::{ValueRef, codec};

const BUFFER_BYTES: usize = 128 << 10;
const COMPRESSION_LEVEL: i32 = 1;

/// An entity's key, some of its attributes, and whether those are its last.
pub(super) type EntityPart<'a> = (&'a str, Vec<(&'a str, ValueRef<'a>)>, bool);

pub(super) struct SpoolWriter {
    file: BufWriter<zstd::Encoder<'static, File>>,
    record: Vec<u8>,
}

impl SpoolWriter {
    pub(super) fn new(folder: &Path) -> io::Result<Self> {
        let mut encoder = zstd::Encoder::new(tempfile::tempfile_in(folder)?, COMPRESSION_LEVEL)?;
        encoder.include_checksum(true)?;
        Ok(Self { file: BufWriter::with_capacity(BUFFER_BYTES, encoder), record: Vec::new() })
    }

    pub(super) fn push(&mut self, part: &EntityPart<'_>) -> io::Result<()> {
        self.record.clear();
        codec::encode_into(part, &mut self.record);
        self.file.write_all(&self.record.len().to_ne_bytes())?;
        self.file.write_all(&self.record)
    }

    pub(super) fn finish(self) -> io::Result<Spool> {
        let mut file = self.file.into_inner()?.finish()?;
        file.rewind()?;
        Ok(Spool(file))
    }
}

pub(super) struct Spool(File);

impl Spool {
    pub(super) fn read(self, mut visit: impl FnMut(EntityPart<'_>) -> Result<()>) -> Result<()> {
        let mut file = BufReader::with_capacity(BUFFER_BYTES, zstd::Decoder::new(self.0)?);
        let (mut length, mut record) = ([0; size_of::<usize>()], Vec::new());
        while !file.fill_buf()?.is_empty() {
            file.read_exact(&mut length)?;
            record.resize(usize::from_ne_bytes(length), 0);
            file.read_exact(&mut record)?;
            visit(codec::decode(&record)?)?;
        }
        Ok(())
    }
}
