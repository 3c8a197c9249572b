//! Tells an index or an archive that is slow from one that is busy.
//!
//! Either uses up its shard's slots, and answers searches late. But a flood must not be sent on to
//! other regions. So every copy is sent an empty get, which a store answers ahead of its searches and
//! histories. A local copy that keeps answering those long after another is *sluggish*.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{Instant, Peer};
use meridian_protocol::CorrelationId;

use super::copies::{CopySelector, ShardId};

pub(super) const PING_EVERY: Duration = Duration::from_millis(500);
/// A copy is late if another has answered this much sooner. A busy machine adds less.
const MARGIN: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(super) struct Pings(BTreeMap<ShardId, PingRound>);

struct PingRound {
    id: CorrelationId,
    sent: Instant,
    /// When a copy that is current first answered.
    first: Option<Instant>,
    prompt: Vec<Peer>,
    /// Those that were late in the round before. Once may be only a stall.
    were_late: Vec<Peer>,
}

impl Pings {
    pub(super) fn is_due(&self, now: Instant, shard: ShardId) -> bool {
        self.0.get(&shard).is_none_or(|round| now - round.sent >= PING_EVERY)
    }

    /// Ends the last round, and tells `copies` its result.
    pub(super) fn begin_round(
        &mut self,
        now: Instant,
        shard: ShardId,
        id: CorrelationId,
        copies: &mut CopySelector,
    ) {
        let last = self.0.remove(&shard).filter(|it| it.first.is_some_and(|at| now - at >= MARGIN));
        let mut were_late = Vec::new();
        for copy in Vec::from(copies.local(shard)) {
            let missed = last.as_ref().filter(|round| !round.prompt.contains(&copy));
            copies.set_sluggish(copy, missed.is_some_and(|round| round.were_late.contains(&copy)));
            were_late.extend(missed.map(|_| copy));
        }
        self.0.insert(shard, PingRound { id, sent: now, first: None, prompt: vec![], were_late });
    }

    /// Returns whether `id` is a ping's.
    pub(super) fn answered(
        &mut self,
        now: Instant,
        from: Peer,
        id: CorrelationId,
        is_current: bool,
    ) -> bool {
        let Peer::Store { kind, shard, .. } = from else { return false };
        let Some(round) = self.0.get_mut(&(kind, shard)).filter(|it| it.id == id) else {
            return false;
        };
        round.first = round.first.or(is_current.then_some(now));
        if round.first.is_none_or(|first| now - first < MARGIN) && !round.prompt.contains(&from) {
            round.prompt.push(from);
        }
        true
    }
}
