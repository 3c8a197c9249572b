//! Digests, which read a whole store and so may outlast any one call.
//!
//! An *audit* is one store's part in one `verify`. The first query that names it starts it. That
//! query and the later ones each wait a moment for the result, and are otherwise told how far it
//! has got. An audit that nobody asks about is given up, and so is its result: none is ever given
//! to another `verify`, which must read the store for itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meridian_model::query::{Query, QueryAnswer, QueryError, VerifyId};
use meridian_model::{Instant, Peer, Position, limits};
use meridian_protocol::CorrelationId;

use super::job::{JobClass, JobKind, QueryResponse, QueuedQuery, StoreJob};
use crate::QueryMeter;

/// Queries for further audits, and further queries for one, are refused.
const MAX_JOBS: usize = 32;
const MAX_WAITERS: usize = 16;

/// How long a query waits for the result.
const WAIT: Duration = Duration::from_secs(1);

/// A call may spend this long waiting for another store before it asks this one again.
const LAPSE: Duration = limits::TIMEOUT;

#[derive(Default)]
pub(super) struct DigestJobs {
    known: BTreeMap<VerifyId, DigestJob>,
    jobs_out: usize,
}

struct DigestJob {
    /// Its position, and the one that changes count from. A `verify` may start over at later ones.
    scope: (Position, Position),
    stage: DigestStage,
    query_meter: Arc<QueryMeter>,
    /// Each with the time by which it is answered.
    waiters: Vec<(Peer, CorrelationId, Instant)>,
    asked_at: Instant,
}

enum DigestStage {
    Queued,
    Reading,
    Over(QueryResponse),
}

impl Drop for DigestJob {
    fn drop(&mut self) {
        self.query_meter.abandon();
    }
}

impl DigestJobs {
    /// Whether it was taken on. The store has reached its position.
    pub(super) fn ask(&mut self, now: Instant, question: &QueuedQuery, until: Instant) -> bool {
        let Query::Digest { verify_id: id, changes_after } = question.query else { return false };
        let scope = (question.at, changes_after);
        if self.known.get(&id).is_none_or(|audit| audit.scope < scope) && self.make_room(id) {
            let (stage, query_meter, waiters) = (DigestStage::Queued, Arc::default(), Vec::new());
            self.known.insert(id, DigestJob { scope, stage, query_meter, waiters, asked_at: now });
        }
        let fits =
            |audit: &&mut DigestJob| audit.scope == scope && audit.waiters.len() < MAX_WAITERS;
        let Some(audit) = self.known.get_mut(&id).filter(fits) else { return false };
        let wait = WAIT.min((until.max(now) - now) / 2);
        audit.waiters.push((question.from, question.correlation_id, now + wait));
        audit.asked_at = now;
        true
    }

    /// If need be, it forgets the result that was asked for longest ago.
    fn make_room(&mut self, id: VerifyId) -> bool {
        if self.known.len() < MAX_JOBS || self.known.contains_key(&id) {
            return true;
        }
        let over =
            self.known.iter().filter(|(_, audit)| matches!(audit.stage, DigestStage::Over(_)));
        let stalest = over.min_by_key(|(_, audit)| audit.asked_at).map(|(id, _)| *id);
        stalest.and_then(|id| self.known.remove(&id)).is_some()
    }

    /// `query_meter` tells which audit it was, if that is still wanted.
    pub(super) fn finished(&mut self, query_meter: &Arc<QueryMeter>, response: QueryResponse) {
        self.jobs_out -= 1;
        if response == Err(QueryError::Unavailable) {
            // That may pass, so the next query tries again.
            self.known.retain(|_, audit| !Arc::ptr_eq(&audit.query_meter, query_meter));
        } else if let Some(audit) =
            self.known.values_mut().find(|it| Arc::ptr_eq(&it.query_meter, query_meter))
        {
            audit.stage = DigestStage::Over(response);
        }
    }

    pub(super) fn tick(
        &mut self,
        now: Instant,
        jobs: &mut Vec<StoreJob>,
        mut answer: impl FnMut(Peer, CorrelationId, QueryResponse),
    ) {
        self.known.retain(|_, audit| now - audit.asked_at <= LAPSE);
        for (id, audit) in &mut self.known {
            if matches!(audit.stage, DigestStage::Queued)
                && self.jobs_out < JobClass::Digest.width()
            {
                (audit.stage, self.jobs_out) = (DigestStage::Reading, self.jobs_out + 1);
                let ((at, changes_after), query_meter) =
                    (audit.scope, Arc::clone(&audit.query_meter));
                let query = Query::Digest { verify_id: *id, changes_after };
                jobs.push(StoreJob(JobKind::Digest { at, query, query_meter }));
            }
            let is_over = matches!(audit.stage, DigestStage::Over(_));
            for (to, correlation_id, _) in
                audit.waiters.extract_if(.., |asker| is_over || asker.2 <= now)
            {
                let response = match &audit.stage {
                    DigestStage::Over(response) => response.clone(),
                    _ => Ok(QueryAnswer::Digesting { percent: audit.query_meter.percent() }),
                };
                answer(to, correlation_id, response);
            }
        }
    }

    /// Their queries will be sent again.
    pub(super) fn abandon_all(&mut self) {
        self.known.clear();
    }
}
