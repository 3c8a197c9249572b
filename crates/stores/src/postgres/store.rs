//! The store trait, on one connection for the writer and a pool for readers.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};

use meridian_model::query::{Query, QueryError};
use meridian_model::{FoldNumber, Position};
use meridian_protocol::records::{FeedBatch, Watermark};

use super::PgLease;
use super::address::PgEndpoint;
use super::connection::{PgConnection, idle_pool};
use super::read::{self, PgSnapshot};
use super::write::PgWriter;
use crate::answers::{ConflictsBuilder, GetBuilder};
use crate::exchange::StagingStore;
use crate::{
    AnswerResult, Checkpoint, Chunk, Dataset, Medium, QueryMeter, Result, SaveUrgency,
    ScrubThrottle, Store, StoreError, StoreSpec, lock,
};

pub(crate) struct Postgres {
    lease: Arc<PgLease>,
    spec: StoreSpec,
    writer: Mutex<PgWriter>,
    /// What is committed. A save is reported as due after each commit, since that is how the host
    /// learns of a new saved watermark.
    progress: Mutex<(Watermark, SaveUrgency)>,
    /// Never more than have been in use at once, which the job classes limit.
    idle: Arc<Mutex<Vec<PgConnection>>>,
    /// The writer's. Any other of the URL's may be a former primary, with older rows.
    host: Arc<PgEndpoint>,
    staging: Mutex<Option<StagingStore>>,
    staging_folder: PathBuf,
}

impl Postgres {
    pub(crate) fn open(lease: PgLease, spec: &StoreSpec, staging: &Path) -> Result<Self> {
        let lease = Arc::new(lease);
        let writer = PgWriter::open(Arc::clone(&lease), spec)?;
        let progress = Mutex::new((writer.saved.header.mark(), SaveUrgency::NotNeeded));
        let (idle, host) = (idle_pool(), Arc::clone(&writer.conn.host));
        let (spec, writer, staging_folder) = (spec.clone(), Mutex::new(writer), staging.to_owned());
        let staging = Mutex::default();
        let store = Self { lease, spec, progress, writer, idle, host, staging, staging_folder };
        store.clear_staging(&mut None)?;
        Ok(store)
    }

    fn write(&self, step: impl FnOnce(&mut PgWriter) -> Result<()>) -> Result<()> {
        let mut writer = lock(&self.writer);
        step(&mut writer)?;
        *lock(&self.progress) = (writer.saved.header.mark(), SaveUrgency::Due);
        Ok(())
    }

    fn connect(&self) -> Result<PgConnection> {
        PgConnection::open_at(&self.host)
    }

    fn snapshot(&self, conn: PgConnection) -> Result<PgSnapshot> {
        PgSnapshot::begin(conn, &self.lease, self.applied().fold)
    }

    fn clear_staging(&self, staging: &mut Option<StagingStore>) -> Result<()> {
        *staging = None;
        match std::fs::remove_dir_all(&self.staging_folder) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }
}

impl Store for Postgres {
    fn import(&self, dataset: &dyn Dataset, done: &AtomicU64) -> Result<()> {
        self.write(|writer| writer.import(dataset, done))
    }

    fn apply(&self, first: FoldNumber, batches: &[FeedBatch]) -> Result<()> {
        self.write(|writer| writer.apply(first, batches))
    }

    fn applied(&self) -> Watermark {
        lock(&self.progress).0
    }

    fn saved(&self) -> Watermark {
        self.applied()
    }

    fn save_urgency(&self) -> SaveUrgency {
        lock(&self.progress).1
    }

    fn save(&self) -> Result<()> {
        lock(&self.progress).1 = SaveUrgency::NotNeeded;
        Ok(())
    }

    fn is_disputed(&self) -> Option<bool> {
        Some(lock(&self.writer).is_disputed)
    }

    fn set_disputed(&self, is_disputed: bool) -> Result<()> {
        lock(&self.writer).set_disputed(is_disputed)
    }

    fn answer_under(&self, meter: &QueryMeter, at: Position, query: &Query) -> AnswerResult {
        if at > self.applied().position {
            return Err(QueryError::Unavailable.into());
        }
        let idle = lock(&self.idle).pop();
        let mut snapshot = self.snapshot(idle.map_or_else(|| self.connect(), Ok)?)?;
        // A query that fails may have left rows unread, so its connection is not kept.
        let answer = match (snapshot.query(at, meter), query) {
            (Err(error), _) => Err(error),
            (Ok(mut reader), Query::Get(asked)) => {
                Ok(reader.get(asked, GetBuilder::new(meter, asked.len()))?)
            }
            (Ok(mut reader), Query::Conflicts(reads)) => {
                let (found, asked) = ConflictsBuilder::new(meter, reads);
                Ok(reader.get(&asked, found)?)
            }
            (
                Ok(mut reader),
                Query::Scan { filter, after, after_attribute, limit }
                | Query::ScanWithMarks { filter, after, after_attribute, limit },
            ) => {
                let after = (after.as_ref(), after_attribute.as_ref());
                Ok(reader.scan(
                    (self.spec.buckets, filter),
                    after,
                    (*limit, query.lists_marks()),
                )?)
            }
            (Ok(mut reader), Query::Digest { floors, attributes, .. }) => {
                let searchable = attributes.as_deref().unwrap_or(&self.spec.attributes);
                Ok(reader.digest(self.spec.buckets, searchable, *floors)?)
            }
            (Ok(_), _) => Err(QueryError::Unsupported),
        };
        let conn = snapshot.end()?;
        lock(&self.idle).push(conn);
        Ok(answer?)
    }

    fn checkpoint(&self) -> Result<Option<Box<dyn Checkpoint>>> {
        self.snapshot(self.connect()?)?.checkpoint(&self.spec)
    }

    fn restore(&self, chunk: &Chunk) -> Result<()> {
        let mut staging = lock(&self.staging);
        if chunk.number == 0 {
            self.clear_staging(&mut staging)?;
            *staging = Some(StagingStore::open(&self.spec, Medium::Folder(&self.staging_folder))?);
        }
        let staged = staging.as_ref().ok_or(StoreError::BadCheckpoint)?.take(chunk)?;
        let Some((header, versions)) = staged else { return Ok(()) };
        self.write(|writer| writer.restore(header, versions))?;
        self.clear_staging(&mut staging)
    }

    fn scrub(&self, throttle: ScrubThrottle<'_>) -> Result<()> {
        // Until then, the rows may be those of a copy that was discarded as damaged.
        if self.applied().position == Position::ZERO {
            return Ok(());
        }
        let mut conn = self.connect()?;
        if read::scrub(&mut conn, self.spec.buckets, throttle)? {
            self.snapshot(conn)?.verify(self.spec.buckets)?;
        }
        Ok(())
    }
}
