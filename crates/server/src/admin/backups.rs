//! The endpoints by which a backup reads a copy of the archive, and a restore fills one.
//!
//! A backup's checkpoint lives as long as its response, and is read only as fast as that is.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};

use axum::body::Body;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Extension, Json, Router};
use bytes::{Buf, Bytes, BytesMut};
use futures_util::stream::try_unfold;
use meridian_model::{ClusterId, Peer, Position, RestoredHistory, StoreKind};
use meridian_stores::{Checkpoint, Chunk, Store, StoreError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::Admin;
use crate::inbox::{Inbox, InboxItem};

/// `POST` takes a [`PullRequest`], and gives a frame with a [`ChunkHeader`] for each chunk.
pub const PULL_PATH: &str = "/admin/archive/pull";
/// `POST` takes one frame with a [`StageHeader`].
pub const STAGE_PATH: &str = "/admin/archive/stage";
/// The most of an object that one such frame should hold.
pub const STAGE_BYTES: usize = 4 << 20;

/// One copy of one shard of the archive.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ArchiveCopy {
    pub cluster: ClusterId,
    pub peer: Peer,
}

#[derive(Serialize, Deserialize)]
pub struct PullRequest {
    pub from: ArchiveCopy,
    pub after: Position,
    /// Whether that is inside a base.
    pub is_inside_base: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ChunkHeader {
    pub number: u64,
    pub last: bool,
}

#[derive(Serialize, Deserialize)]
pub struct StageHeader {
    pub to: ArchiveCopy,
    pub history: RestoredHistory,
    pub chunk: ChunkHeader,
    /// Drawn for each sending. Two backups of one history may divide it into different chunks.
    #[serde(default)]
    pub upload: u64,
}

impl ChunkHeader {
    pub fn of(chunk: &Chunk) -> Self {
        Self { number: chunk.number, last: chunk.last }
    }

    pub fn with(self, data: Bytes) -> Chunk {
        Chunk { number: self.number, data, last: self.last }
    }
}

/// Two lengths, a header in JSON, and a chunk's data, which has its own version and checksum.
pub fn frame(header: &impl Serialize, data: &[u8]) -> Vec<u8> {
    let header = serde_json::to_vec(header).expect("a header is plain JSON");
    let [first, second] = [header.len(), data.len()].map(|length| (length as u32).to_be_bytes());
    [&first[..], &second, &header, data].concat()
}

/// Takes the first frame out of `received`, if all of it is there.
pub fn take_frame<T: DeserializeOwned>(
    received: &mut BytesMut,
) -> serde_json::Result<Option<(T, Bytes)>> {
    let mut rest = &received[..];
    let (Ok(header), Ok(data)) = (rest.try_get_u32(), rest.try_get_u32()) else { return Ok(None) };
    let (header, data) = (header as usize, data as usize);
    if rest.len() < header + data {
        return Ok(None);
    }
    received.advance(received.len() - rest.len());
    let header = serde_json::from_slice(&received.split_to(header))?;
    Ok(Some((header, received.split_to(data).freeze())))
}

type Unfinished = Option<Box<dyn Checkpoint>>;
pub(super) type Refusal = (StatusCode, String);
/// The [upload](StageHeader::upload) that each copy began last. Its lock is held while a chunk is staged.
type Uploads = Arc<Mutex<BTreeMap<Peer, Arc<Mutex<u64>>>>>;

pub(super) fn routes() -> Router<Arc<Admin>> {
    let stage = post(stage).layer(DefaultBodyLimit::max(2 * STAGE_BYTES));
    Router::new()
        .route(PULL_PATH, post(pull))
        .route(STAGE_PATH, stage)
        .layer(Extension(Uploads::default()))
}

async fn pull(
    admin: State<Arc<Admin>>,
    Json(PullRequest { from, after, is_inside_base }): Json<PullRequest>,
) -> Result<Body, Refusal> {
    let inbox = inbox_of(&admin, from)?;
    let checkpoint =
        on_store(&inbox, move |store| store.backup_after(after, is_inside_base)).await?;
    let behind = || (StatusCode::SERVICE_UNAVAILABLE, format!("it has not saved through {after}"));
    let frames = try_unfold(Some(checkpoint.ok_or_else(behind)?), move |unfinished| {
        let inbox = Arc::clone(&inbox);
        async move {
            let Some(checkpoint) = unfinished else { return Ok(None) };
            let read = on_store(&inbox, |_| next_frame(checkpoint)).await;
            read.map(Some).map_err(|(_, why)| io::Error::other(why))
        }
    });
    Ok(Body::from_stream(frames))
}

/// Gives the checkpoint back, unless that was its last.
fn next_frame(mut checkpoint: Box<dyn Checkpoint>) -> Result<(Vec<u8>, Unfinished), StoreError> {
    let chunk = checkpoint.next_chunk()?;
    Ok((frame(&ChunkHeader::of(&chunk), &chunk.data), (!chunk.last).then_some(checkpoint)))
}

async fn stage(
    admin: State<Arc<Admin>>,
    uploads: Extension<Uploads>,
    mut body: BytesMut,
) -> Result<Json<()>, Refusal> {
    let Ok(Some((StageHeader { to, history, chunk, upload }, data))) = take_frame(&mut body) else {
        return Err((StatusCode::BAD_REQUEST, "the body is not a chunk of a backup".into()));
    };
    let inbox = inbox_of(&admin, to)?;
    let current = Arc::clone(uploads.lock().expect("no holder panics").entry(to.peer).or_default());
    let is_staged = on_store(&inbox, move |store| {
        let mut current = current.lock().expect("no holder panics");
        if chunk.number > 0 && *current != upload {
            return Ok(false);
        }
        *current = upload;
        store.stage(history, &chunk.with(data)).map(|()| true)
    });
    let replaced =
        || (StatusCode::CONFLICT, "another restore has begun there, or it has restarted".into());
    is_staged.await?.then_some(Json(())).ok_or_else(replaced)
}

pub(super) fn inbox_of(
    admin: &Admin,
    ArchiveCopy { cluster, peer }: ArchiveCopy,
) -> Result<Arc<Inbox>, Refusal> {
    let is_archive = matches!(peer, Peer::Store { kind: StoreKind::Archive, .. });
    let inbox = admin.layout().inboxes.get(&peer).cloned();
    let absent = || format!("{peer} of that cluster is not an archive that runs here");
    (inbox.filter(|_| is_archive && cluster == admin.cluster().id()))
        .ok_or_else(|| (StatusCode::BAD_REQUEST, absent()))
}

/// Runs `work` as one of the store's background jobs.
pub(super) async fn on_store<T: Send + 'static>(
    inbox: &Inbox,
    work: impl FnOnce(&dyn Store) -> Result<T, StoreError> + Send + 'static,
) -> Result<T, Refusal> {
    let (reply, answer) = oneshot::channel();
    let task = move |store: &dyn Store| {
        let result = work(store);
        let is_harmless =
            |it: &StoreError| matches!(it, StoreError::BadCheckpoint | StoreError::Unreadable(_));
        let failure = result.as_ref().err().filter(|it| !is_harmless(it)).cloned();
        // The caller may have hung up.
        let _ = reply.send(result);
        failure.map_or(Ok(()), Err)
    };
    inbox.offer(InboxItem::StoreTask(Box::new(task)), 0);
    let why = match answer.await {
        Ok(Ok(value)) => return Ok(value),
        Ok(Err(error)) => error.to_string(),
        Err(_) => "it is not open, or has yet to be checked against the log".into(),
    };
    Err((StatusCode::SERVICE_UNAVAILABLE, why))
}
