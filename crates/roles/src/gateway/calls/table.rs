//! The table of calls in progress, and the one way in which each ends.
//!
//! Every call ends by its deadline, and then gives back all that it holds. **A call that has been
//! sent is never told that it had no effect.** So whatever cuts a call short goes by its [`Phase`],
//! and takes the error of one that has been submitted from the log.

use std::collections::btree_map::Entry::Occupied;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_flow::{Claim, Class};
use meridian_model::api::{CallRequest, CallResponse, Error, Reply};
use meridian_model::query::KeyFilter;
use meridian_model::{Generations, Instant, Outcome, Position, SealedBlock, Stripe};
use meridian_protocol::Effect;
use meridian_protocol::hop::Hop;

use super::held::contended;
use super::{Context, Event, Machine, OpenCall, Phase, Step, arrival};
use crate::gateway::log::{LogResult, Logged, NOTABLE, is_failure};
use crate::gateway::region::Freshness;
use crate::gateway::stores::Woken;
use crate::gateway::{CallId, CallNumber, CallerId, Parts, RETRY_HINT, unavailable};

/// An admitted call makes way for others once its queries have taken this long.
const QUERY_LEASE: Duration = Duration::from_millis(400);
/// A gateway that is cut off from its own region fails each call quickly, so that its caller can
/// try another gateway.
const TIMEOUT_IF_ISOLATED: Duration = Duration::from_millis(100);
/// Long enough for most writes that were sent just before their token ended.
const GRACE_IF_REVOKED: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Calls {
    entries: BTreeMap<CallNumber, Box<Entry>>,
    /// When each call is due. Under overload many wait, and visiting them all at each sweep would
    /// take the processor from those that run.
    timers: BTreeSet<(Instant, CallNumber)>,
    last_id: u64,
    finished: Vec<(CallId, Result<CallResponse, Error>)>,
    /// For the next tick to report.
    timings: Vec<Effect>,
}

/// A call and its machine, in one allocation.
pub(super) struct Entry<M: ?Sized = dyn Machine> {
    pub caller: CallId,
    /// Its key in the timers.
    pub due: Instant,
    pub call: OpenCall,
    pub machine: M,
}

impl Calls {
    pub(crate) fn begin(
        &mut self,
        now: Instant,
        (caller, from): (CallId, CallerId),
        request: CallRequest,
        parts: &mut Parts,
    ) {
        let mut entry = match arrival::open(now, &mut self.last_id, (caller, from), request, parts)
        {
            Ok(entry) => entry,
            Err(error) => return self.finished.push((caller, Err(error))),
        };
        match entry.step(now, Event::Start, parts).transpose() {
            Some(result) => self.finish(now, entry, result, parts),
            None => {
                entry.due = entry.next_due();
                self.timers.insert((entry.due, entry.call.id));
                self.entries.insert(entry.call.id, entry);
            }
        }
    }

    /// Ends a call that has not begun.
    pub(crate) fn refuse(&mut self, caller: CallId, refusal: Error) {
        self.finished.push((caller, Err(refusal)));
    }

    /// Runs one step of a call, unless it has ended.
    fn drive(
        &mut self,
        now: Instant,
        id: CallNumber,
        parts: &mut Parts,
        step: impl FnOnce(&mut Entry, &mut Parts) -> Step,
    ) {
        let Occupied(mut place) = self.entries.entry(id) else { return };
        let entry = place.get_mut();
        if let Some(result) = step(entry, parts).transpose() {
            self.timers.remove(&(entry.due, id));
            let entry = place.remove();
            return self.finish(now, entry, result, parts);
        }
        let due = entry.next_due();
        if due != entry.due {
            self.timers.remove(&(std::mem::replace(&mut entry.due, due), id));
            self.timers.insert((due, id));
        }
    }

    fn finish(
        &mut self,
        now: Instant,
        mut entry: Box<Entry>,
        result: Result<Reply, Error>,
        parts: &mut Parts,
    ) {
        if let Some(group) = entry.machine.log_group()
            && entry.is_clusters_fault(now, &result)
        {
            note_failure(now, entry.call.proceeded, group, parts);
        }
        let Entry { call, machine, .. } = &mut *entry;
        if matches!(machine.phase(), Phase::Log(_))
            && !call.is_slow
            && call.deadline > call.proceeded
        {
            let part = (now - call.proceeded).div_duration_f64(call.deadline - call.proceeded);
            parts.admission.note_change(part.min(1.0));
        }
        let mut cx = Context::new(now, call, parts);
        machine.stop(&mut cx);
        cx.set_freshness(Freshness::Unknown);
        parts.region.stop_waiting(call.id);
        parts.admission.leave(&mut call.permit, result.is_ok());
        let hop = match result {
            Ok(Reply::Read { .. }) => Some(Hop::Read),
            Ok(Reply::Transact(_)) if !call.is_slow => Some(Hop::Verdict),
            _ => None,
        };
        let hop = hop.filter(|_| machine.phase() != Phase::Turn);
        self.timings.extend(hop.map(|hop| Effect::HopTime(hop, now - call.proceeded)));
        let (view, mut bookmark) = (parts.region.view(), entry.call.bookmark);
        view.settle(&mut bookmark);
        let result = match (result, entry.call.held_up) {
            (Err(error), Some(asked)) => Err(parts.region.blame_bookmark(error, &bookmark, asked)),
            (result, _) => result,
        };
        let response = |reply| {
            let redacted = parts.region.may_be_redacted(&reply);
            CallResponse { reply, bookmark, stamp: Some(view.stamp()), redacted }
        };
        self.finished.push((entry.caller, result.map(response)));
    }

    pub(crate) fn deliver(
        &mut self,
        now: Instant,
        id: CallNumber,
        event: Event,
        parts: &mut Parts,
    ) {
        self.drive(now, id, parts, |entry, parts| entry.step(now, event, parts));
    }

    pub(crate) fn on_admitted(
        &mut self,
        now: Instant,
        id: CallNumber,
        claim: Claim,
        parts: &mut Parts,
    ) {
        self.drive(now, id, parts, |entry, parts| {
            entry.call.permit.on_admitted(claim);
            entry.step(now, Event::Admitted, parts)
        });
    }

    pub(crate) fn on_changes(&mut self, now: Instant, Woken(calls): Woken, parts: &mut Parts) {
        calls.into_iter().for_each(|(id, at)| self.deliver(now, id, Event::Changed(at), parts));
    }

    /// Takes the log's answer to a call's submission, or to its barrier.
    pub(crate) fn on_logged(
        &mut self,
        now: Instant,
        id: CallNumber,
        result: LogResult,
        parts: &mut Parts,
    ) {
        self.drive(now, id, parts, |entry, parts| {
            match result.map_err(|error| parts.region.make_watchable(error))? {
                Logged::Passed(block) if entry.machine.phase() == Phase::Region => {
                    Context::new(now, &mut entry.call, parts)
                        .set_freshness(Freshness::Passed(block));
                    entry.step(now, Event::Start, parts)
                }
                logged => entry.step(now, Event::Logged(logged), parts),
            }
        });
    }

    /// Ends the calls that are out of time. Those whose queries are slow make way, and go on.
    pub(crate) fn sweep(&mut self, now: Instant, parts: &mut Parts) {
        if parts.region.is_isolated(now) {
            self.time_out_if(now, parts, |it| now - it.call.started >= TIMEOUT_IF_ISOLATED);
        }
        while let Some(&(_, id)) = self.timers.first().filter(|(due, _)| *due <= now) {
            self.drive(now, id, parts, |entry, parts| {
                if now >= entry.call.deadline || entry.call.permit.queued().is_some() {
                    return entry.time_out(now, parts);
                }
                parts.admission.make_way(&mut entry.call.permit);
                Ok(None)
            });
        }
    }

    pub(crate) fn time_out_all(&mut self, now: Instant, parts: &mut Parts) {
        self.time_out_if(now, parts, |_| true);
    }

    /// Ends the calls that rely on a block which this log has lost.
    pub(crate) fn time_out_after_loss(
        &mut self,
        now: Instant,
        log: &Generations,
        parts: &mut Parts,
    ) {
        let is_lost = |block: &SealedBlock| log.ends_before(*block);
        self.time_out_if(now, parts, |Entry { call, .. }| {
            matches!(&call.freshness, Freshness::Passed(block) if is_lost(block))
                || call.bookmark.unmerged.iter().any(is_lost)
        });
    }

    pub(crate) fn time_out_queued(
        &mut self,
        now: Instant,
        is_evicted: impl Fn(CallId) -> bool,
        parts: &mut Parts,
    ) {
        self.time_out_if(now, parts, |it| {
            matches!(it.call.permit.queued(), Some((_, Class::Bulk))) && is_evicted(it.caller)
        });
    }

    fn time_out_if(&mut self, now: Instant, parts: &mut Parts, is_over: impl Fn(&Entry) -> bool) {
        for id in
            Vec::from_iter(self.entries.values().filter(|it| is_over(it)).map(|it| it.call.id))
        {
            self.drive(now, id, parts, |entry, parts| entry.time_out(now, parts));
        }
    }

    pub(crate) fn drop_unwanted(
        &mut self,
        now: Instant,
        has_gone: impl Fn(CallId) -> bool,
        parts: &mut Parts,
    ) {
        let is_unwanted = |id: &CallNumber| {
            self.entries.get(id).is_some_and(|it| !it.machine.is_change() && has_gone(it.caller))
        };
        let slow = parts.stores.costly().chain(parts.region.waiting());
        for id in Vec::from_iter(slow.filter(is_unwanted)) {
            self.drive(now, id, parts, |_, _| Err(unavailable("the caller has gone")));
        }
    }

    pub(crate) fn revoke(
        &mut self,
        now: Instant,
        revocation: impl Fn(CallId) -> Option<Error>,
        parts: &mut Parts,
    ) {
        let revoked =
            self.entries.iter().filter_map(|(id, it)| Some((*id, revocation(it.caller)?)));
        for (id, error) in Vec::from_iter(revoked) {
            self.drive(now, id, parts, |entry, parts| {
                let Phase::Log(id) = entry.machine.phase() else { return Err(error) };
                match parts.log.giving_up(id, parts.region.view()) {
                    unsent if unsent.code.is_refusal() => Err(error),
                    _ if now - entry.call.proceeded < GRACE_IF_REVOKED => Ok(None),
                    unknown => Err(unknown),
                }
            });
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn subscription(&self, id: CallNumber) -> Option<(&KeyFilter, Position)> {
        self.entries.get(&id)?.machine.subscription()
    }

    /// The group of each old write or transaction that the cluster keeps waiting, and since when it
    /// has.
    pub(crate) fn long_waits(
        &self,
        now: Instant,
    ) -> impl Iterator<Item = (Option<Stripe>, Instant)> {
        let old = self.entries.values().take_while(move |it| now - it.call.started >= NOTABLE);
        let waiting = old.filter(|it| !it.waits_by_design());
        waiting.filter_map(|it| Some((it.machine.log_group()?, it.call.proceeded)))
    }

    pub(crate) fn finished(
        &mut self,
    ) -> impl Iterator<Item = (CallId, Result<CallResponse, Error>)> {
        self.finished.drain(..)
    }

    pub(crate) fn report_timings(&mut self, effects: &mut Vec<Effect>) {
        effects.append(&mut self.timings);
    }
}

fn note_failure(now: Instant, since: Instant, group: Option<Stripe>, parts: &mut Parts) {
    let has_room = parts.admission.log_has_room(group);
    parts.log.on_failed(since..now, group, parts.region.view(), has_room);
}

impl Entry {
    fn step(&mut self, now: Instant, event: Event, parts: &mut Parts) -> Step {
        self.machine.step(event, &mut Context::new(now, &mut self.call, parts))
    }

    /// When it times out or makes way, if nothing else happens to it.
    fn next_due(&self) -> Instant {
        let OpenCall { permit, proceeded, deadline, .. } = &self.call;
        let has_lease = permit.is_admitted()
            && !permit.has_made_way()
            && matches!(self.machine.phase(), Phase::Region | Phase::Stores);
        match permit.queued() {
            Some((until, _)) => until,
            None if has_lease => (*proceeded + QUERY_LEASE).min(*deadline),
            None => *deadline,
        }
    }

    fn time_out(&mut self, now: Instant, parts: &mut Parts) -> Step {
        let error = match self.machine.phase() {
            Phase::Log(id) => return Err(parts.log.giving_up(id, parts.region.view())),
            Phase::Admission => {
                return Err(parts.admission.refuse_queued(now, &self.call.permit));
            }
            Phase::Region => unavailable(
                "this region has not yet caught up with the request's bookmark, position or time",
            ),
            Phase::Stores | Phase::Tail => unavailable("no copy of the store answered in time"),
            Phase::Turn => contended(RETRY_HINT),
        };
        self.step(now, Event::TimedOut, parts)?.ok_or(error).map(Some)
    }

    /// Whether its own request keeps it waiting: for a bookmark, admission or its turn, or because
    /// it is heavy.
    fn waits_by_design(&self) -> bool {
        self.call.is_slow || !matches!(self.machine.phase(), Phase::Stores | Phase::Log(_))
    }

    /// Whether the call has failed, and through no fault of its request or its token.
    fn is_clusters_fault(&self, now: Instant, result: &Result<Reply, Error>) -> bool {
        let has_failed = match result {
            Ok(reply) => matches!(reply, Reply::Transact(Outcome::Expired { .. })),
            Err(error) => is_failure(error),
        };
        let OpenCall { started, deadline, is_slow, .. } = self.call;
        has_failed
            && match self.machine.phase() {
                _ if now >= deadline => !self.waits_by_design() && now - started >= NOTABLE,
                Phase::Region => !is_slow,
                _ => !self.waits_by_design(),
            }
    }
}
