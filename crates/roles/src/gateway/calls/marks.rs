//! Decides whether a request's `as_of` or `set_as_of` may enter the log.
//!
//! Another gateway, or this one later, may decide otherwise. So no error here is `in_every_send`.

use meridian_model::api::Error;
use meridian_model::{AsOf, Edition, Editions, Instant};

use crate::gateway::region::HomeRegion;
use crate::gateway::unavailable;

pub(super) fn require_loggable(
    now: Instant,
    as_of: AsOf,
    region: &HomeRegion,
) -> Result<(), Error> {
    // A node of release 0.3.0 would take a write with a mark for one that sets nothing.
    let Editions { required, written } = region.cluster().editions();
    if required < Edition::THIRD {
        return Err(Error::invalid(format!(
            "`as_of` and `set_as_of` need edition 3 of the formats, and this cluster writes \
             edition {written}; upgrade every node, and run `meridian upgrade finish`"
        )));
    } else if written < Edition::THIRD {
        return Err(unavailable(
            "`as_of` and `set_as_of` must wait until the upgrade has finished",
        ));
    }
    let Some(time) = as_of.date() else { return Ok(()) };
    match region.latest_date(now) {
        None => Err(unavailable("this gateway does not know the date yet")),
        Some(date) if time > date + AsOf::MOST_AHEAD => Err(Error::invalid(format!(
            "the `as_of` time {time} is over ten minutes ahead of the cluster's, {date}; check the \
             clock that it came from"
        ))),
        Some(_) => Ok(()),
    }
}
