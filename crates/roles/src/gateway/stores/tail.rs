//! Lets any number of idle watches wait on one read of the stream's tail.
//!
//! A filter that has just matched nothing is kept as *quiet*. The gateway then asks each shard that
//! the filter spans which keys have changed, and drops the filter as soon as one of them passes it.
//! **So nothing matches a quiet filter from the head at which it was added, through its shards' tails.**
//! A call that starts in that span makes no query. If its filter is dropped, it reads for itself.
//!
//! That read is the only source of entries and of errors. Whenever the tail cannot be followed, every
//! filter is dropped.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::query::{KeyFilter, Query, QueryAnswer, QueryError};
use meridian_model::{Instant, Position, Shard, StoreKind};
use meridian_protocol::planted::Bug;
use meridian_protocol::{CorrelationId, RegionHealth};

use super::plans::shards_passing;
use super::quiet_filters::{QuietFilter, QuietFilters};
use super::{QueryOwner, QueryTarget, Stores};
use crate::gateway::CallNumber;
use crate::gateway::region::RegionState;

/// The owner of the tail's queries. No call has this id.
pub(crate) const TAIL: CallNumber = CallNumber(u64::MAX);
/// A shard is read as soon as the log moves, but only once in each such period.
const READ_EVERY: Duration = Duration::from_millis(50);
/// Long enough to try several copies.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
const DROP_UNUSED_EVERY: Duration = Duration::from_secs(1);

/// The calls whose filters have been dropped, each with the position through which nothing matched
/// it. They must be told before anything else happens to them, since the tail goes on without them.
#[derive(Default)]
#[must_use]
pub(crate) struct Woken(pub Vec<(CallNumber, Position)>);

#[derive(Default)]
pub(super) struct TailFollower {
    pub(super) quiet: QuietFilters,
    /// Has every shard that a quiet filter can match in.
    shards: BTreeMap<Shard, ShardTail>,
    drop_unused_at: Instant,
}

struct ShardTail {
    /// Never past the head.
    through: Position,
    /// The query in flight, and the position that it reads up to.
    reading: Option<(CorrelationId, Position)>,
    /// When that query is given up, or else when the next may be sent.
    due: Instant,
}

impl TailFollower {
    /// How far each shard has been read, if any call waits.
    pub(super) fn awaited(&self) -> impl Iterator<Item = (Shard, Position)> {
        let shards = self.shards.iter().filter(|_| self.quiet.calls() > 0);
        shards.map(|(shard, tail)| (*shard, tail.through))
    }
}

impl Stores {
    /// Call it when a filter has matched nothing up to about the head.
    pub(crate) fn note_quiet(&mut self, now: Instant, filter: &KeyFilter, view: &RegionState) {
        let head = view.head();
        // No changed key tells of an import.
        let can_follow = view.health() == RegionHealth::Open && view.is_imported().is_some();
        if can_follow && self.tail.quiet.insert(filter, head) == Some(head) {
            for shard in shards_passing(self.cluster.serving(StoreKind::Stream), filter) {
                let new = ShardTail { through: head, reading: None, due: now };
                self.tail.shards.entry(shard).or_insert(new);
            }
        }
    }

    /// Returns whether a call for the changes `after` a position now waits on the tail, instead of
    /// reading at `at`.
    pub(crate) fn await_change(
        &mut self,
        now: Instant,
        id: CallNumber,
        filter: &KeyFilter,
        (after, at): (Position, Position),
        view: &RegionState,
    ) -> bool {
        if after >= at {
            self.note_quiet(now, filter, view);
        }
        let start = if Bug::WatchSkipsToTail.is_planted() { at } else { after };
        let waits = view.health() == RegionHealth::Open && self.tail.quiet.join(filter, start, id);
        if waits {
            self.keep_changes(filter, after);
        }
        waits
    }

    pub(crate) fn stop_awaiting_change(&mut self, id: CallNumber, filter: &KeyFilter) {
        self.tail.quiet.leave(filter, id);
    }

    /// How many calls wait on the tail.
    pub(crate) fn idle_watches(&self) -> usize {
        self.tail.quiet.calls()
    }

    /// How far nothing has matched a quiet filter.
    pub(crate) fn unmatched_through(&self, filter: &KeyFilter, view: &RegionState) -> Position {
        let shards = shards_passing(self.cluster.serving(StoreKind::Stream), filter);
        // A shard is not followed if the filter can match nothing in it.
        let tails = shards.filter_map(|shard| Some(self.tail.shards.get(&shard)?.through));
        tails.min().unwrap_or(view.head())
    }

    /// Call it at every tick.
    pub(crate) fn follow_tail(&mut self, now: Instant, view: &RegionState) -> Woken {
        let is_stuck = self.tail.shards.values().any(|it| it.reading.is_some() && now >= it.due);
        if is_stuck || view.health() != RegionHealth::Open {
            return self.drop_tail(view);
        }
        let TailFollower { quiet, shards, drop_unused_at } = &mut self.tail;
        if now >= *drop_unused_at {
            *drop_unused_at = now + DROP_UNUSED_EVERY;
            quiet.drop_unused();
            shards.retain(|shard, tail| {
                let buckets = self.cluster.shard_buckets(StoreKind::Stream, *shard);
                let is_needed = quiet.buckets().overlaps(buckets);
                tail.reading.filter(|_| !is_needed).inspect(|(id, _)| self.router.cancel(*id));
                is_needed
            });
        }
        let head = view.head();
        let is_due = |it: &ShardTail| it.reading.is_none() && it.through < head && now >= it.due;
        for (shard, tail) in shards.iter_mut().filter(|(_, tail)| is_due(tail)) {
            tail.due = now + READ_TIMEOUT;
            let (deadline, is_pinned, may_linger) = (tail.due, false, false);
            let owner = QueryOwner { call: TAIL, holder: None, deadline, is_pinned, may_linger };
            let target = QueryTarget::AnyCopy(StoreKind::Stream, *shard);
            let query =
                Query::ChangedKeys { buckets: quiet.buckets().clone(), after: tail.through };
            let id = self.router.start(now, owner, target, (head, head, head), query);
            tail.reading = Some((id, head));
        }
        Woken::default()
    }

    pub(crate) fn on_tail(
        &mut self,
        now: Instant,
        id: CorrelationId,
        answer: Result<QueryAnswer, QueryError>,
        view: &RegionState,
    ) -> Woken {
        let asked = self.tail.shards.iter().find_map(|(shard, tail)| {
            let (_, at) = tail.reading.filter(|(asked, _)| *asked == id)?;
            Some((*shard, tail.through, at))
        });
        let (shard, after, at) = asked.expect("a query is cancelled with its tail");
        match answer {
            Ok(QueryAnswer::ChangedKeys { keys, through }) => {
                let mut dropped = Vec::new();
                keys.iter().for_each(|key| self.tail.quiet.remove_matching(key, &mut dropped));
                let woken = self.wake(&dropped, view);
                let through = through.clamp(after, at);
                let due = if through < at { now } else { now.next_beat(READ_EVERY) };
                self.tail.shards.insert(shard, ShardTail { through, reading: None, due });
                woken
            }
            Err(QueryError::OverBudget(_)) => Woken::default(),
            Ok(_) | Err(_) => self.drop_tail(view),
        }
    }

    /// Makes every waiting watch read for itself.
    pub(super) fn drop_tail(&mut self, view: &RegionState) -> Woken {
        let dropped = std::mem::take(&mut self.tail.quiet).into_filters();
        let woken = self.wake(&dropped, view);
        let shards = std::mem::take(&mut self.tail.shards).into_values();
        shards.filter_map(|tail| tail.reading).for_each(|(id, _)| self.router.cancel(id));
        woken
    }

    /// Call it before the tail passes what these filters matched.
    fn wake(&self, dropped: &[QuietFilter], view: &RegionState) -> Woken {
        let calls = dropped.iter().flat_map(|it| {
            let through = self.unmatched_through(&it.filter, view);
            it.calls.iter().map(move |id| (*id, through))
        });
        Woken(calls.collect())
    }
}
