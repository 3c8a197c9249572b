//! The standard reflection service, in both of its versions, for tools such as grpcurl.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use meridian_api::proto::{DESCRIPTORS, status_from_error};
use tonic_reflection::pb::{v1, v1alpha};
use tonic_reflection::server::Builder;

use crate::front::bridge::FrontEnd;
use crate::front::net::streams::hold_for;

pub(crate) const V1: &str = v1::server_reflection_server::SERVICE_NAME;
pub(crate) const V1_ALPHA: &str = v1alpha::server_reflection_server::SERVICE_NAME;
const REQUEST_BYTES: usize = 1 << 10;
/// What a call may hold: tonic's buffers, and a few answers of one file each.
const CALL_BYTES: usize = 256 << 10;

pub(super) fn routes(front: Arc<FrontEnd>) -> Router {
    const BUILT_IN: &str = "the descriptors were made by the build";
    let builder = || {
        Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let v1 = builder().build_v1().expect(BUILT_IN).max_decoding_message_size(REQUEST_BYTES);
    let alpha = builder().build_v1alpha().expect(BUILT_IN).max_decoding_message_size(REQUEST_BYTES);
    Router::new()
        .route_service(&format!("/{V1}/{{method}}"), v1)
        .route_service(&format!("/{V1_ALPHA}/{{method}}"), alpha)
        .route_layer(from_fn_with_state(front, charged))
}

async fn charged(State(front): State<Arc<FrontEnd>>, request: Request, next: Next) -> Response {
    let charge = match front.for_caller(request.extensions()).charge(CALL_BYTES) {
        Ok(charge) => charge,
        Err(refusal) => return status_from_error(refusal).into_http(),
    };
    hold_for(charge, next.run(request).await)
}
