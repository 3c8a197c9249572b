//! Decides which calls may run, and holds what each has taken in one [`Permit`].
//!
//! A call gets its permit as it arrives. Its host has charged for its request, so the permit has only
//! the [memory](Ledger) of what it fetches or makes. Before it fetches or sends anything, it adds a [claim](claims) on all else that it needs, and waits in the
//! [`Scheduler`] if that cannot be met. So nothing that it has fetched grows stale in a queue. It
//! gives the claim back while it waits for something slow, and whatever it still has when it ends.

mod claims;
mod core_usage;
mod disk_pressure;

use std::time::Duration;

use meridian_flow::tenant::{Charge, Ledger, Tenant};
use meridian_flow::{
    Account, Caller, Claim, Class, Connection, Grant, Resource, Round, Scheduler, Shared, Shedder,
    Usage,
};
use meridian_model::api::{CallRequest, Error};
use meridian_model::shedding::{Priority, Stage};
use meridian_model::{Cluster, Instant, Key, KeyScope, Lane, Region, Stripe};
use meridian_protocol::{Demand, RegionMetadata};

pub(crate) use self::claims::{ChangeWork, read_claim};
use self::core_usage::CoreUsage;
use self::disk_pressure::DiskPressureView;
use super::{CallNumber, CallerId};

/// The default limit on the memory of calls in progress.
const MEMORY_BYTES: usize = 256 << 20;

/// All that one call holds. It must be given back with [`Admission::leave`].
pub(crate) struct Permit {
    id: CallNumber,
    from: CallerId,
    bytes: usize,
    charge: Charge,
    /// The most that its queries may cost without adding to those bytes.
    query_bytes: usize,
    standing: Standing,
}

enum Standing {
    Unclaimed,
    /// The call is out of time if it has not been admitted by `until`.
    Queued {
        until: Instant,
        class: Class,
    },
    Admitted(Claim),
    /// The call has given back what it held, and goes on.
    MadeWay(Claim),
}

impl Permit {
    /// The permit of a new call, whose request is of this size.
    pub(crate) fn new(id: CallNumber, from: CallerId, bytes: usize) -> Self {
        let charge = Charge::of_nothing(from.holder.as_deref().map(Tenant::named));
        Self { id, from, bytes: 0, charge, query_bytes: bytes, standing: Standing::Unclaimed }
    }

    pub(crate) fn tenant(&self) -> Option<&Key> {
        self.from.holder.as_ref()
    }

    pub(crate) fn writable(&self) -> &KeyScope {
        &self.from.writable
    }

    /// If the call waits in the scheduler: until when it may, and its class.
    pub(crate) fn queued(&self) -> Option<(Instant, Class)> {
        if let Standing::Queued { until, class } = self.standing {
            Some((until, class))
        } else {
            None
        }
    }

    pub(crate) fn is_admitted(&self) -> bool {
        matches!(self.standing, Standing::Admitted(_) | Standing::MadeWay(_))
    }

    pub(crate) fn has_made_way(&self) -> bool {
        matches!(self.standing, Standing::MadeWay(_))
    }

    /// Takes the claim that [`Admission::next`] has given for this call.
    pub(crate) fn on_admitted(&mut self, claim: Claim) {
        self.standing = Standing::Admitted(claim);
    }

    /// Calls with no session share a queue if their ids name the same `client`.
    fn as_waiter(&self, client: Option<&Key>) -> (u64, Caller) {
        let connection = match (self.from.session, client) {
            (Some(session), _) => Connection::Session(session),
            (None, Some(client)) => Connection::Client(client.clone()),
            (None, None) => Connection::Alone(self.id.0),
        };
        (self.id.0, Caller { tenant: self.from.holder.clone(), connection })
    }
}

pub(crate) struct Admission {
    scheduler: Scheduler,
    shedder: Shedder,
    memory: Ledger<()>,
    /// The memory of the calls whose replies the host has yet to take, and so to charge for.
    untaken: Vec<Charge>,
    cores: CoreUsage,
    disks: DiskPressureView,
    /// Some store's shard is out of disk space.
    has_full_shard: bool,
    /// See [`Grant::queue`].
    queue: Duration,
}

impl Admission {
    pub(crate) fn new(now: Instant, cluster: &Cluster, home: Region) -> Self {
        Self {
            scheduler: Scheduler::new(now, cluster.gateways(home).len(), MEMORY_BYTES),
            shedder: Shedder::default(),
            memory: Ledger::new(MEMORY_BYTES),
            untaken: Vec::new(),
            cores: CoreUsage::default(),
            disks: DiskPressureView::new(cluster),
            has_full_shard: false,
            queue: Duration::ZERO,
        }
    }

    /// Call it before the first call.
    pub(crate) fn set_memory(&mut self, bytes: usize) {
        self.scheduler.set_memory(bytes);
        self.memory = Ledger::new(bytes);
    }

    /// Counts a call that its account's level has let through.
    pub(crate) fn count(
        &mut self,
        account: impl FnOnce() -> Account,
        stage: Stage,
        request: &CallRequest,
    ) {
        if let Some(priority) = Priority::of_call(&request.call, stage) {
            let work = claims::work_at_cores(&request.call, priority);
            self.shedder.on_call(account, priority, work, request.timeout);
        }
    }

    pub(crate) fn shedder(&self) -> &Shedder {
        &self.shedder
    }

    pub(crate) fn on_front_end(&mut self, unread: Duration, shed: u64) {
        self.cores.unread = self.cores.unread.max(unread);
        self.scheduler.count_shed(shed);
    }

    pub(crate) fn leave(&mut self, permit: &mut Permit, was_served: bool) {
        if std::mem::take(&mut permit.bytes) > 0 {
            let charge = std::mem::take(&mut permit.charge);
            if was_served { self.untaken.push(charge) } else { self.memory.release(charge) }
        }
        if was_served && let Standing::Admitted(claim) | Standing::MadeWay(claim) = &permit.standing
        {
            self.cores.on_served(claim);
        }
        self.release(permit);
    }

    /// The host is taking the replies of all the calls that have left.
    pub(crate) fn on_replies_taken(&mut self) {
        self.untaken.drain(..).for_each(|charge| self.memory.release(charge));
    }

    /// Counts what a call has fetched and must now keep.
    pub(crate) fn charge(&mut self, permit: &mut Permit, more: usize) -> Result<(), Error> {
        if self.try_charge(permit, more) { Ok(()) } else { Err(self.refuse_for(Resource::Memory)) }
    }

    /// For what the call can do without. Returns whether there was room.
    pub(crate) fn try_charge(&mut self, permit: &mut Permit, more: usize) -> bool {
        let has_room = self.memory.resize(&mut permit.charge, permit.bytes + more).is_ok();
        permit.bytes += if has_room { more } else { 0 };
        has_room
    }

    /// Counts the queries that a call is about to keep, in place of its earlier ones. They may be
    /// far larger than the call: a search is copied for each shard, and its attributes' names for
    /// each hit.
    pub(crate) fn charge_queries(&mut self, permit: &mut Permit, cost: usize) -> Result<(), Error> {
        if let Some(more @ 1..) = cost.checked_sub(permit.query_bytes) {
            self.charge(permit, more)?;
            permit.query_bytes = cost;
        }
        Ok(())
    }

    /// Admits a call if it can, and otherwise returns the claim that it must [queue](Self::enqueue)
    /// with.
    pub(crate) fn admit(
        &mut self,
        now: Instant,
        permit: &mut Permit,
        mut claim: Claim,
    ) -> Option<Claim> {
        self.shedder.on_claim(claim.amount(Resource::Shared(Shared::Cores)));
        if !self.scheduler.admit(now, &mut claim) {
            return Some(claim);
        }
        permit.on_admitted(claim);
        None
    }

    /// Refuses the call if the queue is full.
    pub(crate) fn enqueue(
        &mut self,
        now: Instant,
        permit: &mut Permit,
        claim: Claim,
        client: Option<&Key>,
        deadline: Instant,
    ) -> Result<(), Error> {
        let class = claim.class();
        let until = self.scheduler.enqueue(now, permit.as_waiter(client), claim, deadline - now)?;
        permit.standing = Standing::Queued { until, class };
        Ok(())
    }

    /// Queues a call that has been sent before, and so can no longer be refused.
    pub(crate) fn enqueue_sent(
        &mut self,
        now: Instant,
        permit: &mut Permit,
        claim: Claim,
        deadline: Instant,
    ) {
        permit.standing = Standing::Queued { until: deadline, class: claim.class() };
        self.scheduler.enqueue_unrefused(now, permit.as_waiter(None), claim);
    }

    /// The next queued call that has been granted all that it needs.
    pub(crate) fn next(&mut self, now: Instant) -> Option<(CallNumber, Claim)> {
        self.scheduler.next(now).map(|(id, claim)| (CallNumber(id), claim))
    }

    /// Call it when a call's light queries have ended.
    pub(crate) fn release_reads(&mut self, permit: &mut Permit) {
        if let Standing::Admitted(claim) = &mut permit.standing {
            self.scheduler.release(claim, |resource| matches!(resource, Resource::Reads(..)));
        }
    }

    /// A call whose queries are slow gives back all that it holds, and goes on. So a shard that is
    /// down or behind keeps out no call that could be served.
    pub(crate) fn make_way(&mut self, permit: &mut Permit) {
        if let Standing::Admitted(claim) = &mut permit.standing {
            self.scheduler.release(claim, |_| true);
            permit.standing = Standing::MadeWay(claim.clone());
        }
    }

    /// Takes back a call's claim, or its place in a queue. It keeps its memory.
    pub(crate) fn release(&mut self, permit: &mut Permit) {
        match &mut permit.standing {
            Standing::Queued { .. } => self.scheduler.cancel(permit.id.0),
            Standing::Admitted(claim) => self.scheduler.release(claim, |_| true),
            Standing::Unclaimed | Standing::MadeWay(_) => {}
        }
        permit.standing = Standing::Unclaimed;
    }

    /// The refusal for a call that has queued for as long as it may.
    pub(crate) fn refuse_queued(&mut self, now: Instant, permit: &Permit) -> Error {
        self.scheduler.refuse(now, permit.id.0).into()
    }

    /// The refusal for a call that lacks something which it cannot wait for.
    pub(crate) fn refuse_for(&mut self, resource: Resource) -> Error {
        self.scheduler.refuse_for(resource).into()
    }

    /// Refuses a change for which `stripe`, the sequencer or the stores have no disk space.
    pub(crate) fn require_room(
        &mut self,
        stripe: Option<Stripe>,
        work: &ChangeWork,
    ) -> Result<(), Error> {
        if !self.log_has_room(stripe) {
            return Err(self.refuse_for(Resource::Disk));
        } else if self.has_full_shard && work.has_writes() {
            return Err(self.refuse_for(Resource::StoreDisk));
        }
        Ok(())
    }

    pub(crate) fn log_has_room(&self, stripe: Option<Stripe>) -> bool {
        self.disks.have_room(stripe)
    }

    pub(crate) fn has_full_shard(&self) -> bool {
        self.has_full_shard
    }

    pub(crate) fn queue(&self) -> Duration {
        self.queue
    }

    pub(crate) fn scheduler(&self) -> &Scheduler {
        &self.scheduler
    }

    pub(crate) fn on_metadata(&mut self, now: Instant, lane: Lane, metadata: &RegionMetadata) {
        self.disks.on_metadata(now, lane, metadata);
    }

    pub(crate) fn on_grant(&mut self, now: Instant, grant: &Grant, has_full_shard: bool) {
        self.scheduler.on_grant(now, grant);
        (self.queue, self.has_full_shard) = (grant.queue, has_full_shard);
    }

    /// A store has sent so many answers, and its usage with them.
    pub(crate) fn on_answers(&mut self, resource: Resource, answers: usize, usage: Usage) {
        self.scheduler.on_answers(resource, answers, usage);
    }

    /// A light change that was sent to the log has ended, after this `part` of its timeout.
    pub(crate) fn note_change(&mut self, part: f64) {
        self.cores.changes.push(part);
    }

    /// A light get has taken this long.
    pub(crate) fn note_get(&mut self, took: Duration) {
        self.cores.gets.push(took);
    }

    /// The gateway's thread has been busy for this `total`, and the log is a `round_trip` away.
    pub(crate) fn note_busy(&mut self, now: Instant, total: Duration, round_trip: Duration) {
        self.cores.thread.note(now, total);
        self.scheduler.set_thread_busy(self.cores.thread.get(), round_trip);
    }

    /// Ends the round that was `due` to end then.
    pub(crate) fn end_round(&mut self, now: Instant, due: Instant) -> Demand {
        let (cores, round) = self.cores.end_round(now, due);
        let rates = self.scheduler.end_round(now);
        let classes = [Class::Write, Class::Read, Class::Transaction];
        let for_permits = classes.map(|class| self.scheduler.permit_queue(now, class));
        self.shedder.end_round(Round { for_permits, ..round });
        self.scheduler.spare_commits(self.shedder.sheds_new_transactions());
        Demand { rates, cores }
    }
}
