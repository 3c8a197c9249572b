//! The standard health service, `grpc.health.v1`, which says what `/servingz` does.
//!
//! It needs no token. So it takes only a tiny request, and frames its messages without tonic's buffers.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::{Path, State};
use axum::response::Response;
use axum::routing::post;
use futures_util::future::BoxFuture;
use futures_util::{Stream, StreamExt, stream};
use meridian_api::proto::SERVICE_NAME;
use prost::Message;
use tokio::time::{sleep, timeout};
use tonic::Status;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse, health_server};

use super::bodies::{self, HEADER_BYTES};
use crate::front::wire::http::BODY_TIMEOUT;

pub(crate) const SERVICE: &str = health_server::SERVICE_NAME;
const REQUEST_BYTES: usize = 512;
const CHECK_EVERY: Duration = Duration::from_secs(1);

/// Finds out whether the node takes calls.
type Probe = Arc<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>;

pub(crate) fn routes(probe: Probe) -> Router {
    let handler = async |State(probe), Path(method): Path<String>, body| {
        serve(probe, &method, body).await.unwrap_or_else(Status::into_http)
    };
    Router::new().route(&format!("/{SERVICE}/{{method}}"), post(handler)).with_state(probe)
}

async fn serve(probe: Probe, method: &str, body: Body) -> Result<Response, Status> {
    let service = service_asked_about(body).await;
    let service = service.ok_or_else(|| Status::invalid_argument("send a HealthCheckRequest"))?;
    match (method, service.as_str()) {
        ("Check", "" | SERVICE_NAME) => Ok(response(changes(probe).take(1))),
        ("Watch", "" | SERVICE_NAME) => Ok(response(changes(probe))),
        ("Check", _) => Err(Status::not_found("there is no such service")),
        ("Watch", _) => {
            Ok(response(stream::iter([ServingStatus::ServiceUnknown]).chain(stream::pending())))
        }
        _ => Err(Status::unimplemented("there is no such method")),
    }
}

async fn service_asked_about(body: Body) -> Option<String> {
    let framed = timeout(BODY_TIMEOUT, to_bytes(body, REQUEST_BYTES)).await.ok()?.ok()?;
    Some(HealthCheckRequest::decode(framed.get(HEADER_BYTES..)?).ok()?.service)
}

/// The status now, and then each time that it changes.
fn changes(probe: Probe) -> impl Stream<Item = ServingStatus> {
    stream::unfold((probe, None), |(probe, last)| async move {
        loop {
            let now =
                if probe().await { ServingStatus::Serving } else { ServingStatus::NotServing };
            if last != Some(now) {
                return Some((now, (probe, Some(now))));
            }
            sleep(CHECK_EVERY).await;
        }
    })
}

fn response(statuses: impl Stream<Item = ServingStatus> + Send + 'static) -> Response {
    bodies::response(statuses.map(|status| {
        let message = HealthCheckResponse { status: status.into() }.encode_to_vec();
        Ok(bodies::framed(0, |out| out.extend(message)).into())
    }))
}
