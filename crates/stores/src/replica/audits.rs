//! Digests, which read a whole store and so may outlast any one call.
//!
//! An *audit* is one store's part in one `verify`. The first query that names it starts it. That
//! query and the later ones each wait a moment for the result, and are otherwise told how far it
//! has got. An audit that nobody asks about is given up, and so is its result: none is ever given
//! to another `verify`, which must read the store for itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meridian_model::query::{Answer, AuditId, Query, QueryError};
use meridian_model::{Instant, Peer, Position, limits};
use meridian_protocol::Ticket;

use super::job::{Desk, Job, Question, Response, Work};
use crate::Gauge;

/// Queries for further audits, and further queries for one, are refused.
const AUDITS: usize = 32;
const ASKERS: usize = 16;

/// How long a query waits for the result.
const WAIT: Duration = Duration::from_secs(1);

/// A call may spend this long waiting for another store before it asks this one again.
const LAPSE: Duration = limits::TIMEOUT;

#[derive(Default)]
pub(super) struct Audits {
    known: BTreeMap<AuditId, Audit>,
    jobs_out: usize,
}

struct Audit {
    /// Its position, and the one that changes count from. A `verify` may start over at later ones.
    scope: (Position, Position),
    stage: Stage,
    gauge: Arc<Gauge>,
    /// Each with the time by which it is answered.
    askers: Vec<(Peer, Ticket, Instant)>,
    asked_at: Instant,
}

enum Stage {
    Queued,
    Reading,
    Over(Response),
}

impl Drop for Audit {
    fn drop(&mut self) {
        self.gauge.abandon();
    }
}

impl Audits {
    /// Whether it was taken on. The store has reached its position.
    pub(super) fn ask(&mut self, now: Instant, question: &Question, until: Instant) -> bool {
        let Query::Digest { audit: id, changes_after } = question.query else { return false };
        let scope = (question.at, changes_after);
        if self.known.get(&id).is_none_or(|audit| audit.scope < scope) && self.make_room(id) {
            let (stage, gauge, askers) = (Stage::Queued, Arc::default(), Vec::new());
            self.known.insert(id, Audit { scope, stage, gauge, askers, asked_at: now });
        }
        let fits = |audit: &&mut Audit| audit.scope == scope && audit.askers.len() < ASKERS;
        let Some(audit) = self.known.get_mut(&id).filter(fits) else { return false };
        let wait = WAIT.min((until.max(now) - now) / 2);
        audit.askers.push((question.from, question.ticket, now + wait));
        audit.asked_at = now;
        true
    }

    /// If need be, it forgets the result that was asked for longest ago.
    fn make_room(&mut self, id: AuditId) -> bool {
        if self.known.len() < AUDITS || self.known.contains_key(&id) {
            return true;
        }
        let over = self.known.iter().filter(|(_, audit)| matches!(audit.stage, Stage::Over(_)));
        let stalest = over.min_by_key(|(_, audit)| audit.asked_at).map(|(id, _)| *id);
        stalest.and_then(|id| self.known.remove(&id)).is_some()
    }

    /// `gauge` tells which audit it was, if that is still wanted.
    pub(super) fn finished(&mut self, gauge: &Arc<Gauge>, response: Response) {
        self.jobs_out -= 1;
        if response == Err(QueryError::Unavailable) {
            // That may pass, so the next query tries again.
            self.known.retain(|_, audit| !Arc::ptr_eq(&audit.gauge, gauge));
        } else if let Some(audit) = self.known.values_mut().find(|it| Arc::ptr_eq(&it.gauge, gauge))
        {
            audit.stage = Stage::Over(response);
        }
    }

    pub(super) fn tick(
        &mut self,
        now: Instant,
        jobs: &mut Vec<Job>,
        mut answer: impl FnMut(Peer, Ticket, Response),
    ) {
        self.known.retain(|_, audit| now - audit.asked_at <= LAPSE);
        for (id, audit) in &mut self.known {
            if matches!(audit.stage, Stage::Queued) && self.jobs_out < Desk::Digest.width() {
                (audit.stage, self.jobs_out) = (Stage::Reading, self.jobs_out + 1);
                let ((at, changes_after), gauge) = (audit.scope, Arc::clone(&audit.gauge));
                let query = Query::Digest { audit: *id, changes_after };
                jobs.push(Job(Work::Audit { at, query, gauge }));
            }
            let is_over = matches!(audit.stage, Stage::Over(_));
            for (to, ticket, _) in audit.askers.extract_if(.., |asker| is_over || asker.2 <= now) {
                let response = match &audit.stage {
                    Stage::Over(response) => response.clone(),
                    _ => Ok(Answer::Digesting { percent: audit.gauge.percent() }),
                };
                answer(to, ticket, response);
            }
        }
    }

    /// Their queries will be sent again.
    pub(super) fn abandon_all(&mut self) {
        self.known.clear();
    }
}
