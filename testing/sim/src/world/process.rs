//! One role of the cluster, with its disk, across restarts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meridian_flow::tenant::{Charge, Ledger};
use meridian_model::api::CallRequest;
use meridian_model::api::Error;
use meridian_model::{Cluster, Date, Index, Instant, LogId, Peer, Region, Shard, StoreKind, codec};
use meridian_protocol::disk::TapeId;
use meridian_protocol::status::Status;
use meridian_protocol::{BootId, Input, Message, Role, TapeMessage};
use meridian_roles::gateway::{CallId, Gateway};
use meridian_roles::{Hub, LogRole, RoleBudget, StripeReplica, VerdictStage};
use meridian_stores::{
    JobDone, Medium, MemoryDisk, Recipes, Spool, Store, StoreError, StoreReplica, StoreSpec,
};

use super::NodeIndex;
use super::clock::SimClock;
use super::disk::SimDisk;
use super::injection::DiskOrigin;
use crate::clients::imported;
use crate::oracle::CallContext;
use crate::plan::SimPlan;

/// Every run begins in January 2027.
pub(crate) const FIRST_DATE: Date = Date::from_micros(1_800_000_000_000_000);

pub(super) enum ProcessInput {
    Input(Input),
    Message(Peer, Option<LogId>, Message),
    Call(CallId, Box<(CallRequest, CallContext)>),
    Done(BootId, Box<JobDone>),
    Returned(BootId, Box<VerdictStage>),
}

pub(crate) enum SimRole {
    Log(Box<dyn LogRole>),
    Store(Box<StoreReplica>, Arc<dyn Store>),
    Gateway(Box<Gateway>),
}

impl SimRole {
    pub(crate) fn role(&mut self) -> &mut dyn Role {
        match self {
            Self::Log(role) => &mut **role,
            Self::Store(replica, _) => &mut **replica,
            Self::Gateway(gateway) => &mut **gateway,
        }
    }
}

pub(crate) struct SimProcess {
    pub(super) peer: Peer,
    pub(crate) node: NodeIndex,
    /// As its node has it.
    pub(super) cluster: Arc<Cluster>,
    /// A hub or a stripe replica uses the first, and a store the second.
    pub(crate) tapes: SimDisk,
    pub(super) rows: MemoryDisk,
    pub(super) disk_origin: DiskOrigin,
    /// How many faults are keeping it down, keeping it paused, and slowing its disk.
    pub(super) down: u8,
    pub(super) paused: u8,
    pub(super) slowed: u8,
    /// No sync of its tapes is quicker.
    pub(super) least_sync: Duration,
    /// When the last load that it has asked for will be done.
    pub(super) loading_until: Duration,
    /// It is sent none of this region's log, as if the link for bulk data were very slow.
    pub(super) starved_of: Option<Region>,
    pub(super) drops: fn(&Message) -> bool,
    /// The most that it can do in a second: positions for a store, and bytes for a tape's disk.
    pub(super) speed: Option<u32>,
    /// What its machine takes for the date on which the run began.
    pub(crate) first_date: Date,
    pub(super) volatile: Option<Volatile>,
}

/// All that a crash loses.
pub(super) struct Volatile {
    pub(super) hosted: SimRole,
    pub(super) boot: BootId,
    pub(super) clock: SimClock,
    pub(super) status: Status,
    /// The first shard of the index that serves, in the last configuration that it was given.
    pub(super) index: Shard,
    pub(super) inbox: Vec<ProcessInput>,
    /// Whether a run, or a sync, is already on the event queue.
    pub(super) runnable: bool,
    pub(super) syncing: bool,
    /// When it wants its next tick, and the earliest alarm that is on the event queue for it.
    pub(super) wake_at: Instant,
    pub(super) alarm: Option<Duration>,
    /// How much of each of its groups' tapes the oracle has been shown as committed.
    pub(super) shown: BTreeMap<TapeId, Index>,
    /// A gateway's unfinished calls, each with the time that it runs out, and the memory of its request.
    pub(super) calls: BTreeMap<u64, (Instant, Charge)>,
    pub(super) requests: Ledger<()>,
    /// The refusals of those that have been shed in this turn.
    pub(super) shed: Vec<(CallId, Error)>,
}

impl SimProcess {
    pub(crate) fn new(plan: &SimPlan, peer: Peer) -> Self {
        let node = plan.cluster.host(peer).expect("the cluster lists only roles that it places");
        Self::on(node, plan.cluster.clone(), peer)
    }

    pub(super) fn on(node: NodeIndex, cluster: Arc<Cluster>, peer: Peer) -> Self {
        let (tapes, rows) = Default::default();
        Self {
            peer,
            node,
            cluster,
            tapes,
            rows,
            disk_origin: DiskOrigin::Own,
            down: 0,
            paused: 0,
            slowed: 0,
            least_sync: Duration::ZERO,
            loading_until: Duration::ZERO,
            starved_of: None,
            drops: |_| false,
            speed: None,
            first_date: FIRST_DATE,
            volatile: None,
        }
    }

    pub(super) fn start(
        &mut self,
        plan: &SimPlan,
        boot: BootId,
        clock: SimClock,
        now: Duration,
    ) -> Result<(), StoreError> {
        let now = clock.read(now);
        let mut hosted = self.open(plan, boot, now)?;
        self.volatile = Some(Volatile {
            status: hosted.role().status(now),
            index: self.cluster.serving(StoreKind::Index).first,
            hosted,
            boot,
            clock,
            inbox: Vec::new(),
            runnable: false,
            syncing: false,
            wake_at: now,
            alarm: None,
            shown: BTreeMap::new(),
            calls: BTreeMap::new(),
            requests: Ledger::new(super::shedding::REQUESTS_BYTES),
            shed: Vec::new(),
        });
        Ok(())
    }

    /// Whether a fault keeps this message from it.
    pub(super) fn misses(&self, message: &Message) -> bool {
        if let Message::Detour(detour) = message {
            let body = || codec::decode(&detour.body).expect("it was encoded by a role");
            return detour.to == self.peer && self.misses(&body());
        }
        let is_starved = matches!(message,
            Message::Tape(TapeId::Batches(log) | TapeId::Blocks(log), TapeMessage::Records { .. })
                if self.starved_of == Some(log.region));
        is_starved || (self.drops)(message)
    }

    /// What this much work takes, on top of the usual delays.
    pub(super) fn work_time(&self, work: u64) -> Duration {
        self.speed.map_or(Duration::ZERO, |speed| Duration::from_secs(work) / speed)
    }

    /// Its volatile state, unless it has crashed since `boot`.
    pub(super) fn volatile_of(&mut self, boot: BootId) -> Option<&mut Volatile> {
        self.volatile.as_mut().filter(|volatile| volatile.boot == boot)
    }

    pub(crate) fn open(
        &self,
        plan: &SimPlan,
        boot: BootId,
        now: Instant,
    ) -> Result<SimRole, StoreError> {
        let (cluster, me, budget) =
            (self.cluster.clone(), self.peer, plan.budget_in(self.peer.region()));
        let disk = self.tapes.recover();
        Ok(match me {
            Peer::Hub { .. } => {
                let has_certifier_thread = !(plan.tiny && boot.0.is_multiple_of(3));
                let budget = RoleBudget { has_certifier_thread, ..budget };
                SimRole::Log(Box::new(Hub::new(cluster, me, boot, disk, budget, now)))
            }
            Peer::Stripe { .. } => {
                SimRole::Log(Box::new(StripeReplica::new(cluster, me, boot, disk, budget, now)))
            }
            Peer::Gateway { .. } => {
                SimRole::Gateway(Box::new(Gateway::new(cluster, me, boot, now)))
            }
            Peer::Store { kind, shard, .. } => {
                let spec = StoreSpec::new(&cluster, kind, shard, plan.tuning());
                if plan.tiny && boot.0.is_multiple_of(2) {
                    self.rows.stop_caching();
                }
                let store = meridian_stores::open(&spec, Medium::Memory(&self.rows))?;
                let recipes = Recipes::new(|it| imported(it).ok_or("it is not a seed"));
                let room = if boot.0.is_multiple_of(5) { 4 << 10 } else { u64::MAX };
                let spool = Spool::open(Medium::Memory(&self.rows), move || room)?;
                let replica = StoreReplica::new(&cluster, me, boot, &*store, spool, recipes, now);
                SimRole::Store(Box::new(replica), store)
            }
        })
    }
}
