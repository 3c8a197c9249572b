//! Finds the writes that would pass for erasures, in an archive that can have no real one.

use std::sync::Arc;

use meridian_model::query::{Query, QueryAnswer};
use meridian_model::{Position, StoreKind, erasure};

use super::Archive;
use super::redaction::Redaction;
use crate::{KeySearch, ReplayTarget, Result, Store};

const STEP_BYTES: usize = 8 << 20;
/// Of each kind.
const LISTED: u32 = 100;

impl Archive {
    pub(super) fn search_for_lookalikes(&self, through: Position) -> Result<Option<KeySearch>> {
        let Some(catalog) = self.saved_catalog().filter(|it| it.mark.position >= through) else {
            return Ok(None);
        };
        catalog.require_whole()?;
        let (filter, at) = (erasure::ledger_filter(), catalog.mark.position);
        let scan = Query::Scan { filter, after: None, after_attribute: None, limit: LISTED };
        let Ok(QueryAnswer::Scanned { entities, .. }) = self.answer(at, &scan) else {
            return Ok(None);
        };
        let into = ReplayTarget { kind: StoreKind::Archive, purged_through: at };
        let mut markers = Some(Redaction::new(&catalog, (self.spec.buckets, Position::ZERO), into));
        let blobs = Arc::clone(&self.blobs);
        Ok(Some(Box::new(move || {
            markers.iter_mut().try_for_each(|it| it.step(&*blobs, &catalog, STEP_BYTES))?;
            let in_ledger = entities.iter().map(|(key, _)| key.clone());
            let removed = markers.take_if(|it| it.is_ready()).map(Redaction::into_erased);
            Ok(removed
                .map(|keys| keys.into_iter().take(LISTED as usize).chain(in_ledger).collect()))
        })))
    }
}
