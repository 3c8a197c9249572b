//! One copy of a shard, with the threads that do its jobs.
//!
//! The role limits how many jobs are out, and each gets a thread at once, so none waits for another.
//! The exception is a key-value store's gets and small applies, which take less time than waking a
//! thread would. The role's own thread does those, for as long as they prove to be quick. They
//! never wait for the disk: a get that would comes back as a job for another thread.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use meridian_model::query::QueryBudget;
use meridian_model::{Instant, Peer, Position, StoreKind};
use meridian_protocol::{BootId, Role};
use meridian_storage::failure::RoleFailure;
use meridian_storage::space::SpaceLevel;
use meridian_stores::{JobClass, Medium, StoreError, StoreJob, StoreReplica, StoreSpec};
use tokio::runtime::Handle;

use super::{HostedRole, RoleHost};
use crate::inbox::InboxItem;
use crate::scrub::Scrubber;

/// Jobs may take this share of the time of the role's own thread, and this much more in a burst.
const OWN_THREAD_SHARE: f64 = 0.5;
const OWN_THREAD_BURST: Duration = Duration::from_millis(5);

pub(super) struct HostedStore {
    role: StoreReplica,
    context: Arc<JobContext>,
    scrubber: Scrubber,
    closed: mpsc::Receiver<()>,
    /// When the time that jobs have taken on the role's own thread will have been made up for.
    repaid_at: Instant,
}

/// What every job holds on to.
struct JobContext {
    store: Arc<dyn meridian_stores::Store>,
    host: Arc<RoleHost>,
    /// Dropped after the store, with the last job.
    _open: mpsc::Sender<()>,
}

impl HostedRole for HostedStore {
    const LOW_ON_DISK_AT: SpaceLevel = SpaceLevel::Full;

    /// Its compactor is a chore.
    fn opener(host: &RoleHost) -> Handle {
        host.background.clone()
    }

    fn open(host: &Arc<RoleHost>, boot: BootId) -> Result<Self, RoleFailure> {
        let Peer::Store { kind, shard, .. } = host.me else { unreachable!("it was matched on") };
        let spec =
            StoreSpec::new(&host.cluster, kind, shard, host.resources.tuning().scattered(boot.0));
        let store = match (&host.archive, &host.postgres) {
            (Some(folder), _) => meridian_stores::open_archive(&spec, folder.open()?)?,
            (None, Some(place)) => place.open(&spec, boot, &host.dir.with_extension("landing"))?,
            (None, None) => meridian_stores::open(&spec, Medium::Folder(&host.dir))?,
        };
        let recipes = host.recipes.clone();
        let role =
            StoreReplica::new(&host.cluster, host.me, boot, &*store, recipes, host.clock.now());
        let (_open, closed) = mpsc::channel();
        let scrubbed = Arc::clone(&store);
        Ok(Self {
            role,
            scrubber: Scrubber::start(&host.inbox, move |pace| Ok(scrubbed.scrub(pace)?)),
            context: Arc::new(JobContext { store, host: Arc::clone(host), _open }),
            closed,
            repaid_at: Instant::ZERO,
        })
    }

    fn role(&mut self) -> &mut dyn Role {
        &mut self.role
    }

    /// Its own compaction may be what took the space, and only opening it again gives that back.
    fn set_low_on_disk(&mut self) -> Result<(), RoleFailure> {
        Err(RoleFailure::Full)
    }

    fn take(&mut self, now: Instant, mail: InboxItem) {
        if let InboxItem::Done(done) = mail {
            self.role.done(now, *done);
        }
    }

    fn dispatch(&mut self) {
        let JobContext { store, host, .. } = &*self.context;
        let is_kv = matches!(host.me, Peer::Store { kind: StoreKind::Kv, .. });
        let is_index = matches!(host.me, Peer::Store { kind: StoreKind::Index, .. });
        let is_at_hand = is_kv && host.postgres.is_none();
        for job in self.role.jobs() {
            let started = host.clock.now();
            // Until a store has passed the first position, the smallest record may be an import.
            let is_under_way =
                (is_at_hand || is_index) && store.applied().position > Position::ZERO;
            let is_read = is_at_hand && is_under_way;
            if is_read && job.is_small() && self.repaid_at <= started + OWN_THREAD_BURST {
                self.context.run(job);
                let cost = (host.clock.now() - started).div_f64(OWN_THREAD_SHARE);
                self.repaid_at = self.repaid_at.max(started) + cost;
                continue;
            }
            let is_awaited = match job.job_class() {
                JobClass::Urgent
                | JobClass::Disk
                | JobClass::Query
                | JobClass::Costly(QueryBudget::Medium) => true,
                // Reads and searches wait for these. If the large ones gave way, a store that fell
                // behind on a busy machine would stay so.
                JobClass::Apply => is_under_way,
                JobClass::Save | JobClass::Costly(_) | JobClass::Digest | JobClass::Checkpoint => {
                    false
                }
            };
            let pool = if is_awaited { Handle::current() } else { host.background.clone() };
            let workshop = Arc::clone(&self.context);
            match job.job_class() {
                JobClass::Digest => pool.spawn_blocking(move || workshop.run_throttled(job)),
                _ => pool.spawn_blocking(move || workshop.run(job)),
            };
        }
    }

    fn close(self) {
        self.scrubber.stop();
        drop((self.role, self.context));
        let _ = self.closed.recv();
    }
}

impl JobContext {
    fn run_throttled(&self, job: StoreJob) {
        let throttle = Arc::clone(&self.host.digests);
        job.throttle(move || throttle.pause());
        self.host.digests.run(|| self.run(job));
    }

    fn run(&self, job: StoreJob) {
        let RoleHost { me, transport, inbox, .. } = &*self.host;
        match job.run(&*self.store) {
            Ok(mut done) => {
                done.replies().for_each(|(to, message)| transport.send(*me, to, message));
                inbox.put(InboxItem::Done(Box::new(done)));
            }
            Err(error) => {
                if error == StoreError::Full {
                    self.host.space.ran_out();
                }
                inbox.put(InboxItem::Failed(error.into()));
            }
        }
    }
}
