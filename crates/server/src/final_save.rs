//! Saves every store as a node stops, so that its files have what the node knew to be acked.
//!
//! No promise rests on this: a store that does not finish in time replays from the log, as after a
//! crash.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::Peer;
use meridian_model::cluster::RoleName;
use meridian_protocol::AdminCommand;
use meridian_protocol::status::{Status, StoreActivity, StoreStatus};
use tokio::time::{sleep, timeout};

use crate::admin::Admin;

/// How long the stores have to reach the node's newest position. Their feed may have stopped too.
const APPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// With that and the handover, this is within the 10 s that container runtimes allow by default.
const SAVE_TIMEOUT: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(10);

pub(crate) async fn save_stores(admin: &Admin) {
    let _ = timeout(APPLY_TIMEOUT, until_applied(admin)).await;
    let mut unsaved = stores(admin).await;
    unsaved.retain(|_, store| can_save(store) && store.saved.position < store.applied.position);
    let saved = async {
        while !unsaved.is_empty() {
            for (peer, store) in &unsaved {
                admin.command(*peer, AdminCommand::Save(store.applied.fold));
            }
            sleep(POLL).await;
            let now = stores(admin).await;
            unsaved.retain(|peer, then| {
                now.get(peer).is_none_or(|now| now.saved.fold < then.applied.fold)
            });
        }
    };
    let _ = timeout(SAVE_TIMEOUT, saved).await;
    for role in unsaved.into_keys().map(RoleName::from) {
        tracing::warn!(%role, "timed out saving a store, which will replay from the log");
    }
}

async fn until_applied(admin: &Admin) {
    let head = |status: Status| match status {
        Status::Gateway(gateway) => Some(gateway.head),
        other => other.mark().map(|mark| mark.position),
    };
    let newest = admin.roles().await.into_iter().filter_map(|role| head(role.status?)).max();
    let is_behind = |store: &StoreStatus| {
        store.activity == StoreActivity::Following && Some(store.applied.position) < newest
    };
    while stores(admin).await.values().any(is_behind) {
        sleep(POLL).await;
    }
}

fn can_save(store: &StoreStatus) -> bool {
    use StoreActivity::{Following, Held, Stranded};
    matches!(store.activity, Following | Held | Stranded)
}

async fn stores(admin: &Admin) -> BTreeMap<Peer, StoreStatus> {
    let stores = admin.roles().await.into_iter().filter_map(|role| match role.status? {
        Status::Store(store) => Some((role.peer, store)),
        _ => None,
    });
    stores.collect()
}
