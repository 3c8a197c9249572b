//! A gateway's front door: HTTP with JSON, and gRPC, on one port.
//!
//! [`router`] turns calls into [`GatewayJob`]s for a [`Service`], and [`serve`] runs any router on
//! a listener, behind an [`Authenticator`]. A call costs one hand-over to the service and one back,
//! and none starts a task of its own on a session. The jobs that a service holds are bounded here,
//! so its queue need not be.

mod auth;
mod bulk;
mod grpc;
mod http;
mod listen;
mod memory;
mod offload;
mod outbox;
mod service;
mod session;
mod token;
mod upgrade;
mod watch;
mod writes;

use std::sync::Arc;

pub use auth::Authenticator;
use axum::Router;
pub use bulk::BulkThreads;
pub use listen::{CONNECTION_BYTES, serve};
use meridian_model::Cluster;
pub(crate) use service::FrontEnd;
pub use service::{ClientPing, GatewayJob, Responder, Service};

/// The whole client API. It has no fallback, so other routes can be merged into it. Run it
/// with [`serve`], which takes over the connections that become sessions.
///
/// It has `bytes` for calls in progress and answers that wait to be sent, and then refuses.
pub fn router(cluster: Arc<Cluster>, service: impl Service, bytes: usize) -> Router {
    routes(FrontEnd::new(cluster, service, bytes))
}

pub(crate) fn routes(front: Arc<FrontEnd>) -> Router {
    http::routes(front.clone()).merge(grpc::routes(front))
}
