//! Where a backup is kept: a local folder, or a prefix on an S3 server.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use meridian_storage::volume::{OutputVolume, Volume};

use crate::archive::{Archive, LocalBlobStore};
use crate::s3::S3Folder;
use crate::{BlobStore, StoreSpec};

#[derive(Clone)]
pub enum Location {
    Folder(PathBuf),
    S3(S3Folder),
}

impl Location {
    /// A path, or `s3://BUCKET/PREFIX`.
    pub fn parse(text: &str) -> Result<Self> {
        if text.starts_with("s3://") {
            return Ok(Self::S3(S3Folder::new(text)?));
        }
        let is_path = !text.is_empty() && !text.contains("://") && !text.starts_with("s3:");
        ensure!(is_path, "{text:?} is neither a folder nor s3://BUCKET/PREFIX");
        Ok(Self::Folder(text.into()))
    }

    #[must_use]
    pub fn shard(&self, number: u16) -> Self {
        self.join(&format!("shard-{number}"))
    }

    pub(super) fn join(&self, name: &str) -> Self {
        match self {
            Self::Folder(path) => Self::Folder(path.join(name)),
            Self::S3(folder) => Self::S3(folder.join(name)),
        }
    }

    /// Opens the archive that is kept here, or an empty one, to add to it.
    pub(super) fn open_archive(&self, spec: &StoreSpec) -> crate::Result<Archive> {
        match self {
            Self::Folder(path) => Archive::in_folder(Arc::new(OutputVolume), path, spec),
            Self::S3(folder) => Archive::on(folder.claim()?, spec),
        }
    }

    /// It changes nothing here, and so needs no right to.
    pub(super) fn reader(&self) -> Arc<dyn BlobStore> {
        match self {
            Self::Folder(path) => Arc::new(LocalBlobStore::reader(path)),
            Self::S3(folder) => folder.reader(),
        }
    }

    /// A small file, if it is there.
    pub(super) fn read(&self, name: &str) -> Result<Option<Bytes>> {
        Ok(match self {
            Self::Folder(path) if !path.join(name).try_exists()? => None,
            Self::Folder(path) => Some(OutputVolume.read_whole(&path.join(name))?.into()),
            Self::S3(folder) => folder.read(name)?,
        })
    }

    /// Replaces a small file with what `change` makes of it, atomically and durably, and returns that.
    /// The caller must hold a local folder's lock.
    pub(super) fn update(
        &self,
        name: &str,
        change: impl Fn(Option<Bytes>) -> Result<Bytes>,
    ) -> Result<Bytes> {
        match self {
            Self::Folder(path) => {
                let bytes = change(self.read(name)?)?;
                OutputVolume.replace(&path.join(name), &bytes)?;
                OutputVolume.sync_ancestors(path)?;
                Ok(bytes)
            }
            Self::S3(folder) => folder.update(name, change),
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(f),
            Self::S3(folder) => folder.fmt(f),
        }
    }
}
