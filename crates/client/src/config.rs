//! Where a client's gateways are, and how long it keeps trying.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::{Cluster, Credentials, Region, limits};

use crate::link::Access;

/// One region's gateways, each as `host:port`.
pub(crate) type Gateways = Arc<[Arc<str>]>;

/// Cheap to clone, for those who make many clients.
#[derive(Clone, Debug)]
pub struct Config {
    /// In order of preference. The first is home.
    pub(crate) regions: Vec<Gateways>,
    /// Whether the first gateway at home is to be used whenever it answers.
    pub(crate) prefers_first: bool,
    pub(crate) access: Access,
    pub(crate) label: Arc<str>,
    pub(crate) timeout: Duration,
    pub(crate) attempts: u32,
}

impl Config {
    /// The gateways of the client's own region, as `host:port` or as URLs. They must
    /// all be in one region, or a resent write could take effect twice.
    pub fn new<A: AsRef<str>>(gateways: impl IntoIterator<Item = A>) -> Self {
        let (label, timeout) = (Arc::default(), limits::DEFAULT_TIMEOUT);
        let access = Access::Plain;
        Self { regions: Vec::new(), prefers_first: false, access, label, timeout, attempts: 16 }
            .or_region(gateways)
    }

    /// At home in `region`, and turning to the others when it has to. It has the cluster's
    /// [credentials](Cluster::with_credentials).
    pub fn for_cluster(cluster: &Cluster, region: Region) -> Self {
        Self::among(cluster, region, false)
    }

    /// The same, for a client that mostly runs transactions. A large cluster keeps express gateways
    /// for those, which are not busy with bulk updates and hear each verdict at once.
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

    /// For a secured cluster. Every connection is then TLS, whatever a gateway's URL says.
    #[must_use]
    pub fn credentials(self, credentials: &Credentials) -> Self {
        Self { access: Access::with(credentials), ..self }
    }

    fn needing_credentials(self) -> Self {
        match self.access {
            Access::Plain => Self { access: Access::lacking(), ..self },
            _ => self,
        }
    }

    /// Adds one more region's gateways, for when those before are down or refuse.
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

    /// Uses this gateway, at `host:port`, whenever it answers: one on the client's own machine, say.
    /// It must be in the home region, but need not be among the gateways already given.
    #[must_use]
    pub fn prefer(mut self, gateway: &str) -> Self {
        let at_home = self.regions.first().into_iter().flat_map(|home| home.iter());
        let others = at_home.filter(|other| ***other != *gateway).cloned();
        let home = std::iter::once(gateway.into()).chain(others).collect();
        self.regions.splice(..self.regions.len().min(1), [home]);
        Self { prefers_first: true, ..self }
    }

    /// Never turns to another region.
    #[must_use]
    pub fn home_only(mut self) -> Self {
        self.regions.truncate(1);
        self
    }

    /// Starts the client's name, which subscribers see in ids. The rest is random, so that a
    /// restarted program never reuses an id.
    #[must_use]
    pub fn label(self, label: &str) -> Self {
        Self { label: format!("{label}-").into(), ..self }
    }

    /// For one call, with all its resends and reruns. The default is 5 seconds.
    #[must_use]
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// How many times a transaction's closure may be run. The default is 16.
    #[must_use]
    pub fn attempts(self, attempts: u32) -> Self {
        Self { attempts, ..self }
    }
}
