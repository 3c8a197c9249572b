//! Checks a transaction's searches: finds the entities that have entered or left their results.
//!
//! Only an entity's last write counts. It has *entered* if that gives it the value and it is not a hit,
//! and has *left* if it is a hit and that does not. So writing the same value again is no conflict, and
//! nor is leaving and coming back.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::Conflict;
use meridian_protocol::flat::{FlatSearch, FlatTransaction};
use meridian_protocol::planted::Bug;

use crate::budget::{BudgetExceeded, TransactionBudget};
use crate::evaluate::are_equal;
use crate::recent::RecentWrites;

/// Adds the last write of each such entity to `conflicts`.
pub(crate) fn find<'a>(
    recent: &'a RecentWrites,
    (transaction, search): (&'a FlatTransaction<'_>, &'a FlatSearch<'_>),
    budget: &mut TransactionBudget,
    conflicts: &mut Vec<Conflict>,
) -> Result<(), BudgetExceeded> {
    let hits = BTreeSet::from_iter(transaction.hits(search).iter().copied());
    let recheck = search.recheck.iter().filter(|_| !Bug::IgnoreSearchRecheck.is_planted());
    let changed =
        BTreeMap::from_iter(recheck.flat_map(|it| &it.changed).map(|it| (&*it.entity, it)));
    let mut suspects = recent.given_value(search, budget)?;
    if Bug::IgnoreEntrants.is_planted() {
        suspects.clear();
    }
    suspects.extend(hits.iter().copied());
    suspects.extend(changed.keys().copied());
    for entity in suspects.into_iter().filter(|entity| transaction.may_find(search, entity)) {
        let Some(write) = recent.last_write_for(search, entity, budget)? else {
            conflicts.extend(changed.get(entity).copied().cloned());
            continue;
        };
        let is_hit = write.value.is_some_and(|value| are_equal(value, search.equals));
        if is_hit != hits.contains(entity) || (is_hit && Bug::RejectRewrittenHits.is_planted()) {
            conflicts.push(write.to_conflict(entity));
        }
    }
    Ok(())
}
