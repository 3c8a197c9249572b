//! What every call has, whatever its kind, and the steps that several kinds take in the same way.

use std::time::Duration;

use meridian_flow::{Claim, Class};
use meridian_model::api::{At, Error};
use meridian_model::query::{QueryAnswer, QueryBudget, QueryError};
use meridian_model::{Bookmark, Instant, Key, Position, codec};
use meridian_protocol::CorrelationId;
use serde::Serialize;

use super::Step;
use crate::gateway::admission::{Admission, ChangeWork, Permit};
use crate::gateway::log::{Log, LogRequest, Payload};
use crate::gateway::region::{Freshness, HomeRegion, Intent, Needs, Waiter};
use crate::gateway::stores::{Answer, Gather, QueryOwner, ShardParts, Stores, first_budget};
use crate::gateway::{CallNumber, Parts};

pub(super) struct OpenCall {
    pub id: CallNumber,
    /// It grows to cover what the call sees and does, and goes back with the reply.
    pub bookmark: Bookmark,
    pub started: Instant,
    /// When it finished waiting for the region to catch up.
    pub proceeded: Instant,
    pub deadline: Instant,
    /// It is heavy or has a costly query, so its time says nothing of the cluster's health.
    pub is_slow: bool,
    /// Its queries may wait a moment for others to the same machine.
    pub may_linger: bool,
    pub freshness: Freshness,
    /// What it has asked of the region, for as long as the region has not let it go on.
    pub held_up: Option<(At, Intent)>,
    pub permit: Permit,
}

/// What one step of a call can act on: itself, and the four parts. It cannot reach another call.
pub(super) struct Context<'a> {
    pub now: Instant,
    pub call: &'a mut OpenCall,
    pub region: &'a mut HomeRegion,
    pub admission: &'a mut Admission,
    pub stores: &'a mut Stores,
    pub log: &'a mut Log,
}

/// How a [`Gather`] stands after an answer.
pub(super) enum Gathered {
    Partly,
    Whole(Vec<QueryAnswer>),
    Failed(QueryError),
}

impl<'a> Context<'a> {
    pub(super) fn new(now: Instant, call: &'a mut OpenCall, parts: &'a mut Parts) -> Self {
        let Parts { region, admission, stores, log } = parts;
        Self { now, call, region, admission, stores, log }
    }

    pub(super) fn time_left(&self) -> Duration {
        self.call.deadline - self.now
    }

    /// The position at which the call may go on, or `None` if the region must first catch up. The
    /// call is then started again once it may have.
    pub(super) fn catch_up(&mut self, needs: &Needs) -> Result<Option<Position>, Error> {
        self.call.held_up = Some((needs.at, needs.intent));
        let OpenCall { id, started, deadline, ref mut bookmark, ref mut freshness, .. } =
            *self.call;
        let mut waiter = Waiter { id, bookmark, freshness, started, deadline };
        let position = self.region.check(self.now, &mut waiter, needs)?;
        if position.is_some() {
            self.call.held_up = None;
            self.set_freshness(Freshness::Unknown);
        } else if self.call.freshness == Freshness::Wanted {
            let barrier = self.log.submit(self.now, LogRequest::barrier(id), self.region.view());
            self.call.freshness = Freshness::Asked(barrier);
        }
        Ok(position)
    }

    /// Cancels any barrier that is on its way.
    pub(super) fn set_freshness(&mut self, freshness: Freshness) {
        if let Freshness::Asked(barrier) = std::mem::replace(&mut self.call.freshness, freshness) {
            self.log.cancel(barrier);
        }
    }

    /// Admits the call, unless it has been already. If it cannot be yet, this returns the claim
    /// that it must [queue](Self::enqueue) with.
    pub(super) fn admit(
        &mut self,
        queries: &ShardParts,
        claim: impl FnOnce(&ShardParts) -> Claim,
    ) -> Option<Claim> {
        if self.call.permit.is_admitted() {
            return None;
        }
        let claim = claim(queries);
        self.call.is_slow |= claim.class() == Class::Bulk;
        let unmet = self.admission.admit(self.now, &mut self.call.permit, claim)?;
        self.stores.note_held_back(self.now, queries, unmet.lacks());
        Some(unmet)
    }

    pub(super) fn enqueue(&mut self, claim: Claim, client: Option<&Key>) -> Step {
        self.admission
            .enqueue(self.now, &mut self.call.permit, claim, client, self.call.deadline)
            .and(Ok(None))
    }

    /// Counts what the call has fetched and must now keep.
    pub(super) fn charge(&mut self, fetched: &impl Serialize) -> Result<(), Error> {
        self.admission.charge(&mut self.call.permit, codec::encoded_len(fetched))
    }

    /// Sends queries to the stores. The call `is_pinned` if it has no other position or store to
    /// turn to.
    pub(super) fn ask(
        &mut self,
        at: Position,
        is_pinned: bool,
        queries: ShardParts,
    ) -> Result<Gather, Error> {
        if queries.is_empty() {
            return Err(Error::invalid("the page token is for a shard that does not exist"));
        }
        let cost = queries.iter().map(|(_, query)| query.cost()).sum();
        self.admission.charge_queries(&mut self.call.permit, cost)?;
        self.call.is_slow |=
            queries.iter().any(|(_, query)| first_budget(query) > QueryBudget::Light);
        let holder = self.call.permit.tenant().cloned();
        let OpenCall { id: call, deadline, may_linger, .. } = *self.call;
        let owner = QueryOwner { call, holder, deadline, is_pinned, may_linger };
        Ok(self.stores.ask(self.now, &owner, (at, self.region.view().head()), queries))
    }

    /// Adds a store's answer to the call's `gather`. One that must wait for others is charged for.
    pub(super) fn gather(
        &mut self,
        gather: &mut Gather,
        id: CorrelationId,
        answer: Answer,
    ) -> Result<Gathered, Error> {
        let answer = match answer {
            Ok(answer) if gather.shows_import(&answer) => {
                let (oldest, newest) = (Position(1), self.region.view().head().max(Position(1)));
                return Ok(Gathered::Failed(QueryError::TooOld { oldest, newest }));
            }
            Ok(answer) => answer,
            Err(QueryError::OverBudget(_)) => {
                self.call.is_slow = true;
                self.admission.release_reads(&mut self.call.permit);
                return Ok(Gathered::Partly);
            }
            Err(error) => return Ok(Gathered::Failed(error)),
        };
        if !gather.has_room_for(&answer) {
            return Ok(Gathered::Failed(QueryError::TooLarge));
        } else if gather.missing() > 1 {
            self.charge(&answer)?;
        }
        let Some(answers) = gather.put(id, answer) else { return Ok(Gathered::Partly) };
        self.admission.release_reads(&mut self.call.permit);
        Ok(Gathered::Whole(answers))
    }

    /// Sends a change to the log, or refuses it for the last time that it can be refused.
    pub(super) fn submit(
        &mut self,
        payload: Payload,
        work: &ChangeWork,
    ) -> Result<CorrelationId, Error> {
        self.admission.require_room(payload.stripe(), work)?;
        if self.log.is_backing_off(self.now, &payload) {
            return Err(self.admission.refuse_for(payload.resource()));
        }
        let after = self.call.bookmark.unmerged.iter().copied().max_by_key(|block| block.number);
        let request = LogRequest { call: self.call.id, payload, after };
        Ok(self.log.submit(self.now, request, self.region.view()))
    }

    /// The log has shown the call that it has come this far.
    pub(super) fn cover(&mut self, position: Position) {
        self.region.on_acked(position);
        self.call.bookmark.position = self.call.bookmark.position.max(position);
    }

    /// Waits for a signal with this `id`, and keeps no other call from being admitted meanwhile.
    pub(super) fn await_turn(&mut self, id: CorrelationId, until: Instant) {
        self.admission.release(&mut self.call.permit);
        self.log.await_signal(self.call.id, id, until, self.region.view());
    }

    /// Waits for a pause of blind writers to `end`, but for no more than a third of the time left.
    pub(super) fn await_pause(&mut self, end: Instant) -> CorrelationId {
        let id = self.log.spare_id();
        self.await_turn(id, end.min(self.now + self.time_left() / 3));
        id
    }
}
