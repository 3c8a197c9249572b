//! The names by which clients reach gateways through a balancer. Every gateway's certificate has
//! them all, so none may be a name that tells one node from another.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use meridian_model::Cluster;
use rustls::pki_types::DnsName;

use super::tls::{IDENTITY_DOMAIN, host_of};

/// They are sent in every handshake.
const MAX_NAMES: usize = 32;

/// A DNS name or an IP address, in one spelling. It is never a wildcard or a node's identity.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BalancerName(String);

impl BalancerName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for BalancerName {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        if let Ok(address) = text.trim_matches(['[', ']']).parse::<IpAddr>() {
            return Ok(Self(address.to_string()));
        }
        DnsName::try_from(text).ok().with_context(|| {
            format!("{text:?} is not a DNS name or an IP address; give it with no port or wildcard")
        })?;
        let name = text.trim_end_matches('.').to_ascii_lowercase();
        ensure!(
            !name.ends_with(IDENTITY_DOMAIN),
            "names under {IDENTITY_DOMAIN} are how nodes recognise each other"
        );
        Ok(Self(name))
    }
}

pub(super) fn check(balancers: &BTreeSet<BalancerName>, cluster: &Cluster) -> Result<()> {
    ensure!(balancers.len() <= MAX_NAMES, "balancers may have {MAX_NAMES} names in all");
    for node in cluster.nodes() {
        let host = host_of(&node.api);
        ensure!(
            !host.parse().is_ok_and(|host: BalancerName| balancers.contains(&host)),
            "{host} is the host of {}, so it cannot name a balancer too: any gateway could then \
             pass for that node",
            node.name
        );
    }
    Ok(())
}
