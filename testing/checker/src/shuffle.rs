//! The shuffle between passes, as in MapReduce: numbered files of blocks, which all machines append
//! to. Each file belongs to one machine.
//!
//! Blocks are unordered. A file is unlinked from the start, so it is gone once it has been read.

#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "the shuffle is on disk")]

use std::cmp::Reverse;
use std::fs::File;
use std::io::{self, BufReader, Seek};
use std::path::Path;
use std::sync::Mutex;

use crate::mesh::ShuffleStage;
use crate::record::CompressedBlock;
use crate::{Mesh, lock};

/// What one thread may hold back, for all the shuffle files together.
const BUFFERED_BYTES: usize = 16 << 20;
/// What it gathers for one shuffle file, where there are few. LZ4 looks no further back than this.
const BLOCK_BYTES: usize = 64 << 10;

pub(crate) struct ShuffleFiles<'a> {
    mesh: &'a Mesh,
    /// With its length. `None` if it belongs to another machine, or has been taken.
    files: Vec<Mutex<Option<(File, usize)>>>,
}

impl<'a> ShuffleFiles<'a> {
    pub(crate) fn new(count: u16, mesh: &'a Mesh, folder: &Path) -> io::Result<Self> {
        let file = |number| {
            let file = (mesh.owner(number) == mesh.number()).then(|| tempfile::tempfile_in(folder));
            Ok(Mutex::new(file.transpose()?.map(|file| (file, 0))))
        };
        Ok(Self { mesh, files: (0..count).map(file).collect::<io::Result<_>>()? })
    }

    pub(crate) fn count(&self) -> u16 {
        self.files.len() as u16
    }

    /// Adds a block to one of this machine's shuffle files.
    pub(crate) fn store(&self, number: u16, block: &CompressedBlock) -> io::Result<()> {
        let mut file = self.files.get(usize::from(number)).map(lock);
        let Some((file, length)) = file.as_mut().and_then(|file| file.as_mut()) else {
            return Err(io::Error::other("a block came to the wrong machine"));
        };
        *length += block.len();
        block.write(file)
    }

    /// This machine's shuffle files, largest first, so that no thread is left with a large one at
    /// the end.
    pub(crate) fn own_by_size(&self) -> Vec<u16> {
        let length = |number: &u16| lock(&self.files[usize::from(*number)]).as_ref().map(|it| it.1);
        let mut own: Vec<u16> =
            (0..self.count()).filter(|number| length(number).is_some()).collect();
        own.sort_by_key(|number| Reverse(length(number)));
        own
    }

    pub(crate) fn take(
        &self,
        number: u16,
    ) -> io::Result<impl Iterator<Item = io::Result<CompressedBlock>> + use<>> {
        let (mut file, _) =
            lock(&self.files[usize::from(number)]).take().expect("it is taken once");
        CompressedBlock::END.write(&mut file)?;
        file.rewind()?;
        let mut file = BufReader::new(file);
        Ok(std::iter::from_fn(move || CompressedBlock::read(&mut file).transpose()))
    }
}

/// One thread's buffered writer to the shuffle files.
pub(crate) struct ShuffleWriter<'a> {
    files: &'a ShuffleFiles<'a>,
    stage: ShuffleStage,
    blocks: Vec<Vec<u8>>,
    /// The first, after which all is thrown away.
    failure: Option<io::Error>,
}

impl<'a> ShuffleWriter<'a> {
    pub(crate) fn new(files: &'a ShuffleFiles<'a>, stage: ShuffleStage) -> Self {
        Self { files, stage, blocks: vec![Vec::new(); files.files.len()], failure: None }
    }

    /// What `append` adds stays in one block.
    pub(crate) fn add(&mut self, number: u16, append: impl FnOnce(&mut Vec<u8>)) {
        let full = BLOCK_BYTES.min(BUFFERED_BYTES / self.blocks.len());
        let block = &mut self.blocks[usize::from(number)];
        append(block);
        if block.len() >= full {
            self.send(number);
        }
    }

    /// Whether all has gone well so far.
    pub(crate) fn health(&mut self) -> io::Result<()> {
        self.failure.take().map_or(Ok(()), Err)
    }

    pub(crate) fn finish(mut self) -> io::Result<()> {
        (0..self.files.count()).for_each(|number| self.send(number));
        self.health()
    }

    fn send(&mut self, number: u16) {
        let (block, mesh) = (&mut self.blocks[usize::from(number)], self.files.mesh);
        if !block.is_empty() && self.failure.is_none() {
            let compressed = CompressedBlock::of(block);
            self.failure = match mesh.owner(number) == mesh.number() {
                true => self.files.store(number, &compressed).err(),
                false => mesh.send(self.stage, number, &compressed).err(),
            };
        }
        block.clear();
    }
}
