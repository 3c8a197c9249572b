//! Runs one role: takes its mail, steps it, ticks it, and carries out its effects.

mod backlog;
mod gateway;
mod replica;
mod store;

use std::convert::Infallible;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use meridian_model::{Cluster, Instant, Peer, Region};
use meridian_protocol::disk::Identity;
use meridian_protocol::{Boot, Effect, Input, Paces, Role};
use meridian_storage::failure::{Failure, catch, halt};
use meridian_storage::log::{Disk, DiskMetrics};
use meridian_storage::space::{Level, Space};
use meridian_stores::{Recipes, StoreError};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;
use tokio::task::yield_now;

use crate::allowance::Allowance;
use crate::folder::set_aside;
use crate::inbox::{Inbox, Mail};
use crate::log_pool::LogPool;
use crate::metrics::TurnMetrics;
use crate::throttle::Throttle;
use crate::transport::Transport;

/// The longest that a role sleeps, whatever it asks for.
const LONGEST_SLEEP: Duration = Duration::from_secs(60);
/// Between one boot that ran out of space, or lost its server, and the next.
const REOPEN_PAUSE: Duration = Duration::from_millis(500);

/// A role, with whatever it needs besides messages.
trait Tenant: Send + Sized + 'static {
    /// The level at which the role is told that it is cramped.
    const CRAMPED_AT: Level = Level::Low;

    /// Where it is opened. Any threads that it starts have the priority of that one.
    fn opener(_host: &Host) -> Handle {
        Handle::current()
    }

    /// May block.
    fn open(host: &Arc<Host>, boot: Boot) -> Result<Self, Failure>;

    fn role(&mut self) -> &mut dyn Role;

    /// The disk has become cramped while the role ran.
    fn cramp(&mut self) -> Result<(), Failure> {
        Ok(())
    }

    /// Takes mail that only this kind of role is sent.
    fn take(&mut self, _now: Instant, _mail: Mail) {}

    /// Does what comes before a tick, such as mail that it has put off. True if there is more, for the next turn.
    fn catch_up(&mut self, _now: Instant) -> bool {
        false
    }

    /// Passes on what a tick has produced besides effects.
    fn dispatch(&mut self) {}

    fn disk(&mut self) -> Option<&Disk> {
        None
    }

    /// Blocks until nothing uses the role's folder, or will send it mail.
    fn close(self) {}
}

/// One clock for all of a node's roles, so that their heartbeats share wake-ups and frames.
#[derive(Clone, Copy)]
pub(crate) struct Clock(tokio::time::Instant);

impl Clock {
    /// Its phase is the wall clock's, so that a region's nodes beat together, as nearly as their
    /// clocks agree. Nothing else is taken from that clock. The regions take turns within a beat:
    /// where they share a disk, a hub's sync would else queue behind those of every stripe at once.
    pub(crate) fn start(cluster: &Cluster, region: Region) -> Self {
        let past_the_second = Duration::from_nanos(clock_gettime(ClockId::Realtime).tv_nsec as u64);
        let lead = Paces::of(cluster).beat * region.index() as u32 / cluster.regions().len() as u32;
        Self(tokio::time::Instant::now() - past_the_second - lead)
    }

    fn now(self) -> Instant {
        Instant::ZERO + self.0.elapsed()
    }

    fn deadline(self, at: Instant) -> tokio::time::Instant {
        self.0 + (at - Instant::ZERO)
    }
}

pub(crate) struct Host {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) me: Peer,
    pub(crate) dir: PathBuf,
    pub(crate) identity: Identity,
    /// Takes the place of `dir`, for an archive that is kept on a server.
    pub(crate) archive: Option<meridian_stores::s3::Folder>,
    /// The same, for a key-value copy.
    pub(crate) postgres: Option<meridian_stores::postgres::Place>,
    pub(crate) recipes: Recipes,
    pub(crate) allowance: Allowance,
    pub(crate) space: Arc<Space>,
    pub(crate) log_pool: Arc<LogPool>,
    pub(crate) clock: Clock,
    pub(crate) inbox: Arc<Inbox>,
    pub(crate) transport: Arc<Transport>,
    pub(crate) chores: Handle,
    /// Shared by all the stores of the node.
    pub(crate) digests: Arc<Throttle>,
    pub(crate) turns: TurnMetrics,
    pub(crate) disk: DiskMetrics,
}

impl Host {
    pub(crate) fn spawn(self) {
        let host = Arc::new(self);
        let threads = &host.transport.threads;
        let seat = threads.runtime(threads.seat(host.me)).clone();
        match host.me {
            Peer::Hub { .. } | Peer::Stripe { .. } => seat.spawn(host.run::<replica::Replica>()),
            Peer::Store { .. } => seat.spawn(host.run::<store::Store>()),
            Peer::Gateway { .. } => seat.spawn(host.run::<gateway::Gateway>()),
        };
    }

    async fn run<T: Tenant>(self: Arc<Self>) -> Infallible {
        let mut is_emptied = false;
        loop {
            let (host, boot) = (Arc::clone(&self), Boot(rand::random()));
            let open = move || catch(|| T::open(&host, boot)).flatten();
            let failure = match blocking(&T::opener(&self), open).await {
                Ok(mut tenant) => {
                    is_emptied = false;
                    let Err(failure) = self.serve(&mut tenant).await;
                    self.halt_if_fatal(&failure);
                    blocking(&self.chores, move || tenant.close()).await;
                    failure
                }
                // Setting that aside as well would only destroy the folder that had the data.
                Err(failure @ Failure::Damaged(_)) if is_emptied => {
                    halt(format!("{}, though empty: {failure}", self.me))
                }
                Err(failure) => failure,
            };
            self.halt_if_fatal(&failure);
            if let Failure::Damaged(_) = failure {
                self.start_empty(&failure).await;
                is_emptied = true;
            } else {
                match failure {
                    Failure::Unreachable(_) => {
                        tracing::warn!("{}: {failure}; trying again", self.me)
                    }
                    Failure::Import(_) => tracing::error!("{}: {failure}; trying again", self.me),
                    _ => {}
                }
                tokio::time::sleep(REOPEN_PAUSE).await;
            }
            // What the last boot's disk and jobs reported means nothing to the next.
            self.inbox.take(&mut Vec::new());
        }
    }

    async fn start_empty(&self, failure: &Failure) {
        let (me, dir, space) = (self.me, self.dir.clone(), Arc::clone(&self.space));
        let fate = match (self.archive.clone(), self.postgres.clone()) {
            (Some(folder), _) => {
                format!("is left in {}", self.insist(move || folder.set_aside()).await)
            }
            (None, Some(place)) => {
                self.insist(move || place.discard()).await;
                "is dropped".to_owned()
            }
            (None, None) => match blocking(&self.chores, move || set_aside(&dir, &space)).await {
                Ok(Some(aside)) => format!("is now in {}", aside.display()),
                Ok(None) => "was too large to keep".to_owned(),
                Err(error) => halt(format!("{me}: {failure}, and then: {error}")),
            },
        };
        tracing::error!("{me}: {failure}; it {fate}, and {me} starts empty");
        self.turns.damaged_disks.inc();
    }

    /// Asks a server until it answers.
    async fn insist<T: Send + 'static>(
        &self,
        request: impl FnOnce() -> Result<T, StoreError> + Clone + Send + 'static,
    ) -> T {
        loop {
            match blocking(&self.chores, request.clone()).await {
                Ok(answer) => return answer,
                Err(error) => tracing::warn!("{}: {error}; trying again", self.me),
            }
            tokio::time::sleep(REOPEN_PAUSE).await;
        }
    }

    fn halt_if_fatal(&self, failure: &Failure) {
        if let Failure::Disk(_) | Failure::Version(_) = failure {
            halt(format!("{} in {}: {failure}", self.me, self.dir.display()));
        }
    }

    async fn serve<T: Tenant>(&self, tenant: &mut T) -> Result<Infallible, Failure> {
        let (mut mail, mut effects) = (Vec::new(), Vec::new());
        let mut alarm = pin!(tokio::time::sleep(Duration::ZERO));
        let mut was_cramped = None;
        loop {
            self.inbox.take(&mut mail);
            let cramped = self.space.level() >= T::CRAMPED_AT;
            if was_cramped == Some(false) && cramped {
                tenant.cramp()?;
            }
            if was_cramped.replace(cramped) != Some(cramped) {
                mail.insert(0, Mail::Input(Input::Cramped(cramped)));
            }
            let now = self.clock.now();
            let wake_at = catch(|| turn(tenant, now, &mut mail, &mut effects))?;
            // The disk goes first, so that it syncs while the messages are encoded.
            for write in effects.extract_if(.., |effect| matches!(effect, Effect::Write { .. })) {
                if let Effect::Write { changes, sync } = write {
                    tenant.disk().expect("only replicas write").write(changes, sync).await;
                }
            }
            for effect in effects.drain(..) {
                match effect {
                    Effect::Send { to, message } => self.transport.send(self.me, to, message),
                    Effect::Took(hop, time) => self.turns.hop(hop).observe(time),
                    Effect::Write { .. } => unreachable!("they were taken out"),
                }
            }
            tenant.dispatch();
            let after = self.clock.now();
            self.turns.seconds.observe((after - now).as_secs_f64());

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
fn turn(
    tenant: &mut impl Tenant,
    now: Instant,
    mail: &mut Vec<Mail>,
    effects: &mut Vec<Effect>,
) -> Instant {
    for mail in mail.drain(..) {
        match mail {
            Mail::Input(input) => tenant.role().step(now, input, effects),
            Mail::Status(asker) => drop(asker.send(tenant.role().status(now))),
            Mail::Failed(failure) => failure.unwind(),
            Mail::Call(_) | Mail::Done(_) => tenant.take(now, mail),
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
