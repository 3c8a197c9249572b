//! A gateway's front door: HTTP with JSON, and gRPC, on one port.
//!
//! [`router`] turns calls into [`Job`]s for a [`Service`], and [`serve`] runs any router on a
//! listener, behind a [`Gate`]. A call costs one hand-over to the service and one back, and none starts a task of
//! its own on a session. The jobs that a service holds are bounded here, so its queue need not be.

mod allowance;
mod bulk;
#[cfg(feature = "fake")]
pub mod fake;
mod gate;
mod grpc;
mod http;
mod listen;
mod offload;
mod outbox;
mod pass;
mod service;
mod session;
mod upgrade;
mod watch;
mod writes;

use std::sync::Arc;

use axum::Router;
pub use bulk::BulkThreads;
pub use gate::Gate;
pub use listen::{CONNECTION_BYTES, serve};
use meridian_model::Cluster;
pub use service::{Job, Ping, Responder, Service};

/// The whole client API. It has no fallback, so other routes can be merged into it. Run it
/// with [`serve`], which takes over the connections that become sessions.
///
/// It has `bytes` for calls in progress and answers that wait to be sent, and then refuses.
pub fn router(cluster: Arc<Cluster>, service: impl Service, bytes: usize) -> Router {
    let front = service::Front::new(cluster, service, bytes);
    http::routes(front.clone()).merge(grpc::routes(front))
}
