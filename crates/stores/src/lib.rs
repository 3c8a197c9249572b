//! The stores that apply the global log, and the role that runs one copy of a shard.
//!
//! Every kind of store implements [`Store`]. Those that keep ordered rows do so by giving a
//! [`Schema`] to [`EngineStore`], which saves, checkpoints and restores for them.

mod archive;
mod dataset;
pub mod digest;
mod engine_store;
mod formats;
mod index;
mod kv;
#[cfg(feature = "postgres")]
pub mod postgres;
mod query_meter;
mod replay;
mod replica;
#[cfg(feature = "s3")]
pub mod s3;
mod spec;
mod store;
mod stream;
mod terms;
mod time_index;

use std::path::Path;
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard};

#[cfg(feature = "s3")]
pub use archive::backup;
pub use archive::{BlobStore, MANIFEST, Upload};
pub use dataset::{Dataset, Recipes};
pub use engine_store::{EngineStore, Horizon, QueryView, Schema, StoreHeader};
pub use formats::describe_formats;
pub use index::{Index, IndexTuning};
pub use kv::{answers, exchange};
pub use meridian_storage::engine::MemoryDisk;
pub use meridian_storage::{Result, ScrubThrottle, StoreError};
pub use query_meter::{ITEM_WORK, LOOKUP_WORK, QueryMeter};
pub use replay::{Replay, ReplayTarget, ReplayedHistory};
pub use replica::{
    JobClass, JobDone, REPLICA_BYTES, SEEDING_CHUNKS, Spool, StoreJob, StoreReplica,
};
pub use spec::{StoreSpec, Tuning};
pub use store::{
    AnswerError, AnswerResult, Checkpoint, Chunk, KeySearch, Retention, SaveUrgency, Store,
    assert_follows,
};
pub use terms::Term;
pub use time_index::TimeIndex;

use meridian_model::{Format, StoreKind, codec};
use meridian_protocol::records::Watermark;
use meridian_storage::engine::{DiskEngine, Engine, MemoryEngine};
use meridian_storage::lock;
use stream::EventStream;

/// Where a store keeps its data.
#[derive(Clone, Copy)]
pub enum Medium<'a> {
    /// A folder of its own, which is created if need be.
    Folder(&'a Path),
    Memory(&'a MemoryDisk),
}

impl Medium<'_> {
    pub fn engine(self, tuning: &Tuning) -> Result<Arc<dyn Engine>> {
        Ok(match self {
            Self::Folder(path) => Arc::new(DiskEngine::open(path, &tuning.engine())?),
            Self::Memory(disk) => Arc::new(MemoryEngine::open(disk)),
        })
    }
}

/// Opens the store that `spec` describes, as it was last saved; or an empty one.
pub fn open(spec: &StoreSpec, medium: Medium<'_>) -> Result<Arc<dyn Store>> {
    match spec.kind {
        StoreKind::Kv => on_engine::<kv::Kv>(spec, medium),
        StoreKind::Index => on_engine::<Index>(&Index::spec(spec), medium),
        StoreKind::Archive => Ok(Arc::new(archive::Archive::open(spec, medium)?)),
        StoreKind::Stream => on_engine::<EventStream>(&EventStream::spec(spec), medium),
    }
}

/// How far the store in a folder has saved. It changes nothing, and needs no space.
pub fn saved_in(kind: StoreKind, folder: &Path) -> Result<Watermark> {
    if kind == StoreKind::Archive {
        return archive::saved_in(folder);
    }
    let Some(sealed) = DiskEngine::saved_metadata(folder)? else { return Ok(Watermark::default()) };
    Ok(codec::unseal::<StoreHeader>(Format::Store(kind), &sealed)?.mark())
}

/// Opens an archive on a blob store of the caller's choice.
pub fn open_archive(spec: &StoreSpec, blobs: Arc<dyn BlobStore>) -> Result<Arc<dyn Store>> {
    Ok(Arc::new(archive::Archive::on(blobs, spec)?))
}

fn on_engine<S: Schema>(spec: &StoreSpec, medium: Medium<'_>) -> Result<Arc<dyn Store>> {
    Ok(Arc::new(EngineStore::<S>::open(medium.engine(&spec.tuning)?, spec)?))
}

fn read<T>(lock: &RwLock<T>) -> RwLockReadGuard<'_, T> {
    lock.read().expect("no writer panics")
}

fn write<T>(lock: &RwLock<T>) -> RwLockWriteGuard<'_, T> {
    lock.write().expect("no writer panics")
}

// The unit tests share the integration tests' helpers, which call this crate by its name.
#[cfg(test)]
extern crate self as meridian_stores;
#[cfg(test)]
#[path = "../tests/common/mod.rs"]
mod common;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/guide/your-own-store.md")]
struct YourOwnStore;
