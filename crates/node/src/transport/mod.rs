//! Carries messages between roles: by hand within a node, and over framed TCP between nodes.
//!
//! A message may be lost, so every queue here drops when it is full and nothing ever waits. Each
//! connection carries messages one way. It joins one seat to another, so that no message is handed
//! from thread to thread, and is dialled when there is first something to say. Bulk has connections
//! of its own, so that it never queues ahead of a verdict.
//!
//! In a secured cluster the dialler first says its hello in the clear, which only tells the other
//! end whose certificate to expect. Then TLS begins, and everything is said again inside it.

pub(crate) mod frame;
mod inbound;
mod intake;
mod link;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, RwLock, RwLockReadGuard};
use std::time::Duration;

use meridian_model::{Cluster, Peer};
use meridian_protocol::Message;
use meridian_trust::Keyring;

use self::intake::Pool;
use self::link::{Backlog, Link};
use crate::Hello;
use crate::allowance::Queues;
use crate::inbox::Inbox;
use crate::metrics::{Metrics, Traffic};
use crate::seats::{Seat, Threads};

/// A receiver that has been sent anything says so, with one byte, this often.
const RECEIPT_INTERVAL: Duration = Duration::from_millis(400);
/// A connection that has been written to and brings no receipt for this long is given up.
const PATIENCE: Duration = Duration::from_secs(1);
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(2);
/// What a connection and a link may hold without drawing on what the node's others share.
pub(crate) const CONNECTION_BYTES: usize = 2 * intake::FREE_BYTES + link::FREE_BYTES;

pub(crate) struct Transport {
    cluster: Arc<Cluster>,
    /// This node's index in the cluster file.
    me: usize,
    charter: u64,
    pub(crate) keyring: Option<Arc<Keyring>>,
    pub(crate) inboxes: BTreeMap<Peer, Arc<Inbox>>,
    pub(crate) threads: Threads,
    links: RwLock<BTreeMap<Way, Arc<Link>>>,
    sending: Arc<Backlog>,
    receiving: Pool,
    /// With this many strangers yet to say hello, others wait in the kernel's queue.
    handshakes: usize,
    traffic: Traffic,
}

/// What the messages on one link have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Way {
    host: usize,
    from: Seat,
    to: Seat,
    is_bulk: bool,
}

impl Transport {
    pub(crate) fn new(
        cluster: Arc<Cluster>,
        me: usize,
        keyring: Option<Arc<Keyring>>,
        threads: Threads,
        queues: Queues,
        metrics: &Metrics,
    ) -> Arc<Self> {
        let inbox = |peer| (peer, Arc::new(Inbox::new(queues.inbox)));
        Arc::new(Self {
            charter: cluster.charter(),
            inboxes: cluster.hosted_by(me).map(inbox).collect(),
            keyring,
            threads,
            links: RwLock::default(),
            sending: Arc::new(Backlog::new(queues.sending)),
            receiving: Pool::new(queues.receiving),
            handshakes: queues.handshakes,
            traffic: metrics.traffic.clone(),
            cluster,
            me,
        })
    }

    pub(crate) fn send(&self, from: Peer, to: Peer, message: Message) {
        // An address may have come from the network, so one that names nobody is not a bug.
        let Some(host) = self.cluster.host(to) else { return };
        if host == self.me {
            self.traffic.local_messages.inc();
            self.inboxes[&to].deliver(from, message, 0);
        } else {
            let seat = |peer| self.threads.seat(peer);
            let way = Way { host, from: seat(from), to: seat(to), is_bulk: message.is_bulk() };
            self.link(way).push(from, to, &message);
        }
    }

    /// The bytes waiting to be sent.
    pub(crate) fn queued_bytes(&self) -> usize {
        self.links().values().map(|link| link.queued_bytes()).sum()
    }

    fn links(&self) -> RwLockReadGuard<'_, BTreeMap<Way, Arc<Link>>> {
        self.links.read().expect("a panic stops the process")
    }

    fn link(&self, way: Way) -> Arc<Link> {
        let known = self.links().get(&way).cloned();
        known.unwrap_or_else(|| {
            let mut links = self.links.write().expect("a panic stops the process");
            Arc::clone(links.entry(way).or_insert_with(|| self.open(way)))
        })
    }

    fn open(&self, way: Way) -> Arc<Link> {
        let _inside = self.threads.runtime(way.from).enter();
        let (me, node) = (&self.cluster.nodes()[self.me], &self.cluster.nodes()[way.host]);
        let address = node.via.get(&me.region).unwrap_or(&node.peer);
        let (hello, backlog) = (self.hello_to(&node.name), Arc::clone(&self.sending));
        Link::open(address.clone(), hello, self.keyring.clone(), backlog, self.traffic.clone())
    }

    fn hello_to(&self, name: &str) -> Hello {
        let from = self.cluster.nodes()[self.me].name.clone();
        Hello { charter: self.charter, from, to: name.to_owned() }
    }
}

/// How many connections `host` may have open to `me`: one for each [`Way`], and as many again that
/// it has given up.
pub(crate) fn most_connections(
    cluster: &Cluster,
    threads: &Threads,
    me: usize,
    host: usize,
) -> usize {
    let seats = |node| {
        cluster.hosted_by(node).map(|peer| threads.seat(peer)).collect::<BTreeSet<_>>().len()
    };
    2 * 2 * seats(host) * seats(me)
}

/// Why a node that said `theirs` is not the one that `ours` was meant for.
fn mismatch(ours: &Hello, theirs: &Hello) -> Option<String> {
    let Hello { from, to, .. } = theirs;
    if theirs.charter != ours.charter {
        Some(format!(
            "{from:?} runs from a cluster file with another id, regions, counts or attributes"
        ))
    } else if *from != ours.to {
        Some(format!("the node there is {from:?}"))
    } else {
        (*to != ours.from).then(|| format!("{from:?} wants the node {to:?}"))
    }
}
