//! A hub's part in changing the configuration: the merger's leader decides each amendment, and
//! every voter tells its node of those that commit.

use std::sync::Arc;

use meridian_model::cluster::Amendment;
use meridian_model::{Cluster, Instant};
use meridian_protocol::Effect;
use meridian_protocol::records::Fold;
use meridian_protocol::status::LoggedConfiguration;

use super::Hub;
use super::lending::StageNote;

impl Hub {
    pub(super) fn amend(&mut self, amendment: &Amendment) {
        // A recall may have crossed a change, which the node has yet to put right.
        if self.cluster.version().includes(self.logged_version) {
            let next = |timeline| Some(self.cluster.amend(amendment, timeline).ok()?.encode());
            self.merger.amend(next);
        }
    }

    pub(super) fn logged_configuration(&self) -> LoggedConfiguration {
        let Fold { timeline, time, .. } = *self.merger.last_committed();
        LoggedConfiguration { version: self.logged_version, timeline, time }
    }

    pub(super) fn announce_configuration(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        if let Some(logged) = self.merger.take_configured() {
            let cluster = Arc::new(Cluster::decode(logged).expect("a leader has checked it"));
            self.logged_version = cluster.version();
            self.configure(now, Arc::clone(&cluster));
            effects.push(Effect::Configured(cluster));
        }
    }

    pub(super) fn configure(&mut self, now: Instant, cluster: Arc<Cluster>) {
        if cluster.version() > self.cluster.version() {
            self.router.configure(&cluster);
            self.stage.tell(now, StageNote::Configured(Arc::clone(&cluster)));
            self.flow.configure(&cluster);
            self.relays.cluster = Arc::clone(&cluster);
            self.cluster = cluster;
        }
    }
}
