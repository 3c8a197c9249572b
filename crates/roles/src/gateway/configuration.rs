//! How a gateway takes a new configuration, in which other shards may serve.

use std::sync::Arc;

use meridian_model::{Cluster, Instant};

use super::{Freshness, Gateway, TaskStage};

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
}
