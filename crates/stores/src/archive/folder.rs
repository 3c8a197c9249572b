//! A blob store in a local folder.
//!
//! A file is written under a temporary name, rate-limited because the log shares the disk, and is
//! renamed once it is durable. Temporary files left by a crash are deleted at the next startup.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use meridian_storage::volume::{FileSystem, ThrottledWriter, Volume, WritePriority};

use super::blob_store::{BlobStore, Upload, damaged};
use super::{FOLDERS, MANIFEST, object};
use crate::{Result, StoreError, lock};

/// The suffix of a temporary file, so that no outside reader takes one for an object.
const TEMPORARY: &str = "#draft";

/// A change applies to the files that are being written, too.
#[derive(Clone)]
pub(super) struct SharedPriority(Arc<Mutex<WritePriority>>);

impl Default for SharedPriority {
    fn default() -> Self {
        Self(Arc::new(WritePriority::Normal.into()))
    }
}

impl SharedPriority {
    pub(super) fn get(&self) -> WritePriority {
        *lock(&self.0)
    }

    pub(super) fn set(&self, priority: WritePriority) {
        *lock(&self.0) = priority;
    }
}

pub(crate) struct LocalBlobStore {
    volume: Arc<dyn Volume>,
    root: PathBuf,
    priority: SharedPriority,
    /// Those that are known to be durable.
    subfolders: Mutex<BTreeSet<String>>,
}

impl LocalBlobStore {
    pub(super) fn open(
        volume: Arc<dyn Volume>,
        root: &Path,
        priority: SharedPriority,
    ) -> Result<Self> {
        Self::with_folders(volume, root, &FOLDERS, priority)
    }

    /// One that has no folders inside it.
    pub(crate) fn flat(root: &Path) -> Result<Self> {
        Self::with_folders(Arc::new(FileSystem), root, &[], SharedPriority::default())
    }

    /// One that leaves the folder as it finds it.
    #[cfg(feature = "s3")]
    pub(super) fn reader(root: &Path) -> Self {
        Self {
            volume: Arc::new(FileSystem),
            root: root.into(),
            priority: SharedPriority::default(),
            subfolders: Mutex::default(),
        }
    }

    fn with_folders(
        volume: Arc<dyn Volume>,
        root: &Path,
        folders: &[&str],
        priority: SharedPriority,
    ) -> Result<Self> {
        volume.create_folder(root)?;
        for folder in folders {
            volume.create_folder(&root.join(folder))?;
        }
        volume.sync_folder(root)?;
        volume.sync_parent(root)?;
        let blobs = Self { volume, root: root.into(), priority, subfolders: Mutex::default() };
        for temporary in blobs.names("")?.iter().filter(|name| name.ends_with(TEMPORARY)) {
            blobs.delete(temporary)?;
        }
        Ok(blobs)
    }

    /// Includes temporary files. It leaves out any folder that is not the archive's own.
    fn names(&self, folder: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for path in self.volume.list(&self.root.join(folder))? {
            let name =
                path.strip_prefix(&self.root).expect("it was listed there").to_string_lossy();
            let last = name.rsplit('/').next().unwrap_or_default();
            let number = last.strip_prefix(object::SUBFOLDER).map(str::parse::<u64>);
            if FOLDERS.contains(&&*name) || matches!(number, Some(Ok(_))) {
                names.extend(self.names(&name)?);
            } else if !path.is_dir() {
                names.push(name.into());
            }
        }
        Ok(names)
    }

    /// Makes sure that the folders above an object exist, durably.
    fn create_subfolders(&self, path: &str) -> io::Result<()> {
        let mut created = lock(&self.subfolders);
        for folder in path.match_indices('/').skip(1).map(|(end, _)| &path[..end]) {
            if !created.contains(folder) {
                self.volume.create_folder(&self.root.join(folder))?;
                self.volume.sync_parent(&self.root.join(folder))?;
                created.insert(folder.into());
            }
        }
        Ok(())
    }
}

/// Adds the path to a report of corruption. Other IO errors pass through.
fn unreadable(path: &str, error: io::Error) -> StoreError {
    match error.into() {
        StoreError::Damaged(why) => damaged(path, why),
        other => other,
    }
}

impl BlobStore for LocalBlobStore {
    fn upload(&self, path: &str) -> Result<Box<dyn Upload>> {
        self.create_subfolders(path)?;
        let temporary = self.root.join([path, TEMPORARY].concat());
        let shared = self.priority.clone();
        let priority = move || shared.get();
        let file = ThrottledWriter::new(self.volume.create(&temporary)?, priority)
            .seldom_read(path.starts_with(object::FOLDER));
        Ok(Box::new(LocalUpload {
            volume: Arc::clone(&self.volume),
            file,
            temporary: Some(temporary),
            path: self.root.join(path),
        }))
    }

    fn read(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let read = || {
            let file = self.volume.open(&self.root.join(path))?;
            if range.start > range.end || range.end > file.bytes()? {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let mut bytes = vec![0; (range.end - range.start) as usize];
            file.read(range.start, &mut bytes).map(|()| bytes.into())
        };
        read().map_err(|error| unreadable(path, error))
    }

    fn list(&self, folder: &str) -> Result<BTreeMap<String, u64>> {
        let size = |name: &str| self.volume.open(&self.root.join(name))?.bytes();
        let files = self.names(folder)?.into_iter().filter(|name| !name.ends_with(TEMPORARY));
        let sized = files.filter_map(|name| match size(&name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            // Another program's file may be closed to this user.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied && name != MANIFEST => {
                None
            }
            size => Some(size.map(|size| (name, size))),
        });
        Ok(sized.collect::<io::Result<_>>()?)
    }

    fn delete(&self, path: &str) -> Result<()> {
        Ok(self.volume.remove(&self.root.join(path))?)
    }
}

struct LocalUpload<H> {
    volume: Arc<dyn Volume>,
    file: ThrottledWriter<H>,
    /// `None` once the file has been renamed.
    temporary: Option<PathBuf>,
    path: PathBuf,
}

impl<H: Fn() -> WritePriority + Send> Upload for LocalUpload<H> {
    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        Ok(self.file.write_all(bytes)?)
    }

    fn finish(mut self: Box<Self>) -> Result<()> {
        self.file.flush()?;
        self.volume.rename(self.temporary.as_ref().expect("it is finished once"), &self.path)?;
        self.temporary = None;
        Ok(self.volume.sync_parent(&self.path)?)
    }
}

impl<H> Drop for LocalUpload<H> {
    fn drop(&mut self) {
        // If this fails, the next startup deletes the file.
        self.temporary.take().map(|temporary| self.volume.remove(&temporary));
    }
}
