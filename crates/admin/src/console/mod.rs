//! The console: the files in `console/`, and the two calls that they make besides the client API.
//!
//! A page talks only to the node that served it, and that node polls the others. The polling cost
//! does not grow with the number of readers or nodes (see `poller`), and is zero with no reader.
//!
//! A node has no token of its own. It polls with the reader's token, so the console reveals no more
//! than `meridian status` would.

mod overview;
mod page;
mod poller;
mod rates;
mod warnings;

use std::sync::Arc;

use axum::extract::State;
use axum::http::header::{AUTHORIZATION, CACHE_CONTROL, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use futures_util::future::BoxFuture;
use meridian_api::trust::Secrets;
use meridian_model::{Cluster, Credentials, Token};
use serde::Deserialize;
use serde_json::Value;

use self::poller::Poller;

pub const OVERVIEW_PATH: &str = "/admin/overview";
const FAULTS_PATH: &str = "/admin/faults";

/// The node that serves a console.
pub struct ConsoleNode {
    pub cluster: Arc<Cluster>,
    pub node: usize,
    /// In a secured cluster.
    pub secrets: Option<Secrets>,
    /// If a demo may be running this node.
    pub demo: Option<Box<dyn Demo>>,
}

/// What the console's buttons act on. Faults pass between it and the page unread.
pub trait Demo: Send + Sync {
    fn is_running(&self) -> bool;

    /// Injects `fault`, or heals everything.
    fn set_fault<'a>(
        &'a self,
        fault: Option<Value>,
        credentials: Option<&'a Credentials>,
    ) -> BoxFuture<'a, anyhow::Result<()>>;

    /// The faults that are active.
    fn faults<'a>(
        &'a self,
        credentials: Option<&'a Credentials>,
    ) -> BoxFuture<'a, anyhow::Result<Vec<Value>>>;
}

impl ConsoleNode {
    /// Credentials for calling other nodes on behalf of the reader who presented `token`.
    fn credentials(&self, token: Option<Token>) -> anyhow::Result<Option<Credentials>> {
        let secured = self.secrets.as_ref().zip(token);
        secured.map(|(secrets, token)| secrets.credentials(Some(token))).transpose()
    }
}

/// Serve these behind the authenticator, which checks tokens and refuses cross-site requests.
pub fn routes(console_node: ConsoleNode) -> Router {
    let calls = Router::new().route(OVERVIEW_PATH, get(overview)).route(FAULTS_PATH, post(faults));
    page::routes().merge(calls.with_state(Arc::new(Poller::new(console_node))))
}

async fn overview(
    State(poller): State<Arc<Poller>>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, (StatusCode, String)> {
    let overview = poller.next(bearer(&headers)).await;
    let overview = overview.map_err(|why| (StatusCode::SERVICE_UNAVAILABLE, why))?;
    Ok(([(CONTENT_TYPE, "application/json"), (CACHE_CONTROL, "no-store")], overview))
}

fn bearer(headers: &HeaderMap) -> Option<Token> {
    headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?.1.parse().ok()
}

#[derive(Deserialize)]
struct FaultRequest {
    /// `None` heals.
    fault: Option<Value>,
}

/// Requires JSON's content type. A browser sends that cross-origin only after a CORS preflight,
/// which no node grants, so no other page can inject a fault.
async fn faults(
    State(poller): State<Arc<Poller>>,
    headers: HeaderMap,
    Json(FaultRequest { fault }): Json<FaultRequest>,
) -> Result<Json<Vec<Value>>, (StatusCode, String)> {
    let demo = poller.console_node.demo.as_ref().filter(|demo| demo.is_running());
    let demo = demo.ok_or((StatusCode::NOT_FOUND, "faults are only for a demo".into()))?;
    let faults = async {
        let credentials = poller.console_node.credentials(bearer(&headers))?;
        demo.set_fault(fault, credentials.as_ref()).await?;
        demo.faults(credentials.as_ref()).await
    };
    faults.await.map(Json).map_err(|error| (StatusCode::BAD_REQUEST, format!("{error:#}")))
}
