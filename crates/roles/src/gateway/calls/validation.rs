//! Refuses a call that is malformed, before it takes anything of the gateway.

use meridian_model::api::{Call, Error};
use meridian_model::{Bookmark, Position};

use crate::gateway::region::{HomeRegion, RegionState};

pub(super) fn validate(call: &Call, bookmark: &Bookmark, region: &HomeRegion) -> Result<(), Error> {
    let cluster = region.cluster();
    call.validate(cluster.attributes()).map_err(|error| Error {
        in_every_send: is_judged_alike_in_every_send(call, region.view()),
        ..error
    })?;
    if let Call::Writes { writes, .. } = call {
        if writes.len() < 2 || writes.iter().any(|it| it.entity != writes[0].entity) {
            return Err(Error::invalid("a gateway takes many writes only if they are a run"));
        }
        call.validate_each_write(cluster.attributes())?;
    }
    if bookmark.cluster != cluster.id() {
        return Err(Error::invalid("the bookmark or page token is from another cluster"));
    }
    let regions = cluster.regions().len();
    if bookmark.unmerged.iter().any(|block| block.origin.region.index() >= regions) {
        return Err(Error::invalid("the bookmark names a region that does not exist"));
    }
    Ok(())
}

/// A resend may have another `settled_below`. And a request that is not of this log may have run
/// before a restore, when other attributes were transactional. An empty log may yet be restored.
fn is_judged_alike_in_every_send(call: &Call, view: &RegionState) -> bool {
    let key = call.idempotency_key();
    let is_unrestored = view.has_progress() && view.restore().is_none();
    match key.and_then(|key| key.stamp).map(|stamp| stamp.log) {
        _ if key.is_some_and(|key| key.settled_below > key.id.sequence) => false,
        Some(Some(log)) => view.stamp().log == Some(log),
        Some(None) => is_unrestored,
        None => is_unrestored && view.head() > Position::ZERO,
    }
}
