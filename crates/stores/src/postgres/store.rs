//! The store trait, on one connection that writes and as many as there are readers.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard};

use meridian_model::query::{Answer, Query, QueryError};
use meridian_model::{FoldNumber, Position};
use meridian_protocol::records::{FeedBatch, Mark};

use super::Claim;
use super::connection::Connection;
use super::read::{self, Snapshot};
use super::write::Writer;
use crate::exchange::Landing;
use crate::{
    AnswerError, Checkpoint, Chunk, Dataset, Gauge, Medium, Pace, Spec, Store, StoreError, Urge,
};

pub(crate) struct Postgres {
    claim: Arc<Claim>,
    spec: Spec,
    writer: Mutex<Writer>,
    /// What is committed, and whether `save` has been called since. That is how a host learns of it.
    standing: Mutex<(Mark, Urge)>,
    /// Never more than have been in use at once, which the desks limit.
    idle: Mutex<Vec<Connection>>,
    landing: Mutex<Option<Landing>>,
    landing_folder: PathBuf,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl Postgres {
    pub(crate) fn open(claim: Claim, spec: &Spec, landing: &Path) -> Result<Self, StoreError> {
        let claim = Arc::new(claim);
        let writer = Writer::open(Arc::clone(&claim), spec)?;
        let store = Self {
            claim,
            spec: spec.clone(),
            standing: Mutex::new((writer.header.mark(), Urge::Content)),
            writer: Mutex::new(writer),
            idle: Mutex::default(),
            landing: Mutex::default(),
            landing_folder: landing.to_owned(),
        };
        store.clear_landing(&mut None)?;
        Ok(store)
    }

    fn write(
        &self,
        step: impl FnOnce(&mut Writer) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let mut writer = lock(&self.writer);
        step(&mut writer)?;
        *lock(&self.standing) = (writer.header.mark(), Urge::Due);
        Ok(())
    }

    fn connect(&self) -> Result<Connection, StoreError> {
        Connection::open(&self.claim.place.database)
    }

    fn clear_landing(&self, landing: &mut Option<Landing>) -> Result<(), StoreError> {
        *landing = None;
        match std::fs::remove_dir_all(&self.landing_folder) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }
}

impl Store for Postgres {
    fn import(&self, dataset: &dyn Dataset, done: &AtomicU64) -> Result<(), StoreError> {
        self.write(|writer| writer.import(dataset, done))
    }

    fn apply(&self, first: FoldNumber, batches: &[FeedBatch]) -> Result<(), StoreError> {
        self.write(|writer| writer.apply(first, batches))
    }

    fn applied(&self) -> Mark {
        lock(&self.standing).0
    }

    fn saved(&self) -> Mark {
        self.applied()
    }

    fn urge(&self) -> Urge {
        lock(&self.standing).1
    }

    fn save(&self) -> Result<(), StoreError> {
        lock(&self.standing).1 = Urge::Content;
        Ok(())
    }

    fn answer_under(
        &self,
        gauge: &Gauge,
        at: Position,
        query: &Query,
    ) -> Result<Answer, AnswerError> {
        if at > self.applied().position {
            return Err(QueryError::Unavailable.into());
        }
        let idle = lock(&self.idle).pop();
        let mut snapshot = Snapshot::begin(idle.map_or_else(|| self.connect(), Ok)?, &self.claim)?;
        // A query that fails may have left rows unread, so its connection is not kept.
        let answer = match (snapshot.check(at), query) {
            (Err(error), _) => Err(error),
            (Ok(()), Query::Get(asked)) => Ok(snapshot.get((at, gauge), asked)?),
            (Ok(()), Query::Scan { filter, after, after_attribute, limit }) => {
                let after = (after.as_ref(), after_attribute.as_ref());
                Ok(snapshot.scan((at, gauge), (self.spec.buckets, filter), after, *limit)?)
            }
            (Ok(()), Query::Digest { .. }) => Ok(snapshot.digest(at, &self.spec, gauge)?),
            (Ok(()), _) => Err(QueryError::Unsupported),
        };
        let connection = snapshot.end()?;
        lock(&self.idle).push(connection);
        Ok(answer?)
    }

    fn checkpoint(&self) -> Result<Option<Box<dyn Checkpoint>>, StoreError> {
        Snapshot::begin(self.connect()?, &self.claim)?.checkpoint(&self.spec)
    }

    fn restore(&self, chunk: &Chunk) -> Result<(), StoreError> {
        let mut landing = lock(&self.landing);
        if chunk.number == 0 {
            self.clear_landing(&mut landing)?;
            *landing = Some(Landing::open(&self.spec, Medium::Folder(&self.landing_folder))?);
        }
        let landed = landing.as_ref().ok_or(StoreError::BadCheckpoint)?.take(chunk)?;
        let Some((header, versions)) = landed else { return Ok(()) };
        self.write(|writer| writer.restore(header, versions))?;
        self.clear_landing(&mut landing)
    }

    fn scrub(&self, pace: Pace<'_>) -> Result<(), StoreError> {
        read::scrub(self.connect()?, self.spec.buckets, pace)
    }
}
