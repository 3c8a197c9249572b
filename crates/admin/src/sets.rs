//! A set of shards that is building or retiring, as the commands and the console show it.

use std::fmt;

use meridian_model::cluster::{SetStage, ShardSet};
use meridian_model::{IndexKind, Name, Peer, Position, StoreKind};
use meridian_protocol::status::Status;
use meridian_steward::{LINGER, linger_of};
use serde::Serialize;

use crate::ClusterStatus;

#[derive(Clone, Debug, Serialize)]
pub struct SetSummary {
    pub kind: StoreKind,
    pub shards: u16,
    pub stage: SetStage,
    /// The indexes that it has and the serving set lacks, and the reverse. Only while it builds.
    pub adds: Vec<Name>,
    pub drops: Vec<Name>,
    pub copies: usize,
    pub built_copies: usize,
    /// How many entries its slowest copy has yet to apply.
    pub entries_to_go: u64,
    /// The regions in which this stage is not over.
    pub waits_for: Vec<String>,
    /// A search or a watch has lately had a page from it, and may want the next.
    pub is_read: bool,
    /// Its state is being compared with that of the set that it is to replace.
    pub is_compared: bool,
}

impl SetSummary {
    pub fn of(status: &ClusterStatus, set: &ShardSet) -> Self {
        let cluster = &*status.cluster;
        let answered = || status.roles().filter(|(peer, _): &(Peer, _)| set.has(*peer));
        let copies = cluster.copies_in(set).count();
        let slowest = answered().map(|(_, store)| store.position()).min();
        let slowest = slowest.filter(|_| answered().count() == copies).unwrap_or(Position::ZERO);
        let only_in = |one: &ShardSet, other: &ShardSet| {
            let kinds = IndexKind::ALL.into_iter().filter(|_| set.stage == SetStage::Building);
            kinds.flat_map(|it| one.attributes.with(it) - other.attributes.with(it)).collect()
        };
        let waiting = cluster.regions().filter(|region| !set.passed.contains(region));
        let stores = || {
            answered()
                .filter_map(|(_, it)| if let Status::Store(it) = it { Some(it) } else { None })
        };
        Self {
            is_read: stores()
                .filter_map(|it| it.unread_for)
                .any(|it| it < linger_of(set.kind, LINGER)),
            is_compared: set.stage == SetStage::Building
                && stores().any(|it| it.state_digest.is_some()),
            kind: set.kind,
            shards: set.count,
            stage: set.stage,
            adds: only_in(set, cluster.serving(set.kind)),
            drops: only_in(cluster.serving(set.kind), set),
            copies,
            built_copies: answered().filter(|(_, store)| store.is_refilled()).count(),
            entries_to_go: status.entries_after(slowest),
            waits_for: waiting.map(|region| cluster.region_name(region).to_owned()).collect(),
        }
    }

    pub fn all(status: &ClusterStatus) -> Vec<Self> {
        status.cluster.changing_sets().map(|set| Self::of(status, set)).collect()
    }
}

impl fmt::Display for SetSummary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kind, shards, stage, copies, built_copies, entries_to_go, .. } = self;
        write!(f, "{stage} {shards} {kind} shard{}", if *shards == 1 { "" } else { "s" })?;
        self.adds.iter().try_for_each(|name| write!(f, ", with {name:?}"))?;
        self.drops.iter().try_for_each(|name| write!(f, ", without {name:?}"))?;
        if *stage == SetStage::Building && built_copies < copies {
            write!(
                f,
                ": {built_copies} of {copies} copies are ready, {entries_to_go} entries to go"
            )
        } else {
            let why = match (stage, kind) {
                (SetStage::Building, _) if self.is_compared => {
                    "being compared with the old ones in"
                }
                (SetStage::Retiring, StoreKind::Index) if self.is_read => {
                    "kept for the later pages of searches in"
                }
                (SetStage::Retiring, _) if self.is_read => "kept for watches that are behind in",
                _ => "waiting for",
            };
            write!(f, ": {why} {}", self.waits_for.join(", "))
        }
    }
}
