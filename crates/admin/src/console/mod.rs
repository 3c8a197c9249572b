//! The console: the files in `console/`, and the two calls that they make besides the client API.
//!
//! A page talks only to the node that served it. That node asks the others, and what it costs them
//! does not grow with the number of readers or of nodes (`poller`). With no reader it costs
//! nothing.
//!
//! A node has no token of its own. It asks the others with a reader's, so the console gives nobody
//! more than `meridian status` would.

mod overview;
mod page;
mod poller;
mod readings;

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

    /// Those that have not been healed.
    fn faults<'a>(
        &'a self,
        credentials: Option<&'a Credentials>,
    ) -> BoxFuture<'a, anyhow::Result<Vec<Value>>>;
}

impl ConsoleNode {
    /// For asking others on behalf of the reader who showed `token`.
    fn credentials(&self, token: Option<Token>) -> anyhow::Result<Option<Credentials>> {
        let secured = self.secrets.as_ref().zip(token);
        secured.map(|(secrets, token)| secrets.credentials(Some(token))).transpose()
    }
}

/// To be served behind a gate, which sees to tokens and to other sites' pages.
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

/// It insists on JSON's content type. A browser sends that for another origin's page only if a
/// server has agreed to it, which no node does: so not even a page on this machine can call it.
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
