//! The status that a role reports, for `meridian status`, the metrics and the simulator.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use meridian_flow::{Resource, ResourceStatus};
use meridian_model::cluster::Version;
use meridian_model::{
    BlockId, EntryCounts, Epoch, Index, Key, LogHistory, LogTime, Name, Peer, Position, Region,
    Stripe, Timeline,
};
use serde::{Deserialize, Serialize};

use crate::records::Watermark;
use crate::{BootId, DiskPressure, ForkCheck, RegionHealth, ReplicaState, Trouble};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "role", rename_all = "snake_case")]
#[allow(clippy::large_enum_variant, reason = "a role has only one at a time")]
pub enum Status {
    Hub(HubStatus),
    Stripe(StripeStatus),
    Store(StoreStatus),
    Gateway(GatewayStatus),
}

/// One replica's view of its group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    pub boot: BootId,
    pub epoch: Epoch,
    pub replica_state: ReplicaState,
    /// A member that was presumed dead, and that it counts as unregistered.
    pub suspended: Option<Peer>,
    /// A member that counts in full beside this one, even after a restart.
    pub sponsored: Option<Peer>,
    /// It is empty, but has come far enough to make a quorum with both other members.
    pub stands_in: bool,
    /// It has obeyed [`crate::AdminCommand::Abandon`] for this epoch.
    pub abandoned: bool,
    /// It lacks records of its group that another region has copied, or that a block names, and
    /// has not been caught up since it started.
    pub outrun: bool,
    pub fork_check: ForkCheck,
    pub term: u64,
    pub leader: Option<Peer>,
    /// The records through here have been trimmed.
    pub base: Index,
    pub committed: Index,
    /// In the first epoch, 0 until the group has elected its first leader.
    pub last: Index,
}

impl GroupStatus {
    /// Whether this replica has seen an election in its epoch.
    pub fn has_history(&self) -> bool {
        self.term > self.epoch.first_term()
    }

    fn trouble(&self) -> Option<Trouble> {
        match (self.replica_state, self.leader) {
            (ReplicaState::Empty, _) => Some(Trouble::Empty),
            (ReplicaState::Superseded, _) => Some(Trouble::Superseded),
            (_, None) if self.outrun => Some(Trouble::OldCopies),
            // A live leader would have passed on its check, so this one is known by a late message.
            _ if self.outrun && self.fork_check == ForkCheck::Unchecked => Some(Trouble::OldCopies),
            (ReplicaState::Restored, _) => Some(Trouble::Restored),
            _ if self.fork_check == ForkCheck::Unchecked => Some(Trouble::Uncompared),
            (ReplicaState::Unregistered | ReplicaState::Vouched, _) => Some(Trouble::Unregistered),
            // The other regions have answered, and have yet to take a new record from its leader.
            _ if self.fork_check == ForkCheck::Provisional => Some(Trouble::Uncompared),
            (ReplicaState::Registered, None) => Some(Trouble::Leaderless),
            (ReplicaState::Registered, Some(_)) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HubStatus {
    pub health: RegionHealth,
    pub sequencer: GroupStatus,
    pub merger: GroupStatus,
    pub logged: LoggedConfiguration,
    /// For each region, the last block that this hub holds.
    pub blocks: Vec<BlockId>,
    pub certified: Watermark,
    /// Through `certified`.
    pub entries: EntryCounts,
    /// Through `certified`. It stays on the hub's node.
    #[serde(skip)]
    pub history: Arc<LogHistory>,
    /// Entries of this region's log that are sealed but have no position yet.
    pub backlog: u64,
    /// Each region's backlog that this hub is folding, as the merger's leader.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub merges: Vec<MergeStatus>,
    /// To each region; `None` if it cannot be reached.
    pub round_trips: Vec<Option<Duration>>,
    /// The peers abroad that it reaches through other replicas, since its link is broken or slow.
    pub relayed: Vec<Peer>,
    pub disk_pressure: DiskPressure,
    pub hottest: Vec<Hotspot>,
    pub resources: Vec<ResourceStatus>,
    pub ids: DedupStatus,
    /// The time at which entries' times stand still, if they do.
    pub time_ahead: Option<meridian_model::Date>,
    /// How far its date is, at the least, from a quorum's. `None` if it hears no quorum.
    pub clock_skew: Option<Duration>,
}

/// What sets the pace at which a region's backlog is folded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MergeStatus {
    pub region: Region,
    /// The rate that is allowed, as a multiple of the one at which the backlog was written.
    pub speed: f64,
    /// The blocks that the other regions are ready for, and that wait only for that rate.
    pub ready_blocks: u64,
    /// The rate falls while stores or gateways have a longer queue than this.
    pub yields_at: Duration,
    /// The most that `speed` may be, and the speed at which the backlog is shipped.
    #[serde(default)]
    pub pace: f64,
    /// How many times their usual time each region's live calls take. The highest sets the pace.
    #[serde(default)]
    pub slowdowns: Vec<(Region, f64)>,
}

/// The configuration that the global log has, as of the last fold that a hub knows to be committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedConfiguration {
    pub version: Version,
    /// Of that fold.
    pub timeline: Timeline,
    pub time: LogTime,
    /// The only retention by which history may be deleted.
    #[serde(default)]
    pub retention: Option<Duration>,
}

/// How full a certifier's, or a stripe's, dedup table is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DedupStatus {
    pub clients: u64,
    pub bytes: u64,
    pub fullest: QuotaUse,
}

/// The quota of which the largest part has been used.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaUse {
    /// The holder of the token, or else the address. Empty for the quota that all clients share.
    pub holder: Key,
    pub bytes: u64,
    pub quota_bytes: u64,
}

impl QuotaUse {
    pub fn ratio(&self) -> f64 {
        self.bytes as f64 / self.quota_bytes.max(1) as f64
    }
}

impl fmt::Display for QuotaUse {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (percent, mib) = (100.0 * self.ratio(), self.quota_bytes as f64 / f64::from(1 << 20));
        match self.holder.as_str() {
            "" => write!(f, "{percent:.0}% of the {mib} MiB that all clients share"),
            holder => write!(f, "{percent:.0}% of the {mib} MiB that {holder} may have"),
        }
    }
}

/// A field that transactions conflict on. The rates are over the last few seconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hotspot {
    pub entity: Key,
    pub attribute: Name,
    /// Rejections that name it, from all regions.
    pub conflicts_per_s: f64,
    /// Commits by those who take turns on it, from all regions.
    pub commits_per_s: f64,
    /// Transactions that this hub has refused because the wait queue was full.
    pub refusals_per_s: f64,
    /// Callers in its wait queue, from all regions.
    pub waiting: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeStatus {
    pub group: GroupStatus,
    /// How far its feed goes.
    pub fed: Watermark,
    /// Since it started, it has refetched every remote batch that its disk may have held before.
    pub backfilled: bool,
    /// It has a batch that follows a lost block, and so can never be sealed.
    pub is_orphaned: bool,
    /// See [`HubStatus::relayed`].
    pub relayed: Vec<Peer>,
    pub log_check: LogCheck,
    /// Writes that it has accepted and not yet answered.
    pub waiting: u64,
    /// For how long a probe has waited for a batch of its group to reach the global log.
    pub undecided: Option<Duration>,
    pub disk_pressure: DiskPressure,
    pub ids: DedupStatus,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreStatus {
    pub applied: Watermark,
    pub saved: Watermark,
    pub activity: StoreActivity,
    /// Queries that wait for their position or for a reader.
    pub waiting: u64,
    /// How often this boot has been re-seeded.
    pub seedings: u64,
    pub log_check: LogCheck,
    /// It has to be re-seeded, and has asked every other copy in vain.
    pub lacks_donor: bool,
    /// Since it started or was seeded, it has saved all that its stripe then had.
    pub refilled: bool,
    /// Its log has vouched for it, and offers all that follows what it has saved. So it is whole with the
    /// log, though it may have stopped for want of room, and never be refilled.
    #[serde(default)]
    pub continues_in_log: bool,
    /// How long ago a search or a watch may last have had a page from it, and so may want the next.
    pub unread_for: Option<Duration>,
    /// Why it cannot read a file that it needs to compact, and so to delete old history. It is not
    /// a [`Trouble`], since the copy still applies, saves and answers, and so is ready.
    #[serde(default)]
    pub compaction_blocked: Option<String>,
    /// Why an archive has lately been unable to read a file for a replay.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replay_blocked: Option<String>,
    /// See [`AdminCommand::DigestState`](crate::AdminCommand::DigestState).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state_digest: Option<(Position, StateDigest)>,
}

/// The [sum of a store's state](meridian_model::query::Digest::state) at one position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StateDigest {
    Pending,
    Sum(u64),
    /// It no longer has that position.
    Failed,
}

/// Whether what a stripe replica or a store holds is known to be from its region's global log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogCheck {
    Unconfirmed,
    Confirmed,
    Diverged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StoreActivity {
    Following,
    Importing {
        done: u64,
        of: u64,
    },
    Seeding,
    /// The log has been trimmed past it, and there is no other copy to seed it from.
    Stranded,
    /// An operator told it to stop applying.
    Held,
    /// It applies nothing until its disk has room.
    LowOnDisk,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayStatus {
    /// The best that any hub of its region reports.
    pub health: RegionHealth,
    pub head: Position,
    /// No later entry has an earlier time.
    pub date: Option<meridian_model::Date>,
    /// The log's first entry, if the cluster was restored from a backup.
    pub restore: Option<meridian_model::Restore>,
    /// `None` until it knows them.
    pub caveats: Option<meridian_model::Caveats>,
    /// Calls in progress, but for watches that wait for a change.
    pub waiting: u64,
    /// Of those, the heavy writes and transactions that wait to be admitted.
    pub queued: u64,
    /// And the light calls that do.
    pub admitting: u64,
    /// See [`meridian_flow::Grant::queue`].
    pub queue: Duration,
    /// It refuses writes, since no copy of some shard has room for them.
    pub has_full_shard: bool,
    /// The calls that it has refused for want of each resource, since it started.
    pub refused: Vec<(Resource, u64)>,
    /// The gets that it has sent to a second copy because the first was late, since it started.
    pub hedges: u64,
    /// The nodes that most hubs of its region have found to be far slower than the others.
    #[serde(default)]
    pub slow_nodes: Vec<String>,
    /// Its own node is one of those, and the other gateways have room for its clients.
    #[serde(default)]
    pub sends_clients_away: bool,
    pub undecided: Vec<Undecided>,
}

/// For this long work of one kind has waited or failed, and none has been decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undecided {
    /// For plain writes; `None` for transactions.
    pub stripe: Option<Stripe>,
    pub time: Duration,
}

impl Undecided {
    pub fn work(&self) -> String {
        self.stripe.map_or("transactions".to_owned(), |it| format!("writes to stripe {it}"))
    }
}

impl Status {
    /// The kinds of work that the role at `me` has seen stalled, however briefly.
    pub fn undecided(&self, me: Peer) -> Vec<Undecided> {
        match (self, me) {
            (Self::Gateway(gateway), _) => gateway.undecided.clone(),
            (Self::Stripe(status), Peer::Stripe { stripe, .. }) => Vec::from_iter(
                status.undecided.map(|time| Undecided { stripe: Some(stripe), time }),
            ),
            _ => Vec::new(),
        }
    }

    /// The groups that the role is a replica in, its region's own first.
    pub fn groups(&self) -> impl Iterator<Item = &GroupStatus> {
        let groups = match self {
            Self::Hub(hub) => [Some(&hub.sequencer), Some(&hub.merger)],
            Self::Stripe(stripe) => [Some(&stripe.group), None],
            Self::Store(_) | Self::Gateway(_) => [None, None],
        };
        groups.into_iter().flatten()
    }

    pub fn relayed(&self) -> &[Peer] {
        match self {
            Self::Hub(HubStatus { relayed, .. }) | Self::Stripe(StripeStatus { relayed, .. }) => {
                relayed
            }
            Self::Store(_) | Self::Gateway(_) => &[],
        }
    }

    pub fn ids(&self) -> Option<&DedupStatus> {
        match self {
            Self::Hub(hub) => Some(&hub.ids),
            Self::Stripe(stripe) => Some(&stripe.ids),
            Self::Store(_) | Self::Gateway(_) => None,
        }
    }

    /// How far the role has got in the global log. `None` for a gateway, which counts no folds.
    pub fn mark(&self) -> Option<Watermark> {
        match self {
            Self::Hub(hub) => Some(hub.certified),
            Self::Stripe(stripe) => Some(stripe.fed),
            Self::Store(store) => Some(store.applied),
            Self::Gateway(_) => None,
        }
    }

    pub fn log_check(&self) -> LogCheck {
        match self {
            Self::Hub(HubStatus { health, .. }) | Self::Gateway(GatewayStatus { health, .. }) => {
                if *health == RegionHealth::Diverged {
                    LogCheck::Diverged
                } else {
                    LogCheck::Confirmed
                }
            }
            Self::Stripe(stripe) => stripe.log_check,
            Self::Store(store) => store.log_check,
        }
    }

    pub fn position(&self) -> Position {
        match self {
            Self::Gateway(gateway) => gateway.head,
            _ => self.mark().unwrap_or_default().position,
        }
    }

    /// Whether the role holds all that the cluster counts on it for, and has its full vote, so that
    /// one of its peers may lose a disk. An election, a backlog or a cut does not change that. A
    /// role that is not refilled always has a [trouble](Self::trouble).
    pub fn is_refilled(&self) -> bool {
        let counts = |group: &GroupStatus| {
            group.fork_check != ForkCheck::Forked
                && matches!(group.trouble(), None | Some(Trouble::Leaderless))
        };
        let holds_its_share = match self {
            Self::Hub(HubStatus { health, .. }) | Self::Gateway(GatewayStatus { health, .. }) => {
                *health != RegionHealth::Starting
            }
            Self::Stripe(stripe) => stripe.backfilled,
            Self::Store(store) => {
                store.refilled
                    && !matches!(store.activity, StoreActivity::Seeding | StoreActivity::Stranded)
            }
        };
        holds_its_share && self.log_check() == LogCheck::Confirmed && self.groups().all(counts)
    }

    pub fn trouble(&self) -> Option<Trouble> {
        let in_region = |health| match health {
            RegionHealth::Open => None,
            RegionHealth::Behind => Some(Trouble::Behind),
            RegionHealth::CutOff => Some(Trouble::CutOff),
            RegionHealth::Starting => Some(Trouble::Starting),
            RegionHealth::Diverged => Some(Trouble::Diverged),
        };
        let in_log = (self.log_check() == LogCheck::Unconfirmed).then_some(Trouble::Unconfirmed);
        let on_disk = |pressure| match pressure {
            DiskPressure::Normal => None,
            DiskPressure::OverBudget => Some(Trouble::OverBudget),
            DiskPressure::LowOnDisk => Some(Trouble::LowOnDisk),
        };
        match self {
            _ if self.log_check() == LogCheck::Diverged => Some(Trouble::Diverged),
            _ if self.groups().any(|it| it.fork_check == ForkCheck::Forked) => {
                Some(Trouble::Forked)
            }
            Self::Hub(hub) if hub.disk_pressure != DiskPressure::Normal => {
                on_disk(hub.disk_pressure)
            }
            Self::Hub(hub) if hub.sequencer.trouble() == Some(Trouble::Uncompared) => {
                Some(Trouble::Uncompared)
            }
            Self::Hub(hub) if hub.health == RegionHealth::CutOff => in_region(hub.health),
            // Its votes count only beside those of every other region.
            Self::Hub(HubStatus { sequencer, merger, round_trips, .. })
                if sequencer.trouble().is_none()
                    && (merger.replica_state, merger.leader)
                        == (ReplicaState::Unregistered, None)
                    && round_trips.len() > 1 =>
            {
                Some(Trouble::Uncompared)
            }
            Self::Hub(hub) => {
                self.groups().find_map(GroupStatus::trouble).or(in_region(hub.health))
            }
            Self::Stripe(stripe) if stripe.is_orphaned => Some(Trouble::Orphaned),
            Self::Stripe(stripe) => {
                let in_cluster = (!stripe.backfilled).then_some(Trouble::Backfilling);
                on_disk(stripe.disk_pressure).or(stripe.group.trouble()).or(in_log).or(in_cluster)
            }
            Self::Gateway(gateway) => {
                in_region(gateway.health).or(gateway.has_full_shard.then_some(Trouble::FullShard))
            }
            Self::Store(store) => match store.activity {
                StoreActivity::Following => {
                    in_log.or((!store.refilled).then_some(Trouble::Refilling))
                }
                StoreActivity::Importing { .. } => Some(Trouble::Importing),
                StoreActivity::Seeding if store.lacks_donor => Some(Trouble::NoDonor),
                StoreActivity::Seeding => Some(Trouble::Seeding),
                StoreActivity::Stranded => Some(Trouble::Damaged),
                StoreActivity::Held => Some(Trouble::Held),
                StoreActivity::LowOnDisk => Some(Trouble::Halted),
            },
        }
    }
}
