//! Decides whether a request's marks and erasures may enter the log.
//!
//! Another gateway, or this one later, may decide otherwise. So no error here is `in_every_send`.

use std::collections::BTreeMap;

use meridian_model::api::Error;
use meridian_model::{
    AsOf, Date, Edition, Editions, Erase, Instant, Transaction, WriteIntent, WriteTarget,
};

use crate::gateway::region::HomeRegion;
use crate::gateway::unavailable;

pub(super) fn require_loggable(
    now: Instant,
    as_of: AsOf,
    region: &HomeRegion,
) -> Result<(), Error> {
    // A node of release 0.3.0 would take a write with a mark for one that sets nothing.
    require_third_edition("`as_of` and `set_as_of`", region)?;
    as_of.date().map_or(Ok(()), |time| require_not_ahead(now, ("as_of", time), region))
}

pub(super) fn require_erasable(
    now: Instant,
    erase: Erase,
    region: &HomeRegion,
) -> Result<(), Error> {
    // A gateway of release 0.3.0 would go on showing the history.
    require_third_edition("erasures", region)?;
    erase.date().map_or(Ok(()), |time| require_not_ahead(now, ("erased_at", time), region))
}

/// The last mark for an entity counts for all that the transaction writes there. A lower one would let a
/// late write undo what an earlier one was to protect.
pub(super) fn require_rising(transaction: &Transaction) -> Result<(), Error> {
    let mut last = BTreeMap::new();
    for WriteIntent { target, set_as_of, .. } in &transaction.writes {
        if let (WriteTarget::Key(key), Some(AsOf { mark, .. })) = (target, set_as_of)
            && last.insert(key, mark).is_some_and(|earlier| earlier > mark)
        {
            return Err(Error::invalid(format!(
                "a `set_as_of` for {key:?} is lower than an earlier one, and the last marks all that \
                 the transaction writes there; give that entity one mark"
            )));
        }
    }
    Ok(())
}

fn require_third_edition(features: &str, region: &HomeRegion) -> Result<(), Error> {
    let Editions { required, written } = region.cluster().editions();
    if region.may_have_missed(Edition::THIRD) {
        Err(unavailable("this gateway has yet to confirm its configuration"))
    } else if required < Edition::THIRD {
        Err(Error::invalid(format!(
            "{features} need edition 3 of the formats, and this cluster writes edition {written}; \
             upgrade every node, and run `meridian upgrade finish`"
        )))
    } else if written < Edition::THIRD {
        Err(unavailable(&format!("{features} must wait until the upgrade has finished")))
    } else {
        Ok(())
    }
}

fn require_not_ahead(
    now: Instant,
    (field, time): (&str, Date),
    region: &HomeRegion,
) -> Result<(), Error> {
    match region.latest_date(now) {
        Some(date) if time <= date + AsOf::MOST_AHEAD => Ok(()),
        Some(date) if region.knows_the_date(now) => Err(Error::invalid(format!(
            "the `{field}` time {time} is over ten minutes ahead of the cluster's, {date}; check the \
             clock that it came from"
        ))),
        _ => Err(unavailable("this gateway does not know the date yet")),
    }
}
