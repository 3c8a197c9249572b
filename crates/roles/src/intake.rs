//! Decides how much of the other regions' logs a replica takes in while it is short of room.
//!
//! A record can be trimmed only two of the certifier's windows after it is folded, so backlogs that
//! came as fast as the network allows would fill any disk. Past half of its budget, a replica:
//!
//! - fetches only a *window* ahead of what is folded, of a log that is not simply live traffic;
//! - *holds* a backlog that has used its share of the room, until some of it can be trimmed. The
//!   merger folds a backlog only as far as the other regions have it, so that waits too.
//! - takes nothing, if it is at eight fifths of its budget and waits only for the stores to save.
//!
//! **Otherwise, what a proposed fold names is always fetched,** since log time would stop, and nothing
//! could ever be trimmed. And a backlog is held only while the passing of time will free some of it.

use meridian_model::Index;
use meridian_protocol::TapeDemand;
use meridian_replication::Mirror;

use crate::RoleBudget;

/// The windows of all a replica's mirrors come to this part of its budget.
const WINDOW_PARTS: u64 = 8;

/// One mirror, and how far its owner has got with it.
pub(crate) struct MirrorUse<'a> {
    pub(crate) mirror: &'a mut Mirror,
    pub(crate) demand: TapeDemand,
    pub(crate) folded: Index,
    /// The folded records after this one are kept until more log time has passed.
    pub(crate) expired: Index,
}

impl RoleBudget {
    pub(crate) fn is_short(&self, log_bytes: u64, low_on_disk: bool) -> bool {
        low_on_disk || log_bytes > self.refuse_bytes / 2
    }

    /// 93.5% of the disk that the budget is [within](Self::within).
    pub(crate) fn overfull_bytes(&self) -> u64 {
        (self.refuse_bytes / 10).saturating_mul(17)
    }

    /// For a replica that [is short](Self::is_short). `own_backlog` is the size of its own region's
    /// tape, if that region has a backlog. Returns whether a backlog is held.
    pub(crate) fn pause_mirrors(
        &self,
        log_bytes: u64,
        own_backlog: Option<u64>,
        mirrors: Vec<MirrorUse<'_>>,
    ) -> bool {
        let size_after = |mirror: &Mirror, index: Index| mirror.tape.bytes_after(index);
        let size = |it: &MirrorUse<'_>| size_after(it.mirror, Index::ZERO);
        let window = self.refuse_bytes / WINDOW_PARTS / mirrors.len().max(1) as u64;
        // Others' backlogs must not make a healthy region refuse writes. One with a backlog of its
        // own may be refusing them already, and has the rest of its disk for this.
        let most = (self.refuse_bytes / 5).saturating_mul(8);
        let healthy = self.retain_bytes.midpoint(self.refuse_bytes).max(self.refuse_bytes / 4 * 3);
        let limit = healthy.saturating_add(own_backlog.unwrap_or(0)).min(most);
        let is_merging = |it: &&MirrorUse<'_>| it.demand.has_backlog && it.mirror.lacks_records();
        let besides = log_bytes.saturating_sub(mirrors.iter().filter(is_merging).map(size).sum());
        // A region that is away has a share too. It may return with a full backlog, and have to take
        // in what is folded of this region's, as well as all that this one takes in.
        let sharers = mirrors.iter().filter(|it| it.demand.has_backlog).count();
        let share = limit.saturating_sub(besides) / sharers.max(1) as u64;
        // A region that is catching up would otherwise outrun its own trimming.
        let expired = mirrors.iter().map(|it| size(it) - size_after(it.mirror, it.expired));
        let is_full = log_bytes > most && expired.sum::<u64>() > window;

        let mut holds = is_full;
        for it in mirrors {
            let ahead = size_after(it.mirror, it.folded);
            let waiting = size_after(it.mirror, it.expired).saturating_sub(ahead);
            let is_held = is_merging(&&it) && size(&it) > share && waiting > window / 2;
            let TapeDemand { has_backlog, proposed, next } = it.demand;
            let head = it.mirror.tape.head();
            // Whatever is sent during a pause must be sent again, so pauses are made few.
            let is_ahead = ahead > if it.mirror.is_paused() { window / 2 } else { window };
            let is_live = !has_backlog && own_backlog.is_none();
            let is_unwanted = is_held || (is_ahead && head >= next && !is_live);
            it.mirror.set_paused(is_full || (is_unwanted && head >= proposed));
            holds |= is_held;
        }
        holds
    }
}
