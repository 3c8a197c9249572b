//! Only the region that a plain write first went to can recognise its resend. So every answer names
//! its region, a request that names another is refused, and a write with an id must name one.

use axum::Router;
use axum::extract::{Request, State};
use axum::http::HeaderValue;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use meridian_api::{REGION_HEADER, frames};
use meridian_model::api::{Call, Error, in_another_region};
use meridian_model::{Cluster, Region};

use crate::front::auth::reject;

pub fn in_region(router: Router, region: Region) -> Router {
    router.layer(from_fn_with_state(HeaderValue::from(u16::from(region.0)), check))
}

/// Marks a request that did not say which region it is for.
#[derive(Clone, Copy)]
pub(crate) struct NoRegionNamed;

/// For a call whose request named no region. The gateway checks the region that a stamp names.
pub(crate) fn require_stamp(call: &Call, cluster: &Cluster) -> Result<(), Error> {
    match call {
        Call::Write { idempotency_key: Some(key), .. }
            if key.stamp.is_none() && cluster.regions().len() > 1 =>
        {
            Err(Error::invalid(
                "a write with an id must name its region: give the id the `stamp` of a recent answer \
                 or of /v1/stamp, or send the header `meridian-region`",
            ))
        }
        _ => Ok(()),
    }
}

async fn check(State(ours): State<HeaderValue>, mut request: Request, next: Next) -> Response {
    // A session stays with this gateway, and its client learns the region before it sends a call.
    if !request.headers().contains_key(REGION_HEADER) && request.uri().path() != frames::PATH {
        request.extensions_mut().insert(NoRegionNamed);
    }
    let mut response = match request.headers().get(REGION_HEADER) {
        Some(wanted) if wanted != ours => reject(&request, in_another_region()),
        _ => next.run(request).await,
    };
    response.headers_mut().insert(REGION_HEADER, ours);
    response
}
