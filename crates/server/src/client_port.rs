//! What a node serves to clients and operators. That changes when its gateway starts or stops.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use meridian_model::api::{Call, Code, Error};
use meridian_model::shedding::{CallFamily, Level};
use meridian_model::{Cluster, Key, Peer};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::admin::Admin;
use crate::executors::{acceptors, client_handshakes};
use crate::front::{self, Authenticator, FrontEnd, GatewayJob, Service};
use crate::inbox::{Inbox, InboxItem};
use crate::metrics::CallMetrics;
use crate::node::stop;
use crate::queue_limits::QueueLimits;
use crate::transport::Transport;

pub(crate) struct ClientPort {
    listener: std::net::TcpListener,
    console: Router,
    gateway: Option<Peer>,
    /// Dropping these closes every connection.
    acceptors: JoinSet<Infallible>,
}

impl ClientPort {
    pub(crate) fn new(listener: TcpListener, console: Router) -> Result<Self> {
        let (listener, acceptors) = (listener.into_std()?, JoinSet::new());
        Ok(Self { listener, console, gateway: None, acceptors })
    }

    /// The acceptor threads share one listener. A connection stays on the thread that accepted it.
    pub(crate) fn serve(&mut self, admin: &Arc<Admin>, queues: QueueLimits) -> Result<()> {
        let (layout, local) = (admin.layout(), &admin.transport.local);
        let (cluster, index) = (&layout.cluster, admin.index);
        let gateway = layout.inboxes.keys().copied().find(|it| matches!(it, Peer::Gateway { .. }));
        if !admin.is_stopping.load(Ordering::Relaxed) {
            let is_going = gateway.is_some_and(|it| is_about_to_go(cluster, index, it));
            admin.is_draining.store(is_going, Ordering::Relaxed);
        }
        if gateway == self.gateway && !self.acceptors.is_empty() {
            return Ok(());
        }
        (self.gateway, self.acceptors) = (gateway, JoinSet::new());
        let front_end = |gateway| {
            let service = GatewayHandle {
                gateway: Arc::clone(&layout.inboxes[&gateway]),
                transport: Arc::clone(&admin.transport),
                calls: admin.metrics.calls.clone(),
                is_draining: Arc::clone(&admin.is_draining),
            };
            let inbox = Arc::clone(&service.gateway);
            let sessions = move |session| inbox.put(InboxItem::Session(Box::new(session)));
            FrontEnd::new(Arc::clone(cluster), Arc::new(service), sessions, queues.calls)
        };
        let front = gateway.map(front_end);
        admin.front.store(front.clone());
        let api = front.map(|front| front::routes(front).merge(self.console.clone()));
        let api = api.unwrap_or_else(|| front::refusals(stop::refusal("this node has no gateway")));
        let routes = admin.routes().merge(stop::close_connections(api, Arc::clone(admin)));
        let routes = front::in_region(routes, cluster.region_of(index));
        let authenticator = match local.keyring.clone() {
            Some(keyring) => Authenticator::secured(keyring, client_handshakes()?),
            None => Authenticator::plain(&cluster.nodes()[index].api),
        };
        let authenticator = authenticator.with_memory_for_streams(queues.streams);
        let authenticator = authenticator.reporting_to(Arc::clone(&local.shedding));
        let acceptors = acceptors(cluster, index);
        let max_clients = queues.clients / acceptors.len();
        for executor in acceptors {
            let runtime = local.threads.runtime(executor);
            let _inside = runtime.enter();
            let listener = TcpListener::from_std(self.listener.try_clone()?)?;
            let (routes, authenticator) = (routes.clone(), authenticator.clone());
            self.acceptors.spawn(front::serve(listener, routes, authenticator, max_clients));
        }
        let (node, version) = (&cluster.nodes()[index], env!("CARGO_PKG_VERSION"));
        let (api, most_clients) = (self.listener.local_addr()?, queues.clients);
        let (node, peer) = (&node.name, &node.peer);
        tracing::info!(node, version, %api, %peer, most_clients, "this node serves clients");
        Ok(())
    }
}

/// Such a gateway takes no new call, so that it has answered all by the time that it is cut off.
fn is_about_to_go(cluster: &Cluster, node: usize, gateway: Peer) -> bool {
    !cluster.listed_gateways(gateway.region()).contains(&gateway)
        && (!cluster.is_serving(gateway) || cluster.hosted_by(node).eq([gateway]))
}

/// Passes the front end's calls to the gateway's inbox.
struct GatewayHandle {
    gateway: Arc<Inbox>,
    transport: Arc<Transport>,
    calls: CallMetrics,
    is_draining: Arc<AtomicBool>,
}

impl Service for GatewayHandle {
    fn submit(&self, job: GatewayJob) {
        self.gateway.put(InboxItem::Call(Box::new(job)));
    }

    fn refused(&self, call: &Call, code: Code) {
        self.calls.refused(call, code);
    }

    fn level(&self, holder: Option<&Key>, session: Option<u64>) -> Option<Level> {
        self.transport.local.shedding.level(holder, session)
    }

    fn note_wait(&self, wait: Duration) {
        self.transport.local.shedding.note_unread(wait);
    }

    fn on_shed(&self, family: CallFamily) {
        self.calls.shed(family);
        self.transport.local.shedding.note_shed();
    }

    fn draining(&self) -> Option<Error> {
        self.is_draining.load(Ordering::Relaxed).then(|| stop::refusal("this node is stopping"))
    }

    fn latest_configuration(&self) -> Option<Arc<Cluster>> {
        Some(self.transport.local.cluster())
    }
}
