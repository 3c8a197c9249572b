//! Ends the tasks that are out of time, or whose callers have gone or lost their rights.

use std::time::Duration;

use meridian_model::api::{Call, Error, Reply};
use meridian_model::{Instant, Position};

use super::CallId;
use super::querying::gone;
use super::reading::ReadPlan;
use super::{Gateway, PendingRead, Task, TaskResult, TaskStage, unavailable};

/// How often deadlines and resends are looked at, while there is any call in progress.
pub(super) const SWEEP: Duration = Duration::from_millis(20);
/// Hubs send at every heartbeat. A gateway that has heard nothing for this long is cut off from its
/// own region, and fails each call quickly, so that its caller can try another gateway.
const ISOLATED_AFTER: Duration = Duration::from_millis(600);
const TIMEOUT_IF_ISOLATED: Duration = Duration::from_millis(100);
/// Long enough for most writes that were sent just before their token ended.
const GRACE_IF_REVOKED: Duration = Duration::from_secs(1);

impl Gateway {
    /// Ends each read that waits or has a costly query, and whose caller `has_gone`.
    pub fn drop_unwanted(&mut self, now: Instant, has_gone: impl Fn(CallId) -> bool) {
        let ids = self.queries.costly_tasks().chain(self.waiting.iter().copied());
        let reads = ids.filter_map(|id| self.tasks.get(&id)).filter(|task| !task.is_write());
        for id in Vec::from_iter(reads.filter(|task| has_gone(task.caller)).map(|task| task.id)) {
            self.resume(now, id, |_, _| Err(unavailable("the caller has gone")));
        }
    }

    /// Ends each call whose caller has lost its rights, with the error that `revocation` gives. Call
    /// it before any input that could submit one.
    ///
    /// A call that has been sent cannot be taken back. It has a little longer to learn its outcome,
    /// and is then no longer resent.
    pub fn revoke(&mut self, now: Instant, revocation: impl Fn(CallId) -> Option<Error>) {
        let revoked = self.tasks.values().filter_map(|it| Some((it.id, revocation(it.caller)?)));
        for (id, error) in Vec::from_iter(revoked) {
            self.resume(now, id, |gateway, task| {
                let TaskStage::Logging(id) = task.stage else { return Err(error) };
                match gateway.submitter.overdue(id, gateway.view.health) {
                    unsent if unsent.code.is_refusal() => Err(error),
                    _ if now - task.proceeded < GRACE_IF_REVOKED => Ok(None),
                    unknown => Err(unknown),
                }
            });
        }
    }

    pub(super) fn sweep(&mut self, now: Instant) {
        self.next_sweep = now.next_beat(SWEEP);
        if self.is_isolated(now) {
            self.time_out_if(now, |task| now - task.started >= TIMEOUT_IF_ISOLATED);
        }
        while let Some(&(_, id)) = self.timeouts.first().filter(|(due, _)| *due <= now) {
            self.resume(now, id, |gateway, task| {
                if now >= task.deadline || task.is_queued() {
                    return gateway.time_out(now, task);
                }
                gateway.make_way(task);
                Ok(None)
            });
        }
        self.pauses.expire(now);
        self.sweep_pauses(now);
        for (task, result) in self.submitter.sweep(now, &self.view) {
            self.on_logged(now, task, result);
        }
        self.queries.sweep(now, self.view.head(), self.view.health);
    }

    pub(super) fn time_out_if(&mut self, now: Instant, is_over: impl Fn(&Task) -> bool) {
        for id in Vec::from_iter(self.tasks.values().filter(|it| is_over(it)).map(|it| it.id)) {
            self.resume(now, id, |gateway, task| gateway.time_out(now, task));
        }
    }

    pub(super) fn is_isolated(&self, now: Instant) -> bool {
        now - self.heard >= ISOLATED_AFTER
    }

    pub(super) fn time_out(&mut self, now: Instant, task: &mut Task) -> TaskResult {
        let known = self.view.head().max(task.bookmark.position);
        match (&task.stage, &task.call) {
            (TaskStage::Logging(id), _) => Err(self.submitter.overdue(*id, self.view.health)),
            (TaskStage::Waiting(_), Call::Events { after: Some(after), .. }) if *after <= known => {
                self.require_in_touch(now)?;
                Ok(Some(no_events(task, *after, false)))
            }
            (&TaskStage::Watching { at }, _) => {
                self.require_in_touch(now)?;
                let through = self.skip_unmatched(task);
                Ok(Some(no_events(task, through, through < at)))
            }
            (TaskStage::Waiting(_), _) => Err(unavailable(
                "this region has not yet caught up with the request's bookmark, position or time",
            )),
            (TaskStage::Admitting { .. }, _) => Err(self.scheduler.refuse(now, task.id.0).into()),
            (TaskStage::Paused(pause), _) => pause.cut_short(),
            // A watch waits out refusals, and a long archive might never answer in time.
            (&TaskStage::Querying(PendingRead { plan: ReadPlan::ArchiveScan { kept }, .. }), _) => {
                let mut error = gone(kept.0, kept.1);
                error.message += ", and the archive did not give a page within the timeout";
                Err(error)
            }
            (TaskStage::Querying(_), _) => {
                Err(unavailable("no copy of the store answered in time"))
            }
        }
    }
}

pub(super) fn no_events(task: &mut Task, through: Position, more: bool) -> Reply {
    task.bookmark.position = task.bookmark.position.max(through);
    Reply::Events { entries: Vec::new(), through, more }
}
