//! The endpoint by which `upgrade finish` looks for writes that would pass for erasures.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use meridian_model::{Key, Position};

use super::Admin;
use super::backups::{ArchiveCopy, Refusal, inbox_of, on_store};

/// `POST` takes an [`ArchiveCopy`] and a position that it has saved. It gives the keys that
/// [`Store::lookalikes`](meridian_stores::Store::lookalikes) finds.
pub const LOOKALIKES_PATH: &str = "/admin/archive/lookalikes";

pub(super) async fn search(
    admin: State<Arc<Admin>>,
    Json((copy, through)): Json<(ArchiveCopy, Position)>,
) -> Result<Json<BTreeSet<Key>>, Refusal> {
    let inbox = inbox_of(&admin, copy)?;
    let behind =
        || (StatusCode::SERVICE_UNAVAILABLE, format!("it has not saved through {through}"));
    let mut search =
        on_store(&inbox, move |store| store.lookalikes(through)).await?.ok_or_else(behind)?;
    loop {
        search = match on_store(&inbox, move |_| Ok((search()?, search))).await? {
            (Some(found), _) => return Ok(Json(found)),
            (None, unfinished) => unfinished,
        };
    }
}
