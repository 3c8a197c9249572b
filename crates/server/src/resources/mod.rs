//! Divides a node's disk, memory and file descriptors among its roles.
//!
//! Logs and streams are given budgets, and trim to keep them. The other stores hold the data itself
//! and cannot trim; they get what is left, less the reserve that [`meridian_storage::space`] defends.
//!
//! Memory goes first to hubs and stripe replicas, then to the queues, each a fixed fraction, and
//! then to the stores. [`NodeResources::most_memory`] adds it all up.

pub(crate) mod log_pool;

use meridian_model::{Cluster, Peer, StoreKind};
use meridian_roles::{RoleBudget, WindowSize};
use meridian_storage::log;
use meridian_stores::{REPLICA_BYTES, SEEDING_CHUNKS, Tuning};

use self::log_pool::LogPool;
use crate::queue_limits::QueueLimits;
use crate::status::usage::memory_limit;
use crate::transport;

/// A node with more memory than this for each core leaves the rest to the page cache.
const MEMORY_PER_CORE: u64 = 4 << 30;
/// Sixteenths of the disk for logs: beside stores, and alone.
const LOGS: [u64; 2] = [9, 14];
/// Sixteenths for streams, before compression: beside other roles, and alone.
const STREAMS: [u64; 2] = [1, 7];
/// A cap, since a large disk may be shared, and a stream soon fills whatever it is given.
const STREAMS_BESIDE_OTHERS: u64 = 1 << 30;
/// All the stripes together hold about this many times what the hub does.
const STRIPES_PER_HUB: u64 = 3;
/// Besides what any store takes, an index keeps its recent changes and its directory in memory.
const INDEX_EXTRA_SHARES: u64 = 3;
/// Each kind of queue gets the memory divided by this.
const QUEUE_PARTS: u64 = 64;
/// An inbox's least and greatest size. It holds at least two of a tape's flow-control windows.
const INBOX_BYTES: (usize, usize) = (8 << 20, 64 << 20);
/// Sixteenths of the memory for clients' connections and streams: beside other roles, and alone.
const CLIENTS: [u64; 2] = [1, 8];
/// Client connections to a node with no gateway, which serves only status and metrics.
const OPERATORS: usize = 256;
const OPERATORS_STREAMS_BYTES: usize = 4 << 20;
/// Connections to the port for nodes that have yet to identify themselves.
const HANDSHAKES: usize = 1_024;
/// The files that one role may have open.
const ROLE_FILES: usize = 600;
/// Sixteenths for the stores: at least, and at most.
const STORES: (u64, u64) = (2, 8);
/// Sixteenths for the program, its threads, and the page cache.
const SPARE: u64 = 1;

#[derive(Clone, Debug)]
pub(crate) struct NodeResources {
    pub(crate) disk: u64,
    pub(crate) memory: u64,
    /// The limit on open files, sockets included.
    pub(crate) files: usize,
    /// The number of stripes in the whole cluster.
    pub(crate) stripes: u64,
    pub(crate) regions: usize,
    /// The most connections that other nodes may open to this one.
    pub(crate) connections: usize,
    pub(crate) roles: Vec<Peer>,
}

impl NodeResources {
    pub(crate) fn log_pool(&self) -> LogPool {
        let logs = self.roles.iter().filter(|role| role.lane().is_some());
        LogPool::new(logs.map(|log| (*log, self.budget(*log))))
    }

    /// The budget of a hub or a stripe replica, while all the node's logs are equally busy.
    pub(crate) fn budget(&self, me: Peer) -> RoleBudget {
        let weight = |role: &Peer| match role {
            Peer::Hub { .. } => self.stripes,
            Peer::Stripe { .. } => STRIPES_PER_HUB,
            Peer::Store { .. } | Peer::Gateway { .. } => 0,
        };
        let mine = |all: u64| all / self.roles.iter().map(weight).sum::<u64>() * weight(&me);
        let alone = usize::from(self.count(is_store) == 0);
        RoleBudget {
            window_size: WindowSize::for_stripes(self.stripes),
            ..RoleBudget::within(mine(self.disk / 16 * LOGS[alone]))
        }
    }

    pub(crate) fn queues(&self) -> QueueLimits {
        let part = (self.memory / QUEUE_PARTS) as usize;
        let for_clients = self.memory / 16 * CLIENTS[usize::from(self.roles.len() == 1)];
        let (clients, streams) = match self.count(is_gateway) {
            0 => (OPERATORS, OPERATORS_STREAMS_BYTES),
            _ => ((for_clients as usize - part) / crate::front::CONNECTION_BYTES, part),
        };
        let handshakes = HANDSHAKES.min(self.files_for_callers() / 4);
        QueueLimits {
            inbox: (part / self.roles.len().max(1)).clamp(INBOX_BYTES.0, INBOX_BYTES.1),
            sending: part,
            receiving: part,
            calls: part,
            clients: clients.min(self.files_for_callers() - handshakes),
            streams,
            handshakes,
        }
    }

    /// Failing to open a file stops the node, so connections must never use up the descriptors.
    fn files_for_callers(&self) -> usize {
        let own = self.roles.len() * ROLE_FILES + 2 * self.connections;
        self.files - own.min(self.files / 2)
    }

    /// The memory in use with every queue and table at its limit. It exceeds the node's memory only
    /// if the node has too many roles for its size.
    pub(crate) fn most_memory(&self) -> u64 {
        self.besides_stores() + self.for_stores()
    }

    fn besides_stores(&self) -> u64 {
        let QueueLimits { inbox, sending, receiving, calls, clients, streams, .. } = self.queues();
        let of_log = (log::INDEX_BYTES + log::WRITER_BYTES) as u64;
        let of_role = |&role: &Peer| match role {
            Peer::Hub { .. } => self.budget(role).hub_memory(self.regions) + of_log,
            Peer::Stripe { .. } => self.budget(role).stripe_memory(self.regions) + of_log,
            Peer::Store { .. } => {
                (REPLICA_BYTES + SEEDING_CHUNKS * Tuning::default().chunk_bytes) as u64
            }
            Peer::Gateway { .. } => (2 * calls + meridian_roles::gateway::SLOTS_BYTES) as u64,
        };
        let roles: u64 = self.roles.iter().map(|role| of_role(role) + 2 * inbox as u64).sum();
        let is_stripe = |role: &Peer| matches!(role, Peer::Stripe { .. });
        let stripe = self.roles.iter().find(|role| is_stripe(role));
        let screens =
            stripe.map_or(0, |stripe| self.budget(*stripe).screens_memory(self.count(is_stripe)));
        let connections = self.connections * transport::CONNECTION_BYTES
            + clients * crate::front::CONNECTION_BYTES
            + streams;
        roles + screens + (sending + receiving + connections) as u64 + self.memory / 16 * SPARE
    }

    fn for_stores(&self) -> u64 {
        let (least, most) = (self.memory / 16 * STORES.0, self.memory / 16 * STORES.1);
        let left = self.memory.saturating_sub(self.besides_stores());
        if self.count(is_store) == 0 { 0 } else { left.clamp(least, most) }
    }

    /// A stream that replaces another must keep as many events, so each set of streams has the whole budget.
    pub(crate) fn tuning_of(&self, cluster: &Cluster, me: Peer) -> Tuning {
        let is_rival = |role: &Peer| {
            matches!(role, Peer::Store { kind: StoreKind::Stream, .. })
                && cluster.set_of(*role) != cluster.set_of(me)
        };
        let mut alone = self.clone();
        alone.roles.retain(|role| !is_rival(role));
        Tuning { stream_bytes: alone.tuning().stream_bytes, ..self.tuning() }
    }

    /// The tuning of each of the node's stores.
    fn tuning(&self) -> Tuning {
        let streams =
            self.count(|role| matches!(role, Peer::Store { kind: StoreKind::Stream, .. }));
        let alone = streams == self.count(|role| !is_gateway(role));
        let indexes = self.count(|role| matches!(role, Peer::Store { kind: StoreKind::Index, .. }));
        let shares = self.count(is_store) + INDEX_EXTRA_SHARES * indexes;
        let for_streams = self.disk / 16 * STREAMS[usize::from(alone)];
        let for_streams = if alone { for_streams } else { for_streams.min(STREAMS_BESIDE_OTHERS) };
        Tuning {
            stream_bytes: for_streams / streams.max(1),
            ..Tuning::within((self.for_stores() / shares.max(1)) as usize)
        }
    }

    fn count(&self, wanted: impl Fn(&Peer) -> bool) -> u64 {
        self.roles.iter().filter(|role| wanted(role)).count() as u64
    }
}

pub(crate) fn machine_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// A node that is given some of its machine's cores takes the same fraction of its memory.
pub fn memory_share(cores: usize) -> u64 {
    let total = sysinfo::System::new().map(|mut system| {
        system.refresh_memory();
        system.cgroup_limits().map_or(system.total_memory(), |limits| limits.total_memory)
    });
    // The total is 0 where /proc cannot be read, and a node with no memory would accept no
    // connection.
    let total = total.ok().filter(|total| *total > 0);
    let per_core = total.map_or(1 << 30, |total| total / machine_cores() as u64);
    (per_core.min(MEMORY_PER_CORE) * cores as u64).min(memory_limit().unwrap_or(u64::MAX))
}

fn is_store(role: &Peer) -> bool {
    matches!(role, Peer::Store { .. })
}

fn is_gateway(role: &Peer) -> bool {
    matches!(role, Peer::Gateway { .. })
}

#[cfg(test)]
mod tests {
    use meridian_model::cluster::ClusterFile;
    use meridian_model::{Cluster, ClusterId};

    use super::*;

    const GIB: u64 = 1 << 30;

    /// A node that runs every role.
    fn with_every_role(stripes: u16, disk: u64) -> NodeResources {
        let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["a"], 1, stripes)).unwrap();
        let roles = cluster.hosted_by(0).collect();
        let (memory, files, stripes) = (4 * GIB, 1 << 20, stripes.into());
        NodeResources { disk, memory, files, stripes, regions: 3, connections: 32, roles }
    }

    fn four_stores(tuning: &Tuning) -> u64 {
        let index = tuning.index.recent_bytes + tuning.index.directory_bytes;
        (4 * (3 * tuning.save_bytes + tuning.cache_bytes) + index) as u64
    }

    #[test]
    fn any_number_of_roles_leave_a_small_machine_room_for_data() {
        for stripes in [1, 2, 8, 32] {
            let node = with_every_role(stripes, 8 * GIB);
            let logs = node.roles.iter().filter(|role| role.lane().is_some());
            let logs = logs.map(|role| node.budget(*role));
            let worst: u64 = logs.map(|budget| budget.refuse_bytes + budget.retain_bytes).sum();
            let (tuning, each) = (node.tuning(), u64::from(stripes));
            assert!((4 * GIB..5 * GIB).contains(&(worst + each * tuning.stream_bytes)));
            assert!(each * four_stores(&tuning) <= 2 * GIB);
        }
    }

    #[test]
    fn every_limit_at_once_fits_a_node_with_four_gigabytes_for_each_stripe() {
        for stripes in [1, 2, 4, 8, 32] {
            let memory = 4 * GIB * u64::from(stripes);
            let node = NodeResources { memory, ..with_every_role(stripes, 8 * GIB) };
            assert!(node.most_memory() <= memory, "with {stripes} stripes");
            assert!(u64::from(stripes) * four_stores(&node.tuning()) <= node.for_stores());
        }
        let too_small = with_every_role(4, 8 * GIB);
        assert!(too_small.most_memory() > too_small.memory, "it should be warned");
    }

    #[test]
    fn any_role_fits_a_small_machine_that_a_thousand_others_dial() {
        let all = with_every_role(1, 8 * GIB);
        for role in &all.roles {
            let roles = vec![*role];
            let node = NodeResources { roles, stripes: 64, connections: 4_000, ..all.clone() };
            assert!(node.most_memory() <= node.memory, "{role} does not");
            assert_eq!(node.for_stores(), if is_store(role) { 2 * GIB } else { 0 });
            assert!(!is_gateway(role) || node.queues().clients > 30_000);
        }
    }

    #[test]
    fn a_backlog_of_five_gigabytes_fits_the_budget_of_a_sixty_gigabyte_disk() {
        let node = with_every_role(4, 60 * GIB);
        let stripes = node.roles.iter().filter(|role| matches!(role, Peer::Stripe { .. }));
        assert!(stripes.map(|role| node.budget(*role).refuse_bytes).sum::<u64>() > 10 * GIB);
    }
}
