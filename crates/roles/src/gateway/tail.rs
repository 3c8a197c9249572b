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

use meridian_model::api::Call;
use meridian_model::query::{KeyFilter, Query, QueryAnswer, QueryError};
use meridian_model::{Instant, Position, Shard, StoreKind};
use meridian_protocol::planted::Bug;
use meridian_protocol::{CorrelationId, RegionHealth};

use super::queries::{QueryOwner, QueryTarget};
use super::quiet_filters::QuietFilters;
use super::reading::shards_passing;
use super::{Freshness, Gateway, Task, TaskId, TaskStage};

/// The owner of the tail's queries. No call has this id.
pub(super) const TAIL: TaskId = TaskId(u64::MAX);
/// A shard is read as soon as the log moves, but only once in each such period.
const READ_EVERY: Duration = Duration::from_millis(50);
/// Long enough to try several copies.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
const DROP_UNUSED_EVERY: Duration = Duration::from_secs(1);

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

impl Gateway {
    /// Call it when a filter has matched nothing up to about the head.
    pub(super) fn note_quiet(&mut self, now: Instant, filter: &KeyFilter) {
        let head = self.view.head();
        // No changed key tells of an import.
        let can_follow =
            self.view.health == RegionHealth::Open && self.view.is_imported().is_some();
        if can_follow && self.tail.quiet.insert(filter, head) == Some(head) {
            for shard in shards_passing(self.cluster.serving(StoreKind::Stream), filter) {
                let new = ShardTail { through: head, reading: None, due: now };
                self.tail.shards.entry(shard).or_insert(new);
            }
        }
    }

    /// Returns whether the task is a watch that now waits on the tail, instead of reading at `at`.
    pub(super) fn await_change(&mut self, now: Instant, task: &mut Task, at: Position) -> bool {
        let Call::Events { filter, after: Some(after), .. } = &task.call else { return false };
        if *after >= at {
            self.note_quiet(now, filter);
        }
        let start = if Bug::WatchSkipsToTail.is_planted() { at } else { *after };
        let waits =
            self.view.health == RegionHealth::Open && self.tail.quiet.join(filter, start, task.id);
        if waits {
            self.watches.record(&self.cluster, filter, *after);
            task.stage = TaskStage::Watching { at };
        }
        waits
    }

    /// Takes a task out of [`TaskStage::Watching`], unless its filter has been dropped already.
    pub(super) fn stop_watching(&mut self, task: &Task) {
        let Call::Events { filter, .. } = &task.call else { unreachable!("it is a watch") };
        self.tail.quiet.leave(filter, task.id);
    }

    /// Moves a waiting watch on, past what is known not to match it. Returns where it then starts.
    pub(super) fn skip_unmatched(&self, task: &mut Task) -> Position {
        let Call::Events { filter, after: Some(after), .. } = &mut task.call else {
            unreachable!("it is a watch")
        };
        let shards = shards_passing(self.cluster.serving(StoreKind::Stream), filter);
        // A shard is not followed if the filter can match nothing in it.
        let tails = shards.filter_map(|shard| Some(self.tail.shards.get(&shard)?.through));
        *after = tails.min().unwrap_or(self.view.head()).max(*after);
        *after
    }

    /// Call it at every tick.
    pub(super) fn follow_tail(&mut self, now: Instant) {
        let is_stuck = self.tail.shards.values().any(|it| it.reading.is_some() && now >= it.due);
        if is_stuck || self.view.health != RegionHealth::Open {
            return self.drop_tail();
        }
        let TailFollower { quiet, shards, drop_unused_at } = &mut self.tail;
        if now >= *drop_unused_at {
            *drop_unused_at = now + DROP_UNUSED_EVERY;
            quiet.drop_unused();
            shards.retain(|shard, tail| {
                let buckets = self.cluster.shard_buckets(StoreKind::Stream, *shard);
                let is_needed = quiet.buckets().overlaps(buckets);
                tail.reading.filter(|_| !is_needed).inspect(|(id, _)| self.queries.cancel(*id));
                is_needed
            });
        }
        let head = self.view.head();
        let is_due = |it: &ShardTail| it.reading.is_none() && it.through < head && now >= it.due;
        for (shard, tail) in shards.iter_mut().filter(|(_, tail)| is_due(tail)) {
            tail.due = now + READ_TIMEOUT;
            let owner =
                QueryOwner { task: TAIL, holder: None, deadline: tail.due, is_pinned: false };
            let target = QueryTarget::AnyCopy(StoreKind::Stream, *shard);
            let query =
                Query::ChangedKeys { buckets: quiet.buckets().clone(), after: tail.through };
            let id = self.queries.start(now, owner, target, (head, head, head), query);
            tail.reading = Some((id, head));
        }
    }

    pub(super) fn on_tail(
        &mut self,
        now: Instant,
        id: CorrelationId,
        answer: Result<QueryAnswer, QueryError>,
    ) {
        let asked = self.tail.shards.iter().find_map(|(shard, tail)| {
            let (_, at) = tail.reading.filter(|(asked, _)| *asked == id)?;
            Some((*shard, tail.through, at))
        });
        let (shard, after, at) = asked.expect("a query is cancelled with its tail");
        match answer {
            Ok(QueryAnswer::ChangedKeys { keys, through }) => {
                let mut woken = Vec::new();
                keys.iter().for_each(|key| self.tail.quiet.remove_matching(key, &mut woken));
                self.wake(woken);
                let through = through.clamp(after, at);
                let due = if through < at { now } else { now.next_beat(READ_EVERY) };
                self.tail.shards.insert(shard, ShardTail { through, reading: None, due });
            }
            Err(QueryError::OverBudget(_)) => {}
            Ok(_) | Err(_) => self.drop_tail(),
        }
    }

    /// Makes every waiting watch read for itself.
    pub(super) fn drop_tail(&mut self) {
        let woken = std::mem::take(&mut self.tail.quiet).into_calls();
        self.wake(woken);
        let shards = std::mem::take(&mut self.tail.shards).into_values();
        shards.filter_map(|tail| tail.reading).for_each(|(id, _)| self.queries.cancel(id));
    }

    /// Has these calls start again at the next tick. Call it before the tail passes what woke them.
    fn wake(&mut self, calls: Vec<TaskId>) {
        for id in calls {
            let mut task = self.tasks.remove(&id).expect("a call stops waiting when it ends");
            self.skip_unmatched(&mut task);
            task.stage = TaskStage::Waiting(Freshness::Unknown);
            self.tasks.insert(id, task);
            self.waiting.insert(id);
            self.has_update = true;
        }
    }
}
