//! How a gateway takes a new configuration, in which other shards may serve.

use std::sync::Arc;

use meridian_model::api::Call;
use meridian_model::{Cluster, Instant, LogTime};
use meridian_protocol::RegionHealth;
use meridian_protocol::timing::INDEX_LEASE;

use super::{Freshness, Gateway, Task, TaskStage};

impl Gateway {
    /// A read that is waiting for a shard which has gone starts over, at the shards that now serve.
    pub(super) fn configure(&mut self, now: Instant, cluster: Arc<Cluster>) {
        self.drop_tail();
        self.queries.copies.configure(&cluster, self.me);
        self.cluster = cluster;
        for id in self.queries.stranded_tasks(&self.cluster) {
            self.resume(now, id, |gateway, task| {
                gateway.abandon(task);
                task.stage = TaskStage::Waiting(Freshness::Unknown);
                gateway.start(now, task)
            });
        }
    }

    /// Returns whether a search must wait, since an index that this gateway has yet to hear of could
    /// answer it otherwise. Only words find more in one index than in another that can answer.
    pub(super) fn await_indexes(&mut self, task: &Task) -> bool {
        let Call::Search { search, page: None, .. } = &task.call else { return false };
        if self.confirmed_through == LogTime::NEVER
            || (search.text.is_empty() && search.require_indexes(self.cluster.attributes()).is_ok())
        {
            return false;
        }
        // The time of such a position is not known yet.
        let is_early =
            task.bookmark.position > self.view.head() && self.view.health == RegionHealth::Open;
        self.wants_progress |= is_early;
        is_early || self.view.time() - self.confirmed_through > INDEX_LEASE
    }
}
