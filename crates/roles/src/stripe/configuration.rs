//! How a stripe replica takes a new configuration, in which its stores may be others.

use std::sync::Arc;

use meridian_model::{Cluster, Peer};

use super::{StripeReplica, stores};

impl StripeReplica {
    pub(super) fn configure(&mut self, cluster: Arc<Cluster>) {
        let is_local = |store: &Peer| store.region() == self.me.region();
        let replicas = self.retention.readers().filter(|reader| reader.lane().is_some());
        let readers =
            Vec::from_iter(replicas.chain(stores(&cluster, self.stripe).filter(is_local)));
        self.retention.set_readers(readers, self.feed_base());
        self.saves.retain(|store| cluster.has(store));
        self.router.configure(&cluster);
        self.relays.cluster = Arc::clone(&cluster);
        self.feed.cluster = Arc::clone(&cluster);
        self.cluster = cluster;
    }
}
