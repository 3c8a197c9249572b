//! A page of one entity's changes, from the archive.

use meridian_model::api::{At, Error, PageToken, Reply};
use meridian_model::query::{Query, QueryAnswer};
use meridian_model::{Cluster, Key, Position, StoreKind};
use smallvec::smallvec;

use super::{Leeway, Merged, Question, Read};
use crate::gateway::calls::Context;
use crate::gateway::stores::pages::{PageCursor, ResumePoint, Snapshot, history_hash};
use crate::gateway::stores::{QueryTarget, ShardParts, plans};

pub(crate) struct History {
    entity: Key,
    limit: u32,
}

impl History {
    pub(in crate::gateway::calls) fn read(
        entity: Key,
        limit: u32,
        page: (At, Option<PageToken>),
        cluster: &Cluster,
    ) -> Result<Read<Self>, Error> {
        Read::paged(Self { entity, limit }, page, |it| history_hash(&it.entity), cluster)
    }
}

impl Question for History {
    fn plan(&mut self, cluster: &Cluster, page: Option<&PageCursor>) -> Result<ShardParts, Error> {
        let after = match page.map(|page| &page.after) {
            Some(ResumePoint::Change(position)) => Some(*position),
            _ => None,
        };
        let shard = cluster.shard_of(StoreKind::Archive, &self.entity);
        let query = Query::History { entity: self.entity.clone(), after, limit: self.limit };
        Ok(smallvec![(QueryTarget::AnyCopy(StoreKind::Archive, shard), query)])
    }

    fn merge(
        &mut self,
        answers: Vec<QueryAnswer>,
        snapshot: &Snapshot,
        cx: &mut Context,
    ) -> Result<Merged, Error> {
        let Some(QueryAnswer::History { mut changes, more }) = answers.into_iter().next() else {
            return Err(plans::mismatch());
        };
        let last = changes.last().filter(|_| more).map(|it| ResumePoint::Change(it.position));
        // The archive keeps an import under its version, 0. It took position 1, where reads find
        // it.
        if let Some(first) = changes.first_mut() {
            first.position = first.position.max(Position(1));
        }
        let next_page = last.map(|it| snapshot.token(history_hash(&self.entity), it, cx.region));
        Ok(Merged::Reply(Reply::History { position: snapshot.at, changes, next_page }))
    }

    fn empty(&self) -> Reply {
        Reply::History { position: Position::ZERO, changes: Vec::new(), next_page: None }
    }

    fn leeway(&self, _: &Context) -> Leeway {
        Leeway::IfDisksAreFull
    }
}
