//! What a fault is aimed at, and which nodes that means just now.

use anyhow::{Context, Result, bail};
use meridian_admin::ClusterStatus;
use meridian_model::{Cluster, Peer, Region, StoreKind};
use rand::Rng;
use rand::seq::IndexedRandom;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FaultTarget {
    /// Every node.
    All,
    Region(Region),
    /// Between every node of the one and every node of the other.
    Link(Box<[FaultTarget; 2]>),
    Node(usize),
    /// One node, picked when the fault starts, in that region or in any.
    One(Option<Region>, TargetRole),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TargetRole {
    Any,
    Sequencer,
    Stripe,
    Merger,
    Certifier,
    Store(StoreKind),
    Gateway,
}

impl FaultTarget {
    pub fn parse(cluster: &Cluster, text: &str) -> Result<Self> {
        let part = |text: &str| Self::part(cluster, text);
        let region = |name| cluster.region_named(name).map(Self::Region);
        let link = |a, b| (a != b).then(|| Self::Link(Box::new([a, b])));
        let of_regions = |(at, _)| link(region(&text[..at])?, region(&text[at + 1..])?);
        (part(text).or((text == "all").then_some(Self::All)))
            .or_else(|| text.match_indices('-').find_map(of_regions))
            .or_else(|| text.split_once(':').and_then(|(a, b)| link(part(a)?, part(b)?)))
            .with_context(|| {
                format!(
                    "no target is called {text:?}; name a region ({}), a node, all, or one of any, \
                     log, stripe, merger, certifier, kv, index, archive, stream and gateway, alone \
                     or as REGION/NAME; or a link, as REGION-REGION or TARGET:TARGET",
                    cluster.file().regions.join(", ")
                )
            })
    }

    /// A target that can be one end of a link.
    fn part(cluster: &Cluster, text: &str) -> Option<Self> {
        let one = || match text.split_once('/') {
            Some((at, part)) => {
                Some(Self::One(Some(cluster.region_named(at)?), TargetRole::named(part)?))
            }
            None => Some(Self::One(None, TargetRole::named(text)?)),
        };
        (cluster.region_named(text).map(Self::Region))
            .or_else(|| cluster.node_named(text).map(Self::Node))
            .or_else(one)
    }

    /// Whether a fault of the network here may come between two nodes of one region.
    pub fn may_divide_a_region(&self, cluster: &Cluster) -> bool {
        match self {
            Self::All | Self::Region(_) => false,
            Self::Node(_) | Self::One(..) => true,
            Self::Link(ends) => {
                let [a, b] = ends.each_ref().map(|end| end.region(cluster));
                a.zip(b).is_none_or(|(a, b)| a == b)
            }
        }
    }

    /// The one region that it is sure to lie in.
    pub fn region(&self, cluster: &Cluster) -> Option<Region> {
        match *self {
            Self::All | Self::Link(_) => None,
            Self::Region(region) => Some(region),
            Self::Node(node) => cluster.region_named(&cluster.nodes()[node].region),
            Self::One(region, _) => region,
        }
    }

    /// The nodes that it names. Only those that answered `status` can be picked.
    pub(crate) fn resolve(&self, status: &ClusterStatus, rng: &mut impl Rng) -> Result<Vec<usize>> {
        Ok(match *self {
            Self::All => status.cluster.present_nodes().collect(),
            Self::Region(region) => nodes_of(&status.cluster, region),
            Self::Link(_) => bail!("a link is not a set of nodes"),
            Self::Node(node) => vec![node],
            Self::One(region, part) => {
                vec![part.pick(region, status, rng).context("no such node is running")?]
            }
        })
    }
}

pub(crate) fn nodes_of(cluster: &Cluster, region: Region) -> Vec<usize> {
    cluster.nodes_in(region).collect()
}

impl TargetRole {
    fn named(name: &str) -> Option<Self> {
        match name {
            "any" => Some(Self::Any),
            "log" => Some(Self::Sequencer),
            "stripe" => Some(Self::Stripe),
            "merger" => Some(Self::Merger),
            "certifier" => Some(Self::Certifier),
            "gateway" => Some(Self::Gateway),
            _ => StoreKind::named(name).map(Self::Store),
        }
    }

    pub(crate) fn includes(self, peer: Peer) -> bool {
        match (self, peer) {
            (Self::Store(wanted), Peer::Store { kind, .. }) => kind == wanted,
            (Self::Any, _)
            | (Self::Sequencer | Self::Merger | Self::Certifier, Peer::Hub { .. })
            | (Self::Stripe, Peer::Stripe { .. })
            | (Self::Gateway, Peer::Gateway { .. }) => true,
            _ => false,
        }
    }

    /// The leader, or else the busiest node.
    fn pick(
        self,
        region: Option<Region>,
        status: &ClusterStatus,
        rng: &mut impl Rng,
    ) -> Option<usize> {
        let leads = |peer| match self {
            Self::Merger => status.merger_leader() == Some(peer),
            // Every certifier is active, but verdicts come soonest from beside the sequencer's
            // leader.
            Self::Sequencer | Self::Stripe | Self::Certifier => {
                status.leader_beside(peer) == Some(peer)
            }
            _ => false,
        };
        let mut candidates: Vec<(bool, f64, usize)> = (status.roles().map(|(peer, _)| peer))
            .filter(|peer| self.includes(*peer) && region.is_none_or(|only| peer.region() == only))
            .filter_map(|peer| {
                let host = status.cluster.host(peer)?;
                Some((leads(peer), status.nodes[host].as_ref().ok()?.usage.cpu_seconds, host))
            })
            .collect();
        candidates.dedup();
        let picked = match self {
            Self::Any => candidates.choose(rng),
            _ => candidates.iter().max_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))),
        };
        picked.map(|(_, _, host)| *host)
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::ClusterId;
    use meridian_model::cluster::ClusterFile;

    use super::*;

    #[test]
    fn targets_are_told_apart_even_when_regions_have_hyphens() {
        let file = ClusterFile::example(ClusterId(1), &["us-east", "us", "west"], 3, 1);
        let cluster = Cluster::new(file).unwrap();
        let parse = |text| FaultTarget::parse(&cluster, text).ok();
        assert_eq!(parse("us-east"), Some(FaultTarget::Region(Region(0))));
        let link = |a, b| Some(FaultTarget::Link(Box::new([a, b])));
        let [us_east, west] = [0, 2].map(|at| FaultTarget::Region(Region(at)));
        assert_eq!(parse("us-east-west"), link(us_east, west.clone()));
        assert_eq!(parse("us-2:west"), link(FaultTarget::Node(4), west));
        assert_eq!(parse("us-2"), Some(FaultTarget::Node(4)));
        assert_eq!(parse("merger"), Some(FaultTarget::One(None, TargetRole::Merger)));
        let kv = TargetRole::Store(StoreKind::Kv);
        assert_eq!(parse("west/kv"), Some(FaultTarget::One(Some(Region(2)), kv)));
        for wrong in
            ["", "-", "north", "us-us", "north/kv", "west/disk", "us-4", "us-2:us-2", "all:us"]
        {
            assert_eq!(parse(wrong), None, "{wrong}");
        }
        let divides = |text| parse(text).unwrap().may_divide_a_region(&cluster);
        assert!(["us-2", "us-1:us-2", "merger:west", "us/log:us"].into_iter().all(divides));
        assert!(!["us", "us-west", "us-1:west-2", "us/log:west"].into_iter().any(divides));
    }
}
