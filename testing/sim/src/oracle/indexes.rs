//! Checks searches, whose meaning depends on which index serves.
//!
//! A search may be answered by the index that its gateway knew to serve when it was made, or by any
//! that has served since. All of its pages must be right for one of those.

use meridian_model::cluster::{RoleName, SetStage, ShardSet};
use meridian_model::query::{Filter, Search};
use meridian_model::{Shard, StoreKind};

use super::{Call, OpenCall, Oracle, PagedQuery};

impl Oracle {
    pub(super) fn note_index(&mut self) {
        let serving = self.latest.serving(StoreKind::Index);
        self.indexes.entry(serving.first).or_insert_with(|| serving.clone());
    }

    pub(super) fn check_hits(
        &self,
        search: &Search,
        pages: &PagedQuery,
        complete: bool,
        count: Option<u64>,
    ) {
        let (at, mut hits) = (pages.position, pages.hits.clone());
        hits.sort();
        let indexes = self.indexes_since(pages.index);
        let each = Vec::from_iter(indexes.map(|it| self.state.search(search, &it.attributes, at)));
        let right = hits.is_sorted_by(|a, b| a < b)
            && each.iter().any(|matches| {
                hits.iter().all(|hit| matches.contains(hit))
                    && (!complete || hits.len() == matches.len())
                    && (search.sort.is_none() || matches.starts_with(&pages.hits))
                    && count == search.count.then_some(matches.len() as u64)
            });
        let hits = &pages.hits;
        assert!(
            right,
            "wrong hits at {at} for {search:?}: {hits:?} of {count:?}, not any of {each:?}"
        );
    }

    /// Whether it is a search that an index could, or could not, be asked.
    pub(super) fn may_be_indexed(&self, call: &Call, since: Shard, is_indexed: bool) -> bool {
        let mut indexes = self.indexes_since(since);
        matches!(call, Call::Search { .. }) && indexes.any(|it| has_all_for(it, call) == is_indexed)
    }

    /// Whether it asks for a later page from an index that may have gone.
    pub(super) fn may_have_lost_its_index(&self, open: &OpenCall) -> bool {
        let is_gone = |it: &ShardSet| {
            let now = self.latest.set_of(RoleName::Store(it.kind, it.first));
            now.is_some_and(|it| it.stage == SetStage::Gone)
        };
        let earlier = open.context.continues.filter(|_| matches!(open.call, Call::Search { .. }));
        earlier.is_some_and(|it| self.indexes_since(self.pages[&it.0].index).any(is_gone))
    }

    fn indexes_since(&self, first: Shard) -> impl Iterator<Item = &ShardSet> {
        self.indexes.range(first..).map(|(_, set)| set)
    }
}

fn has_all_for(ShardSet { attributes, .. }: &ShardSet, call: &Call) -> bool {
    let Call::Search { search, .. } = call else { return true };
    search.equals.iter().all(|(name, _)| attributes.is_indexed(name))
        && search.filters.iter().all(|(name, filter)| match filter {
            Filter::AnyOf(_) => attributes.is_indexed(name),
            _ => attributes.is_ordered(name),
        })
        && search.sort.iter().all(|sort| attributes.is_ordered(&sort.attribute))
        && (search.text.is_empty() || !attributes.text.is_empty())
}
