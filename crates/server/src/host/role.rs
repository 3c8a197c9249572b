//! What the host needs from each kind of role, and what it gives to them all.

use std::path::PathBuf;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use meridian_model::{Cluster, Instant, Peer, Region};
use meridian_protocol::disk::DiskIdentity;
use meridian_protocol::{BootId, Role, SendIntervals};
use meridian_storage::failure::RoleFailure;
use meridian_storage::log::{DiskMetrics, LogStore};
use meridian_storage::space::{SpaceLevel, SpaceMonitor};
use meridian_stores::Recipes;
use meridian_stores::postgres::PgShard;
use meridian_stores::s3::S3Folder;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;

use super::throttle::Throttle;
use crate::inbox::{Inbox, InboxItem};
use crate::metrics::LoopMetrics;
use crate::resources::NodeResources;
use crate::resources::log_pool::LogPool;
use crate::transport::Transport;

/// A role, with whatever it needs besides messages.
pub(super) trait HostedRole: Send + Sized + 'static {
    /// The level at which the role is told that the disk is low on space.
    const LOW_ON_DISK_AT: SpaceLevel = SpaceLevel::Low;

    /// Whether it votes, and so must be a new boot if its machine may have been resumed.
    const VOTES: bool = false;

    /// The runtime on which the role is opened. Threads that it starts inherit that runtime's
    /// priority.
    fn opener(_host: &RoleHost) -> Handle {
        Handle::current()
    }

    /// May block.
    fn open(host: &Arc<RoleHost>, boot: BootId) -> Result<Self, RoleFailure>;

    fn role(&mut self) -> &mut dyn Role;

    /// Called when the disk runs low while the role is running.
    fn set_low_on_disk(&mut self) -> Result<(), RoleFailure> {
        Ok(())
    }

    /// Runs before each iteration's inputs.
    fn prepare(&mut self, _now: Instant) {}

    /// Handles an inbox item that only this kind of role receives.
    fn take(&mut self, _now: Instant, _item: InboxItem) {}

    /// Runs before each tick.
    fn catch_up(&mut self, _now: Instant) {}

    /// Passes on what a tick has produced besides effects: answers to calls, or jobs.
    fn dispatch(&mut self) {}

    /// Whether it has input besides its inbox that the last iteration had no time for.
    fn is_behind(&mut self) -> bool {
        false
    }

    /// Waits for input that does not come through its inbox.
    fn poll_input(&mut self, _context: &mut Context<'_>) -> Poll<()> {
        Poll::Pending
    }

    fn disk(&mut self) -> Option<&LogStore> {
        None
    }

    /// Blocks until nothing uses the role's folder, or will post to its inbox.
    fn close(self) {}
}

/// One clock for all of a node's roles, so that their heartbeats share wake-ups and frames.
#[derive(Clone, Copy)]
pub(crate) struct NodeClock(tokio::time::Instant);

impl NodeClock {
    /// The phase comes from the wall clock, so that a region's nodes share a beat as nearly as
    /// their clocks agree. No timer or order depends on the wall clock. Regions are staggered within the
    /// beat: where they share a disk, a hub's sync would otherwise queue behind every stripe's at
    /// once.
    pub(crate) fn start(cluster: &Cluster, region: Region) -> Self {
        let past_the_second = Duration::from_nanos(clock_gettime(ClockId::Realtime).tv_nsec as u64);
        let offset = SendIntervals::of(cluster).beat * region.index() as u32
            / cluster.regions().len() as u32;
        Self(tokio::time::Instant::now() - past_the_second - offset)
    }

    pub(crate) fn now(self) -> Instant {
        Instant::ZERO + self.0.elapsed()
    }

    pub(crate) fn deadline(self, at: Instant) -> tokio::time::Instant {
        self.0 + (at - Instant::ZERO)
    }
}

pub(crate) struct RoleHost {
    pub(crate) me: Peer,
    pub(crate) dir: PathBuf,
    pub(crate) identity: DiskIdentity,
    /// Replaces `dir`, for an archive that is kept on S3.
    pub(crate) archive: Option<S3Folder>,
    /// Replaces `dir`, for a key-value copy that is kept in PostgreSQL.
    pub(crate) postgres: Option<PgShard>,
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
    pub(super) fn cluster(&self) -> Arc<Cluster> {
        self.transport.local.cluster()
    }
}
