//! A copy of the archive that no role runs on any more, and its deletion.
//!
//! The deletion first replaces the manifest with an empty one, by a conditional put on the manifest that
//! was examined. So **nothing is deleted if anybody has opened the copy since,** however late that put
//! lands. The other files are then orphans, whose names are never used again. If the deletion is
//! interrupted, the copy is still found, and a role that returns to it finds an empty archive.

use std::fmt;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_protocol::records::Watermark;
use object_store::path::Path;
use object_store::{ObjectStoreExt, UpdateVersion};

use super::blob_store::S3BlobStore;
use super::{S3Folder, unreachable, wait};
use crate::{MANIFEST, Result, StoreError, archive};

const LISTINGS_AT_ONCE: usize = 32;

/// One generation of a copy, as it was at one moment.
pub struct UnusedCopy {
    generation: S3Folder,
    manifest: Option<(UpdateVersion, Bytes)>,
}

impl S3Folder {
    /// The names of the folders directly in this one that [have history](Self::has_history). Each shard
    /// that a node has ever had leaves a folder, so many are listed at once.
    pub fn folders_with_history(&self) -> Result<Vec<String>> {
        let found = wait(self.server.list_with_delimiter(Some(&self.path))).map_err(unreachable)?;
        let names = stream::iter(found.common_prefixes.iter().filter_map(Path::filename));
        let look =
            async |name: &str| Ok(self.join(name).finds_history().await?.then(|| name.into()));
        let looks = names.map(look).buffered(LISTINGS_AT_ONCE);
        wait(looks.try_filter_map(async |name| Ok(name)).try_collect())
    }

    /// Whether any archive in or below this folder has a file besides its manifest and its stamp.
    pub fn has_history(&self) -> Result<bool> {
        wait(self.finds_history())
    }

    async fn finds_history(&self) -> Result<bool> {
        let mut files = self.server.list(Some(&self.path));
        while let Some(file) = files.next().await {
            let path = file.map_err(unreachable)?.location;
            let inside = &path.as_ref()[self.path.as_ref().len()..];
            let mut endings = inside.match_indices('/').map(|(at, _)| &inside[at + 1..]);
            if endings.any(archive::is_archive_file) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Examines the generations of this copy that have been set aside, and still have history.
    pub fn earlier_generations(&self) -> Result<Vec<UnusedCopy>> {
        (1..self.generation()?).filter_map(|it| self.examine(it).transpose()).collect()
    }

    /// Examines the copy that is kept here, without taking it from anybody. `None` if its live
    /// generation has nothing to delete.
    pub fn unused_copy(&self) -> Result<Option<UnusedCopy>> {
        self.examine(self.generation()?)
    }

    fn examine(&self, generation: u64) -> Result<Option<UnusedCopy>> {
        let generation = self.join(&generation.to_string());
        let manifest = generation.read_with_version(MANIFEST)?;
        if generation.has_history()? {
            return Ok(Some(UnusedCopy { generation, manifest }));
        }
        // A listing may leave anything out, so each object that the manifest names is asked for.
        for path in manifest.iter().flat_map(|(_, it)| archive::files_named_by(it)) {
            let path = Path::from_iter(generation.path.parts().chain(Path::from(path).parts()));
            match wait(self.server.head(&path)) {
                Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(unreachable(error)),
                Ok(_) => {
                    return Err(StoreError::Unreachable(format!("a listing leaves out {path}")));
                }
            }
        }
        Ok(None)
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
