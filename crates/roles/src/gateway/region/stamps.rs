//! Checks the stamp of a request's id before the request is logged.
//!
//! A dedup table that forgot a name with a stamp from the future would take every newer name for a
//! forgotten one. So no stamp is logged until the logs have come as far as it says.

use std::time::Duration;

use meridian_model::api::{Error, in_another_region};
use meridian_model::{Instant, LogId, Position, Stamp};
use meridian_protocol::planted::Bug;

use super::{HomeRegion, Intent, Needs};
use crate::gateway::{CallNumber, unavailable};

/// Another gateway's stamp can be ahead of this one's by an idle fold, and a trip abroad.
const AHEAD_FOR: Duration = Duration::from_secs(1);

impl HomeRegion {
    /// Returns whether a call for a stamp has joined the waitlist. It does while the hubs may still
    /// be replaying, since the stamp would be too old to use.
    pub(crate) fn await_replay(&mut self, now: Instant, id: CallNumber) -> Result<bool, Error> {
        self.waitlist.leave(id);
        self.view.require_undiverged()?;
        if self.view.has_replayed(now) {
            return Ok(false);
        }
        self.wakes_at_heartbeat = true;
        self.await_news(id);
        Ok(true)
    }

    /// Returns whether the call must wait for the gateway to hear of what its stamps say.
    pub(super) fn await_stamps(
        &mut self,
        now: Instant,
        started: Instant,
        needs: &Needs,
    ) -> Result<bool, Error> {
        let mut stamps = needs.keys.iter().filter_map(|key| key.stamp);
        stamps
            .try_fold(false, |waits, stamp| Ok(self.is_early(now, started, needs, stamp)? || waits))
    }

    fn is_early(
        &mut self,
        now: Instant,
        started: Instant,
        needs: &Needs,
        stamp: Stamp,
    ) -> Result<bool, Error> {
        let own = self.view.stamp();
        if LogId::conflict(stamp.log, own.log) {
            return Err(Error::invalid(
                "the id's stamp is from another cluster, or another founding of this one; give a new \
                 request a new stamp",
            ));
        }
        if matches!(needs.intent, Intent::Append(_)) && stamp.region != own.region {
            let exists = stamp.region.index() < self.cluster.regions().len();
            let no_region = || Error::invalid("the id's stamp names a region that does not exist");
            return Err(if exists { in_another_region() } else { no_region() });
        }
        if self.has_reached(stamp, started, needs) || Bug::BelieveStamps.is_planted() {
            return Ok(false);
        }
        if now - started > AHEAD_FOR + self.view.round_trip {
            return Err(unavailable("the id's stamp is ahead of this region's log"));
        }
        self.wakes_at_heartbeat = true;
        self.wants_progress |= now == started;
        Ok(true)
    }

    /// A stamp may be from before an import, or from a lost branch. No watch starts there, and no
    /// request has run there.
    pub(crate) fn make_watchable(&self, error: Error) -> Error {
        let imported_at = self.view.restore().map_or(Position(1), |restore| restore.at);
        let look_after = error.look_after.map(|position| position.min(self.view.head()));
        let look_after = look_after.map(|position| match self.view.is_imported() {
            Some(true) if position <= imported_at => imported_at,
            _ => self.view.branch.past_gap(position),
        });
        Error { look_after, ..error }
    }

    fn has_reached(
        &self,
        Stamp { log, extent, .. }: Stamp,
        started: Instant,
        needs: &Needs,
    ) -> bool {
        let (own, head) = (self.view.stamp(), self.view.head());
        // Once the request has a position, every new stamp is newer, whatever block this one names.
        // That may be one that was lost with its region.
        let will_be_placed = needs.transaction.is_some() || self.view.has_folded_since(started);
        let is_in_log = log.is_none() || own.log.is_some();
        // A position that was lost with the whole cluster is skipped only by the next entry.
        let is_before_next = extent.position <= head.max(self.view.floor());
        is_in_log
            && (extent.position < head
                || (will_be_placed && is_before_next)
                || (extent.position == head && extent.block <= own.extent.block))
    }
}
