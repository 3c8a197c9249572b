//! Asks the gateway in use, now and then, which gateways the cluster has. No call waits for that.

use std::sync::Arc;
use std::time::Duration;

use meridian_api::dial;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::time::{Instant, timeout};

use crate::link::Access;

/// The time between requests, for each gateway that the client knows: all of those would have to go
/// before it was stranded. So a large cluster's many clients ask seldom.
const INTERVAL: Duration = Duration::from_secs(20);
/// The same at the start and after a failure, which many clients meet together. It is a random part of this.
const SOON: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(8);
const ANSWER_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(crate) struct Discovery {
    /// `None` is soon.
    due: Option<Instant>,
    pending: Option<oneshot::Receiver<Option<Vec<RegionListing>>>>,
    /// When it last asked out of turn.
    hurried: Option<Instant>,
}

/// One region's gateways, each as `host:port`.
pub(crate) struct RegionListing {
    /// With whether each is an express one.
    gateways: Vec<(Arc<str>, bool)>,
    leaving: Vec<Arc<str>>,
}

/// What one of the client's regions has been learnt to be.
#[derive(Default)]
pub(crate) struct KnownRegion {
    /// Its place in the cluster's list, and whether the client was given its express gateways.
    identity: Option<(usize, bool)>,
    /// Every gateway that it has been listed with.
    pub(crate) ever_listed: Vec<Arc<str>>,
}

impl Discovery {
    pub(crate) fn hasten(&mut self) {
        self.due = None;
    }

    /// Asks `gateway` at once, unless it has just done so.
    pub(crate) fn ask_now(&mut self, gateway: &Arc<str>, access: &Access, known: usize) {
        if self.hurried.is_none_or(|it| it.elapsed() >= SOON) {
            let now = Some(Instant::now());
            *self = Self { due: now, pending: None, hurried: now };
            self.poll(gateway, access, known);
        }
    }

    /// Returns an answer that has come, and asks `gateway` if that is due.
    pub(crate) fn poll(
        &mut self,
        gateway: &Arc<str>,
        access: &Access,
        known: usize,
    ) -> Option<Vec<RegionListing>> {
        if let Some(pending) = &mut self.pending {
            let answer = pending.try_recv();
            self.pending.take_if(|_| !matches!(answer, Err(TryRecvError::Empty)));
            return answer.ok().flatten();
        }
        let (now, known) = (Instant::now(), known as u32);
        let soon = || now + rand::random_range(Duration::ZERO..SOON * known);
        if now >= *self.due.get_or_insert_with(soon) {
            let ((answer, pending), gateway, access) =
                (oneshot::channel(), gateway.clone(), access.clone());
            (self.due, self.pending) = (Some(now + INTERVAL * known), Some(pending));
            tokio::spawn(async move {
                answer.send(timeout(TIMEOUT, ask(&gateway, &access)).await.ok()?).ok()
            });
        }
        None
    }
}

async fn ask(gateway: &str, access: &Access) -> Option<Vec<RegionListing>> {
    let mut socket = access.open(gateway, dial::connect(gateway).await.ok()?).await.ok()?;
    let token = access.header();
    let request = format!("GET /v1/gateways HTTP/1.0\r\nHost: {gateway}\r\n{token}\r\n");
    socket.write_all(request.as_bytes()).await.ok()?;
    socket.flush().await.ok()?;
    let mut answer = Vec::new();
    // However the connection ends, an answer that was cut short is not JSON.
    let _ = socket.take(ANSWER_BYTES).read_to_end(&mut answer).await;
    parse(str::from_utf8(&answer).ok()?.split_once("\r\n\r\n")?.1)
}

fn parse(body: &str) -> Option<Vec<RegionListing>> {
    let address = |url: &Value| Some(Arc::from(url.as_str()?.split_once("://")?.1));
    let region = |region: &Value| {
        let gateway = |it: &Value| Some((address(&it["url"])?, it["express"] == true));
        let gateways = region["gateways"].as_array()?.iter().map(gateway).collect::<Option<_>>()?;
        let leaving = region["leaving"].as_array().into_iter().flatten().filter_map(address);
        Some(RegionListing { gateways, leaving: leaving.collect() })
    };
    serde_json::from_str::<Value>(body).ok()?["regions"].as_array()?.iter().map(region).collect()
}

impl KnownRegion {
    /// The gateways to use from now on, in their old order and then the new. An address that has never
    /// been listed stays; and if there are only such, they may be the only way in, so none is added.
    pub(crate) fn revise(&mut self, used: &[Arc<str>], regions: &[RegionListing]) -> Vec<Arc<str>> {
        let recognise = |(at, region): (usize, &RegionListing)| {
            let leaving = region.leaving.iter().map(|it| (it, false));
            let mut all = region.gateways.iter().map(|(it, kind)| (it, *kind)).chain(leaving);
            all.find(|(it, _)| used.contains(it)).map(|(_, is_express)| (at, is_express))
        };
        self.identity = self.identity.or_else(|| regions.iter().enumerate().find_map(recognise));
        let Some((region, is_express)) =
            self.identity.and_then(|it| Some((regions.get(it.0)?, it.1)))
        else {
            return used.to_vec();
        };
        let listed = || region.gateways.iter().map(|(address, _)| address);
        self.ever_listed.extend(listed().chain(&region.leaving).cloned());
        self.ever_listed.sort_unstable();
        self.ever_listed.dedup();
        let mut revised = used.to_vec();
        revised.retain(|it| listed().any(|other| other == it) || !self.ever_listed.contains(it));
        let has_kind = region.gateways.iter().any(|(_, kind)| *kind == is_express);
        let suited = region.gateways.iter().filter(|(_, kind)| *kind == is_express || !has_kind);
        revised.extend(suited.map(|(address, _)| address.clone()).filter(|it| !used.contains(it)));
        if revised.is_empty() { used.to_vec() } else { revised }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn revised(used: &[&str]) -> Vec<String> {
        let listing = r#"{"regions": [
            {"gateways": [{"url": "http://w1:1", "express": false}]},
            {"gateways": [{"url": "http://e2:1", "express": false}, {"url": "http://e3:1", "express": true},
                          {"url": "http://e4:1", "express": true}], "leaving": ["http://e1:1"]}]}"#;
        let used = Vec::from_iter(used.iter().map(|it| Arc::from(*it)));
        let revised = KnownRegion::default().revise(&used, &parse(listing).unwrap());
        revised.iter().map(ToString::to_string).collect()
    }

    #[test]
    fn a_client_learns_the_gateways_of_its_own_region_and_kind() {
        assert_eq!(revised(&["e4:1"]), ["e4:1", "e3:1"]);
        assert_eq!(revised(&["e1:1", "balancer:1"]), ["balancer:1", "e2:1"]);
    }

    #[test]
    fn a_client_that_was_given_only_a_balancer_keeps_to_it() {
        assert_eq!(revised(&["balancer:1"]), ["balancer:1"]);
    }
}
