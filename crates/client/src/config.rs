//! Where a client's gateways are, and how long it keeps trying.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::{Cluster, Credentials, Region, limits};

use crate::link::Access;

/// One region's gateways, each as `host:port`.
pub(crate) type Gateways = Arc<[Arc<str>]>;

/// Where a [`Client`](crate::Client)'s gateways are, and how long it keeps trying. Cheap to clone.
///
/// ```
/// # use std::time::Duration;
/// let config = meridian_client::Config::new(["east-1:7400", "east-2:7400"])
///     .or_region(["central-1:7400", "central-2:7400"])
///     .label("depot-17")
///     .timeout(Duration::from_secs(2));
/// ```
#[derive(Clone, Debug)]
pub struct Config {
    /// In order of preference. The first is the client's own: its home region.
    pub(crate) regions: Vec<Gateways>,
    /// Whether the home region's first gateway is to be used whenever it answers.
    pub(crate) prefers_first: bool,
    pub(crate) access: Access,
    pub(crate) label: Arc<str>,
    pub(crate) timeout: Duration,
    pub(crate) attempts: u32,
}

impl Config {
    /// Takes the gateways of the client's own region, each as `host:port` or as a URL.
    ///
    /// They should all be in one region. Only the region that a plain write first went to can
    /// recognise its retry, so the others' gateways are passed over for that.
    pub fn new<A: AsRef<str>>(gateways: impl IntoIterator<Item = A>) -> Self {
        let (label, timeout) = (Arc::default(), limits::DEFAULT_TIMEOUT);
        let access = Access::Plain;
        Self { regions: Vec::new(), prefers_first: false, access, label, timeout, attempts: 16 }
            .or_region(gateways)
    }

    /// Takes the gateways from a cluster file: those of `region`, and the others for failover. It
    /// also takes the cluster's [credentials](Cluster::with_credentials).
    pub fn for_cluster(cluster: &Cluster, region: Region) -> Self {
        Self::among(cluster, region, false)
    }

    /// Like [`Config::for_cluster`], for a client that mostly runs transactions. A large cluster
    /// keeps some gateways for those, which are not busy with plain writes and get each verdict
    /// sooner.
    pub fn for_transactions(cluster: &Cluster, region: Region) -> Self {
        Self::among(cluster, region, true)
    }

    fn among(cluster: &Cluster, region: Region, transactions: bool) -> Self {
        let gateways = |region| {
            let gateways = cluster.gateways_for(region, transactions).into_iter();
            gateways.filter_map(|peer| cluster.host(peer)).map(|host| &cluster.nodes()[host].api)
        };
        let mut others: Vec<Region> = cluster.regions().filter(|other| *other != region).collect();
        others.sort_by_key(|other| other.0.abs_diff(region.0));
        let config =
            others.into_iter().map(gateways).fold(Self::new(gateways(region)), Self::or_region);
        match cluster.credentials() {
            Some(credentials) => config.credentials(credentials),
            None if cluster.is_secure() => config.needing_credentials(),
            None => config,
        }
    }

    /// Gives the token and the `ca.pem` of a secured cluster. Every connection then uses TLS,
    /// whatever a gateway's URL says.
    #[must_use]
    pub fn credentials(self, credentials: &Credentials) -> Self {
        Self { access: Access::with(credentials), ..self }
    }

    fn needing_credentials(self) -> Self {
        match self.access {
            Access::Plain => Self { access: Access::missing_credentials(), ..self },
            _ => self,
        }
    }

    /// Adds another region's gateways, to fail over to when the regions given so far are down or
    /// refuse. A plain write that has already been sent never changes region.
    #[must_use]
    pub fn or_region<A: AsRef<str>>(mut self, gateways: impl IntoIterator<Item = A>) -> Self {
        let mut wants_tls = false;
        let address = |given: A| {
            let (scheme, address) =
                given.as_ref().split_once("://").unwrap_or(("", given.as_ref()));
            wants_tls |= scheme == "https";
            address.trim_end_matches('/').into()
        };
        let gateways: Gateways = gateways.into_iter().map(address).collect();
        self.regions.extend((!gateways.is_empty()).then_some(gateways));
        if wants_tls { self.needing_credentials() } else { self }
    }

    /// Uses this gateway, at `host:port`, whenever it answers: one on the client's own machine,
    /// say. It must be in the client's own region, but need not be among the gateways already
    /// given.
    #[must_use]
    pub fn prefer(mut self, gateway: &str) -> Self {
        let local = self.regions.first().into_iter().flat_map(|home| home.iter());
        let others = local.filter(|other| ***other != *gateway).cloned();
        let home = std::iter::once(gateway.into()).chain(others).collect();
        self.regions.splice(..self.regions.len().min(1), [home]);
        Self { prefers_first: true, ..self }
    }

    /// Never fails over to another region.
    #[must_use]
    pub fn home_only(mut self) -> Self {
        self.regions.truncate(1);
        self
    }

    /// Sets the start of the client's [name](crate::Client::name), which subscribers see. The rest
    /// is random, so that a restarted program never reuses an idempotency key.
    #[must_use]
    pub fn label(self, label: &str) -> Self {
        Self { label: format!("{label}-").into(), ..self }
    }

    /// Sets the time allowed for one call, including all its retries and, for a transaction, all
    /// its attempts. The default is 5 seconds, and the most is 2 minutes.
    #[must_use]
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Sets how many times a transaction's closure may run. The default is 16.
    #[must_use]
    pub fn attempts(self, attempts: u32) -> Self {
        Self { attempts, ..self }
    }
}
