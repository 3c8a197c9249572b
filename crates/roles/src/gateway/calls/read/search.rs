//! A page of a search. The index gives the hits, and any attributes that the search asks for are
//! then fetched at the same position, as in a get.

use meridian_model::api::{At, Error, PageToken, Reply};
use meridian_model::query::{self, QueryAnswer};
use meridian_model::{Cluster, Key, Position, Selection, Shard, StoreKind};

use super::{Leeway, Merged, Question, Read};
use crate::gateway::calls::Context;
use crate::gateway::stores::pages::{PageCursor, Snapshot, search_hash};
use crate::gateway::stores::plans::{self, GetLayout};
use crate::gateway::stores::{ShardParts, searches};

pub(crate) struct Search {
    search: query::Search,
    limit: u32,
    asking: Asking,
}

enum Asking {
    /// The index's shards, from `first` on.
    Hits { first: Shard },
    /// A store, for the attributes of these hits.
    Values { hits: Hits, store: StoreKind, layout: GetLayout },
}

#[derive(Default, serde::Serialize)]
struct Hits {
    keys: Vec<Key>,
    count: u64,
    next_page: Option<PageToken>,
}

impl Search {
    pub(in crate::gateway::calls) fn read(
        search: query::Search,
        limit: u32,
        page: (At, Option<PageToken>),
        cluster: &Cluster,
    ) -> Result<Read<Self>, Error> {
        let question = Self { search, limit, asking: Asking::Hits { first: Shard(0) } };
        Read::paged(question, page, |it| search_hash(&it.search), cluster)
    }

    fn plan_values(&mut self, cluster: &Cluster, store: StoreKind, hits: Hits) -> ShardParts {
        let wanted = |key: &Key| (key.clone(), Selection::Only(self.search.attributes.clone()));
        let (layout, queries) =
            plans::plan_get(cluster, store, &Vec::from_iter(hits.keys.iter().map(wanted)));
        self.asking = Asking::Values { hits, store, layout };
        queries
    }

    fn reply(&self, position: Position, hits: Hits, states: Vec<query::EntityState>) -> Reply {
        let Hits { keys, count, next_page } = hits;
        let values = (!self.search.attributes.is_empty())
            .then(|| keys.iter().cloned().zip(states).collect());
        let count = self.search.count.then_some(count);
        Reply::Search { position, entities: keys, next_page, values, count }
    }
}

impl Question for Search {
    const IS_KEPT_FOR_PAGES: bool = true;

    fn plan(&mut self, cluster: &Cluster, page: Option<&PageCursor>) -> Result<ShardParts, Error> {
        let (first, queries) = searches::plan(cluster, &self.search, self.limit, page)?;
        self.asking = Asking::Hits { first };
        Ok(queries)
    }

    fn plan_for_archive(
        &mut self,
        cluster: &Cluster,
        _: (Position, Position),
    ) -> Option<ShardParts> {
        let Asking::Values { hits, store: StoreKind::Kv, .. } = &mut self.asking else {
            return None;
        };
        let hits = std::mem::take(hits);
        Some(self.plan_values(cluster, StoreKind::Archive, hits))
    }

    fn merge(
        &mut self,
        answers: Vec<QueryAnswer>,
        snapshot: &Snapshot,
        cx: &mut Context,
    ) -> Result<Merged, Error> {
        cx.region.require_unredacted(snapshot.at)?;
        let first = match &mut self.asking {
            Asking::Hits { first } => *first,
            Asking::Values { hits, layout, .. } => {
                let (hits, states) = (std::mem::take(hits), plans::entities(layout, answers)?);
                return Ok(Merged::Reply(self.reply(snapshot.at, hits, states)));
            }
        };
        let wants_values = !self.search.attributes.is_empty();
        if snapshot.page.is_some() {
            cx.stores.keep_index(first, snapshot.at);
            if wants_values {
                cx.stores.keep_values(snapshot.at);
            }
        }
        let found = searches::merge(&self.search, first, self.limit, answers)?;
        let token = |after| snapshot.token(search_hash(&self.search), after, cx.region);
        let hits = Hits { keys: found.keys, count: found.count, next_page: found.last.map(token) };
        if !wants_values || hits.keys.is_empty() {
            return Ok(Merged::Reply(self.reply(snapshot.at, hits, Vec::new())));
        }
        cx.charge(&hits)?;
        Ok(Merged::More(self.plan_values(cx.region.cluster(), StoreKind::Kv, hits)))
    }

    fn empty(&self) -> Reply {
        self.reply(Position::ZERO, Hits::default(), Vec::new())
    }

    fn leeway(&self, _: &Context) -> Leeway {
        if self.search.for_transaction { Leeway::Never } else { Leeway::ToSaveWaiting }
    }

    /// Only words find more in one index than in another that can answer.
    fn needs_latest_indexes(&self, cluster: &Cluster) -> bool {
        !self.search.text.is_empty() || self.search.require_indexes(cluster.attributes()).is_err()
    }
}
