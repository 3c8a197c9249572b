//! What a cluster is to be planned for.

use std::time::Duration;

/// Rates are for each second, and for all regions together.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ExpectedLoad {
    pub attributes: f64,
    pub attributes_per_write: f64,
    pub transactions: f64,
    pub entities_per_transaction: f64,
    pub gets: f64,
    pub searches: f64,
    pub histories: f64,
    /// Watch subscribers, which together cover every entity.
    pub subscribers: f64,
    /// Connections: of clients that run transactions, and of the others.
    pub transacting_clients: f64,
    pub other_clients: f64,
    /// The busiest region's fraction of the calls. An even share is assumed if this is less.
    pub busiest_share: f64,

    pub entities: f64,
    pub attributes_per_entity: f64,
    /// Of those, the ones that the index has and that are written with an `as_of`.
    pub marks_per_entity: f64,
    pub value_bytes: f64,

    /// A region that is cut off for this long is to catch up from the logs, in half that time.
    pub outage: Duration,
    /// The disks are to hold what this load writes for this long. The archive never forgets.
    pub span: Duration,
}

impl ExpectedLoad {
    /// The load of `testing/workloads/peak.toml`.
    pub const PEAK: Self = Self {
        attributes: 1.5e6,
        attributes_per_write: 6.0,
        transactions: 40_000.0,
        entities_per_transaction: 3.0,
        gets: 100_000.0,
        searches: 500.0,
        histories: 50.0,
        subscribers: 100.0,
        transacting_clients: 9_000.0,
        other_clients: 30_000.0,
        busiest_share: 0.0,
        entities: 440e6,
        attributes_per_entity: 12.0,
        marks_per_entity: 0.0,
        value_bytes: 24.0,
        outage: Duration::from_secs(10 * 60),
        span: Duration::from_secs(15 * 60),
    };

    /// With every rate and count multiplied.
    #[must_use]
    pub fn scaled(mut self, scale: f64) -> Self {
        for figure in [
            &mut self.attributes,
            &mut self.transactions,
            &mut self.gets,
            &mut self.searches,
            &mut self.histories,
            &mut self.subscribers,
            &mut self.transacting_clients,
            &mut self.other_clients,
            &mut self.entities,
        ] {
            *figure *= scale;
        }
        self
    }

    /// Plain writes a second.
    pub fn writes(&self) -> f64 {
        self.attributes / self.attributes_per_write.max(1.0)
    }

    /// A transaction sets an attribute of each entity that it reads, and of one more.
    pub(crate) fn transaction_writes(&self) -> f64 {
        self.transactions * (self.entities_per_transaction + 1.0)
    }
}
