//! Opens a node's two ports. Others always dial the addresses in the cluster file, and the node
//! binds those too, unless it is told to listen elsewhere.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use meridian_api::trust::host_of;
use meridian_model::Cluster;
use meridian_storage::failure::spawn_thread;
use tokio::net::{TcpListener, TcpSocket};

use crate::transport::widen_window;

/// The listen backlog. Thousands of clients may fail over to a gateway at once.
const BACKLOG: u32 = 8_192;

/// Where a node listens instead of at its addresses in the cluster file. Each is `HOST[:PORT]`, and
/// the port is by default the file's.
#[derive(Default)]
pub struct ListenAddresses {
    pub api: Option<String>,
    /// By default, on the host of `api`.
    pub peer: Option<String>,
}

impl ListenAddresses {
    /// Gives back `text` if it has the form `HOST[:PORT]`.
    pub fn check(text: &str) -> Result<String> {
        let (host, port) = split_port(text);
        ensure!(!host.is_empty(), "name a host, or 0.0.0.0 for all of this machine's addresses");
        let is_bracketed = host.starts_with('[') && host.ends_with(']');
        ensure!(
            is_bracketed || !host.contains(':'),
            "write it as HOST[:PORT], with an IPv6 address in brackets, as in [::] or [::1]:7400"
        );
        port.map(str::parse::<u16>).transpose().context("a port is a number up to 65535")?;
        Ok(text.to_owned())
    }

    /// Where a node whose address for clients is `advertised` listens for them.
    pub fn api_instead_of(&self, advertised: &str) -> String {
        instead_of(advertised, self.api.as_deref())
    }
}

pub(crate) struct Listeners {
    pub peers: TcpListener,
    pub clients: TcpListener,
}

impl Listeners {
    /// Must be called inside a runtime.
    pub(crate) fn open(
        cluster: &Arc<Cluster>,
        index: usize,
        told: &ListenAddresses,
        only_loopback: bool,
    ) -> Result<Self> {
        let node = &cluster.nodes()[index];
        let (api, peer) = (told.api.as_deref(), told.peer.as_deref());
        let peer = peer.or(api.map(|api| split_port(api).0));
        let peers = listen(&node.peer, peer, only_loopback, widen_window)?;
        let clients = listen(&node.api, api, only_loopback, |_| Ok(()))?;
        for (listener, told, address) in [(&peers, peer, &node.peer), (&clients, api, &node.api)] {
            let bound = listener.local_addr()?;
            if told.is_none() && bound.ip().is_loopback() {
                let (cluster, address) = (Arc::clone(cluster), address.clone());
                // The other nodes' names may be slow to resolve, and the start must not wait.
                spawn_thread("resolve", move || {
                    warn_if_unreachable(&cluster, index, &address, bound)
                });
            }
        }
        Ok(Self { peers, clients })
    }
}

fn listen(
    advertised: &str,
    told: Option<&str>,
    only_loopback: bool,
    tune: fn(&TcpSocket) -> std::io::Result<()>,
) -> Result<TcpListener> {
    let address = instead_of(advertised, told);
    let bind = || {
        let address = resolve(&address)?;
        // Whatever answers at the advertised address passes its callers on to this one.
        let is_private =
            || address.ip().is_loopback() && (told.is_none() || is_loopback(advertised));
        ensure!(
            !only_loopback || is_private(),
            "other machines could reach it{}, and this cluster has no TLS; see \
             docs/operations/security.md, or pass --insecure",
            if address.ip().is_loopback() {
                format!(" through {advertised}")
            } else {
                String::new()
            }
        );
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        tune(&socket)?;
        socket.bind(address)?;
        anyhow::Ok(socket.listen(BACKLOG)?)
    };
    bind().with_context(|| format!("cannot listen on {address}"))
}

/// For a node that has bound `address` of the cluster file, and found it to be loopback.
fn warn_if_unreachable(cluster: &Cluster, index: usize, address: &str, bound: SocketAddr) {
    let mut others = cluster.nodes().iter().enumerate().filter(|(other, _)| *other != index);
    if let Some((_, other)) = others.find(|(_, other)| !is_loopback(&other.peer)) {
        let (host, name, peer) = (host_of(address), &other.name, &other.peer);
        tracing::warn!(
            "no other machine can reach this node at {address}: here that is {bound}, which is \
             loopback, while {name} is at {peer}. If {host} means this machine to the others, \
             start with --listen 0.0.0.0; if not, correct the cluster file"
        );
    }
}

fn instead_of(advertised: &str, told: Option<&str>) -> String {
    let told = told.unwrap_or(advertised);
    match (split_port(told), split_port(advertised)) {
        ((host, None), (_, Some(port))) => format!("{host}:{port}"),
        _ => told.to_owned(),
    }
}

/// Splits `HOST[:PORT]`. An IPv6 address keeps its brackets.
fn split_port(address: &str) -> (&str, Option<&str>) {
    let split = address.rsplit_once(':').filter(|(_, port)| !port.ends_with(']'));
    split.map_or((address, None), |(host, port)| (host, Some(port)))
}

fn resolve(address: &str) -> Result<SocketAddr> {
    address.to_socket_addrs()?.next().context("it names no address")
}

fn is_loopback(address: &str) -> bool {
    resolve(address).is_ok_and(|address| address.ip().is_loopback())
}
