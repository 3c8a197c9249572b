//! The archive's files, on an S3-compatible server.
//!
//! ```text
//! s3://BUCKET/PREFIX/COPY/GENERATION/manifest.json, objects/, index/, pages/, role.stamp
//! s3://BUCKET/PREFIX/COPY/damaged-GENERATION
//! ```
//!
//! - Each copy of a shard has a folder of its own, and nothing else writes there.
//! - The highest *generation* is the live one. A corrupt generation is marked, and left as it is
//!   for an operator to study, until a purge. The copy starts again in the next.
//! - A server failure is [`StoreError::Unreachable`], which delays the copy but loses nothing.
//!   A failed read is [`StoreError::Unreadable`], which fails only the work that needed it.
//! - Only a file that the server reports as missing or short counts as corruption, and only when it is
//!   asked for that file, by the boot that owns the copy. A listing may leave anything out.

mod blob_store;
#[cfg(test)]
mod tests;
mod transport;
mod unused;

use std::fmt;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{
    BackoffConfig, ObjectStore, ObjectStoreExt, PutMode, PutPayload, RetryConfig, UpdateVersion,
};
use tokio::runtime::{Builder, Runtime};

use self::blob_store::S3BlobStore;
pub use self::unused::UnusedCopy;
use crate::{BlobStore, StoreError, lock};

/// A request that fails is retried for this long, before a command fails, or a copy starts again from
/// its last save. So one that stalls is retried once.
const RETRY_FOR: Duration = Duration::from_secs(40);
const LONGEST_BACKOFF: Duration = Duration::from_secs(4);
const STALL: Duration = Duration::from_secs(30);
/// How often a compare-and-swap is made again, when another writer has come first.
const CONFLICT_RETRIES: usize = 5;

/// Started by the first archive to open, so its thread inherits an archive's low priority.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("s3").enable_all().build().expect("a thread can start")
});

/// A prefix in an S3 bucket. Creating this sends no request.
#[derive(Clone)]
pub struct S3Folder {
    server: Arc<dyn ObjectStore>,
    bucket: String,
    path: Path,
    /// The generation that this value, or a clone of it, opened last.
    opened: Arc<Mutex<Option<u64>>>,
}

impl S3Folder {
    /// `url` is `s3://BUCKET/PREFIX`. The endpoint and the credentials come from the usual `AWS_*`
    /// variables, or from the machine's role.
    pub fn new(url: &str) -> Result<Self> {
        let place = url.strip_prefix("s3://").unwrap_or_default();
        let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
        ensure!(!bucket.is_empty(), "{url:?} is not s3://BUCKET/PREFIX");
        let server = connect(AmazonS3Builder::from_env().with_bucket_name(bucket));
        let server = server.context("the AWS_* variables do not describe an S3 server")?;
        Ok(Self::on(Arc::new(server), bucket, Path::parse(prefix)?))
    }

    fn on(server: Arc<dyn ObjectStore>, bucket: &str, path: Path) -> Self {
        Self { server, bucket: bucket.into(), path, opened: Arc::default() }
    }

    #[must_use]
    pub fn join(&self, name: &str) -> Self {
        Self::on(Arc::clone(&self.server), &self.bucket, self.path.clone().join(name))
    }

    /// Opens the copy that is kept here. Whoever opened it before can no longer save or delete
    /// orphans.
    pub fn open(&self) -> Result<Arc<dyn BlobStore>, StoreError> {
        let generation = self.generation()?;
        *lock(&self.opened) = Some(generation);
        self.join(&generation.to_string()).claim()
    }

    /// The same for an archive that is directly in this folder.
    pub(crate) fn claim(&self) -> Result<Arc<dyn BlobStore>, StoreError> {
        Ok(Arc::new(S3BlobStore::claim(self.clone())?))
    }

    /// Reads such an archive without taking it from anybody.
    pub(crate) fn reader(&self) -> Arc<dyn BlobStore> {
        Arc::new(S3BlobStore::reader(self.clone()))
    }

    /// Reads a small file that is kept beside the live generation's, without taking the copy from
    /// whoever has it.
    pub fn read_beside(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        let generation = self.generation()?;
        *lock(&self.opened) = Some(generation);
        self.join(&generation.to_string()).read(name)
    }

    pub(crate) fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        Ok(self.read_with_version(name)?.map(|(_, bytes)| bytes))
    }

    fn read_with_version(&self, name: &str) -> Result<Option<(UpdateVersion, Bytes)>, StoreError> {
        let found = match wait(self.server.get(&self.path.clone().join(name))) {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            found => found.map_err(unreachable)?,
        };
        let (e_tag, version) = (found.meta.e_tag.clone(), found.meta.version.clone());
        Ok(Some((UpdateVersion { e_tag, version }, wait(found.bytes()).map_err(unreachable)?)))
    }

    /// Writes a small file beside those of the generation that was opened here.
    pub fn write_beside(&self, name: &str, bytes: Vec<u8>) -> Result<(), StoreError> {
        let generation = lock(&self.opened).expect("the copy is open");
        let path = self.join(&generation.to_string()).path.join(name);
        wait(self.server.put(&path, bytes.into())).map(drop).map_err(unreachable)
    }

    /// Replaces a small file with what `change` makes of it, by compare-and-swap, and returns that. So
    /// a put that lands late, or a slower writer's, undoes nothing.
    pub(crate) fn update(
        &self,
        name: &str,
        change: impl Fn(Option<Bytes>) -> Result<Bytes>,
    ) -> Result<Bytes> {
        let (path, mut retries) = (self.path.clone().join(name), 0..CONFLICT_RETRIES);
        loop {
            let (version, old) = self.read_with_version(name)?.unzip();
            let new = change(old.clone())?;
            if old.as_ref() == Some(&new) {
                return Ok(new);
            }
            let mode = version.map_or(PutMode::Create, PutMode::Update);
            match wait(self.server.put_opts(&path, new.clone().into(), mode.into())) {
                Err(error) if is_conflict(&error) && retries.next().is_some() => {}
                put => return Ok(put.map(|_| new).map_err(unreachable)?),
            }
        }
    }

    /// Gives up the generation that was opened here, without deleting anything, and returns its
    /// folder. Doing so late or twice cannot harm a later generation.
    pub fn set_aside(&self) -> Result<Self, StoreError> {
        let damaged = lock(&self.opened).expect("only an open copy can be found damaged");
        wait(self.server.put(&self.marker(damaged), PutPayload::new())).map_err(unreachable)?;
        Ok(self.join(&damaged.to_string()))
    }

    fn generation(&self) -> Result<u64, StoreError> {
        let found = wait(self.server.list_with_delimiter(Some(&self.path))).map_err(unreachable)?;
        let numbers = found.common_prefixes.iter().filter_map(|path| path.filename()?.parse().ok());
        let mut generation = numbers.max().unwrap_or(1);
        loop {
            match wait(self.server.head(&self.marker(generation))) {
                Ok(_) => generation += 1,
                Err(object_store::Error::NotFound { .. }) => return Ok(generation),
                Err(error) => return Err(unreachable(error)),
            }
        }
    }

    fn marker(&self, generation: u64) -> Path {
        self.path.clone().join(format!("damaged-{generation}"))
    }
}

impl fmt::Display for S3Folder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "s3://{}/{}", self.bucket, self.path)
    }
}

fn connect(server: AmazonS3Builder) -> object_store::Result<AmazonS3> {
    let backoff = BackoffConfig { max_backoff: LONGEST_BACKOFF, ..BackoffConfig::default() };
    let retry = RetryConfig { backoff, max_retries: 1_000, retry_timeout: RETRY_FOR };
    server.with_retry(retry).with_http_connector(transport::Connector { stall: STALL }).build()
}

/// Whether a conditional put has found another version. That may be its own, if it was repeated.
fn is_conflict(error: &object_store::Error) -> bool {
    use object_store::Error::{AlreadyExists, Precondition};
    matches!(error, AlreadyExists { .. } | Precondition { .. })
}

/// Blocks any thread, whether or not it belongs to a runtime.
fn wait<T>(request: impl Future<Output = T>) -> T {
    let _inside = RUNTIME.enter();
    // Inside a task, Tokio would stop the request to make it yield, which it cannot do from here.
    futures_executor::block_on(tokio::task::coop::unconstrained(request))
}

fn unreachable(error: object_store::Error) -> StoreError {
    StoreError::Unreachable(error.to_string())
}
