//! Hosts one copy of a shard, and runs its jobs on threads.
//!
//! The role bounds its outstanding jobs, and each gets a thread at once, so none queues behind
//! another. The exceptions are a key-value store's gets and small applies, which take less time
//! than waking a thread would. They run inline on the role's thread, within a time budget. An
//! inline job never waits for the disk: a get that would is returned as a job for another thread.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use meridian_model::durations::Scaled;
use meridian_model::query::QueryBudget;
use meridian_model::{Instant, Peer, Position, StoreKind};
use meridian_protocol::status::LogCheck;
use meridian_protocol::{BootId, Role};
use meridian_storage::failure::RoleFailure;
use meridian_storage::space::{DiskStatus, SpaceLevel};
use meridian_storage::volume::FileSystem;
use meridian_stores::JobClass::{
    Apply, Checkpoint, Compact, Costly, Digest, Disk, Query, Save, Spool, Urgent,
};
use meridian_stores::{JobClass, Medium, StoreError, StoreJob, StoreReplica, StoreSpec};
use tokio::runtime::Handle;
use tokio::sync::Mutex;

use super::role::{HostedRole, RoleHost};
use super::scrub::Scrubber;
use crate::executors::usage::cpu_time;
use crate::folder::discarding::{LANDING, SPOOL};
use crate::folder::disputes::note_dispute;
use crate::inbox::InboxItem;

/// Inline jobs may take this fraction of the role's thread, with this much burst.
const INLINE_SHARE: f64 = 0.5;
const INLINE_BURST: Duration = Duration::from_millis(5);
/// A store keeps more for a reader only while a quarter of the disk is free: at least, and at most.
/// That is far above the reserve, so the room is given back before any role is short of it.
const KEPT_FREE: (u64, u64) = (256 << 20, 8 << 30);
/// Giving it back takes a save, which would only fail and reopen the store with less than this free.
const SAVE_ROOM: u64 = 1 << 20;
/// How soon a dispute that could not be noted is tried again.
const NOTE_PAUSE: Duration = Duration::from_millis(500);

pub(super) struct HostedStore {
    role: StoreReplica,
    context: Arc<JobContext>,
    scrubber: Scrubber,
    closed: mpsc::Receiver<()>,
    /// When the time spent on inline jobs will be back within [`INLINE_SHARE`].
    repaid_at: Instant,
    /// What this boot has last noted beside the folder. It is locked while another note is made.
    is_disputed: Arc<Mutex<Option<bool>>>,
}

/// Shared by the running jobs.
struct JobContext {
    store: Arc<dyn meridian_stores::Store>,
    host: Arc<RoleHost>,
    /// Dropped after the store, when the last job ends, which `close` waits for.
    _open: mpsc::Sender<()>,
}

impl HostedRole for HostedStore {
    const LOW_ON_DISK_AT: SpaceLevel = SpaceLevel::Full;

    /// So that the compaction thread has background priority.
    fn opener(host: &RoleHost) -> Handle {
        host.background.clone()
    }

    fn open(host: &Arc<RoleHost>, boot: BootId) -> Result<Self, RoleFailure> {
        let Peer::Store { kind, shard, .. } = host.me else { unreachable!("it was matched on") };
        let tuning = host.resources.tuning_of(&host.cluster(), host.me).scattered(boot.0);
        let spec = StoreSpec::new(&host.cluster(), kind, shard, tuning);
        let store = match (&host.archive, &host.postgres) {
            (Some(folder), _) => meridian_stores::open_archive(&spec, folder.open()?)?,
            (None, Some(shard)) => shard.open(&spec, boot, &host.dir.with_extension(LANDING))?,
            (None, None) => meridian_stores::open(&spec, Medium::Folder(&host.dir))?,
        };
        let (spool, recipes, now) = (open_spool(host)?, host.recipes.clone(), host.clock.now());
        let role = StoreReplica::new(&host.cluster(), host.me, boot, &*store, spool, recipes, now);
        let (_open, closed) = mpsc::channel();
        let (scrubbed, me) = (Arc::clone(&store), host.me);
        let scrub =
            move |throttle: meridian_stores::ScrubThrottle<'_>| match scrubbed.scrub(throttle) {
                Err(error @ StoreError::Unreadable(_)) => {
                    tracing::warn!("{me}: {error}");
                    Ok(())
                }
                result => Ok(result?),
            };
        Ok(Self {
            role,
            scrubber: Scrubber::start(&host.inbox, scrub),
            context: Arc::new(JobContext { store, host: Arc::clone(host), _open }),
            closed,
            repaid_at: Instant::ZERO,
            is_disputed: Arc::default(),
        })
    }

    fn role(&mut self) -> &mut dyn Role {
        &mut self.role
    }

    /// The store's own compaction may have taken the space, and only reopening the store frees
    /// that.
    fn set_low_on_disk(&mut self) -> Result<(), RoleFailure> {
        Err(RoleFailure::Full)
    }

    fn take(&mut self, now: Instant, item: InboxItem) {
        match item {
            InboxItem::Done(done) => self.role.done(now, *done),
            InboxItem::StoreTask(task)
                if self.role.status(now).log_check() == LogCheck::Confirmed =>
            {
                let context = Arc::clone(&self.context);
                let run = move || task(&*context.store).unwrap_or_else(|error| context.fail(error));
                self.context.host.background.spawn_blocking(run);
            }
            _ => {}
        }
    }

    fn dispatch(&mut self) {
        let JobContext { store, host, .. } = &*self.context;
        let is_kv = matches!(host.me, Peer::Store { kind: StoreKind::Kv, .. });
        let is_index = matches!(host.me, Peer::Store { kind: StoreKind::Index, .. });
        let is_local_kv = is_kv && host.postgres.is_none();
        let DiskStatus { bytes, free_bytes, level } = host.space.status();
        self.role.set_room(level == SpaceLevel::Normal);
        if free_bytes > SAVE_ROOM {
            // Old versions are freed only by compactions, which take time and room themselves.
            let for_compaction = if is_kv { bytes / 8 } else { 0 };
            let has_room =
                free_bytes > (bytes / 4).clamp(KEPT_FREE.0, KEPT_FREE.1) + for_compaction;
            self.role.retain_for_subscribers(host.clock.now(), &**store, has_room);
        }
        self.role.notice_staged(&**store);
        if let Some(now) = self.role.is_disputed()
            && let Ok(mut noted) = Arc::clone(&self.is_disputed).try_lock_owned()
            && *noted != Some(now)
        {
            let context = Arc::clone(&self.context);
            Handle::current().spawn_blocking(move || *noted = context.note_dispute(now));
        }
        for job in self.role.jobs() {
            // Nobody waits for such a copy, so it takes only spare capacity.
            if job.job_class() == Apply && host.cluster().is_being_built(host.me) {
                let context = Arc::clone(&self.context);
                host.background.spawn_blocking(move || context.run(job));
                continue;
            }
            let started = host.clock.now();
            // Until a store has applied its first position, even a small record may be a whole
            // import.
            let is_past_import =
                (is_local_kv || is_index) && store.applied().position > Position::ZERO;
            let may_run_inline = is_local_kv && is_past_import;
            if may_run_inline && job.is_small() && self.repaid_at <= started + INLINE_BURST {
                self.context.run(job);
                let cost = (host.clock.now() - started).scaled(1.0 / INLINE_SHARE);
                self.repaid_at = self.repaid_at.max(started) + cost;
                continue;
            }
            let class = job.job_class();
            let is_foreground = match class {
                Urgent | Disk | Query | Costly(QueryBudget::Medium) => true,
                // Reads and searches wait for applies. If large applies ran at background priority,
                // a store that fell behind on a busy machine would never catch up.
                Apply => is_past_import,
                Save | Compact | Costly(_) | Digest | Checkpoint => false,
                // The log is not kept for a spool that falls behind.
                Spool => true,
            };
            let pool = if is_foreground { Handle::current() } else { host.background.clone() };
            let context = Arc::clone(&self.context);
            match class {
                Digest => pool.spawn_blocking(move || context.run_throttled(job)),
                _ => pool.spawn_blocking(move || context.run(job)),
            };
        }
    }

    fn close(self) {
        self.scrubber.stop();
        drop((self.role, self.context));
        let _ = self.closed.recv();
    }
}

/// It leaves the disk twice its reserve. A copy on S3 or in PostgreSQL has no folder to keep it in.
fn open_spool(host: &RoleHost) -> Result<meridian_stores::Spool, StoreError> {
    let space = Arc::clone(&host.space);
    let room = move || space.status().free_bytes.saturating_sub(2 * space.reserve());
    let is_local = host.postgres.is_none() && host.archive.is_none();
    let folder = if is_local { host.dir.join("spool") } else { host.dir.with_extension(SPOOL) };
    meridian_stores::Spool::open(Medium::Folder(&folder), room)
}

impl JobContext {
    /// `None` if it must be tried again.
    fn note_dispute(&self, is_disputed: bool) -> Option<bool> {
        let RoleHost { me, dir, .. } = &*self.host;
        let noted = note_dispute(&FileSystem, dir, is_disputed).inspect_err(|error| {
            tracing::error!("{me}: cannot note whether its folder is disputed: {error}");
            std::thread::sleep(NOTE_PAUSE);
        });
        noted.ok().map(|()| is_disputed)
    }

    fn run_throttled(&self, job: StoreJob) {
        let throttle = Arc::clone(&self.host.digests);
        job.throttle(move || throttle.pause());
        self.host.digests.run(|| self.run(job));
    }

    fn run(&self, job: StoreJob) {
        let RoleHost { me, transport, inbox, .. } = &*self.host;
        let began = (job.job_class() == JobClass::Apply).then(cpu_time);
        match job.run(&*self.store) {
            Ok(mut done) => {
                done.processor_time = began.map(|began| cpu_time() - began);
                done.replies().for_each(|(to, message)| transport.send(*me, to, message));
                inbox.put(InboxItem::Done(Box::new(done)));
            }
            Err(error) => self.fail(error),
        }
    }

    fn fail(&self, error: StoreError) {
        if error == StoreError::Full {
            self.host.space.ran_out();
        }
        self.host.inbox.put(InboxItem::Failed(error.into()));
    }
}
