//! One generation of one copy, as the archive sees it.
//!
//! A request can land long after its sender has given up or been killed. A late manifest would name
//! files that the next boot has tidied away. So each manifest is written on condition that it
//! replaces the one last written here, and each boot begins by rewriting the one that it finds.
//! A boot that was only paused would take its successor's files for orphans, so a listing is given
//! only if the manifest is still this boot's afterwards.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;
use std::sync::Mutex;

use bytes::Bytes;
use futures_executor::block_on_stream;
use object_store::path::Path;
use object_store::{Error, GetOptions, MultipartUpload, ObjectStore, ObjectStoreExt, PutMode};

use super::{RUNTIME, S3Folder, unreachable, wait};
use crate::{BlobStore, MANIFEST, StoreError, Upload};

/// S3 refuses smaller parts, but for the last; and some servers want them all alike.
const PART_BYTES: usize = 8 << 20;

pub(crate) struct S3BlobStore {
    folder: S3Folder,
    /// What the next manifest must replace.
    condition: Mutex<PutMode>,
}

impl S3BlobStore {
    pub(crate) fn claim(folder: S3Folder) -> Result<Self, StoreError> {
        let mut blob_store = Self { folder, condition: PutMode::Create.into() };
        let found = match wait(blob_store.folder.server.get(&blob_store.path(MANIFEST))) {
            Err(Error::NotFound { .. }) => return Ok(blob_store),
            found => found.map_err(unreachable)?,
        };
        let (e_tag, version) = (found.meta.e_tag.clone(), found.meta.version.clone());
        blob_store.condition =
            PutMode::Update(object_store::UpdateVersion { e_tag, version }).into();
        blob_store.replace_manifest(&wait(found.bytes()).map_err(unreachable)?)?;
        Ok(blob_store)
    }

    fn replace_manifest(&self, json: &[u8]) -> Result<(), StoreError> {
        // The condition is on a hash of the bytes, so no two manifests may have the same ones.
        // Random white space sees to that, and leaves it the same JSON.
        let salt = (0..64).map(|_| if rand::random() { b' ' } else { b'\t' });
        let salted: Vec<u8> = json.trim_ascii_end().iter().copied().chain(salt).collect();
        let (mut condition, path) =
            (self.condition.lock().expect("no holder panics"), self.path(MANIFEST));
        let put = self.folder.server.put_opts(&path, salted.into(), condition.clone().into());
        *condition = PutMode::Update(wait(put).map_err(unreachable)?.into());
        Ok(())
    }

    fn require_own_manifest(&self) -> Result<(), StoreError> {
        let if_match = match &*self.condition.lock().expect("no holder panics") {
            PutMode::Update(own) => own.e_tag.clone(),
            PutMode::Create | PutMode::Overwrite => None,
        };
        let (has_written, path) = (if_match.is_some(), self.path(MANIFEST));
        let options = GetOptions { if_match, head: true, ..GetOptions::default() };
        match wait(self.folder.server.get_opts(&path, options)) {
            Ok(_) if has_written => Ok(()),
            Err(Error::NotFound { .. }) if !has_written => Ok(()),
            Ok(_) | Err(Error::Precondition { .. }) => {
                Err(StoreError::Unreachable(format!("{} has been opened by another", self.folder)))
            }
            Err(error) => Err(unreachable(error)),
        }
    }

    fn path(&self, inside: &str) -> Path {
        self.folder.path.parts().chain(Path::from(inside).parts()).collect()
    }
}

impl BlobStore for S3BlobStore {
    fn put(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        if path == MANIFEST {
            return self.replace_manifest(&bytes);
        }
        wait(self.folder.server.put(&self.path(path), bytes.into())).map(drop).map_err(unreachable)
    }

    fn upload(&self, path: &str) -> Result<Box<dyn Upload>, StoreError> {
        let (folder, path) = (self.folder.clone(), self.path(path));
        Ok(Box::new(S3Upload { folder, path, unsent: Vec::new(), parts: None }))
    }

    fn read(&self, path: &str, range: Range<u64>) -> Result<Bytes, StoreError> {
        let (server, at) = (&self.folder.server, self.path(path));
        let error = match wait(server.get_range(&at, range.clone())) {
            Ok(bytes) if range.start + bytes.len() as u64 == range.end => return Ok(bytes),
            Ok(_) => StoreError::Unreachable(format!("{path}: the answer was cut short")),
            Err(error) => unreachable(error),
        };
        // A range that is past the end fails like anything else. Asking again tells them apart.
        let damaged = |problem| Err(StoreError::Damaged(format!("{path}: {problem}")));
        match wait(server.head(&at)) {
            Ok(file) if file.size < range.end => damaged("it is too short"),
            Err(Error::NotFound { .. }) => damaged("it is missing"),
            _ => Err(error),
        }
    }

    fn list(&self, folder: &str) -> Result<BTreeMap<String, u64>, StoreError> {
        let (_inside, mut sizes) = (RUNTIME.enter(), BTreeMap::new());
        for file in block_on_stream(self.folder.server.list(Some(&self.path(folder)))) {
            let file = file.map_err(unreachable)?;
            let inside = file.location.prefix_match(&self.folder.path).map(Path::from_iter);
            sizes.extend(inside.map(|path| (path.into(), file.size)));
        }
        self.require_own_manifest().map(|()| sizes)
    }

    fn delete(&self, path: &str) -> Result<(), StoreError> {
        wait(self.folder.server.delete(&self.path(path))).map_err(unreachable)
    }
}

/// Most files fit in one part, and take one request instead of three.
struct S3Upload {
    folder: S3Folder,
    path: Path,
    unsent: Vec<u8>,
    parts: Option<Box<dyn MultipartUpload>>,
}

impl S3Upload {
    async fn send(&mut self, part: Vec<u8>) -> Result<(), Error> {
        let parts = match &mut self.parts {
            Some(parts) => parts,
            none => none.insert(self.folder.server.put_multipart(&self.path).await?),
        };
        parts.put_part(part.into()).await
    }

    async fn complete(&mut self) -> Result<(), Error> {
        let last = mem::take(&mut self.unsent);
        let Some(parts) = &mut self.parts else {
            return self.folder.server.put(&self.path, last.into()).await.map(drop);
        };
        parts.put_part(last.into()).await?;
        parts.complete().await?;
        self.parts = None;
        Ok(())
    }
}

impl Upload for S3Upload {
    fn write(&mut self, bytes: &[u8]) -> Result<(), StoreError> {
        self.unsent.extend_from_slice(bytes);
        while self.unsent.len() > PART_BYTES {
            let rest = self.unsent.split_off(PART_BYTES);
            let part = mem::replace(&mut self.unsent, rest);
            wait(self.send(part)).map_err(unreachable)?;
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>) -> Result<(), StoreError> {
        wait(self.complete()).map_err(unreachable)
    }
}

impl Drop for S3Upload {
    /// The server would keep the parts, unseen.
    fn drop(&mut self) {
        if let Some(mut parts) = self.parts.take() {
            RUNTIME.spawn(async move { parts.abort().await });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;

    use super::*;

    #[test]
    fn a_boot_that_has_been_replaced_is_shown_no_file_to_take_for_an_orphan() {
        for had_saved in [false, true] {
            let (server, bucket) = (Arc::new(InMemory::new()), "archives".into());
            let folder = S3Folder { server, bucket, path: "copy".into() };
            let paused = folder.open().unwrap();
            if had_saved {
                paused.put(MANIFEST, "{}".into()).unwrap();
            }
            assert_eq!(paused.list("objects"), Ok(BTreeMap::new()));

            let next = folder.open().unwrap();
            next.put(MANIFEST, "{}".into()).unwrap();
            next.put("objects/new", "rows".into()).unwrap();
            assert_eq!(next.list("objects"), Ok([("objects/new".into(), 4)].into()));
            assert!(matches!(paused.list("objects"), Err(StoreError::Unreachable(_))));
        }
    }
}
