//! The endpoint by which a purge has a node delete what may hold erased values, and say what is left.
//!
//! It keeps no state, so each answer is current. The command asks again until nothing is left.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Extension, Json, Router};
use meridian_model::cluster::{RoleName, Version};
use meridian_model::{ClusterId, Position};
use meridian_protocol::LogCut;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Admin;
use crate::inbox::InboxItem;

/// `POST` takes a [`PurgeRequest`], and gives the node's [`Remains`].
pub const PURGE_PATH: &str = "/admin/purge";

const REPLICA_TIMEOUT: Duration = Duration::from_secs(1);
/// A deletion that takes longer goes on after the answer.
const DELETING_TIMEOUT: Duration = Duration::from_secs(5);

/// Send it only while every role of the cluster is refilled, since it deletes damaged copies.
#[derive(Clone, Serialize, Deserialize)]
pub struct PurgeRequest {
    pub cluster: ClusterId,
    /// A configuration in which every set is purged `through` this position.
    pub version: Version,
    pub through: Position,
    pub cut: LogCut,
}

/// What a node has that may hold erased values, in phrases that can follow its name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remains {
    /// These go by themselves.
    pub passing: Vec<String>,
    /// Only an operator can deal with these.
    pub obstacles: Vec<String>,
}

/// The search of the node's folder and servers that is under way, or whose result nobody has taken.
type Search = Arc<Mutex<Option<((Version, Position), tokio::task::JoinHandle<Remains>)>>>;

pub(super) fn routes() -> Router<Arc<Admin>> {
    Router::new().route(PURGE_PATH, post(purge)).layer(Extension(Search::default()))
}

async fn purge(
    admin: State<Arc<Admin>>,
    search: Extension<Search>,
    Json(PurgeRequest { cluster: id, version, through, cut }): Json<PurgeRequest>,
) -> Result<Json<Remains>, (StatusCode, &'static str)> {
    let (layout, cut) = (admin.layout(), Arc::new(cut));
    let cluster = Arc::clone(&layout.cluster);
    if id != cluster.id() {
        return Err((StatusCode::BAD_REQUEST, "it is of another cluster"));
    }
    let passing = |what: &str| Remains { passing: vec![what.into()], ..Remains::default() };
    if version != cluster.version() || !admin.is_confirmed.load(Ordering::Acquire) {
        return Ok(Json(passing("has yet to confirm the configuration")));
    }
    if through.is_zero() || cluster.sets_purged_through() < through {
        return Err((StatusCode::BAD_REQUEST, "the sets are not purged through that position"));
    }
    let mut search = search.lock().await;
    let stopping = (StatusCode::SERVICE_UNAVAILABLE, "the node is stopping");
    let (folder, node) = (admin.folder.upgrade().ok_or(stopping)?, admin.index);
    // One that has ended unseen is out of date.
    search.take_if(|(_, task)| task.is_finished());
    let (scope, task) = search.get_or_insert_with(|| {
        ((version, through), spawn_blocking(move || folder.purge(&cluster, node, through)))
    });
    let is_own = *scope == (version, through);
    let found = timeout(DELETING_TIMEOUT, task).await.ok();
    search.take_if(|_| found.is_some());
    let found = found.and_then(Result::ok).filter(|_| is_own);
    let mut remains = found.unwrap_or_else(|| passing("is still looking for old copies"));
    for (peer, inbox) in layout.inboxes.iter().filter(|(peer, _)| peer.lane().is_some()) {
        let (reply, answer) = oneshot::channel();
        inbox.offer(InboxItem::Purge(Arc::clone(&cut), reply), 0);
        if timeout(REPLICA_TIMEOUT, answer).await != Ok(Ok(true)) {
            remains.passing.push(format!("has old files in its log of {}", RoleName::from(*peer)));
        }
    }
    Ok(Json(remains))
}
