//! A page of a snapshot, in the order of its keys.

use meridian_model::api::{Error, Reply};
use meridian_model::query::{KeyFilter, Query, QueryAnswer};
use meridian_model::{Cluster, Edition, Key, Name, Position, StoreKind};

use super::{Leeway, Merged, Question};
use crate::gateway::calls::Context;
use crate::gateway::stores::pages::{PageCursor, Snapshot};
use crate::gateway::stores::{ShardParts, plans};
use crate::gateway::unavailable;

pub(crate) struct Scan {
    pub filter: KeyFilter,
    pub after: Option<Key>,
    pub after_attribute: Option<Name>,
    pub limit: u32,
    pub for_watch: bool,
    pub marks: bool,
    /// Set while the archive is asked, because the key-value store keeps only these positions.
    pub kept: Option<(Position, Position)>,
}

impl Scan {
    fn plan_for(&self, cluster: &Cluster, store: StoreKind) -> ShardParts {
        let (filter, after) = (self.filter.clone(), self.after.clone());
        let (after_attribute, limit) = (self.after_attribute.clone(), self.limit);
        // Until every node knows that query, no attribute can have a mark.
        let query = if self.marks && cluster.editions().required >= Edition::THIRD {
            Query::ScanWithMarks { filter, after, after_attribute, limit }
        } else {
            Query::Scan { filter, after, after_attribute, limit }
        };
        plans::plan_filtered(cluster.serving(store), &self.filter, &query)
    }
}

impl Question for Scan {
    const IS_KEPT_FOR_PAGES: bool = true;

    fn edition(&self) -> Option<Edition> {
        self.marks.then_some(Edition::THIRD)
    }

    fn plan(&mut self, cluster: &Cluster, _: Option<&PageCursor>) -> Result<ShardParts, Error> {
        self.kept = None;
        Ok(self.plan_for(cluster, StoreKind::Kv))
    }

    fn plan_for_archive(
        &mut self,
        cluster: &Cluster,
        kept: (Position, Position),
    ) -> Option<ShardParts> {
        self.kept.replace(kept).is_none().then(|| self.plan_for(cluster, StoreKind::Archive))
    }

    fn merge(
        &mut self,
        answers: Vec<QueryAnswer>,
        snapshot: &Snapshot,
        cx: &mut Context,
    ) -> Result<Merged, Error> {
        if self.for_watch {
            cx.stores.keep_changes_after_snapshot(&self.filter, snapshot.at);
        }
        if self.after.is_some() && self.kept.is_none() {
            cx.stores.keep_values(snapshot.at);
        }
        plans::scan(snapshot.at, self.limit, answers).map(Merged::Reply)
    }

    fn empty(&self) -> Reply {
        Reply::Scan { position: Position::ZERO, entities: Vec::new(), more: false, partial: false }
    }

    fn leeway(&self, _: &Context) -> Leeway {
        Leeway::Never
    }

    /// The position is still kept, so this is a refusal, and a longer timeout may get the page.
    fn late(&self) -> Option<Error> {
        let why = "only the archive has this position, and it gave no page within the timeout";
        self.kept.map(|_| unavailable(why))
    }
}
