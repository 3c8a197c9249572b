//! Asks the log itself where it ends, and which points it has.
//!
//! A status says only how far one node has come. A `latest` read is ordered by a quorum of regions, so
//! its answer covers every global ack from before it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::select_ok;
use meridian_model::{Bookmark, Cluster, LogId, LogPoint, Position, erasure};
use meridian_stores::backup::Landmark;
use serde::Deserialize;
use serde_json::{Value, json};

use super::host_of;
use crate::http::{self, Download, HttpEndpoint};

/// Enough for an election, or for a node that has just started.
const PATIENCE: Duration = Duration::from_secs(20);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const ANY_KEY: &str = "backup";

#[derive(Deserialize)]
struct Answer {
    position: Position,
    bookmark: String,
}

/// The end of the log, at some moment during the call.
pub(crate) async fn latest(cluster: &Cluster) -> Result<Bookmark> {
    through_any_gateway(cluster, async |gateway| end_of_log(cluster, gateway).await).await
}

/// The first of these landmarks that `log` does not have.
pub(crate) async fn first_lost(
    cluster: &Cluster,
    log: Option<LogId>,
    landmarks: &[Landmark],
) -> Result<Option<Landmark>> {
    let find = async |gateway: HttpEndpoint<'_>| {
        // A gateway of any other log would refuse the points too.
        let end = end_of_log(cluster, gateway).await?;
        ensure!(end.log == log, "the cluster has been founded again");
        // A bookmark can ask about several points, but only one position with no timeline.
        let has = async |landmarks: &[Landmark]| {
            let mut bare = landmarks.iter().filter(|it| it.timeline.is_none());
            let position = bare.next().map_or(Position::ZERO, |it| it.position);
            let point =
                |it: &Landmark| Some(LogPoint { position: it.position, timeline: it.timeline? });
            let points = landmarks.iter().filter_map(point).collect();
            let bookmark = Bookmark { log, points, ..Bookmark::at(end.cluster, position) };
            let can_ask =
                bookmark.is_plausible() && bare.next().is_none() && position <= end.position;
            anyhow::Ok(can_ask && read(gateway, Some(bookmark)).await?.is_some())
        };
        let mut unchecked = vec![landmarks];
        while let Some(landmarks) = unchecked.pop() {
            match landmarks.split_at(landmarks.len() / 2) {
                _ if has(landmarks).await? => {}
                ([], lost) => return Ok(lost.first().copied()),
                (earlier, later) => unchecked.extend([later, earlier]),
            }
        }
        Ok(None)
    };
    through_any_gateway(cluster, find).await
}

/// Whether anything but erasures has committed after this position. An entry may have no effect, as a resend has none.
/// If the stream has dropped the entries since, they count.
pub(crate) async fn has_writes_after(cluster: &Cluster, after: Position) -> Result<bool> {
    let watch = async |gateway: HttpEndpoint<'_>| {
        let end = end_of_log(cluster, gateway).await?.position;
        if end <= after {
            return Ok(false);
        }
        let path = format!("/v1/watch?after={after}&marks=true");
        let (mut events, mut text) =
            (Download::begin(gateway, &path, None, PATIENCE).await?, Vec::new());
        loop {
            text.extend_from_slice(&events.more().await?);
            let whole = text.iter().rposition(|byte| *byte == b'\n').map_or(0, |last| last + 1);
            let whole = Vec::from_iter(text.drain(..whole));
            let lines = whole.split(|byte| *byte == b'\n');
            for data in lines.filter_map(|line| line.strip_prefix(b"data:")) {
                let event: Value = serde_json::from_slice(data)?;
                let mut writes = event["writes"].as_array().into_iter().flatten();
                if !writes.all(is_of_erasure) || event["error"]["code"] == "too_old" {
                    return Ok(true);
                } else if event["position"].as_u64() >= Some(end.0) {
                    return Ok(false);
                }
            }
        }
    };
    let found = through_any_gateway(cluster, watch).await;
    found.context("cannot tell whether the cluster has taken writes since it was restored")
}

fn is_of_erasure(write: &Value) -> bool {
    let only_erases = write["erased"] == true && write["set"] == json!({});
    only_erases || write["entity"].as_str().is_some_and(|it| it.starts_with(erasure::LEDGER_PREFIX))
}

async fn through_any_gateway<T>(
    cluster: &Cluster,
    ask: impl AsyncFn(HttpEndpoint<'_>) -> Result<T>,
) -> Result<T> {
    let began = Instant::now();
    let persist = async |peer| loop {
        match ask(host_of(cluster, peer)?).await {
            Err(_) if began.elapsed() < PATIENCE => tokio::time::sleep(RETRY_PAUSE).await,
            answer => return answer.with_context(|| peer.to_string()),
        }
    };
    let gateways = cluster.regions().flat_map(|region| cluster.gateways(region));
    let asks = Vec::from_iter(gateways.map(|peer| Box::pin(persist(peer))));
    ensure!(!asks.is_empty(), "the cluster has no gateway");
    Ok(select_ok(asks).await.context("no gateway can confirm where the log ends")?.0)
}

async fn end_of_log(cluster: &Cluster, gateway: HttpEndpoint<'_>) -> Result<Bookmark> {
    let Answer { position, bookmark } = read(gateway, None).await?.context("it refuses a read")?;
    let bookmark: Bookmark = bookmark.parse()?;
    ensure!(bookmark.cluster == cluster.id(), "it belongs to another cluster");
    Ok(Bookmark { position, ..bookmark })
}

/// Has either the key-value store or the archive answer. `None` if the bookmark is invalid.
async fn read(gateway: HttpEndpoint<'_>, bookmark: Option<Bookmark>) -> Result<Option<Answer>> {
    let call = async |path, mut body: Value| {
        body["latest"] = true.into();
        if let Some(bookmark) = &bookmark {
            body["bookmark"] = bookmark.to_string().into();
        }
        match http::request(gateway, path, Some(serde_json::to_vec(&body)?), PATIENCE).await? {
            (200, answer) => Ok(Some(serde_json::from_slice(&answer)?)),
            (_, error) if is_invalid(&error) => Ok(None),
            (_, error) => Err(http::refusal(&error)),
        }
    };
    let calls = [
        Box::pin(call("/v1/read", json!({"entities": [ANY_KEY], "attributes": [ANY_KEY]}))),
        Box::pin(call("/v1/history", json!({"entity": ANY_KEY, "limit": 1}))),
    ];
    Ok(select_ok(calls).await?.0)
}

fn is_invalid(error: &[u8]) -> bool {
    let error: Value = serde_json::from_slice(error).unwrap_or_default();
    error["error"]["code"] == "invalid"
}
