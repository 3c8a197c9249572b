//! Numbered heaps of blocks on disk, which all machines add to. Each belongs to one machine.
//!
//! Blocks lie in no order. A pile's file has no name, so it is gone as soon as it has been read.

#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "a pile is a file")]

use std::cmp::Reverse;
use std::fs::File;
use std::io::{self, BufReader, Seek};
use std::path::Path;
use std::sync::Mutex;

use crate::mesh::ShuffleStage;
use crate::record::CompressedBlock;
use crate::{Mesh, lock};

/// What one thread may hold back, for all the piles together.
const POSTED_BYTES: usize = 16 << 20;
/// What it gathers for one pile, where there are few. LZ4 looks no further back than this.
const BLOCK_BYTES: usize = 64 << 10;

pub(crate) struct ShuffleFiles<'a> {
    mesh: &'a Mesh,
    /// With its length. `None` if it belongs to another machine, or has been taken.
    files: Vec<Mutex<Option<(File, usize)>>>,
}

impl<'a> ShuffleFiles<'a> {
    pub(crate) fn new(count: u16, mesh: &'a Mesh, folder: &Path) -> io::Result<Self> {
        let file = |pile| {
            let file = (mesh.owner(pile) == mesh.number()).then(|| tempfile::tempfile_in(folder));
            Ok(Mutex::new(file.transpose()?.map(|file| (file, 0))))
        };
        Ok(Self { mesh, files: (0..count).map(file).collect::<io::Result<_>>()? })
    }

    pub(crate) fn count(&self) -> u16 {
        self.files.len() as u16
    }

    /// Adds a block to one of this machine's piles.
    pub(crate) fn store(&self, pile: u16, block: &CompressedBlock) -> io::Result<()> {
        let mut file = self.files.get(usize::from(pile)).map(lock);
        let Some((file, length)) = file.as_mut().and_then(|file| file.as_mut()) else {
            return Err(io::Error::other("a block came to the wrong machine"));
        };
        *length += block.len();
        block.write(file)
    }

    /// This machine's piles, largest first, so that no thread is left with a large one at the end.
    pub(crate) fn own_by_size(&self) -> Vec<u16> {
        let length = |pile: &u16| lock(&self.files[usize::from(*pile)]).as_ref().map(|it| it.1);
        let mut own: Vec<u16> = (0..self.count()).filter(|pile| length(pile).is_some()).collect();
        own.sort_by_key(|pile| Reverse(length(pile)));
        own
    }

    pub(crate) fn take(
        &self,
        pile: u16,
    ) -> io::Result<impl Iterator<Item = io::Result<CompressedBlock>> + use<>> {
        let (mut file, _) = lock(&self.files[usize::from(pile)]).take().expect("it is taken once");
        CompressedBlock::END.write(&mut file)?;
        file.rewind()?;
        let mut file = BufReader::new(file);
        Ok(std::iter::from_fn(move || CompressedBlock::read(&mut file).transpose()))
    }
}

/// One thread's way into some piles.
pub(crate) struct ShuffleWriter<'a> {
    piles: &'a ShuffleFiles<'a>,
    set: ShuffleStage,
    blocks: Vec<Vec<u8>>,
    /// The first, after which all is thrown away.
    failure: Option<io::Error>,
}

impl<'a> ShuffleWriter<'a> {
    pub(crate) fn new(piles: &'a ShuffleFiles<'a>, set: ShuffleStage) -> Self {
        Self { piles, set, blocks: vec![Vec::new(); piles.files.len()], failure: None }
    }

    /// What `append` adds stays in one block.
    pub(crate) fn add(&mut self, pile: u16, append: impl FnOnce(&mut Vec<u8>)) {
        let full = BLOCK_BYTES.min(POSTED_BYTES / self.blocks.len());
        let block = &mut self.blocks[usize::from(pile)];
        append(block);
        if block.len() >= full {
            self.send(pile);
        }
    }

    /// Whether all has gone well so far.
    pub(crate) fn health(&mut self) -> io::Result<()> {
        self.failure.take().map_or(Ok(()), Err)
    }

    pub(crate) fn finish(mut self) -> io::Result<()> {
        (0..self.piles.count()).for_each(|pile| self.send(pile));
        self.health()
    }

    fn send(&mut self, pile: u16) {
        let (block, crew) = (&mut self.blocks[usize::from(pile)], self.piles.mesh);
        if !block.is_empty() && self.failure.is_none() {
            let packed = CompressedBlock::of(block);
            self.failure = match crew.owner(pile) == crew.number() {
                true => self.piles.store(pile, &packed).err(),
                false => crew.send(self.set, pile, &packed).err(),
            };
        }
        block.clear();
    }
}
