//! Which thread runs which role.
//!
//! A role has one **seat** for life: a thread that also reads the connections that bring its
//! messages, and writes those that take its messages away. So a message wakes one thread at most,
//! and no bulk work or crowd of clients is ever ahead of a hub. Seats follow from the cluster file
//! alone, so a sender knows which of its messages can share a connection.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::time::Duration;

use meridian_model::{Cluster, Peer, StoreKind};
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::failure::spawn_thread;
use crate::pace::Pace;

/// A verdict waits half a round at each busy seat that it crosses: seven times at a hub, four at a
/// front, and once at a key-value store. It waits for no stripe.
const HUB_ROUND: Duration = Duration::from_micros(250);
const FRONT_ROUND: Duration = Duration::from_micros(500);
const KV_ROUND: Duration = Duration::from_millis(1);
const STRIPE_ROUND: Duration = Duration::from_micros(1_500);
const BACK_ROUND: Duration = Duration::from_millis(5);
/// A node has a thread for client connections for every so many cores.
const CORES_PER_FRONT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Seat {
    /// Client connections. The first also has the gateway; and on a node of one core, every role.
    Front(usize),
    Hub,
    Stripes(usize),
    Kv(usize),
    /// The stores that no transaction or search waits for.
    Back,
}

impl Default for Seat {
    fn default() -> Self {
        Self::MAIN
    }
}

impl Seat {
    /// The thread that started the node.
    pub(crate) const MAIN: Self = Self::Front(0);

    /// For every role in the cluster.
    pub(crate) fn plan(cluster: &Cluster) -> BTreeMap<Peer, Self> {
        let mut seats = BTreeMap::new();
        for (host, node) in cluster.nodes().iter().enumerate() {
            let cores = node.cores.map_or(usize::MAX, usize::from);
            let turns = || (0..cores.div_ceil(2).max(1)).cycle();
            let (mut stripes, mut kvs) = (turns().map(Self::Stripes), turns().map(Self::Kv));
            let seat = |peer| match peer {
                _ if cores <= 1 => Some(Self::MAIN),
                Peer::Gateway { .. } => Some(Self::MAIN),
                Peer::Hub { .. } => Some(Self::Hub),
                Peer::Stripe { .. } => stripes.next(),
                Peer::Store { kind: StoreKind::Kv, .. } => kvs.next(),
                // Its work is all done on other threads, and a search would wait three long rounds.
                Peer::Store { kind: StoreKind::Index, .. } => Some(Self::Kv(0)),
                Peer::Store { .. } => Some(Self::Back),
            };
            seats.extend(cluster.hosted_by(host).zip(cluster.hosted_by(host).filter_map(seat)));
        }
        seats
    }

    pub(crate) fn fronts(cores: usize) -> impl Iterator<Item = Self> {
        (0..cores.div_ceil(CORES_PER_FRONT)).map(Self::Front)
    }

    pub(crate) fn runtime(self) -> io::Result<Runtime> {
        let round = match self {
            Self::Front(_) => FRONT_ROUND,
            Self::Hub => HUB_ROUND,
            Self::Stripes(_) => STRIPE_ROUND,
            Self::Kv(_) => KV_ROUND,
            Self::Back => BACK_ROUND,
        };
        Pace::new(round).runtime()
    }

    fn name(self) -> String {
        match self {
            Self::Front(number) => format!("front-{number}"),
            Self::Hub => "hub".to_owned(),
            Self::Stripes(number) => format!("stripes-{number}"),
            Self::Kv(number) => format!("kv-{number}"),
            Self::Back => "back".to_owned(),
        }
    }
}

/// The threads of one node. They last as long as the process.
pub(crate) struct Threads {
    seats: BTreeMap<Peer, Seat>,
    running: BTreeMap<Seat, Handle>,
}

impl Threads {
    /// Call it on the main seat's runtime.
    pub(crate) fn start(cluster: &Cluster, host: usize, cores: usize) -> io::Result<Self> {
        let seats = Seat::plan(cluster);
        let mut running = BTreeMap::from([(Seat::MAIN, Handle::current())]);
        for seat in cluster.hosted_by(host).map(|peer| seats[&peer]).chain(Seat::fronts(cores)) {
            if let Entry::Vacant(vacant) = running.entry(seat) {
                let runtime = seat.runtime()?;
                vacant.insert(runtime.handle().clone());
                spawn_thread(&seat.name(), move || runtime.block_on(std::future::pending()));
            }
        }
        Ok(Self { seats, running })
    }

    /// Of any role in the cluster.
    pub(crate) fn seat(&self, peer: Peer) -> Seat {
        self.seats[&peer]
    }

    /// Of one of this node's seats.
    pub(crate) fn runtime(&self, seat: Seat) -> &Handle {
        &self.running[&seat]
    }
}

/// Threads for work that nobody is waiting for. They, and any that they start, give way to seats.
pub(crate) fn chores() -> io::Result<Runtime> {
    Builder::new_current_thread().thread_name("chore").on_thread_start(give_way).build()
}

/// Has this thread yield to those of the roles. Only Linux has a priority for each thread.
pub fn give_way() {
    /// A third of the usual share of a busy core. Any less, and a busy machine would starve stores.
    const NICENESS: i32 = 5;
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(NICENESS);
    }
}
