//! A simulated file system that tracks what has been synced, and records its state after every
//! step.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Error, ErrorKind, Result};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;

use super::{BLOCK_BYTES, FileHandle, Volume};

/// The unit that a disk writes atomically.
const SECTOR_BYTES: usize = 512;

/// A file's number, or `None` for a folder.
type Inode = Option<usize>;

/// The names that one step linked or unlinked. A rename does both.
type NameChanges = Vec<(PathBuf, Option<Inode>)>;

#[derive(Clone, Default)]
pub struct VolumeState {
    files: Vec<SimFile>,
    names: BTreeMap<PathBuf, Inode>,
    synced_names: BTreeMap<PathBuf, Inode>,
    unsynced: Vec<NameChanges>,
}

#[derive(Clone, Default)]
struct SimFile {
    now: Bytes,
    synced: Bytes,
    /// The writes in place since the last sync, each with its offset.
    overwrites: Vec<(usize, Bytes)>,
    /// Blocks whose sync failed. They can be read, but are not written unless they change again.
    dropped: BTreeSet<usize>,
    unreadable: Option<usize>,
}

impl SimFile {
    /// Keeps none, half or all of the unsynced growth, and any subset of the overwritten sectors.
    fn after_power_loss(&self, survives: &mut impl FnMut() -> bool) -> Self {
        let growth = self.now.len() - self.synced.len();
        let length = self.synced.len() + growth * (0..2).filter(|_| survives()).count() / 2;
        let mut kept = self.now.slice(..length);
        if !self.overwrites.is_empty() || !self.dropped.is_empty() {
            let mut bytes = self.synced.to_vec();
            bytes.resize(self.now.len(), 0);
            for (at, written) in &self.overwrites {
                let sectors =
                    bytes[*at..].chunks_mut(SECTOR_BYTES).zip(written.chunks(SECTOR_BYTES));
                let changed = sectors.filter(|(old, new)| old != new);
                changed.filter(|_| survives()).for_each(|(old, new)| old.copy_from_slice(new));
            }
            kept = Bytes::from(bytes).slice(..length);
        }
        Self { now: kept.clone(), synced: kept, ..Self::default() }
    }

    /// The offset of each block that is being overwritten.
    fn dirty_blocks(&self) -> impl Iterator<Item = usize> {
        self.overwrites.iter().flat_map(|(at, bytes)| (*at..at + bytes.len()).step_by(BLOCK_BYTES))
    }

    fn sync(&mut self) {
        let mut synced = self.now.clone();
        for at in &self.dropped {
            let (mut bytes, block) = (synced.to_vec(), *at..at + BLOCK_BYTES);
            let old = self.synced.get(block.clone()).unwrap_or(&[0; BLOCK_BYTES]);
            bytes[block].copy_from_slice(old);
            synced = bytes.into();
        }
        (self.synced, self.overwrites) = (synced, Vec::new());
    }
}

fn rename(names: &mut BTreeMap<PathBuf, Inode>, changes: &NameChanges) {
    for (path, node) in changes {
        match node {
            Some(node) => names.insert(path.clone(), *node),
            None => names.remove(path),
        };
    }
}

impl VolumeState {
    /// The state after a power loss. Each unsynced change remains only if `survives` returns true.
    pub fn after_power_loss(&self, mut survives: impl FnMut() -> bool) -> Self {
        let mut names = self.synced_names.clone();
        self.unsynced.iter().filter(|_| survives()).for_each(|changes| rename(&mut names, changes));
        let all = names.clone();
        names.retain(|path, _| {
            path.ancestors().all(|above| above.parent().is_none() || all.contains_key(above))
        });
        let files = self.files.iter().map(|file| file.after_power_loss(&mut survives)).collect();
        Self { files, synced_names: names.clone(), names, unsynced: Vec::new() }
    }

    /// The states after a power loss that ruins one block that was being overwritten. It is then
    /// noise, or cannot be read.
    pub fn after_torn_blocks(&self) -> Vec<Self> {
        let mut states = Vec::new();
        for (number, file) in self.files.iter().enumerate() {
            // Those further on are preallocated zeros.
            for at in file.dirty_blocks().take(8) {
                for (survives, is_readable) in [(false, true), (true, true), (true, false)] {
                    let mut state = self.after_power_loss(|| survives);
                    let mut bytes = state.files[number].now.to_vec();
                    bytes.iter_mut().skip(at).take(BLOCK_BYTES).for_each(|byte| *byte = 0xa5);
                    let (now, unreadable) = (Bytes::from(bytes), (!is_readable).then_some(at));
                    state.files[number] =
                        SimFile { synced: now.clone(), now, unreadable, ..SimFile::default() };
                    states.push(state);
                }
            }
        }
        states
    }

    fn name(&mut self, changes: NameChanges) {
        rename(&mut self.names, &changes);
        self.unsynced.push(changes);
    }

    /// Creates the file if need be.
    fn file(&mut self, path: &Path) -> usize {
        self.node(path).ok().flatten().unwrap_or_else(|| {
            self.name(vec![(path.into(), Some(Some(self.files.len())))]);
            self.files.push(SimFile::default());
            self.files.len() - 1
        })
    }

    fn node(&self, path: &Path) -> Result<Inode> {
        self.names.get(path).copied().ok_or_else(|| ErrorKind::NotFound.into())
    }
}

#[derive(Clone)]
pub struct SimVolume(Arc<Mutex<VolumeHistory>>);

struct VolumeHistory {
    /// The last is the current state.
    states: Vec<VolumeState>,
    failing: Option<usize>,
}

impl SimVolume {
    /// The step numbered `failing` fails, and changes nothing that can be read.
    pub fn new(state: VolumeState, failing: Option<usize>) -> Self {
        Self(Arc::new(Mutex::new(VolumeHistory { states: vec![state], failing })))
    }

    pub fn steps(&self) -> usize {
        self.0.lock().unwrap().states.len() - 1
    }

    /// The state at the start, and after each step.
    pub fn states(&self) -> Vec<VolumeState> {
        self.0.lock().unwrap().states.clone()
    }

    fn look<T>(&self, look: impl FnOnce(&VolumeState) -> Result<T>) -> Result<T> {
        look(self.0.lock().unwrap().states.last().expect("there is a present"))
    }

    fn step<T>(&self, change: impl FnOnce(&mut VolumeState) -> Result<T>) -> Result<T> {
        let VolumeHistory { states, failing } = &mut *self.0.lock().unwrap();
        let mut state = states.last().expect("there is a present").clone();
        let fails = *failing == Some(states.len() - 1);
        let result = if fails { Err(Error::other("injected")) } else { change(&mut state) };
        states.push(state);
        result
    }
}

impl Volume for SimVolume {
    fn create_folder(&self, folder: &Path) -> Result<()> {
        self.step(|state| {
            if state.node(folder).is_err() {
                state.name(vec![(folder.into(), Some(None))]);
            }
            Ok(())
        })
    }

    fn list(&self, folder: &Path) -> Result<Vec<PathBuf>> {
        self.look(|state| {
            state.node(folder)?;
            Ok(state.names.keys().filter(|path| path.parent() == Some(folder)).cloned().collect())
        })
    }

    fn sync_folder(&self, folder: &Path) -> Result<()> {
        self.step(|VolumeState { unsynced, synced_names, .. }| {
            let within = unsynced.extract_if(.., |changes| changes[0].0.parent() == Some(folder));
            within.for_each(|changes| rename(synced_names, &changes));
            Ok(())
        })
    }

    fn create(&self, path: &Path) -> Result<Box<dyn FileHandle>> {
        self.step(|state| {
            let file = state.file(path);
            state.files[file] = Default::default();
            Ok(Box::new(SimHandle(self.clone(), file)) as _)
        })
    }

    fn open(&self, path: &Path) -> Result<Box<dyn FileHandle>> {
        let file = self.look(|state| state.node(path))?.expect("it is no folder");
        Ok(Box::new(SimHandle(self.clone(), file)))
    }

    fn open_direct(&self, path: &Path) -> Result<Box<dyn FileHandle>> {
        self.step(|state| Ok(Box::new(SimHandle(self.clone(), state.file(path))) as _))
    }

    fn rename(&self, from: &Path, to: &Path) -> Result<()> {
        self.step(|state| {
            state.name(vec![(from.into(), None), (to.into(), Some(state.node(from)?))]);
            Ok(())
        })
    }

    fn remove(&self, path: &Path) -> Result<()> {
        self.step(|state| state.node(path).map(|_| state.name(vec![(path.into(), None)])))
    }
}

struct SimHandle(SimVolume, usize);

impl FileHandle for SimHandle {
    fn bytes(&self) -> Result<u64> {
        self.0.look(|state| Ok(state.files[self.1].now.len() as u64))
    }

    fn read(&self, at: u64, into: &mut [u8]) -> Result<()> {
        self.0.look(|state| {
            let (file, range) = (&state.files[self.1], at as usize..at as usize + into.len());
            if file.unreadable.is_some_and(|block| range.contains(&block)) {
                return Err(ErrorKind::InvalidData.into());
            }
            into.copy_from_slice(file.now.get(range).ok_or(ErrorKind::UnexpectedEof)?);
            Ok(())
        })
    }

    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.0.step(|state| {
            state.files[self.1].now = [&state.files[self.1].now, bytes].concat().into();
            Ok(())
        })
    }

    fn write(&mut self, at: u64, bytes: &[u8]) -> Result<()> {
        let (at, edges) = (at as usize, [at as usize, bytes.len(), bytes.as_ptr().addr()]);
        assert!(edges.iter().all(|it| it.is_multiple_of(BLOCK_BYTES)), "direct writes are aligned");
        self.0.step(|state| {
            let file = &mut state.files[self.1];
            let mut now = file.now.to_vec();
            now.resize(now.len().max(at + bytes.len()), 0);
            now[at..][..bytes.len()].copy_from_slice(bytes);
            file.now = now.into();
            file.dropped.retain(|block| !(at..at + bytes.len()).contains(block));
            file.unreadable.take_if(|block| (at..at + bytes.len()).contains(block));
            file.overwrites.push((at, file.now.slice(at..at + bytes.len())));
            Ok(())
        })
    }

    fn sync(&mut self) -> Result<()> {
        let synced = self.0.step(|state| {
            state.files[self.1].sync();
            Ok(())
        });
        // As Linux does with pages that it failed to write.
        if synced.is_err() {
            let states = &mut self.0.0.lock().unwrap().states;
            let file = &mut states.last_mut().expect("there is a present").files[self.1];
            file.dropped.extend(Vec::from_iter(file.dirty_blocks()));
            file.overwrites.clear();
        }
        synced
    }
}
