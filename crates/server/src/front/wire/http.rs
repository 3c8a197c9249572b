//! The HTTP calls.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::{any, get, post};
use futures_util::StreamExt;
use meridian_api::frames;
use meridian_api::json::{self, BODY_BYTES, Endpoint};
use meridian_model::Cluster;
use meridian_model::api::{CallResponse, Error};

use crate::front::bridge::FrontEnd;
use crate::front::bridge::memory::MemoryCharge;
use crate::front::wire::errors::{
    HttpError, error_text, json_response, late_body, short_body, why_cut_off,
};
use crate::front::wire::session::upgrade;
use crate::front::wire::{shedding, sse};

/// A body must arrive within this long.
pub(crate) const BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// A body that is too large, or for which there is no memory, is still drained this far. Most
/// clients would otherwise fail while sending, and never see the error.
const DRAIN_BYTES: usize = 8 * BODY_BYTES;

pub(crate) fn routes(front: Arc<FrontEnd>) -> Router {
    let misdirected = |status: StatusCode, advice: &'static str| {
        async move || json_response(status.as_u16(), error_text(&Error::invalid(advice)))
    };
    let use_get = misdirected(StatusCode::METHOD_NOT_ALLOWED, "use GET");
    let use_post = misdirected(StatusCode::METHOD_NOT_ALLOWED, "use POST, with a JSON body");
    let no_such_call = misdirected(
        StatusCode::NOT_FOUND,
        "no such call; try write, writes, transact, read, search, scan, history or watch, under /v1/",
    );
    let gateways = async |State(front): State<Arc<FrontEnd>>| {
        let latest = front.service.latest_configuration();
        json_response(200, gateway_list(latest.as_ref().unwrap_or(&front.cluster)))
    };
    let mut router = Router::new()
        .route("/v1/gateways", get(gateways).fallback(use_get))
        .route(sse::PATH, get(sse::subscribe).fallback(use_get))
        .route("/v1/openapi.yaml", get(description).fallback(use_get))
        .route(frames::PATH, get(upgrade::accept).fallback(use_get))
        .route("/v1/{*unknown}", any(no_such_call));
    for (path, endpoint) in Endpoint::PATHS {
        let handler = move |State(front), request| call(front, endpoint, request);
        router = router.route(path, post(handler).fallback(use_post));
    }
    router.with_state(front)
}

async fn description() -> impl IntoResponse {
    ([(CONTENT_TYPE, "application/yaml")], include_str!("../../../openapi.yaml"))
}

/// Each region's gateways, at the addresses that clients dial.
fn gateway_list(cluster: &Cluster) -> Bytes {
    let regions = cluster.regions().map(|region| {
        let listed = cluster.listed_gateways(region).into_iter();
        let hosts = Vec::from_iter(listed.filter_map(|peer| cluster.host(peer)));
        let gateways = (hosts.iter().map(|host| &cluster.nodes()[*host]))
            .map(|node| serde_json::json!({"url": cluster.url(node), "express": node.express}));
        let (name, gateways) = (cluster.region_name(region), Vec::from_iter(gateways));
        let mut entry = serde_json::json!({"name": name, "gateways": gateways});
        let all = cluster.gateways(region).into_iter().filter_map(|peer| cluster.host(peer));
        let leaving = all.filter(|host| !hosts.contains(host));
        let leaving = Vec::from_iter(leaving.map(|host| cluster.url(&cluster.nodes()[host])));
        if !leaving.is_empty() {
            entry["leaving"] = leaving.into();
        }
        entry
    });
    format!("{}\n", serde_json::json!({"regions": Vec::from_iter(regions)})).into()
}

async fn call(front: Arc<FrontEnd>, endpoint: Endpoint, request: Request) -> Response {
    let front = front.for_caller(request.extensions());
    let mut response = answer(&front, endpoint, request).await.into_response();
    shedding::tell(front.level(None), response.headers_mut());
    response
}

/// Takes any content type, since `curl -d` calls every body a form. Even the body of a call that is shed
/// is read, or its connection could not be used again.
async fn answer(
    front: &Arc<FrontEnd>,
    endpoint: Endpoint,
    request: Request,
) -> Result<Response, HttpError> {
    let (ticket, body) = (shedding::ticket(request.headers()), request.into_body());
    let body = tokio::time::timeout(BODY_TIMEOUT, receive(front, body)).await;
    let (body, charge) = body.map_err(|_| late_body())??;
    let (bytes, ticket) = (body.len(), ticket?);
    front.check_level(None, endpoint.family(), ticket)?;
    let (request, scan) =
        front.offload.run(bytes, move || (endpoint.parse_paged(&body), charge).0).await?;
    let write_body = move |response: &CallResponse, cluster: &Cluster, to: &mut dyn Write| {
        serde_json::to_writer(&mut *to, &json::ResponseBody(response, cluster, scan))?;
        to.write_all(b"\n")
    };
    let answer = front.call_with(request, bytes, ticket).await?;
    let status = json::response_status(&answer.0);
    Ok(json_response(status, front.render(answer, write_body).await?))
}

/// Charges for the body as it arrives, so that many slow uploads cannot fill the memory.
async fn receive(front: &FrontEnd, body: Body) -> Result<(Vec<u8>, MemoryCharge), Error> {
    let mut chunks = body.into_data_stream();
    let (mut kept, mut seen, mut charge) = (Vec::new(), 0, front.charge(0));
    while seen <= DRAIN_BYTES
        && let Some(chunk) = chunks.next().await
    {
        let chunk = chunk.map_err(|error| why_cut_off(&error).unwrap_or_else(short_body))?;
        seen += chunk.len();
        if seen <= BODY_BYTES && charge.is_ok() {
            drop(charge);
            charge = front.charge(seen);
        }
        match charge {
            Ok(_) if seen <= BODY_BYTES => kept.extend_from_slice(&chunk),
            _ => kept = Vec::new(),
        }
    }
    if seen > BODY_BYTES {
        return Err(Error::invalid(format!("the body is larger than {BODY_BYTES} bytes")));
    }
    Ok((kept, charge?))
}
