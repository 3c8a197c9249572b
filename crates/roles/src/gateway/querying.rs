//! A task's queries: it asks the stores at one position, and puts their answers together.

use meridian_model::api::{At, Call, Code, Error, Reply};
use meridian_model::codec::Trailing;
use meridian_model::query::{DigestFloors, QueryAnswer, QueryBudget, QueryError};
use meridian_model::{Instant, LogPoint, Position, StoreKind, limits};
use meridian_protocol::CorrelationId;
use smallvec::SmallVec;

use super::pages::{PageCursor, ResumePoint};
use super::queries::{QueryOwner, QueryTarget, first_budget};
use super::reading::{self, Planned, ReadPlan, ShardParts};
use super::timeouts::no_events;
use super::{Freshness, Gateway, PendingRead, Task, TaskResult, TaskStage, pre_read, unavailable};
use super::{old_searches, searches};

impl Gateway {
    /// Asks the stores at `at`, or goes straight to the log.
    pub(super) fn proceed(&mut self, now: Instant, task: &mut Task, at: Position) -> TaskResult {
        task.proceeded = now;
        if let TaskStage::Waiting(Freshness::Asked(_)) = task.stage {
            self.abandon(task);
            task.stage = TaskStage::Waiting(Freshness::Unknown);
        }
        if self.await_change(now, task, at) || self.request_turn(now, task) {
            return Ok(None);
        }
        let cluster = &*self.cluster;
        let plan = match &task.call {
            Call::Write { .. } | Call::Writes { .. } => return self.append(now, task),
            Call::Transact { .. } if let Some(repeat) = self.plan_repeat(task) => repeat,
            Call::Transact { transaction, .. } => {
                match pre_read::plan(cluster, transaction, self.view.fresh_from()) {
                    (_, parts) if parts.is_empty() => return self.propose(now, task, None),
                    planned => planned,
                }
            }
            Call::Stamp => unreachable!("it wants no snapshot"),
            Call::PipelinedRead { .. } => unreachable!("it was made a plain read as it arrived"),
            Call::Import { .. } => return self.propose(now, task, None),
            Call::Read { entities, .. } => reading::plan_get(cluster, StoreKind::Kv, entities),
            Call::Search { search, limit, .. } => {
                searches::plan(cluster, search, *limit, task.page.as_deref().cloned())?
            }
            Call::History { entity, limit, .. } => {
                reading::plan_history(cluster, entity, *limit, task.page.as_deref().cloned())
            }
            Call::Scan { .. } => {
                (ReadPlan::Whole, reading::plan_scan(cluster, StoreKind::Kv, &task.call))
            }
            Call::Events { filter, after: None, .. } => {
                self.watches.record(cluster, filter, at);
                return Ok(Some(no_events(task, at, false)));
            }
            // Refused now, its caller still has time to try another gateway.
            Call::Events { filter, after: Some(after), .. } if *after >= at => {
                self.watches.record(cluster, filter, *after);
                return self.view.require_open().map(|()| None);
            }
            Call::Events { .. } if self.view.is_imported().is_none() => return Ok(None),
            Call::Events { filter, after: Some(after), limit } => {
                reading::plan_events(cluster.serving(StoreKind::Stream), filter, *after, *limit)
            }
            Call::Verify { .. } => match task.page.as_deref().cloned().map(|page| page.after) {
                Some(ResumePoint::Verify(verify_id, changes_after, Trailing(removals_after))) => {
                    let removals_after = removals_after.unwrap_or_default();
                    let floors = DigestFloors { changes_after, removals_after };
                    reading::plan_verify(cluster, verify_id, floors)
                }
                _ => {
                    reading::plan_verify(cluster, self.queries.new_verify_id(), Default::default())
                }
            },
        };
        if self.await_admission(now, task, &plan.1)? {
            return Ok(None);
        }
        let at = self.without_waiting(now, task, &plan.1).map_or(at, |earlier| earlier.min(at));
        let at = self.despite_full_disks(now, task, &plan.1).map_or(at, |earlier| earlier.min(at));
        self.ask(now, task, at, plan)
    }

    /// Where the stores have stopped for want of room, if the call may be answered there. Writes are
    /// being refused, but a disk that was filled at a stroke may have had no room for the last few.
    fn despite_full_disks(
        &self,
        now: Instant,
        task: &Task,
        parts: &ShardParts,
    ) -> Option<Position> {
        let takes_any_position = match &task.call {
            _ if !self.disk_pressure.has_full_shard => false,
            // The store has just said that an earlier position is gone.
            _ if matches!(task.stage, TaskStage::Querying(_)) => false,
            Call::Search { at, page, search, .. } => {
                *at == At::Recent && page.is_none() && !search.for_transaction
            }
            Call::History { at, page, .. } => *at == At::Recent && page.is_none(),
            Call::Read { at, .. } => *at == At::Recent,
            _ => false,
        };
        let stopped = parts.iter().filter(|_| takes_any_position).filter_map(|(target, _)| {
            let QueryTarget::AnyCopy(kind, shard) = *target else { return None };
            self.queries.copies.stopped_at(now, (kind, shard))
        });
        Some(stopped.min()?.max(task.bookmark.position))
    }

    /// An earlier position to read at, so as not to wait for the stores, which are a few hops
    /// behind the gateway. A caller with a bookmark gets what the store has already, if that is
    /// recent and covers the bookmark. One with none may be looking for its own write, and gets the
    /// very latest. So does a read of a hot entity, which a few milliseconds would probably make
    /// stale, and a transaction's search.
    fn without_waiting(&self, now: Instant, task: &Task, parts: &ShardParts) -> Option<Position> {
        let least = match &task.call {
            // The store has just said that an earlier position is gone.
            _ if matches!(task.stage, TaskStage::Querying(_)) => return None,
            Call::Read { entities, .. } if entities.iter().any(|it| self.turns.is_hot(&it.0)) => {
                return None;
            }
            Call::Search { search, .. } if search.for_transaction => return None,
            Call::Read { at: At::Recent, .. } | Call::Search { at: At::Recent, page: None, .. }
                if task.bookmark.position > Position::ZERO =>
            {
                None
            }
            Call::Transact { .. } if task.needs_latest => return None,
            Call::Transact { transaction, .. }
                if old_searches::have_too_large_hits(&transaction.searches) =>
            {
                return None;
            }
            // If the head has just leapt, a pre-read from a moment ago could already have expired.
            Call::Transact { transaction, .. } => {
                transaction.positions().chain([self.view.fresh_from()]).max()
            }
            _ => return None,
        };
        let recent = self.queries.nearby(parts).max(self.view.oldest_recent(now));
        Some(recent.max(task.bookmark.position).max(least.unwrap_or_default()))
    }

    pub(super) fn ask(
        &mut self,
        now: Instant,
        task: &mut Task,
        at: Position,
        planned: Planned,
    ) -> TaskResult {
        let (plan, parts) = planned;
        if parts.is_empty() {
            return Err(Error::invalid("the page token is for a shard that does not exist"));
        }
        self.charge_queries(task, &parts)?;
        self.abandon(task);
        // The initial state is complete only once a store has passed any import, at position 1.
        let once = at.max(self.view.head().min(Position(1)));
        task.is_slow |= parts.iter().any(|(_, query)| first_budget(query) > QueryBudget::Light);
        let is_pinned = match &task.call {
            Call::Events { .. } => true,
            Call::Search { .. } | Call::Scan { .. } => {
                matches!(self.snapshot_wanted(task)?, At::Exactly(_))
            }
            _ => false,
        };
        let owner = QueryOwner {
            task: task.id,
            holder: task.from.holder.clone(),
            deadline: task.deadline,
            is_pinned,
        };
        let positions = (at, once, self.view.head());
        let start =
            |(target, query)| self.queries.start(now, owner.clone(), target, positions, query);
        let ids: SmallVec<_> = parts.into_iter().map(start).collect();
        let answers = vec![None; ids.len()];
        task.stage = TaskStage::Querying(PendingRead { at, plan, ids, answers, found: 0 });
        Ok(None)
    }

    pub(super) fn on_answer(
        &mut self,
        now: Instant,
        task: &mut Task,
        id: CorrelationId,
        answer: Result<QueryAnswer, QueryError>,
    ) -> TaskResult {
        let is_at_zero = matches!(&task.stage, TaskStage::Querying(it) if it.at == Position::ZERO);
        let answer = match answer {
            // Position 0 was empty, so this is an import, which the gateway has yet to hear of.
            Ok(answer) if is_at_zero && reading::has_data(&answer) => {
                if self.snapshot_wanted(task)? == At::Exactly(Position::ZERO)
                    && let Some(reply) = reading::empty_state(&task.call)
                {
                    return Ok(Some(reply));
                }
                let (oldest, newest) = (Position(1), self.view.head().max(Position(1)));
                return self.on_failure(now, task, QueryError::TooOld { oldest, newest });
            }
            Ok(answer) => answer,
            Err(QueryError::OverBudget(_)) => {
                task.is_slow = true;
                self.release_reads(task);
                return Ok(None);
            }
            Err(error) => return self.on_failure(now, task, error),
        };
        let TaskStage::Querying(read) = &mut task.stage else { unreachable!("it is querying") };
        if let QueryAnswer::Entities { bytes, .. } = answer {
            read.found = read.found.saturating_add(bytes);
        }
        if read.found > limits::ANSWER_BYTES {
            return self.on_failure(now, task, QueryError::TooLarge);
        } else if read.answers.iter().filter(|answer| answer.is_none()).count() > 1 {
            self.charge(task, &answer)?;
        }
        let TaskStage::Querying(read) = &mut task.stage else { unreachable!("it is querying") };
        let part = read.ids.iter().position(|asked| *asked == id);
        read.answers[part.expect("the id is this task's")] = Some(answer);
        if read.answers.iter().any(Option::is_none) {
            return Ok(None);
        }
        let stage = std::mem::replace(&mut task.stage, TaskStage::Waiting(Freshness::Unknown));
        let TaskStage::Querying(PendingRead { at, plan, answers, .. }) = stage else {
            unreachable!()
        };
        self.release_reads(task);
        let answers = answers.into_iter().map(|it| it.expect("every part has been answered"));
        self.assemble(now, task, at, plan, answers.collect())
    }

    fn on_failure(&mut self, now: Instant, task: &mut Task, error: QueryError) -> TaskResult {
        let TaskStage::Querying(PendingRead { at, plan, .. }) = &task.stage else {
            unreachable!("it was asking")
        };
        let (at, wanted) = (*at, self.snapshot_wanted(task)?);
        let is_fixed = matches!(wanted, At::Exactly(_) | At::Time(_));
        let halfway = |from: Position| {
            let end = self.view.branch.covering(at);
            from + end.map_or(0, |end| LogPoint { position: at, ..end }.entries_since(from)) / 2
        };
        let (oldest, newest) = match (error, &task.call) {
            (QueryError::TooOld { oldest, newest }, _) if newest > at => (oldest, newest),
            _ if matches!(plan, ReadPlan::Repeat(..)) => return self.stop_repeating(now, task),
            (QueryError::TooOld { oldest, newest }, _) => (oldest, newest),
            // It will forget more while this runs.
            (QueryError::ForgotRemovals(through), _) if through <= at => {
                let &ReadPlan::Verify { verify_id, mut floors, .. } = plan else {
                    return Err(reading::mismatch());
                };
                floors.removals_after = floors.removals_after.max(halfway(through));
                let plan = reading::plan_verify(&self.cluster, verify_id, floors);
                return self.ask(now, task, at, plan);
            }
            (QueryError::TooLarge, Call::Transact { .. }) => {
                return self.on_large_inputs(now, task);
            }
            (error @ QueryError::TooLarge, _) => return Err(Error::invalid(error.to_string())),
            (error, _) => return Err(unavailable(&error.to_string())),
        };
        match (&task.call, plan) {
            // The archive keeps every position.
            (Call::Read { entities, .. }, ReadPlan::Get { kind: StoreKind::Kv, .. })
                if is_fixed =>
            {
                let plan = reading::plan_get(&self.cluster, StoreKind::Archive, entities);
                self.ask(now, task, at, plan)
            }
            (Call::Search { search, .. }, ReadPlan::Values { kind: StoreKind::Kv, page, .. })
                if is_fixed =>
            {
                let read = searches::plan_values(&self.cluster, StoreKind::Archive, search, page);
                self.ask(now, task, at, read.expect("it has values to fetch"))
            }
            (call @ Call::Scan { .. }, ReadPlan::Whole) if is_fixed => {
                let parts = reading::plan_scan(&self.cluster, StoreKind::Archive, call);
                self.ask(now, task, at, (ReadPlan::ArchiveScan { kept: (oldest, newest) }, parts))
            }
            (Call::Events { filter, after: Some(after), limit }, ReadPlan::Whole) => {
                let old = self.cluster.retiring(StoreKind::Stream).next();
                let old = old.ok_or_else(|| gone(oldest, newest))?;
                let (_, parts) = reading::plan_events(old, filter, *after, *limit);
                self.ask(now, task, at, (ReadPlan::RetiringStream, parts))
            }
            // The stream has dropped its oldest events, and will drop more while this runs.
            (_, &ReadPlan::Verify { verify_id, mut floors, .. }) if oldest <= at => {
                floors.changes_after = floors.changes_after.max(halfway(oldest));
                let plan = reading::plan_verify(&self.cluster, verify_id, floors);
                self.ask(now, task, at, plan)
            }
            // A store did not begin in time, or has restarted since. They all start over.
            (_, &ReadPlan::Verify { verify_id, .. }) if newest > at => {
                let plan = reading::plan_verify(&self.cluster, verify_id, Default::default());
                self.ask(now, task, newest, plan)
            }
            (call, _) if !is_fixed && newest > at && !matches!(call, Call::Events { .. }) => {
                self.proceed(now, task, newest)
            }
            _ => Err(gone(oldest, newest)),
        }
    }

    /// A transaction with no pre-read is invalid for good. But a write that has been acked may have
    /// shrunk its inputs, so that needs a pre-read that has every such write.
    fn on_large_inputs(&mut self, now: Instant, task: &mut Task) -> TaskResult {
        if std::mem::replace(&mut task.needs_latest, true) {
            return self.propose(now, task, None);
        }
        self.abandon(task);
        self.end_admission(task);
        task.stage = TaskStage::Waiting(Freshness::Unknown);
        self.start(now, task)
    }

    fn assemble(
        &mut self,
        now: Instant,
        task: &mut Task,
        at: Position,
        plan: ReadPlan,
        answers: Vec<QueryAnswer>,
    ) -> TaskResult {
        if let ReadPlan::Time = plan {
            let at = task.call.at_mut().expect("it asked for a time");
            *at = At::Exactly(reading::position(&answers)?);
            self.read_page_token(task)?;
            self.end_admission(task);
            return self.start(now, task);
        }
        if let ReadPlan::Repeat(nth, step) = plan {
            return self.continue_repeat(now, task, (nth, step, at), answers);
        }
        let is_stale = matches!(task.call, Call::Transact { .. }) && at < self.view.fresh_from();
        if is_stale && !std::mem::replace(&mut task.has_read_again, true) {
            return self.start(now, task);
        }
        self.watches.record_page(&self.cluster, &task.call, &plan, at);
        let source = (self.cluster.id(), self.view.log(), self.view.branch.covering(at));
        let page = |call, after| PageCursor::next(call, source, at, after);
        let reply = match (&mut task.call, plan) {
            (Call::Transact { transaction, .. }, ReadPlan::Get { parts, .. }) => {
                return match pre_read::gather(transaction, at, &parts, answers)? {
                    None => self.on_large_inputs(now, task),
                    pre_read => self.propose(now, task, pre_read),
                };
            }
            (Call::Read { entities, .. }, ReadPlan::Get { parts, .. }) => {
                let states = reading::entities(&parts, answers)?;
                let keys = entities.drain(..).map(|(key, _)| key);
                Reply::Read { position: at, entities: keys.zip(states).collect() }
            }
            (Call::Search { .. }, ReadPlan::Search { first }) => {
                let Call::Search { search, limit, .. } = &task.call else { unreachable!() };
                let mut hits = searches::merge(search, first, *limit, answers)?;
                let next_page = hits.last.take().map(|after| page(&task.call, after).token());
                let reply = hits.into_reply(search, at, next_page);
                if let Some(read) =
                    searches::plan_values(&self.cluster, StoreKind::Kv, search, &reply)
                {
                    self.charge(task, &reply)?;
                    return self.ask(now, task, at, read);
                }
                reply
            }
            (_, ReadPlan::Values { parts, page, .. }) => {
                searches::with_values(*page, &parts, answers)?
            }
            (Call::History { .. }, _) => {
                reading::history(at, answers, |after| page(&task.call, after))?
            }
            (Call::Scan { limit, .. }, _) => reading::scan(at, *limit, answers)?,
            (Call::Events { filter, after, limit }, _) => {
                self.watches.record(&self.cluster, filter, after.unwrap_or(at));
                // What only a store has may be a tail that the log has just lost.
                let known = at.max(self.view.head());
                let (entries, through) = reading::events(*limit, known, answers)?;
                if entries.is_empty() && through >= at {
                    self.note_quiet(now, filter);
                }
                self.view.branch.cover(&mut task.bookmark, through);
                return Ok(Some(Reply::Events { entries, through, more: through < at }));
            }
            (_, ReadPlan::Verify { copies, verify_id, floors }) => {
                match reading::still_digesting(&answers) {
                    Some(percent) => {
                        let removals_after = Trailing(Some(floors.removals_after));
                        let after =
                            ResumePoint::Verify(verify_id, floors.changes_after, removals_after);
                        let resume = page(&task.call, after).token();
                        Reply::Verifying { position: at, percent, resume }
                    }
                    None => {
                        Reply::Verify { position: at, copies: reading::digests(&copies, answers)? }
                    }
                }
            }
            _ => unreachable!("the plan was made for this call"),
        };
        self.view.branch.cover(&mut task.bookmark, at);
        Ok(self.await_link(now, task, reply))
    }
}

pub(super) fn gone(oldest: Position, newest: Position) -> Error {
    let message = format!("that position is gone; {oldest} to {newest} are kept");
    Error { kept: Some((oldest, newest)), ..Error::new(Code::TooOld, message) }
}
