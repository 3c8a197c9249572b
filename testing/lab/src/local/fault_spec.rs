//! The kinds of fault, and which targets each can be aimed at.

use std::fmt;
use std::str::FromStr;

use anyhow::{Result, bail, ensure};
use meridian_model::Cluster;
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

use super::target::{FaultTarget, TargetRole};

/// The longest delay that a fault may give.
const MOST_MS: u32 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// A network partition around the target nodes. Their clients still reach them.
    Cut,
    CutLink,
    /// A one-way partition: what the target nodes send is lost. On a link, what the first end
    /// sends.
    Mute,
    /// The opposite one-way partition: what is sent to them is lost.
    Deafen,
    /// As by a firewall: the connections that they dial are lost, and those dialled to them work.
    BarOut,
    /// The reverse.
    BarIn,
    /// Adds a delay each way: to a link, or to everything between the nodes hit and the others.
    SlowLink,
    /// Gives a link another round trip.
    RoundTrip,
    /// Every sync takes longer by the delay.
    SlowDisk,
    Kill,
    /// A graceful stop, by `SIGTERM`.
    Stop,
    Pause,
    /// On one machine this is only a kill: what was written but not synced survives.
    PowerLoss,
    /// A kill, and the node returns with an empty disk.
    Wipe,
    /// The disk is copied. When the fault ends, the node is killed and restarted from the copy.
    OldDisk,
    /// Every shard of a store, in the target's region, stops applying.
    Lag,
}

impl FaultKind {
    /// Whether it acts on the network, and leaves the nodes alone.
    pub fn is_on_links(self) -> bool {
        self.cuts() || self.slows_links()
    }

    fn slows_links(self) -> bool {
        matches!(self, Self::SlowLink | Self::RoundTrip)
    }

    /// Whether the nodes that it hits go on with all their work, however slowly.
    pub fn only_slows(self) -> bool {
        self.slows_links() || matches!(self, Self::SlowDisk | Self::Lag)
    }

    /// Whether it loses messages, one way or both.
    pub fn cuts(self) -> bool {
        matches!(self, Self::Cut | Self::CutLink | Self::Mute | Self::Deafen) || self.bars()
    }

    /// Whether it goes by who dialled, and not by who sends.
    pub(crate) fn bars(self) -> bool {
        matches!(self, Self::BarOut | Self::BarIn)
    }

    /// The senders and receivers that it acts on, when it comes between these nodes and those.
    pub(crate) fn parts(self, these: &[usize], those: &[usize]) -> Vec<(usize, usize)> {
        match self {
            Self::Mute | Self::BarOut => pairs(these, those),
            Self::Deafen | Self::BarIn => pairs(those, these),
            _ => [pairs(these, those), pairs(those, these)].concat(),
        }
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl FromStr for FaultKind {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

/// A fault that is yet to be injected.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultSpec {
    pub kind: FaultKind,
    pub target: String,
    /// How slow, for the kinds that slow something.
    #[serde(default)]
    pub ms: Option<u32>,
}

impl FaultSpec {
    /// Reads its target, and refuses a fault that could not be applied.
    pub fn aim(&self, cluster: &Cluster) -> Result<FaultTarget> {
        let Self { kind, target: name, ms } = self;
        let is_timed = kind.slows_links() || *kind == FaultKind::SlowDisk;
        match ms {
            None => ensure!(!is_timed, "{kind} needs a delay, in ms"),
            Some(_) if !is_timed => bail!("{kind} takes no delay"),
            Some(ms) => ensure!(*ms <= MOST_MS, "a delay can be {MOST_MS} ms at most"),
        }
        let target = FaultTarget::parse(cluster, name)?;
        match (kind, &target) {
            (_, FaultTarget::Link(_)) => {
                ensure!(kind.is_on_links(), "a link can only be cut or slowed")
            }
            (FaultKind::CutLink | FaultKind::RoundTrip, _) => {
                bail!("{kind} needs a link, such as east-west or east-1:east-2")
            }
            (FaultKind::Lag, FaultTarget::One(_, part)) => {
                let may_lag = matches!(part, TargetRole::Any | TargetRole::Store(_));
                ensure!(may_lag, "only a store can lag");
            }
            _ => {}
        }
        Ok(target)
    }
}

fn pairs(these: &[usize], those: &[usize]) -> Vec<(usize, usize)> {
    let all = these.iter().flat_map(|a| those.iter().map(move |b| (*a, *b)));
    all.filter(|(a, b)| a != b).collect()
}

#[cfg(test)]
mod tests {
    use meridian_model::ClusterId;
    use meridian_model::cluster::ClusterFile;

    use super::*;

    #[test]
    fn a_delay_goes_with_the_kinds_that_slow_something_and_a_link_with_those_of_the_network() {
        let file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 3, 1);
        let cluster = Cluster::new(file).unwrap();
        let fits = |kind: &str, target: &str, ms| {
            let spec = FaultSpec { kind: kind.parse().unwrap(), target: target.into(), ms };
            spec.aim(&cluster).is_ok()
        };
        assert!(fits("slow_link", "merger", Some(334)) && !fits("slow_link", "merger", None));
        assert!(fits("mute", "east-1:east-2", None) && !fits("mute", "east-1:east-2", Some(1)));
        assert!(fits("round_trip", "east-west", Some(0)) && !fits("round_trip", "east", Some(9)));
        assert!(fits("slow_disk", "east-1", Some(100)) && !fits("slow_disk", "east-west", Some(9)));
    }
}
