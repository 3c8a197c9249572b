//! Runs one role: takes its mail, steps it, ticks it, and carries out its effects.

mod gateway;
mod replica;
mod store;
mod write_queue;

use std::convert::Infallible;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use meridian_model::{Cluster, Instant, Peer, Region};
use meridian_protocol::disk::DiskIdentity;
use meridian_protocol::{BootId, Effect, Input, Role, SendIntervals};
use meridian_storage::failure::{RoleFailure, catch, halt};
use meridian_storage::log::{DiskMetrics, LogStore};
use meridian_storage::space::{SpaceLevel, SpaceMonitor};
use meridian_stores::{Recipes, StoreError};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;
use tokio::task::yield_now;

use crate::folder::set_aside;
use crate::inbox::{Inbox, InboxItem};
use crate::log_pool::LogPool;
use crate::metrics::LoopMetrics;
use crate::resources::NodeResources;
use crate::throttle::Throttle;
use crate::transport::Transport;

/// The longest that a role sleeps, whatever it asks for.
const LONGEST_SLEEP: Duration = Duration::from_secs(60);
/// Between one boot that ran out of space, or lost its server, and the next.
const REOPEN_PAUSE: Duration = Duration::from_millis(500);

/// A role, with whatever it needs besides messages.
trait HostedRole: Send + Sized + 'static {
    /// The level at which the role is told that it is cramped.
    const LOW_ON_DISK_AT: SpaceLevel = SpaceLevel::Low;

    /// Where it is opened. Any threads that it starts have the priority of that one.
    fn opener(_host: &RoleHost) -> Handle {
        Handle::current()
    }

    /// May block.
    fn open(host: &Arc<RoleHost>, boot: BootId) -> Result<Self, RoleFailure>;

    fn role(&mut self) -> &mut dyn Role;

    /// The disk has become cramped while the role ran.
    fn set_low_on_disk(&mut self) -> Result<(), RoleFailure> {
        Ok(())
    }

    /// Takes mail that only this kind of role is sent.
    fn take(&mut self, _now: Instant, _mail: InboxItem) {}

    /// Does what comes before a tick, such as mail that it has put off. True if there is more, for the next turn.
    fn catch_up(&mut self, _now: Instant) -> bool {
        false
    }

    /// Passes on what a tick has produced besides effects.
    fn dispatch(&mut self) {}

    fn disk(&mut self) -> Option<&LogStore> {
        None
    }

    /// Blocks until nothing uses the role's folder, or will send it mail.
    fn close(self) {}
}

/// One clock for all of a node's roles, so that their heartbeats share wake-ups and frames.
#[derive(Clone, Copy)]
pub(crate) struct NodeClock(tokio::time::Instant);

impl NodeClock {
    /// Its phase is the wall clock's, so that a region's nodes beat together, as nearly as their
    /// clocks agree. Nothing else is taken from that clock. The regions take turns within a beat:
    /// where they share a disk, a hub's sync would else queue behind those of every stripe at once.
    pub(crate) fn start(cluster: &Cluster, region: Region) -> Self {
        let past_the_second = Duration::from_nanos(clock_gettime(ClockId::Realtime).tv_nsec as u64);
        let lead = SendIntervals::of(cluster).beat * region.index() as u32
            / cluster.regions().len() as u32;
        Self(tokio::time::Instant::now() - past_the_second - lead)
    }

    fn now(self) -> Instant {
        Instant::ZERO + self.0.elapsed()
    }

    fn deadline(self, at: Instant) -> tokio::time::Instant {
        self.0 + (at - Instant::ZERO)
    }
}

pub(crate) struct RoleHost {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) me: Peer,
    pub(crate) dir: PathBuf,
    pub(crate) identity: DiskIdentity,
    /// Takes the place of `dir`, for an archive that is kept on a server.
    pub(crate) archive: Option<meridian_stores::s3::S3Folder>,
    /// The same, for a key-value copy.
    pub(crate) postgres: Option<meridian_stores::postgres::PgShard>,
    pub(crate) recipes: Recipes,
    pub(crate) resources: NodeResources,
    pub(crate) space: Arc<SpaceMonitor>,
    pub(crate) log_pool: Arc<LogPool>,
    pub(crate) clock: NodeClock,
    pub(crate) inbox: Arc<Inbox>,
    pub(crate) transport: Arc<Transport>,
    pub(crate) background: Handle,
    /// Shared by all the stores of the node.
    pub(crate) digests: Arc<Throttle>,
    pub(crate) loop_metrics: LoopMetrics,
    pub(crate) disk: DiskMetrics,
}

impl RoleHost {
    pub(crate) fn spawn(self) {
        let host = Arc::new(self);
        let threads = &host.transport.threads;
        let executor = threads.runtime(threads.executor(host.me)).clone();
        match host.me {
            Peer::Hub { .. } | Peer::Stripe { .. } => {
                executor.spawn(host.run::<replica::HostedReplica>())
            }
            Peer::Store { .. } => executor.spawn(host.run::<store::HostedStore>()),
            Peer::Gateway { .. } => executor.spawn(host.run::<gateway::HostedGateway>()),
        };
    }

    async fn run<T: HostedRole>(self: Arc<Self>) -> Infallible {
        let mut is_emptied = false;
        loop {
            let (host, boot) = (Arc::clone(&self), BootId(rand::random()));
            let open = move || catch(|| T::open(&host, boot)).flatten();
            let failure = match blocking(&T::opener(&self), open).await {
                Ok(mut tenant) => {
                    is_emptied = false;
                    let Err(failure) = self.serve(&mut tenant).await;
                    self.halt_if_fatal(&failure);
                    blocking(&self.background, move || tenant.close()).await;
                    failure
                }
                // Setting that aside as well would only destroy the folder that had the data.
                Err(failure @ RoleFailure::Damaged(_)) if is_emptied => {
                    halt(format!("{}, though empty: {failure}", self.me))
                }
                Err(failure) => failure,
            };
            self.halt_if_fatal(&failure);
            if let RoleFailure::Damaged(_) = failure {
                self.start_empty(&failure).await;
                is_emptied = true;
            } else {
                match failure {
                    RoleFailure::Unreachable(_) => {
                        tracing::warn!("{}: {failure}; trying again", self.me)
                    }
                    RoleFailure::Import(_) => {
                        tracing::error!("{}: {failure}; trying again", self.me)
                    }
                    _ => {}
                }
                tokio::time::sleep(REOPEN_PAUSE).await;
            }
            // What the last boot's disk and jobs reported means nothing to the next.
            self.inbox.take(&mut Vec::new());
        }
    }

    async fn start_empty(&self, failure: &RoleFailure) {
        let (me, dir, space) = (self.me, self.dir.clone(), Arc::clone(&self.space));
        let fate = match (self.archive.clone(), self.postgres.clone()) {
            (Some(folder), _) => {
                format!("is left in {}", self.retry(move || folder.set_aside()).await)
            }
            (None, Some(place)) => {
                self.retry(move || place.discard()).await;
                "is dropped".to_owned()
            }
            (None, None) => match blocking(&self.background, move || set_aside(&dir, &space)).await
            {
                Ok(Some(aside)) => format!("is now in {}", aside.display()),
                Ok(None) => "was too large to keep".to_owned(),
                Err(error) => halt(format!("{me}: {failure}, and then: {error}")),
            },
        };
        tracing::error!("{me}: {failure}; it {fate}, and {me} starts empty");
        self.loop_metrics.damaged_disks.inc();
    }

    /// Asks a server until it answers.
    async fn retry<T: Send + 'static>(
        &self,
        request: impl FnOnce() -> Result<T, StoreError> + Clone + Send + 'static,
    ) -> T {
        loop {
            match blocking(&self.background, request.clone()).await {
                Ok(answer) => return answer,
                Err(error) => tracing::warn!("{}: {error}; trying again", self.me),
            }
            tokio::time::sleep(REOPEN_PAUSE).await;
        }
    }

    fn halt_if_fatal(&self, failure: &RoleFailure) {
        if let RoleFailure::Disk(_) | RoleFailure::Version(_) = failure {
            halt(format!("{} in {}: {failure}", self.me, self.dir.display()));
        }
    }

    async fn serve<T: HostedRole>(&self, tenant: &mut T) -> Result<Infallible, RoleFailure> {
        let (mut mail, mut effects) = (Vec::new(), Vec::new());
        let mut alarm = pin!(tokio::time::sleep(Duration::ZERO));
        let mut was_low_on_disk = None;
        loop {
            self.inbox.take(&mut mail);
            let low_on_disk = self.space.level() >= T::LOW_ON_DISK_AT;
            if was_low_on_disk == Some(false) && low_on_disk {
                tenant.set_low_on_disk()?;
            }
            if was_low_on_disk.replace(low_on_disk) != Some(low_on_disk) {
                mail.insert(0, InboxItem::Input(Input::LowOnDisk(low_on_disk)));
            }
            let now = self.clock.now();
            let wake_at = catch(|| run_once(tenant, now, &mut mail, &mut effects))?;
            // The disk goes first, so that it syncs while the messages are encoded.
            for write in effects.extract_if(.., |effect| matches!(effect, Effect::Write { .. })) {
                if let Effect::Write { changes, sync } = write {
                    tenant.disk().expect("only replicas write").write(changes, sync).await;
                }
            }
            for effect in effects.drain(..) {
                match effect {
                    Effect::Send { to, message } => self.transport.send(self.me, to, message),
                    Effect::HopTime(hop, time) => self.loop_metrics.hop(hop).observe(time),
                    Effect::Write { .. } => unreachable!("they were taken out"),
                }
            }
            tenant.dispatch();
            let after = self.clock.now();
            self.loop_metrics.seconds.observe((after - now).as_secs_f64());

            if wake_at <= after || self.inbox.depth() > 0 {
                yield_now().await;
                continue;
            }
            let deadline = self.clock.deadline(wake_at.min(after + LONGEST_SLEEP));
            if alarm.deadline() != deadline {
                alarm.as_mut().reset(deadline);
            }
            tokio::select! {
                biased;
                () = self.inbox.arrival() => {}
                () = &mut alarm => {}
            }
        }
    }
}

/// Gives the time of the role's next tick.
fn run_once(
    tenant: &mut impl HostedRole,
    now: Instant,
    mail: &mut Vec<InboxItem>,
    effects: &mut Vec<Effect>,
) -> Instant {
    for mail in mail.drain(..) {
        match mail {
            InboxItem::Input(input) => tenant.role().step(now, input, effects),
            InboxItem::Status(asker) => drop(asker.send(tenant.role().status(now))),
            InboxItem::Failed(failure) => failure.unwind(),
            InboxItem::Call(_) | InboxItem::Done(_) => tenant.take(now, mail),
        }
    }
    let has_more = tenant.catch_up(now);
    tenant.role().step(now, Input::Tick, effects);
    if has_more { now } else { tenant.role().wake_at() }
}

async fn blocking<T: Send + 'static>(
    pool: &Handle,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    match pool.spawn_blocking(work).await {
        Ok(result) => result,
        // The runtime is shutting down, and is about to drop this task.
        Err(_) => std::future::pending().await,
    }
}
