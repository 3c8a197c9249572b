//! Which thread runs which role.
//!
//! An **executor** is a thread that runs roles, and reads and writes the connections that carry
//! their messages. A hub has one to itself, so that neither bulk work nor clients queue ahead of it.
//! A node's other roles share one while their work is light, since a few busy threads cost less than
//! many that are mostly asleep. The [`balancer`] gives them more as their load grows, up to the
//! node's cores.

pub(crate) mod balancer;
pub(crate) mod coalescer;
pub(crate) mod moving;
pub(crate) mod placement;
pub(crate) mod usage;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use meridian_model::{Cluster, Peer, StoreKind};
use meridian_storage::failure::{halt, spawn_thread};
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Handle, Runtime};

use self::coalescer::{Rounds, WakeCoalescer};
use crate::lock;
use crate::resources::machine_cores;

/// The rounds of [`WakeCoalescer`]. A transaction waits half a round on average each time that it
/// crosses a busy executor: four times at its gateway, and once at a key-value store.
const ROUNDS: Rounds =
    Rounds { shortest: Duration::from_millis(1), longest: Duration::from_millis(2) };
/// The round of a node that has only one core for a hub and its other roles.
const ROUND_BESIDE_A_HUB: Duration = Duration::from_micros(500);
/// The gateway's own thread saturates before this many helper threads do its socket IO.
const MOST_HELPERS: usize = 8;
/// With more helpers than this, they accept the connections, which takes HTTP and gRPC off the
/// gateway's thread. With fewer, the extra wake-ups would cost more than that saves.
const FEW_HELPERS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Executor {
    /// Clients' connections. The first also runs a busy gateway; and on a single core, every role except
    /// a hub that has the node to itself.
    Front(usize),
    Hub,
    /// The first also runs the archives and streams, which only dispatch jobs there. It is the
    /// thread that a worker's roles share, if the worker has it; and otherwise `Kv(0)` is.
    Stripes(usize),
    /// Key-value stores. The first also runs the indexes; and on two cores with many kinds of role,
    /// everything that [`Self::Stripes`] would.
    Kv(usize),
}

impl Default for Executor {
    fn default() -> Self {
        Self::MAIN
    }
}

impl Executor {
    /// The thread that started the node.
    pub(crate) const MAIN: Self = Self::Front(0);

    /// One of a gateway's [`helpers`].
    pub(crate) fn helper(nth: usize) -> Self {
        Self::Front(1 + nth)
    }

    /// Assigns the roles of one node at full load. Each kind of work gets an equal share of its
    /// cores.
    fn assign(roles: &[Peer], cores: usize) -> impl Iterator<Item = (Peer, Self)> {
        let kinds = kinds_of_work(roles);
        let (mut stripes, mut kvs) = (0, 0);
        let next = move |assigned: &mut usize| {
            *assigned += 1;
            (*assigned - 1) % cores.div_ceil(kinds)
        };
        roles.iter().map(move |&peer| {
            let executor = match peer {
                Peer::Hub { .. } if kinds == 1 => Self::Hub,
                _ if cores <= 1 => Self::MAIN,
                Peer::Gateway { .. } => Self::MAIN,
                Peer::Hub { .. } => Self::Hub,
                _ if cores == 2 && kinds > 2 => Self::Kv(0),
                Peer::Stripe { .. } => Self::Stripes(next(&mut stripes)),
                Peer::Store { kind: StoreKind::Kv, .. } => Self::Kv(next(&mut kvs)),
                Peer::Store { kind: StoreKind::Index, .. } => Self::Kv(0),
                Peer::Store { .. } => Self::Stripes(0),
            };
            (peer, executor)
        })
    }

    pub(crate) fn runtime(self, rounds: Rounds) -> io::Result<Runtime> {
        match self {
            // No coalescing: a transaction crosses it seven times, and blocks and folds already
            // batch its work.
            Self::Hub => Builder::new_current_thread().enable_all().build(),
            _ => WakeCoalescer::new(rounds).runtime(),
        }
    }

    pub(crate) fn name(self) -> String {
        match self {
            Self::Front(number) => format!("front-{number}"),
            Self::Hub => "hub".to_owned(),
            Self::Stripes(number) => format!("stripes-{number}"),
            Self::Kv(number) => format!("kv-{number}"),
        }
    }
}

/// The rounds in which a node's executors work.
pub(crate) fn rounds(cluster: &Cluster, host: usize) -> Rounds {
    let has_hub = cluster.hosted_by(host).any(|it| matches!(it, Peer::Hub { .. }));
    if has_hub && cluster.nodes()[host].cores == Some(1) {
        Rounds::fixed(ROUND_BESIDE_A_HUB)
    } else {
        ROUNDS
    }
}

/// Whether this is a hub whose share of its node is more than one core.
pub(crate) fn has_certifier_thread(cluster: &Cluster, role: Peer) -> bool {
    let has_cores = |host: usize| {
        let kinds = kinds_of_work(&Vec::from_iter(cluster.hosted_by(host)));
        cluster.nodes()[host].cores.is_none_or(|cores| usize::from(cores) > kinds)
    };
    matches!(role, Peer::Hub { .. }) && cluster.host(role).is_some_and(has_cores)
}

fn kinds_of_work(roles: &[Peer]) -> usize {
    let kind = |peer: &Peer| match peer {
        Peer::Gateway { .. } => "gateway",
        Peer::Hub { .. } => "hub",
        Peer::Stripe { .. } => "stripes",
        Peer::Store { kind: StoreKind::Kv, .. } => "key-value stores",
        Peer::Store { .. } => "other stores",
    };
    roles.iter().map(kind).collect::<BTreeSet<_>>().len().max(1)
}

/// The threads of one node. Each starts when it is first needed, and lasts as long as the process.
pub(crate) struct Executors {
    started: Mutex<BTreeMap<Executor, Handle>>,
    rounds: Rounds,
    /// How many of its [`helpers`] the gateway should lend a table of sessions to.
    pub(crate) helpers_in_use: AtomicUsize,
}

impl Executors {
    /// Call it on the main executor's runtime.
    pub(crate) fn start(rounds: Rounds) -> Self {
        let started = BTreeMap::from([(Executor::MAIN, Handle::current())]).into();
        Self { started, rounds, helpers_in_use: 0.into() }
    }

    pub(crate) fn runtime(&self, executor: Executor) -> Handle {
        let start = || match executor.runtime(self.rounds) {
            Ok(runtime) => drive(&executor.name(), runtime),
            Err(error) => halt(format!("cannot start the thread {}: {error}", executor.name())),
        };
        lock(&self.started).entry(executor).or_insert_with(start).clone()
    }
}

/// The executors that accept clients' connections.
pub(crate) fn acceptors(cluster: &Cluster, host: usize) -> Vec<Executor> {
    match helpers(cluster, host) {
        0..=FEW_HELPERS => vec![Executor::MAIN],
        many => (0..many).map(Executor::helper).collect(),
    }
}

/// How many further threads may do the socket IO of this node's gateway.
pub(crate) fn helpers(cluster: &Cluster, host: usize) -> usize {
    let (cores, roles) = (usable_cores(cluster, host), Vec::from_iter(cluster.hosted_by(host)));
    cores.div_ceil(kinds_of_work(&roles)).min(cores / 2).min(MOST_HELPERS)
}

/// The cores that this node plans on, if its machine has so many.
pub(crate) fn usable_cores(cluster: &Cluster, host: usize) -> usize {
    static MACHINE: LazyLock<usize> = LazyLock::new(machine_cores);
    cluster.nodes()[host].cores.map_or(usize::MAX, usize::from).clamp(1, *MACHINE)
}

/// Runs a runtime on a new thread, until the process exits.
fn drive(name: &str, runtime: Runtime) -> Handle {
    let handle = runtime.handle().clone();
    spawn_thread(name, move || runtime.block_on(std::future::pending()));
    handle
}

/// Starts a thread for one port's TLS handshakes, even on a single core. The kernel then shares the
/// core, so no role waits behind thousands of handshakes.
pub(crate) fn handshakes() -> io::Result<Handle> {
    Ok(drive("handshakes", Builder::new_current_thread().enable_time().build()?))
}

/// The same for clients, at a lower priority. A call that handshakes make late costs its caller another.
pub(crate) fn client_handshakes() -> io::Result<Handle> {
    /// A tenth of a core that a role keeps busy. With a quarter, a burst of HTTP callers still collapsed.
    const NICENESS: i32 = 10;
    let thread = handshakes()?;
    thread.spawn(async { add_niceness(NICENESS) });
    Ok(thread)
}

/// Threads for background work. They, and any threads that they start, have a lower priority than
/// executors.
pub(crate) fn background_runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().thread_name("background").on_thread_start(lower_priority).build()
}

/// Lowers this thread's priority below the roles'.
pub fn lower_priority() {
    /// A third of the usual share of a busy core. Any less, and a busy machine would starve stores.
    const NICENESS: i32 = 5;
    add_niceness(NICENESS);
}

/// Only Linux has a priority for each thread.
fn add_niceness(niceness: i32) {
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(niceness);
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::{Lane, Region, Shard, Stripe};

    use super::*;

    #[test]
    fn a_kind_of_role_has_its_part_of_the_cores_and_no_more_threads() {
        let region = Region(0);
        let store = |kind, shard| Peer::Store { region, kind, shard: Shard(shard), copy: 0 };
        let kvs = [0, 1, 2, 3].map(|shard| store(StoreKind::Kv, shard));
        let stripes =
            [0, 1, 2].map(|nth| Peer::Stripe { region, stripe: Stripe(nth), lane: Lane(0) });
        let others = [Peer::Gateway { region, number: 0 }, store(StoreKind::Stream, 0)];
        let worker = [&kvs[..], &stripes, &others].concat();
        let threads = |roles, cores| {
            BTreeSet::from_iter(Executor::assign(roles, cores).map(|(_, it)| it)).len()
        };
        assert_eq!([1, 2, 4, 8, usize::MAX].map(|cores| threads(&worker, cores)), [1, 2, 3, 5, 8]);
        assert_eq!([1, 2, 4, 8].map(|cores| threads(&kvs, cores)), [1, 2, 4, 4]);
    }
}
