//! Repeats a transaction's old searches, which could leave the conflict window before their verdict.
//! So it does with those whose hits are so large that the certifier could not check rewrites of them.
//!
//! They are taken one at a time, oldest first. The index gives the hits at a fresh position, and the
//! key-value store the last write of each entity that differs. As with a [pre-read](super::pre_read),
//! the gateway only reports what it found. A search that cannot be repeated, as when its index has been
//! dropped, keeps its age: it is certified exactly if the window still covers it, and otherwise expires.

use std::collections::BTreeSet;

use meridian_model::api::Error;
use meridian_model::query::QueryAnswer;
use meridian_model::{
    Cluster, Conflict, Position, Read, SearchRead, SearchRecheck, Selection, Shard, limits,
};

use super::pre_read;
use crate::gateway::stores::{ShardParts, searches};

/// A search whose result has grown past this is not repeated.
const MOST_HITS: u32 = 2 * limits::TRANSACTION_HITS as u32;
/// For one transaction. A repeat may itself grow old while the stores are slow.
const MOST_REPEATS: u8 = 2 * limits::TRANSACTION_SEARCHES as u8;
/// The certifier charges for each hit that has been written again, even with the same value, and gives up
/// at 8 MiB. Searches whose hits come to less than this are not repeated for that, and so need no index.
const MOST_UNREPEATED_BYTES: usize = 7 << 20;

/// Counts the repeats of one transaction.
#[derive(Default)]
pub(super) struct Repeats(u8);

/// What is being asked about the `nth` of a transaction's searches.
#[derive(Clone, Copy)]
pub(super) enum Repeat {
    /// Of the index's shards from `first` on.
    Hits {
        nth: usize,
        first: Shard,
    },
    LastWrites {
        nth: usize,
    },
}

pub(super) enum Repeated {
    /// More must be asked, at the same position.
    More(Repeat, ShardParts),
    /// This is all that has changed in the result of the search with this index.
    Changed(usize, Vec<Conflict>),
    Incomplete,
}

pub(super) fn have_too_large_hits(searches: &[SearchRead]) -> bool {
    let unrepeated = searches.iter().filter(|search| search.recheck.is_none());
    let bytes = unrepeated.flat_map(|it| it.hits.iter().map(|hit| hit.len() + it.equals.size()));
    bytes.sum::<usize>() > MOST_UNREPEATED_BYTES
}

impl Repeats {
    /// `None` if there is no search that should and can be repeated.
    pub(super) fn plan(
        &self,
        cluster: &Cluster,
        searches: &[SearchRead],
        fresh_from: Position,
    ) -> Option<(Repeat, ShardParts)> {
        let (all, are_too_large) = (searches.iter().enumerate(), have_too_large_hits(searches));
        let due = all.clone().filter(|(_, search)| {
            search.checked_through() < fresh_from || (are_too_large && search.recheck.is_none())
        });
        let (nth, oldest) = due.min_by_key(|(_, search)| search.checked_through())?;
        if self.0 == MOST_REPEATS {
            return None;
        }
        // Each list may hold megabytes, and together they must stay within what the log can reserve.
        let others = all.filter(|(at, _)| *at != nth).filter_map(|(_, it)| it.recheck.as_ref());
        let attached: usize = others.flat_map(|it| &it.changed).map(Conflict::size).sum();
        if attached > limits::REQUEST_BYTES {
            return None;
        }
        let (first, parts) = searches::plan(cluster, &oldest.search(), MOST_HITS, None).ok()?;
        Some((Repeat::Hits { nth, first }, parts))
    }

    /// Attaches what has `changed` by `position` to its search. That position may be stale already.
    pub(super) fn record(
        &mut self,
        search: &mut SearchRead,
        (position, is_stale): (Position, bool),
        changed: Vec<Conflict>,
    ) {
        self.0 += 1;
        // Stores that have twice been too slow would be so again.
        if search.recheck.replace(SearchRecheck { position, changed }).is_some() && is_stale {
            self.give_up();
        }
    }

    pub(super) fn give_up(&mut self) {
        self.0 = MOST_REPEATS;
    }
}

impl Repeat {
    pub(super) fn merge(
        self,
        cluster: &Cluster,
        searches: &[SearchRead],
        answers: Vec<QueryAnswer>,
    ) -> Result<Repeated, Error> {
        let (nth, changed) = match self {
            Self::LastWrites { nth } => (nth, pre_read::overtaken(answers)?),
            Self::Hits { nth, first } => match differences(&searches[nth], first, answers)? {
                Some(reads) if !reads.is_empty() => {
                    let parts = pre_read::plan_conflicts(cluster, reads).collect();
                    return Ok(Repeated::More(Self::LastWrites { nth }, parts));
                }
                reads => (nth, reads.map(|_| Vec::new())),
            },
        };
        Ok(changed.map_or(Repeated::Incomplete, |changed| Repeated::Changed(nth, changed)))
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
