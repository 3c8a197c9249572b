//! The console: the files in `console/`, and the two calls that they make besides the client API.
//!
//! A page talks only to the node that served it. That node asks the others, and what it costs them
//! does not grow with the number of readers or of nodes (`lookout`). With no reader it costs nothing.
//!
//! A node has no token of its own. It asks the others with a reader's, so the console gives nobody
//! more than `meridian status` would.

mod lookout;
mod overview;
mod page;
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

use self::lookout::Lookout;

pub const OVERVIEW_PATH: &str = "/admin/overview";
const FAULTS_PATH: &str = "/admin/faults";

/// The node that serves a console.
pub struct Vantage {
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

impl Vantage {
    /// For asking others on behalf of the reader who showed `token`.
    fn credentials(&self, token: Option<Token>) -> anyhow::Result<Option<Credentials>> {
        let secured = self.secrets.as_ref().zip(token);
        secured.map(|(secrets, token)| secrets.credentials(Some(token))).transpose()
    }
}

/// To be served behind a gate, which sees to tokens and to other sites' pages.
pub fn routes(vantage: Vantage) -> Router {
    let calls = Router::new().route(OVERVIEW_PATH, get(overview)).route(FAULTS_PATH, post(faults));
    page::routes().merge(calls.with_state(Arc::new(Lookout::new(vantage))))
}

async fn overview(
    State(lookout): State<Arc<Lookout>>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, (StatusCode, String)> {
    let overview = lookout.next(bearer(&headers)).await;
    let overview = overview.map_err(|why| (StatusCode::SERVICE_UNAVAILABLE, why))?;
    Ok(([(CONTENT_TYPE, "application/json"), (CACHE_CONTROL, "no-store")], overview))
}

fn bearer(headers: &HeaderMap) -> Option<Token> {
    headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?.1.parse().ok()
}

#[derive(Deserialize)]
struct Wish {
    /// `None` heals.
    fault: Option<Value>,
}

/// It insists on JSON's content type. A browser sends that for another origin's page only if a
/// server has agreed to it, which no node does: so not even a page on this machine can call it.
async fn faults(
    State(lookout): State<Arc<Lookout>>,
    headers: HeaderMap,
    Json(Wish { fault }): Json<Wish>,
) -> Result<Json<Vec<Value>>, (StatusCode, String)> {
    let demo = lookout.vantage.demo.as_ref().filter(|demo| demo.is_running());
    let demo = demo.ok_or((StatusCode::NOT_FOUND, "faults are only for a demo".into()))?;
    let faults = async {
        let credentials = lookout.vantage.credentials(bearer(&headers))?;
        demo.set_fault(fault, credentials.as_ref()).await?;
        demo.faults(credentials.as_ref()).await
    };
    faults.await.map(Json).map_err(|error| (StatusCode::BAD_REQUEST, format!("{error:#}")))
}
