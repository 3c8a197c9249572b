//! Repeats a transaction's old searches, which could leave the conflict window before their verdict.
//! So it does with those whose hits are so large that the certifier could not check rewrites of them.
//!
//! They are taken one at a time, oldest first. The index gives the hits at a fresh position, and the
//! key-value store the last write of each entity that differs. As with a [pre-read](super::pre_read),
//! the gateway only reports what it found. A search that cannot be repeated, as when its index has been
//! dropped, keeps its age: it is certified exactly if the window still covers it, and otherwise expires.

use std::collections::BTreeSet;

use meridian_model::api::{Call, Error};
use meridian_model::query::QueryAnswer;
use meridian_model::{
    Conflict, Instant, Position, Read, SearchRead, SearchRecheck, Selection, Shard, limits,
};

use super::claims::ChangeWork;
use super::reading::{Planned, ReadPlan};
use super::{Freshness, Gateway, Task, TaskResult, TaskStage, pre_read, searches};

/// A search whose result has grown past this is not repeated.
const MOST_HITS: u32 = 2 * limits::TRANSACTION_HITS as u32;
/// For one transaction. A repeat may itself grow old while the stores are slow.
pub(super) const MOST_REPEATS: u8 = 2 * limits::TRANSACTION_SEARCHES as u8;
/// The certifier charges for each hit that has been written again, even with the same value, and gives up
/// at 8 MiB. Searches whose hits come to less than this are not repeated for that, and so need no index.
const MOST_UNREPEATED_BYTES: usize = 7 << 20;

/// What is being asked about one of a transaction's searches.
#[derive(Clone, Copy)]
pub(super) enum RepeatStep {
    /// Of the index's shards from `first` on.
    Hits {
        first: Shard,
    },
    LastWrites,
}

impl Task {
    fn search(&mut self, nth: usize) -> &mut SearchRead {
        let Call::Transact { transaction, .. } = &mut self.call else {
            unreachable!("only a transaction's searches are repeated")
        };
        &mut transaction.searches[nth]
    }
}

pub(super) fn have_too_large_hits(searches: &[SearchRead]) -> bool {
    let unrepeated = searches.iter().filter(|search| search.recheck.is_none());
    let bytes = unrepeated.flat_map(|it| it.hits.iter().map(|hit| hit.len() + it.equals.size()));
    bytes.sum::<usize>() > MOST_UNREPEATED_BYTES
}

impl Gateway {
    /// `None` if the task has no search that should and can be repeated.
    pub(super) fn plan_repeat(&self, task: &Task) -> Option<Planned> {
        let Call::Transact { transaction, .. } = &task.call else { return None };
        let all = transaction.searches.iter().enumerate();
        let are_too_large = have_too_large_hits(&transaction.searches);
        let due = all.clone().filter(|(_, search)| {
            search.checked_through() < self.view.fresh_from()
                || (are_too_large && search.recheck.is_none())
        });
        let (nth, oldest) = due.min_by_key(|(_, search)| search.checked_through())?;
        if task.repeats_left == 0 {
            return None;
        }
        // Each list may hold megabytes, and together they must stay within what the log can reserve.
        let others = all.filter(|(at, _)| *at != nth).filter_map(|(_, it)| it.recheck.as_ref());
        let attached: usize = others.flat_map(|it| &it.changed).map(Conflict::size).sum();
        if attached > limits::REQUEST_BYTES {
            return None;
        }
        let (plan, parts) =
            searches::plan(&self.cluster, &oldest.search(), MOST_HITS, None).ok()?;
        let ReadPlan::Search { first } = plan else { unreachable!("it is a search") };
        Some((ReadPlan::Repeat(nth, RepeatStep::Hits { first }), parts))
    }

    pub(super) fn continue_repeat(
        &mut self,
        now: Instant,
        task: &mut Task,
        (nth, step, at): (usize, RepeatStep, Position),
        answers: Vec<QueryAnswer>,
    ) -> TaskResult {
        let changed = match step {
            RepeatStep::LastWrites => pre_read::overtaken(answers)?,
            RepeatStep::Hits { first } => match differences(task.search(nth), first, answers)? {
                Some(reads) if !reads.is_empty() => {
                    let parts = pre_read::plan_conflicts(&self.cluster, reads).collect();
                    let plan = ReadPlan::Repeat(nth, RepeatStep::LastWrites);
                    return self.ask(now, task, at, (plan, parts));
                }
                reads => reads.map(|_| Vec::new()),
            },
        };
        let Some(changed) = changed else { return self.stop_repeating(now, task) };
        self.charge(task, &changed)?;
        let earlier = task.search(nth).recheck.replace(SearchRecheck { position: at, changed });
        // Stores that have twice been too slow would be so again.
        let is_futile = earlier.is_some() && at < self.view.fresh_from();
        task.repeats_left = if is_futile { 0 } else { task.repeats_left - 1 };
        self.revise_cost(task, ChangeWork::of(&task.call, self.cluster.attributes()).cost);
        self.end_repeat(now, task)
    }

    pub(super) fn stop_repeating(&mut self, now: Instant, task: &mut Task) -> TaskResult {
        task.repeats_left = 0;
        self.end_repeat(now, task)
    }

    fn end_repeat(&mut self, now: Instant, task: &mut Task) -> TaskResult {
        self.abandon(task);
        self.release_reads(task);
        if task.has_made_way {
            self.end_admission(task);
        }
        task.stage = TaskStage::Waiting(Freshness::Unknown);
        self.start(now, task)
    }
}

/// A read, at the search's position, of each entity that has entered or left its result. `None` if the
/// answers do not hold the whole result.
fn differences(
    search: &SearchRead,
    first: Shard,
    answers: Vec<QueryAnswer>,
) -> Result<Option<Vec<Read>>, Error> {
    let found = searches::merge(&search.search(), first, MOST_HITS, answers)?;
    let [before, after] = [&search.hits, &found.keys].map(BTreeSet::from_iter);
    let reads = before.symmetric_difference(&after).map(|&entity| Read {
        entity: entity.clone(),
        attributes: Selection::only([search.attribute.clone()]),
        position: search.position,
    });
    Ok(found.last.is_none().then(|| reads.collect()))
}
