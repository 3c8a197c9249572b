//! A task's first step: it waits until the region has all that its call refers to.

use meridian_model::api::{Ack, At, Call, Code, Error};
use meridian_model::{Date, Instant, Position, SealedBlock, Transaction};
use meridian_protocol::RegionHealth;
use meridian_protocol::planted::Bug;
use meridian_protocol::timing::HEARTBEAT;

use super::branch;
use super::pages::PageCursor;
use super::querying::gone;
use super::reading::{self};
use super::submitter::Payload;
use super::view::refusal;
use super::{Freshness, Gateway, Task, TaskResult, TaskStage};

impl Gateway {
    /// Waits, if it must, for the region to reach everything that the call refers to.
    pub(super) fn start(&mut self, now: Instant, task: &mut Task) -> TaskResult {
        self.view.require_undiverged()?;
        if task.call == Call::Stamp {
            return Ok(self.give_stamp(now));
        }
        self.view.require_log(task.bookmark.log)?;
        let at = if task.needs_latest { At::Latest } else { self.snapshot_wanted(task)? };
        let is_write = task.is_write();
        match task.call.ack() {
            Some(Ack::Regional) => {}
            _ if is_write => self.view.require_open().and(self.view.require_snapshot())?,
            _ => self.view.require_snapshot()?,
        }
        if let TaskStage::Waiting(Freshness::Passed(block)) = task.stage
            && self.view.is_folded(block)
        {
            task.stage = TaskStage::Waiting(Freshness::Known);
        }
        if self.await_former_log(task)?
            || self.await_branch(now, task, at)?
            || self.await_stamp(now, task)?
        {
            return Ok(None);
        }
        let TaskStage::Waiting(freshness) = task.stage else { unreachable!("it has started") };
        // Position 0 is empty, though the stores show an import there. No event tells of one.
        let follows_zero = matches!(task.call, Call::Events { after: Some(Position::ZERO), .. });
        if (follows_zero || at == At::Exactly(Position::ZERO))
            && self.view.is_imported() == Some(true)
        {
            let reply = reading::empty_state(&task.call);
            return reply.map(Some).ok_or_else(|| gone(Position(1), self.view.head()));
        }
        self.view.settle(&mut task.bookmark);
        let known = self.view.head().max(task.bookmark.position);
        let is_known = match at {
            At::Recent => true,
            At::Exactly(position) | At::AtLeast(position) => position <= known,
            At::Time(date) => self.view.has_passed(date) || Bug::AnswerTimeEarly.is_planted(),
            At::Latest => Bug::StaleLatest.is_planted(),
        };
        // No store here will reach such a bookmark, and its caller had better try another region.
        let reads_at_bookmark = !is_write && !matches!(at, At::Exactly(_) | At::Time(_));
        let is_cut_off = self.view.health == RegionHealth::CutOff;
        if reads_at_bookmark && known > self.view.head() && is_cut_off {
            return Err(refusal(RegionHealth::CutOff));
        }
        // A position that the gateway has not heard of may be new, or may not exist. A barrier
        // tells which, and is also all that `latest` needs.
        let must_wait = match freshness {
            Freshness::Unknown | Freshness::Asked(_) | Freshness::Passed(_) if !is_known => true,
            Freshness::Known if !is_known => self.view.must_wait(&task.bookmark, false)?,
            _ if matches!(at, At::Exactly(_) | At::Time(_)) => false,
            _ => self.view.must_wait(&task.bookmark, is_write)?,
        };
        // Anybody can make up a bookmark. A transaction must not hold its place while the stores wait
        // for that position, nor take the bookmark's word that its reads' positions exist.
        let is_early = known > self.view.head()
            && matches!(&task.call, Call::Transact { transaction, .. }
                if transaction.positions().next().is_some() || !transaction.inputs_as_named().is_empty());
        if must_wait || is_early {
            self.view.require_open()?;
            if !is_known && freshness == Freshness::Unknown {
                self.ask_for_barrier(now, task);
            }
            return Ok(None);
        }
        if task.call.ack().is_some()
            && !task.bookmark.unmerged.iter().all(|it| self.was_sealed(*it))
        {
            self.sealed.want_news();
            self.has_early_bookmark = true;
            return Ok(None);
        }
        if self.await_indexes(task) {
            return Ok(None);
        }
        match at {
            At::Exactly(position) | At::AtLeast(position) if !is_known => Err(Error::invalid(
                format!("position {position} is in the future; the log ends at {known}"),
            )),
            At::Exactly(position) => self.proceed(now, task, position),
            At::Time(date) if is_known => {
                self.view.require_trusted(date)?;
                let plan = reading::plan_time(&self.cluster, date, task.id.0);
                if self.await_admission(now, task, &plan.1)? {
                    return Ok(None);
                }
                self.ask(now, task, self.view.head(), plan)
            }
            At::Time(date) => match self.view.date() {
                Some(newest) if newest.is_undated() => Err(standing_still(newest)),
                Some(newest) if date > newest + (task.deadline - now) => {
                    Err(too_soon(date, newest))
                }
                _ => self.view.require_open().map(|()| None),
            },
            _ => self.proceed(now, task, known),
        }
    }

    /// Returns whether the task must wait to learn that its bookmark, its page token and the positions
    /// that it names are from this branch of the log. One that is ahead of the gateway is usually known
    /// to the hubs. If not, a barrier tells whether it ever will be.
    fn await_branch(&mut self, now: Instant, task: &mut Task, at: At) -> Result<bool, Error> {
        if let Some(point) = task.page.as_ref().and_then(|page| page.point) {
            task.bookmark.depend_on(point);
        }
        let is_behind = self.view.branch.is_behind(&task.bookmark)?;
        let lacks_position = self.lacks_position(task, at)?;
        if !is_behind && !lacks_position {
            return Ok(false);
        }
        // These need nothing that the region lacks. The answer's bookmark keeps the point.
        let is_local = task.call.ack() == Some(Ack::Regional)
            || matches!(at, At::Exactly(position) if position <= self.view.head())
            || matches!(at, At::Time(date) if self.view.has_passed(date));
        let is_local = is_local && !lacks_position && self.view.branch.rules_out_every_loss();
        match (self.view.health, &task.stage) {
            (RegionHealth::Open, TaskStage::Waiting(Freshness::Known)) => {
                self.view.settle(&mut task.bookmark);
                if !self.view.must_wait(&task.bookmark, false)? {
                    return Err(branch::lost());
                }
            }
            (RegionHealth::Open, TaskStage::Waiting(Freshness::Unknown)) => {
                if now - task.started >= HEARTBEAT {
                    self.ask_for_barrier(now, task);
                } else {
                    self.has_early_bookmark = true;
                    self.wants_progress |= now == task.started;
                }
            }
            (RegionHealth::Open, _) => {}
            _ if is_local => return Ok(false),
            (health @ RegionHealth::CutOff, _) => return Err(refusal(health)),
            _ => {}
        }
        Ok(true)
    }

    /// Refuses a call that names a skipped position. Returns whether it names one that is said to
    /// exist, but cannot be checked yet. Any later one needs a barrier, and is checked after that.
    fn lacks_position(&self, task: &Task, at: At) -> Result<bool, Error> {
        let (transaction, snapshot) = match (&task.call, at) {
            (Call::Transact { transaction, .. }, _) => (Some(transaction), None),
            (_, At::Exactly(position) | At::AtLeast(position)) => (None, Some(position)),
            _ => (None, None),
        };
        self.view.has_position(task.bookmark.position)?;
        let known = self.view.head().max(task.bookmark.position);
        let mut named = transaction.into_iter().flat_map(Transaction::positions).chain(snapshot);
        named.try_fold(false, |lacks, position| {
            Ok((!self.view.has_position(position)? && position <= known) || lacks)
        })
    }

    fn was_sealed(&self, block: SealedBlock) -> bool {
        self.sealed.has(block) || self.view.is_in_ended_generation(block)
    }

    fn ask_for_barrier(&mut self, now: Instant, task: &mut Task) {
        let id = self.submitter.start(now, task.id, Payload::Barrier, None, &self.view);
        task.stage = TaskStage::Waiting(Freshness::Asked(id));
    }

    pub(super) fn snapshot_wanted(&self, task: &Task) -> Result<At, Error> {
        let (call, page) = (&task.call, task.page.as_deref());
        self.view.require_log(page.and_then(|page| page.log))?;
        let at = match call {
            Call::Read { at, .. }
            | Call::PipelinedRead { at, .. }
            | Call::Search { at, .. }
            | Call::History { at, .. }
            | Call::Scan { at, .. } => *at,
            Call::Transact { transaction, .. } => {
                transaction.positions().max().map_or(At::Recent, At::AtLeast)
            }
            Call::Events { after, .. } => after.map_or(At::Recent, At::AtLeast),
            Call::Write { .. } | Call::Writes { .. } => At::Recent,
            Call::Verify { .. } | Call::Import { .. } | Call::Stamp => At::Recent,
        };
        Ok(page.filter(|_| !matches!(at, At::Time(_))).map_or(at, |page| At::Exactly(page.at)))
    }

    /// Call it again when a time has become a position, which the token must also fit.
    pub(super) fn read_page_token(&self, task: &mut Task) -> Result<(), Error> {
        task.page = PageCursor::asked_for(&task.call, self.cluster.id())?.map(Box::new);
        Ok(())
    }
}

/// No other gateway would answer sooner, so this is the kind of refusal that a client waits out.
fn standing_still(newest: Date) -> Error {
    let message = format!(
        "entries' times stand still, since no quorum of hubs agrees on a later date; give a \
         position, or a time before {newest}"
    );
    Error::new(Code::Overloaded, message).retry_after(10 * HEARTBEAT)
}

fn too_soon(date: Date, newest: Date) -> Error {
    let message = format!("{date} is in the future; the log has reached {newest}");
    Error::new(Code::Overloaded, message).retry_after(date - newest)
}
