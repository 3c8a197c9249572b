//! The endpoints that give the configuration, and take an amendment to it.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use meridian_model::cluster::{Amendment, ChangeError, Configuration, Version};
use meridian_model::{Peer, Timeline};
use meridian_steward::{Agent, NodeMessage};

use super::Admin;

pub(super) async fn current(admin: State<Arc<Admin>>) -> Json<Configuration> {
    Json(admin.cluster().configuration().clone())
}

/// Only passes it on. The caller learns from the next configuration whether it was made.
pub(super) async fn amend(
    admin: State<Arc<Admin>>,
    Json(amendment): Json<Amendment>,
) -> Result<Json<()>, (StatusCode, String)> {
    if amendment.changes.iter().any(|change| change.is_for_stewards()) {
        return Err((StatusCode::BAD_REQUEST, "only a steward may advance or end a move".into()));
    }
    let cluster = admin.cluster();
    let amended = cluster.amend(&amendment, Timeline::default()).map_err(refusal)?;
    if amended.editions().check_build().is_err() {
        return Err((StatusCode::BAD_REQUEST, "this node's build lacks that edition".into()));
    }
    // That would change the rules of the folds that state none, on each hub at another moment.
    if amended.unstated_rules() != cluster.unstated_rules() {
        let why =
            "this node skips edition 3; run `upgrade finish` with the newer `meridian` command";
        return Err((StatusCode::BAD_REQUEST, why.into()));
    }
    tracing::info!(expects = %amendment.expects, "received an amendment to the configuration");
    for node in Agent::deciders(&cluster) {
        admin.transport.tell(node, NodeMessage::Amend(amendment.clone()));
    }
    Ok(Json(()))
}

/// See [`meridian_steward::recall`].
pub(super) async fn recall(
    admin: State<Arc<Admin>>,
    Json((expects, hub)): Json<(Version, Peer)>,
) -> Result<Json<()>, (StatusCode, String)> {
    let recalled = meridian_steward::recall(&admin.cluster(), expects, hub).map_err(refusal)?;
    tracing::warn!("an operator has recalled {hub} to its old node");
    admin.transport.local.announce(&recalled);
    Ok(Json(()))
}

fn refusal(error: ChangeError) -> (StatusCode, String) {
    match error {
        ChangeError::Overtaken(_) => (StatusCode::CONFLICT, error.to_string()),
        ChangeError::Refused(why) => (StatusCode::BAD_REQUEST, why),
    }
}
