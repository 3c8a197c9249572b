//! Carries messages between roles: by hand within a node, and over framed TCP between nodes.
//!
//! A message may be lost, so every queue here drops when it is full and nothing ever waits. A
//! connection joins one executor to another, so that no message is handed from thread to thread,
//! and is dialled when there is first something to say, or ahead of time if it leads to another
//! region. Bulk has connections of its own, so that it never queues ahead of a verdict.
//!
//! In a secured cluster the dialler first says its hello in the clear, which only tells the other
//! end whose certificate to expect. Then TLS begins, and everything is said again inside it.

mod connection;
mod dial;
pub(crate) mod frame;
mod inbound;
mod link;
mod read_buffer;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, LazyLock, RwLock, RwLockReadGuard};
use std::time::Duration;

use foldhash::HashMap;
use meridian_api::trust::Keyring;
use meridian_model::{Cluster, Peer};
use meridian_protocol::Message;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpSocket, TcpStream};

use self::connection::CloseReason;
use self::link::{OutboundLink, SendBudget};
use self::read_buffer::BufferPool;
use crate::executors::{Executor, Executors};
use crate::inbox::Inbox;
use crate::metrics::{Metrics, TransportMetrics};
use crate::queues::QueueLimits;
use crate::{Channel, Hello};

/// As much as a tape may have in flight.
const RECEIVE_BUFFER: u32 = 4 << 20;
/// The kernel probes a connection that has been idle this long, in case the other end has gone.
const KEEPALIVE: Duration = Duration::from_secs(10);
/// A handshake takes three round trips with TLS, and each may take two seconds.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);
/// What a connection each way and a link may hold without drawing on what the node's others share.
pub(crate) const CONNECTION_BYTES: usize = 3 * read_buffer::FREE_BYTES + link::FREE_BYTES;

pub(crate) struct Transport {
    cluster: Arc<Cluster>,
    /// This node's index in the cluster file.
    me: usize,
    config_hash: u64,
    process: u64,
    pub(crate) keyring: Option<Arc<Keyring>>,
    pub(crate) inboxes: BTreeMap<Peer, Arc<Inbox>>,
    pub(crate) threads: Executors,
    links: RwLock<HashMap<LinkKey, Arc<OutboundLink>>>,
    sending: Arc<SendBudget>,
    receiving: BufferPool,
    /// With this many strangers yet to say hello, others wait in the kernel's queue.
    handshakes: usize,
    traffic: TransportMetrics,
}

/// What the messages on one link have in common.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct LinkKey {
    host: usize,
    channel: Channel,
}

impl Transport {
    pub(crate) fn new(
        cluster: Arc<Cluster>,
        me: usize,
        keyring: Option<Arc<Keyring>>,
        threads: Executors,
        queues: QueueLimits,
        metrics: &Metrics,
    ) -> Arc<Self> {
        let inbox = |peer| (peer, Arc::new(Inbox::new(queues.inbox)));
        Arc::new(Self {
            config_hash: cluster.config_hash(),
            process: rand::random(),
            inboxes: cluster.hosted_by(me).map(inbox).collect(),
            keyring,
            threads,
            links: RwLock::default(),
            sending: Arc::new(SendBudget::new(queues.sending)),
            receiving: BufferPool::new(queues.receiving),
            handshakes: queues.handshakes,
            traffic: metrics.traffic.clone(),
            cluster,
            me,
        })
    }

    pub(crate) fn send(self: &Arc<Self>, from: Peer, to: Peer, message: Message) {
        // An address may have come from the network, so one that names nobody is not a bug.
        let Some((host, executor)) = self.threads.locate(to) else { return };
        if host == self.me {
            self.traffic.local_messages.inc();
            self.inboxes[&to].deliver(from, message, 0);
        } else {
            let channel = Channel {
                from: self.threads.executor(from),
                to: executor,
                is_bulk: message.is_bulk(),
            };
            self.link(LinkKey { host, channel }).push(from, to, &message);
        }
    }

    /// Dials the other regions' replicas of each log that this node holds. Any of them may become a
    /// leader or a source, and its first records should not wait for a handshake.
    pub(crate) fn dial_ahead(self: &Arc<Self>) {
        let log_of = |peer: Peer| match peer {
            Peer::Hub { .. } => Some(None),
            Peer::Stripe { stripe, .. } => Some(Some(stripe)),
            Peer::Store { .. } | Peer::Gateway { .. } => None,
        };
        for mine in self.cluster.hosted_by(self.me).filter(|peer| log_of(*peer).is_some()) {
            let remote = self.cluster.peers().filter(|peer| peer.region() != mine.region());
            let replicas = remote.filter(|peer| log_of(*peer) == log_of(mine));
            for (host, to) in replicas.filter_map(|peer| self.threads.locate(peer)) {
                let channel = Channel { from: self.threads.executor(mine), to, is_bulk: false };
                self.link(LinkKey { host, channel });
                if matches!(mine, Peer::Stripe { .. }) {
                    self.link(LinkKey { host, channel: Channel { is_bulk: true, ..channel } });
                }
            }
        }
    }

    fn is_in_another_region(&self, host: usize) -> bool {
        self.cluster.nodes()[host].region != self.cluster.nodes()[self.me].region
    }

    /// The bytes waiting to be sent.
    pub(crate) fn queued_bytes(&self) -> usize {
        self.links().values().map(|link| link.queued_bytes()).sum()
    }

    fn links(&self) -> RwLockReadGuard<'_, HashMap<LinkKey, Arc<OutboundLink>>> {
        self.links.read().expect("a panic stops the process")
    }

    fn link(self: &Arc<Self>, way: LinkKey) -> Arc<OutboundLink> {
        let known = self.links().get(&way).cloned();
        known.unwrap_or_else(|| {
            let mut links = self.links.write().expect("a panic stops the process");
            let _inside = self.threads.runtime(way.channel.from).enter();
            Arc::clone(
                links.entry(way).or_insert_with(|| OutboundLink::open(way, Arc::clone(self))),
            )
        })
    }

    fn name(&self, host: usize) -> &str {
        &self.cluster.nodes()[host].name
    }

    fn address(&self, host: usize) -> &str {
        let (me, node) = (&self.cluster.nodes()[self.me], &self.cluster.nodes()[host]);
        node.via.get(&me.region).unwrap_or(&node.peer)
    }

    fn hello_to(&self, name: &str, channel: Channel) -> Hello {
        let (from, to) = (self.name(self.me).to_owned(), name.to_owned());
        Hello { config_hash: self.config_hash, from, to, process: self.process, channel }
    }

    fn log_lost_connection(&self, host: usize, ending: CloseReason) {
        match ending {
            CloseReason::Lost(error) => {
                tracing::info!(to = self.name(host), "connection lost: {error}")
            }
            CloseReason::Refused(error) => {
                self.traffic.refused_connections.inc();
                tracing::warn!("closed a connection with {}: {error:#}", self.name(host));
            }
        }
    }
}

/// Gives a socket that has yet to listen or connect a receive buffer for a long link at full speed.
///
/// Left to itself, the kernel starts with a window of 64 KiB and widens it over many round trips,
/// so a load that starts suddenly is held up for a second (journal/receive-window.md). But asking
/// turns that tuning off, so it is asked only where `net.core.rmem_max` allows the whole size.
pub(crate) fn widen_window(socket: &TcpSocket) -> io::Result<()> {
    static IS_ALLOWED: LazyLock<bool> = LazyLock::new(|| {
        let granted = TcpSocket::new_v4().and_then(|trial| {
            trial.set_recv_buffer_size(RECEIVE_BUFFER)?;
            trial.recv_buffer_size()
        });
        granted.is_ok_and(|bytes| bytes >= RECEIVE_BUFFER)
    });
    if *IS_ALLOWED { socket.set_recv_buffer_size(RECEIVE_BUFFER) } else { Ok(()) }
}

/// For either end of a connection.
fn tune(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let socket = SockRef::from(socket);
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
    #[cfg(target_os = "linux")]
    avoid_bbr(&socket);
    // Once a connection is given up, the kernel must not deliver its backlog minutes later.
    socket.set_linger(Some(Duration::ZERO))
}

/// Every ten seconds BBR measures its path, and for 200 ms allows only four packets in flight. Between
/// regions, that holds one message in fifty for up to a round trip. Any user may ask for Reno.
#[cfg(target_os = "linux")]
fn avoid_bbr(socket: &SockRef<'_>) {
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        let chosen = socket.set_tcp_congestion(b"cubic");
        if let Err(error) = chosen.or_else(|_| socket.set_tcp_congestion(b"reno")) {
            tracing::debug!("a connection keeps BBR: {error}");
        }
    }
}

fn executors(cluster: &Cluster, threads: &Executors, node: usize) -> BTreeSet<Executor> {
    cluster.hosted_by(node).map(|peer| threads.executor(peer)).collect()
}

/// How many connections `host` may have open to `me`: one for each [`LinkKey`], and as many again
/// that it has given up.
pub(crate) fn most_connections(
    cluster: &Cluster,
    threads: &Executors,
    me: usize,
    host: usize,
) -> usize {
    2 * 2 * executors(cluster, threads, host).len() * executors(cluster, threads, me).len()
}

/// The same, with the spare attempts that a far node makes before it hears that one has succeeded.
/// Those carry nothing, and are closed a round trip later.
fn most_with_attempts(cluster: &Cluster, threads: &Executors, me: usize, host: usize) -> usize {
    most_connections(cluster, threads, me, host) * (1 + dial::SPARE_ATTEMPTS as usize / 2)
}

/// Why a node that said `theirs` is not the one that `ours` was meant for.
fn mismatch(ours: &Hello, theirs: &Hello) -> Option<String> {
    let Hello { from, to, .. } = theirs;
    if theirs.config_hash != ours.config_hash {
        Some(format!(
            "{from:?} runs from a cluster file with another id, regions, counts or attributes"
        ))
    } else if *from != ours.to {
        Some(format!("the node there is {from:?}"))
    } else {
        (*to != ours.from).then(|| format!("{from:?} wants the node {to:?}"))
    }
}
