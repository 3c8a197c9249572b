//! The endpoints by which a node says what it has that may hold erased values, and a purge has it clear
//! its logs.
//!
//! Each answer comes from a new look at the copies themselves. A command asks again until nothing is left.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Extension, Json, Router};
use meridian_model::cluster::Version;
use meridian_model::{Cluster, ClusterId, Position};
use meridian_protocol::LogCut;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, timeout};

use super::Admin;
use crate::folder::NodeFolder;
use crate::folder::remnants::{Fate, Remnant};
use crate::inbox::InboxItem;

/// `POST` takes a [`PurgeRequest`], and gives the node's [`Remains`].
pub const PURGE_PATH: &str = "/admin/purge";
/// `POST` takes a [`RemainsRequest`], and gives the same.
pub const REMAINS_PATH: &str = "/admin/remains";

/// A look that takes longer goes on after the answer, and the next request waits for it.
const LOOKING_TIMEOUT: Duration = Duration::from_secs(20);
/// Its result is out of date if nobody has waited for it for this long.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone, Serialize, Deserialize)]
pub struct PurgeRequest {
    pub cluster: ClusterId,
    /// A configuration in which every set is purged `through` this position.
    pub version: Version,
    pub through: Position,
    pub cut: LogCut,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RemainsRequest {
    pub cluster: ClusterId,
    /// Of a purge that has ended.
    pub through: Position,
}

/// What a node has that may hold erased values, in phrases that can follow its name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remains {
    /// These go by themselves.
    pub passing: Vec<String>,
    /// Only an operator can deal with these.
    pub obstacles: Vec<String>,
    /// That of its least clean copy, but no more than was asked about.
    #[serde(default)]
    pub clean_through: Position,
    /// Its look has yet to end, so it should be asked again at once.
    #[serde(default)]
    pub is_looking: bool,
}

impl Remains {
    /// Nothing is known yet, for this reason.
    pub fn pending(why: impl Into<String>) -> Self {
        Self { passing: vec![why.into()], ..Self::default() }
    }
}

/// What a look goes by: a configuration, a position, and whether it is for a purge.
type Scope = (Version, Position, bool);
/// The look that is under way, or whose result nobody has taken, and when it was last waited for.
type Look = Arc<Mutex<Option<(Scope, JoinHandle<Remains>, Instant)>>>;
type Answer = Result<Json<Remains>, (StatusCode, &'static str)>;

const FOREIGN: (StatusCode, &str) = (StatusCode::BAD_REQUEST, "it is of another cluster");
const UNCONFIRMED: &str = "has yet to confirm the configuration";

pub(super) fn routes() -> Router<Arc<Admin>> {
    Router::new()
        .route(PURGE_PATH, post(purge).layer(Extension(Look::default())))
        .route(REMAINS_PATH, post(remains).layer(Extension(Look::default())))
}

async fn purge(
    admin: State<Arc<Admin>>,
    look: Extension<Look>,
    Json(PurgeRequest { cluster: id, version, through, cut }): Json<PurgeRequest>,
) -> Answer {
    let (layout, cut) = (admin.layout(), Arc::new(cut));
    let cluster = Arc::clone(&layout.cluster);
    if id != cluster.id() {
        return Err(FOREIGN);
    } else if version != cluster.version() {
        return Ok(Json(Remains::pending(UNCONFIRMED)));
    } else if through.is_zero() || cluster.sets_purged_through() < through {
        return Err((StatusCode::BAD_REQUEST, "the sets are not purged through that position"));
    }
    for (_, inbox) in layout.inboxes.iter().filter(|(peer, _)| peer.lane().is_some()) {
        inbox.offer(InboxItem::Purge(through, Arc::clone(&cut)), 0);
    }
    answer(&admin, &look, cluster, (through, true)).await
}

async fn remains(
    admin: State<Arc<Admin>>,
    look: Extension<Look>,
    Json(RemainsRequest { cluster: id, through }): Json<RemainsRequest>,
) -> Answer {
    let cluster = admin.cluster();
    if id != cluster.id() {
        return Err(FOREIGN);
    } else if cluster.purged_through().max(cluster.sets_purged_through()) < through {
        // A look goes by the sets alone. A node with only stores hears of the end a second late.
        return Ok(Json(Remains::pending("has yet to learn of the last purge")));
    }
    answer(&admin, &look, cluster, (through, false)).await
}

async fn answer(
    admin: &Admin,
    look: &Look,
    cluster: Arc<Cluster>,
    (through, is_purging): (Position, bool),
) -> Answer {
    if !admin.is_confirmed.load(Ordering::Acquire) {
        return Ok(Json(Remains::pending(UNCONFIRMED)));
    }
    let mut look = look.lock().await;
    let stopping = (StatusCode::SERVICE_UNAVAILABLE, "the node is stopping");
    let (folder, node) = (admin.folder.upgrade().ok_or(stopping)?, admin.index);
    let wanted = (cluster.version(), through, is_purging);
    look.take_if(|(_, task, awaited)| task.is_finished() && awaited.elapsed() >= ABANDONED_AFTER);
    let survey = move || sum_up(&folder, folder.survey(&cluster, node, through), wanted);
    let (scope, task, awaited) =
        look.get_or_insert_with(|| (wanted, spawn_blocking(survey), Instant::now()));
    let is_own = *scope == wanted;
    let found = timeout(LOOKING_TIMEOUT, task).await.ok();
    *awaited = Instant::now();
    look.take_if(|_| found.is_some());
    let looking =
        Remains { is_looking: true, ..Remains::pending("is still looking for old copies") };
    Ok(Json(found.and_then(Result::ok).filter(|_| is_own).unwrap_or(looking)))
}

fn sum_up(folder: &NodeFolder, found: Vec<Remnant>, (_, through, is_purging): Scope) -> Remains {
    let mut remains = Remains { clean_through: through, ..Remains::default() };
    for Remnant { what, clean_through, fate } in found {
        let finding = format!("finds that {what}");
        match fate {
            _ if clean_through >= through => continue,
            // A purge has waited for every copy to be filled, so what is left there is older.
            Fate::InUse if !is_purging => continue,
            Fate::Deletable(..) => {
                folder.cleaning.is_awaited.store(true, Ordering::Relaxed);
                remains.obstacles.extend(folder.cleaning.lasting_refusal());
                remains.passing.push(finding);
            }
            Fate::Passing | Fate::InUse => remains.passing.push(finding),
            Fate::Kept => remains.obstacles.push(finding),
            Fate::Unknown => remains.obstacles.push(what),
        }
        remains.clean_through = remains.clean_through.min(clean_through);
    }
    remains
}
