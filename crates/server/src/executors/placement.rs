//! Which thread runs a role now, and which one's connections carry its messages.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use meridian_model::{Cluster, Peer};

use super::Executor;

/// A role's node, and the two threads there that it may run on. They follow from the configuration
/// alone, so all nodes know them.
pub(crate) struct Placement {
    pub(crate) host: usize,
    /// The thread that it shares with the node's other roles while their work is light.
    pub(super) shared: Executor,
    /// The thread that it has under load.
    pub(super) own: Executor,
    /// Whether it is on its own thread. For a role of another node this is only what its last
    /// message suggested. A wrong guess costs that node a wake-up.
    is_apart: AtomicBool,
    /// A replica's connections stay on the shared thread wherever it runs. Some lead to other
    /// regions, and a new one would hold up its log for several long round trips.
    takes_its_links: bool,
}

impl Placement {
    /// Every role of the cluster that runs anywhere. None is apart.
    pub(crate) fn of_all(cluster: &Cluster) -> impl Iterator<Item = (Peer, Self)> {
        cluster.nodes().iter().enumerate().flat_map(|(host, node)| {
            let cores = node.cores.map_or(usize::MAX, usize::from);
            let roles = Vec::from_iter(cluster.hosted_by(host));
            let own = BTreeMap::from_iter(Executor::assign(&roles, cores));
            let shared = [Executor::Stripes(0), Executor::Kv(0)]
                .into_iter()
                .find(|first| own.values().any(|it| it == first));
            own.into_iter().map(move |(peer, own)| {
                let shared = shared.filter(|_| own != Executor::Hub).unwrap_or(own);
                let takes_its_links = peer.lane().is_none();
                (peer, Self { host, shared, own, is_apart: false.into(), takes_its_links })
            })
        })
    }

    /// The executor that runs the role.
    pub(crate) fn thread(&self) -> Executor {
        if self.is_apart() { self.own } else { self.shared }
    }

    /// The executor that reads and writes the role's messages.
    pub(crate) fn link_end(&self) -> Executor {
        if self.takes_its_links { self.thread() } else { self.shared }
    }

    pub(crate) fn executors(&self) -> [Executor; 2] {
        [self.shared, self.own]
    }

    /// A message of the role has come from this executor of its node, so it is answered there.
    pub(crate) fn heard_from(&self, executor: Executor) {
        self.set_apart(executor != self.shared);
    }

    pub(crate) fn is_apart(&self) -> bool {
        self.is_apart.load(Relaxed)
    }

    pub(crate) fn set_apart(&self, is_apart: bool) {
        // Every message passes here, and a store would take the cache line from other threads.
        if self.is_apart() != is_apart {
            self.is_apart.store(is_apart, Relaxed);
        }
    }
}
