//! A graceful stop: the node hands over what it leads, and answers every call that it has taken.
//!
//! No promise rests on this. Each step has a timeout, after which the stop is like a crash.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Router;
use axum::http::HeaderValue;
use axum::http::header::CONNECTION;
use axum::middleware::map_response;
use axum::response::Response;
use meridian_model::Peer;
use meridian_model::api::{Code, Error};
use meridian_protocol::AdminCommand;
use meridian_protocol::status::Status;
use meridian_protocol::timing::FAILURE_TIMEOUT;
use tokio::time::{sleep, timeout};

use super::RunningNode;
use crate::admin::Admin;
use crate::final_save::save_stores;
use crate::status::RoleStatus;

/// How long a stopping node waits for its leadership transfers, and meanwhile for its calls.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);
const CALLS_TIMEOUT: Duration = Duration::from_millis(1_500);
const POLL: Duration = Duration::from_millis(10);
/// Longer than the client libraries wait out, so that they go to another gateway at once.
const RETRY_AFTER: Duration = Duration::from_millis(150);

pub(super) async fn stop(RunningNode { admin }: &RunningNode) {
    admin.is_draining.store(true, Ordering::Relaxed);
    tokio::join!(transfer_leadership(admin), finish_calls(admin));
    // The last answers are still on their way, and followers of this node's tapes need a few
    // heartbeats to switch to the new leaders.
    sleep(FAILURE_TIMEOUT).await;
    save_stores(admin).await;
    tracing::info!(node = admin.cluster().nodes()[admin.index].name, "this node has stopped");
}

/// The answer to a call that comes while the gateway drains, or after it has gone.
pub(crate) fn refusal(why: &str) -> Error {
    Error::new(Code::Unavailable, why).retry_after(RETRY_AFTER)
}

/// Once the node is stopping, each response ends its connection, so that the client's next call
/// cannot meet a closing socket.
pub(crate) fn close_connections(routes: Router, admin: Arc<Admin>) -> Router {
    routes.layer(map_response(move |mut response: Response| {
        if admin.is_stopping.load(Ordering::Relaxed) {
            response.headers_mut().entry(CONNECTION).or_insert(HeaderValue::from_static("close"));
        }
        async { response }
    }))
}

fn tell_all(admin: &Admin, command: AdminCommand) {
    admin.layout().inboxes.keys().for_each(|peer| _ = admin.command(*peer, command));
}

async fn finish_calls(admin: &Admin) {
    let has_calls = |role: &RoleStatus| match &role.status {
        Some(Status::Gateway(gateway)) => gateway.waiting > 0,
        _ => matches!(role.peer, Peer::Gateway { .. }),
    };
    let finished = async {
        while admin.roles().await.iter().any(has_calls) {
            sleep(POLL).await;
        }
    };
    if timeout(CALLS_TIMEOUT, finished).await.is_err() {
        tracing::warn!("timed out finishing calls, whose callers must send them again");
    }
}

async fn transfer_leadership(admin: &Admin) {
    // A group of one has no other member to take over.
    if admin.cluster().lanes().len() * admin.cluster().regions().len() == 1 {
        return;
    }
    let mut led = leaders(admin).await;
    led.retain(|(member, _), leader| *leader == Some(*member));
    let groups = led.len();
    let step_down = || tell_all(admin, AdminCommand::StepDown);
    step_down();
    let transferred = async {
        // A leader steps down when its successor starts to campaign, so also wait for a new leader
        // to be known.
        let is_pending = |(group, leader): (&(Peer, usize), &Option<Peer>)| {
            led.contains_key(group) && leader.is_none_or(|leader| leader == group.0)
        };
        while leaders(admin).await.iter().any(is_pending) {
            sleep(POLL).await;
            // No member may have been fit to take over, or the one that was asked may have stalled.
            step_down();
        }
    };
    if timeout(HANDOVER_TIMEOUT, transferred).await.is_err() {
        return tracing::warn!(groups, "timed out transferring leadership");
    }
    tracing::info!(groups, "transferred leadership");
}

/// The leader of each Raft group with a member here, by that member and the group's number.
async fn leaders(admin: &Admin) -> BTreeMap<(Peer, usize), Option<Peer>> {
    let mut leaders = BTreeMap::new();
    for role in admin.roles().await {
        let groups = role.status.iter().flat_map(Status::groups).enumerate();
        leaders.extend(groups.map(|(nth, group)| ((role.peer, nth), group.leader)));
    }
    leaders
}
