//! Digest jobs, which read a whole store and so may outlast any one call.
//!
//! A job is one store's part in one `verify`, and is started by the first query with that id. Each
//! query waits briefly for the result, and otherwise gets a progress report. A job that nobody
//! polls is abandoned. No result is given to another `verify`, which must read the store for
//! itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meridian_model::query::{DigestFloors, Query, QueryAnswer, QueryError, VerifyId};
use meridian_model::{Instant, Peer, Position, limits};
use meridian_protocol::CorrelationId;
use meridian_protocol::status::StateDigest;

use super::job::{JobClass, JobKind, QueryResponse, QueuedQuery, StoreJob};
use crate::QueryMeter;

/// Queries for further jobs, and further queries for one job, are refused.
const MAX_JOBS: usize = 32;
const MAX_WAITERS: usize = 16;

/// How long a query waits for the result.
const WAIT: Duration = Duration::from_secs(1);

/// A job expires this long after its last poll. A caller may spend that long on another store.
const EXPIRY: Duration = limits::TIMEOUT;

/// That of the job which a steward asks for, to compare two sets.
const STEWARDS: VerifyId = VerifyId(u64::MAX);

#[derive(Default)]
pub(super) struct DigestJobs {
    known: BTreeMap<VerifyId, DigestJob>,
    in_flight: usize,
}

struct DigestJob {
    /// The digest's position, and its floors. A `verify` may restart at later ones.
    scope: (Position, DigestFloors),
    query: Query,
    stage: DigestStage,
    meter: Arc<QueryMeter>,
    /// Each with the deadline for its reply.
    waiters: Vec<(Peer, CorrelationId, Instant)>,
    asked_at: Instant,
}

enum DigestStage {
    Queued,
    Reading,
    Done(QueryResponse),
}

impl DigestJob {
    fn new(now: Instant, scope: (Position, DigestFloors), query: Query) -> Self {
        let (stage, meter, waiters) = (DigestStage::Queued, Arc::default(), Vec::new());
        Self { scope, query, stage, meter, waiters, asked_at: now }
    }
}

impl Drop for DigestJob {
    fn drop(&mut self) {
        self.meter.abandon();
    }
}

impl DigestJobs {
    /// Returns whether the query was accepted. The store must have reached its position.
    pub(super) fn ask(&mut self, now: Instant, request: &QueuedQuery, until: Instant) -> bool {
        let Query::Digest { verify_id: id, floors, .. } = request.query else { return false };
        let scope = (request.at, floors);
        if self.known.get(&id).is_none_or(|job| job.scope < scope) && self.make_room(id) {
            self.known.insert(id, DigestJob::new(now, scope, request.query.clone()));
        }
        let fits = |job: &&mut DigestJob| job.scope == scope && job.waiters.len() < MAX_WAITERS;
        let Some(job) = self.known.get_mut(&id).filter(fits) else { return false };
        let wait = WAIT.min((until.max(now) - now) / 2);
        job.waiters.push((request.from, request.id, now + wait));
        job.asked_at = now;
        true
    }

    /// The store must have reached that position.
    pub(super) fn ask_for_state(&mut self, now: Instant, at: Position) {
        let floors = DigestFloors { changes_after: at, removals_after: at };
        if let Some(job) = self.known.get_mut(&STEWARDS).filter(|job| job.scope.0 == at) {
            job.asked_at = now;
        } else if self.make_room(STEWARDS) {
            let query = Query::digest_after(STEWARDS, floors);
            self.known.insert(STEWARDS, DigestJob::new(now, (at, floors), query));
        }
    }

    pub(super) fn of_state(&self) -> Option<(Position, StateDigest)> {
        let job = self.known.get(&STEWARDS)?;
        let outcome = match &job.stage {
            DigestStage::Queued | DigestStage::Reading => StateDigest::Pending,
            DigestStage::Done(Ok(
                QueryAnswer::Digest(digest) | QueryAnswer::PurgedDigest { digest, .. },
            )) => digest.state.map_or(StateDigest::Failed, StateDigest::Sum),
            DigestStage::Done(_) => StateDigest::Failed,
        };
        Some((job.scope.0, outcome))
    }

    /// If need be, evicts the finished job that was polled longest ago.
    fn make_room(&mut self, id: VerifyId) -> bool {
        if self.known.len() < MAX_JOBS || self.known.contains_key(&id) {
            return true;
        }
        let over = self.known.iter().filter(|(_, job)| matches!(job.stage, DigestStage::Done(_)));
        let oldest = over.min_by_key(|(_, job)| job.asked_at).map(|(id, _)| *id);
        oldest.and_then(|id| self.known.remove(&id)).is_some()
    }

    /// `meter` identifies the job, if it still exists.
    pub(super) fn finished(&mut self, meter: &Arc<QueryMeter>, response: QueryResponse) {
        self.in_flight -= 1;
        if response == Err(QueryError::Unavailable) {
            // The failure may be transient, so the next query starts a new job.
            self.known.retain(|_, job| !Arc::ptr_eq(&job.meter, meter));
        } else if let Some(job) = self.known.values_mut().find(|it| Arc::ptr_eq(&it.meter, meter)) {
            job.stage = DigestStage::Done(response);
        }
    }

    pub(super) fn tick(
        &mut self,
        now: Instant,
        jobs: &mut Vec<StoreJob>,
        mut answer: impl FnMut(Peer, CorrelationId, QueryResponse),
    ) {
        self.known.retain(|_, job| now - job.asked_at <= EXPIRY);
        for job in self.known.values_mut() {
            if matches!(job.stage, DigestStage::Queued) && self.in_flight < JobClass::Digest.width()
            {
                (job.stage, self.in_flight) = (DigestStage::Reading, self.in_flight + 1);
                let (at, query, meter) = (job.scope.0, job.query.clone(), Arc::clone(&job.meter));
                jobs.push(StoreJob(JobKind::Digest { at, query, meter }));
            }
            let is_done = matches!(job.stage, DigestStage::Done(_));
            for (to, query, _) in job.waiters.extract_if(.., |(.., due)| is_done || *due <= now) {
                let response = match &job.stage {
                    DigestStage::Done(response) => response.clone(),
                    _ => Ok(QueryAnswer::Digesting { percent: job.meter.percent() }),
                };
                answer(to, query, response);
            }
        }
    }

    /// The gateways will resend their queries.
    pub(super) fn abandon_all(&mut self) {
        self.known.clear();
    }
}
