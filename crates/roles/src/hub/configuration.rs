//! A hub's part in changing the configuration: the merger's leader decides each amendment, and
//! every voter tells its node of those that commit.

use std::sync::Arc;

use meridian_model::cluster::{Amendment, Change};
use meridian_model::{Cluster, Instant, Rules};
use meridian_protocol::Effect;
use meridian_protocol::records::Fold;
use meridian_protocol::status::LoggedConfiguration;

use super::Hub;
use super::lending::StageNote;

impl Hub {
    pub(super) fn amend(&mut self, amendment: &Amendment) {
        // A recall may have crossed a change, which the node has yet to put right.
        if self.cluster.version().includes(self.logged_version) {
            let undo = self.has_lost_retention().then_some(self.logged_retention);
            let mut rules = self.merger.rules;
            self.merger.amend(|timeline| {
                let mut amendment = amendment.clone();
                amendment.changes.splice(..0, undo.map(Change::SetRetention));
                let amended = self.cluster.amend(&amendment, timeline).ok()?;
                // Gateways may learn that this has committed before its leader does, and act on it.
                rules = rules.max(Rules::stated_in(amended.editions().written));
                Some(amended.encode())
            });
            self.merger.rules = rules;
        }
    }

    /// A leader knows every change that the log has, so any other retention that its node has heard of
    /// was lost when the cluster was put back. Other hubs may only be behind.
    fn has_lost_retention(&self) -> bool {
        self.cluster.version() != self.logged_version
            && self.cluster.retention() != self.logged_retention
    }

    pub(super) fn logged_configuration(&self) -> LoggedConfiguration {
        let Fold { timeline, time, .. } = *self.merger.last_committed();
        let (version, retention) = (self.logged_version, self.logged_retention);
        LoggedConfiguration { version, timeline, time, retention }
    }

    pub(super) fn announce_configuration(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        if let Some(logged) = self.merger.take_configured() {
            let cluster = Arc::new(Cluster::decode(logged).expect("a leader has checked it"));
            (self.logged_version, self.logged_retention) = (cluster.version(), cluster.retention());
            self.configure(now, Arc::clone(&cluster));
            effects.push(Effect::Configured(cluster));
        }
        if self.has_lost_retention() {
            self.amend(&Amendment { expects: self.cluster.version(), changes: Vec::new() });
        }
    }

    pub(super) fn configure(&mut self, now: Instant, cluster: Arc<Cluster>) {
        if cluster.version() > self.cluster.version() {
            self.merger.rules = self.merger.rules.max(Rules::stated_in(cluster.editions().written));
            self.router.configure(&cluster);
            self.stage.tell(now, StageNote::Configured(Arc::clone(&cluster)));
            self.flow.configure(&cluster);
            self.relays.cluster = Arc::clone(&cluster);
            self.cluster = cluster;
        }
    }
}
