//! Only the region that a plain write first went to can recognise its resend. So every answer names
//! its region, and a request that names another is refused.

use axum::Router;
use axum::extract::{Request, State};
use axum::http::HeaderValue;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use meridian_api::{REGION_HEADER, in_another_region};
use meridian_model::Region;

use super::auth::reject;

pub fn in_region(router: Router, region: Region) -> Router {
    router.layer(from_fn_with_state(HeaderValue::from(u16::from(region.0)), check))
}

async fn check(State(ours): State<HeaderValue>, request: Request, next: Next) -> Response {
    let mut response = match request.headers().get(REGION_HEADER) {
        Some(wanted) if wanted != ours => reject(&request, in_another_region()),
        _ => next.run(request).await,
    };
    response.headers_mut().insert(REGION_HEADER, ours);
    response
}
