//! A copy of the archive that no role runs on any more, and its deletion.
//!
//! The deletion first replaces the manifest with an empty one, by a conditional put on the manifest that
//! was examined. So **nothing is deleted if anybody has opened the copy since,** however late that put
//! lands. The other files are then orphans, whose names are never used again. If the deletion is
//! interrupted, the copy is still found, and a role that returns to it finds an empty archive.

use std::fmt;

use bytes::Bytes;
use futures_util::StreamExt;
use meridian_protocol::records::Watermark;
use object_store::UpdateVersion;
use object_store::path::Path;

use super::blob_store::S3BlobStore;
use super::{S3Folder, unreachable, wait};
use crate::{MANIFEST, Result, StoreError, archive};

/// The live generation of a copy, as it was at one moment.
pub struct UnusedCopy {
    generation: S3Folder,
    manifest: Option<(UpdateVersion, Bytes)>,
}

impl S3Folder {
    /// The names of the folders that are directly in this one.
    pub fn folders(&self) -> Result<Vec<String>> {
        let found = wait(self.server.list_with_delimiter(Some(&self.path))).map_err(unreachable)?;
        Ok(found.common_prefixes.iter().filter_map(Path::filename).map(String::from).collect())
    }

    /// Whether any archive in or below this folder has a file besides its manifest and its stamp.
    pub fn has_history(&self) -> Result<bool> {
        let mut files = self.server.list(Some(&self.path));
        while let Some(file) = wait(files.next()) {
            let path = file.map_err(unreachable)?.location;
            let inside = &path.as_ref()[self.path.as_ref().len()..];
            let mut endings = inside.match_indices('/').map(|(at, _)| &inside[at + 1..]);
            if endings.any(archive::is_archive_file) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Deletes the history in this copy's damaged generations. Call it only once a sound copy exists.
    pub fn delete_damaged(&self) -> Result<()> {
        for generation in 1..self.generation()? {
            let folder = self.join(&generation.to_string());
            if folder.has_history()? {
                let manifest = folder.read_with_version(MANIFEST)?;
                UnusedCopy { generation: folder, manifest }.delete()?;
            }
        }
        Ok(())
    }

    /// Examines the copy that is kept here, without taking it from anybody. `None` if its live
    /// generation has nothing to delete.
    pub fn unused_copy(&self) -> Result<Option<UnusedCopy>> {
        let generation = self.join(&self.generation()?.to_string());
        let manifest = generation.read_with_version(MANIFEST)?;
        Ok(generation.has_history()?.then_some(UnusedCopy { generation, manifest }))
    }
}

impl UnusedCopy {
    /// A small file that is kept beside the manifest.
    pub fn read_beside(&self, name: &str) -> Result<Option<Bytes>> {
        self.generation.read(name)
    }

    /// How far it had saved.
    pub fn saved(&self) -> Result<Watermark> {
        let missing = || StoreError::Damaged(format!("{MANIFEST}: it is missing"));
        archive::saved_by(&self.manifest.as_ref().ok_or_else(missing)?.1)
    }

    /// Leaves only an empty manifest, and the stamp.
    pub fn delete(self) -> Result<()> {
        archive::erase(&S3BlobStore::after(self.generation, self.manifest))
    }
}

impl fmt::Display for UnusedCopy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.generation.fmt(f)
    }
}
