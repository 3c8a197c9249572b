//! The cluster file, as written in TOML and not yet validated.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::num::NonZeroU32;

use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize};

use super::{Peer, StoreKind};
use crate::{Bucket, Edition, Lane, Name, Region, Selection, Shard, Stripe};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    pub id: ClusterId,
    /// Every connection is TLS, and every call needs a token.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub secure: bool,
    /// Of the formats that its nodes write.
    #[serde(default, skip_serializing_if = "Edition::is_default")]
    pub edition: Edition,
    pub regions: Vec<String>,
    /// Replicas of each group in each region.
    pub replicas: u8,
    pub stripes: u16,
    pub shards: Shards,
    #[serde(default)]
    pub attributes: Attributes,
    /// The order matters: a role's replicas take their lanes in the order of their nodes.
    pub nodes: Vec<NodeConfig>,
}

/// Drawn at random when the cluster file is made. It fits a TOML integer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ClusterId(pub i64);

/// How many shards each kind of store has in each region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shards {
    pub kv: u16,
    pub index: u16,
    pub archive: u16,
    pub stream: u16,
}

impl Shards {
    pub fn each(count: u16) -> Self {
        Self { kv: count, index: count, archive: count, stream: count }
    }

    pub fn of(self, kind: StoreKind) -> u16 {
        match kind {
            StoreKind::Kv => self.kv,
            StoreKind::Index => self.index,
            StoreKind::Archive => self.archive,
            StoreKind::Stream => self.stream,
        }
    }
}

/// The attributes that get special treatment. Any other may be written freely.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Attributes {
    /// Searchable by exact value.
    pub indexed: BTreeSet<Name>,
    /// Searchable by word.
    pub text: BTreeSet<Name>,
    /// Written only by transactions, so reading them needs no screen.
    pub transactional: BTreeSet<Name>,
    /// Searchable by range, and sortable.
    pub ordered: BTreeSet<Name>,
}

/// Text leaves out an empty `ordered`, which clients that predate it would refuse. Binary encodings
/// can leave out nothing.
impl Serialize for Attributes {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let is_short = serializer.is_human_readable() && self.ordered.is_empty();
        let lists = self.lists();
        let lists = &lists[..lists.len() - usize::from(is_short)];
        let mut fields = serializer.serialize_struct("Attributes", lists.len())?;
        lists.iter().try_for_each(|(name, list)| fields.serialize_field(name, list))?;
        fields.end()
    }
}

/// A way in which an attribute can be searchable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IndexKind {
    Exact,
    Text,
    Ordered,
}

impl IndexKind {
    pub const ALL: [Self; 3] = [Self::Exact, Self::Text, Self::Ordered];

    /// As `index add --kind` spells it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Exact => "exact",
            Self::Text => "text",
            Self::Ordered => "ordered",
        }
    }

    /// The command that adds such an index, for an error to name.
    pub fn command(self, attribute: &str) -> String {
        let (name, kind) = (shlex::try_quote(attribute).unwrap_or("ATTRIBUTE".into()), self.name());
        match attribute.starts_with('-') {
            true => format!("`meridian index add --kind {kind} -- {name}`"),
            false => format!("`meridian index add {name} --kind {kind}`"),
        }
    }
}

impl Attributes {
    /// Each list, with its name in the cluster file.
    pub fn lists(&self) -> [(&'static str, &BTreeSet<Name>); 4] {
        let Self { indexed, text, transactional, ordered } = self;
        [
            ("indexed", indexed),
            ("text", text),
            ("transactional", transactional),
            ("ordered", ordered),
        ]
    }

    /// Those that have an index of this kind.
    pub fn with(&self, kind: IndexKind) -> &BTreeSet<Name> {
        match kind {
            IndexKind::Exact => &self.indexed,
            IndexKind::Text => &self.text,
            IndexKind::Ordered => &self.ordered,
        }
    }

    pub fn with_mut(&mut self, kind: IndexKind) -> &mut BTreeSet<Name> {
        match kind {
            IndexKind::Exact => &mut self.indexed,
            IndexKind::Text => &mut self.text,
            IndexKind::Ordered => &mut self.ordered,
        }
    }

    /// Those that have an index of any kind.
    pub fn searchable(&self) -> BTreeSet<&Name> {
        IndexKind::ALL.into_iter().flat_map(|kind| self.with(kind)).collect()
    }

    pub fn is_indexed(&self, attribute: &str) -> bool {
        self.indexed.contains(attribute)
    }

    pub fn is_ordered(&self, attribute: &str) -> bool {
        self.ordered.contains(attribute)
    }

    pub fn is_text(&self, attribute: &str) -> bool {
        self.text.contains(attribute)
    }

    pub fn is_transactional(&self, attribute: &str) -> bool {
        self.transactional.contains(attribute)
    }

    /// Whether no plain write can touch anything in `selection`.
    pub fn are_transactional(&self, selection: &Selection) -> bool {
        match selection {
            Selection::All => false,
            Selection::Only(names) => names.iter().all(|name| self.is_transactional(name)),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub name: String,
    pub region: String,
    /// The machines of one zone may fail together, so a move keeps a group's replicas in different ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// `host:port` for other nodes.
    pub peer: String,
    /// `host:port` for HTTP and gRPC. Every node serves its status there; a gateway, the API too.
    pub api: String,
    /// The cores that the node should plan on; by default, all that its machine has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cores: Option<u16>,
    /// The GiB that the node's folder may take; by default, all that its file system has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disk_gb: Option<NonZeroU32>,
    /// The MiB of heap that the node faults in as it starts, so that a sudden load need not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub prefault_mib: Option<NonZeroU32>,
    pub roles: Vec<RoleName>,
    /// Its gateway is reserved for clients that run transactions. It still takes any call.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub express: bool,
    /// The URL of a PostgreSQL database, in which it keeps its copies of key-value shards.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub postgres: Option<String>,
    /// For nodes in the regions named here, the address to dial instead of `peer`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub via: BTreeMap<String, String>,
}

impl NodeConfig {
    /// Whether `postgres` has one, after the user's name or as a parameter.
    pub(super) fn has_password(&self) -> bool {
        let url = self.postgres.as_deref().unwrap_or_default();
        let login = url.split_once("://").and_then(|(_, rest)| rest.split_once('@'));
        login.is_some_and(|(login, _)| login.contains(':'))
            || url.rsplit('=').skip(1).any(|name| name.trim_end().ends_with("password"))
    }
}

/// A role as a node lists it: `hub`, `stripe/2`, `kv/5` or `gateway`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum RoleName {
    Hub,
    Stripe(Stripe),
    Store(StoreKind, Shard),
    Gateway,
}

impl RoleName {
    /// The `nth` holder of this role in a region.
    pub(super) fn nth(self, region: Region, nth: u16) -> Peer {
        let lane = Lane(nth as u8);
        match self {
            Self::Hub => Peer::Hub { region, lane },
            Self::Stripe(stripe) => Peer::Stripe { region, stripe, lane },
            Self::Store(kind, shard) => Peer::Store { region, kind, shard, copy: lane.0 },
            Self::Gateway => Peer::Gateway { region, number: nth },
        }
    }
}

impl From<Peer> for RoleName {
    fn from(peer: Peer) -> Self {
        match peer {
            Peer::Hub { .. } => Self::Hub,
            Peer::Stripe { stripe, .. } => Self::Stripe(stripe),
            Peer::Store { kind, shard, .. } => Self::Store(kind, shard),
            Peer::Gateway { .. } => Self::Gateway,
        }
    }
}

impl fmt::Display for RoleName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Hub => f.write_str("hub"),
            Self::Stripe(stripe) => write!(f, "stripe/{stripe}"),
            Self::Store(kind, shard) => write!(f, "{kind}/{shard}"),
            Self::Gateway => f.write_str("gateway"),
        }
    }
}

impl From<RoleName> for String {
    fn from(role: RoleName) -> Self {
        role.to_string()
    }
}

impl TryFrom<String> for RoleName {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let numbered = text.split_once('/').and_then(|(kind, n)| Some((kind, n.parse().ok()?)));
        let role = match (text.as_str(), numbered) {
            ("hub", _) => Some(Self::Hub),
            ("gateway", _) => Some(Self::Gateway),
            (_, Some(("stripe", n))) => Some(Self::Stripe(Stripe(n))),
            (_, Some((kind, n))) => StoreKind::named(kind).map(|kind| Self::Store(kind, Shard(n))),
            _ => None,
        };
        role.ok_or_else(|| {
            format!(
                "no role is called {text:?}; there are hub, gateway, \
                 stripe/N, kv/N, index/N, archive/N and stream/N"
            )
        })
    }
}

impl ClusterFile {
    /// Whether so many shards would each lie inside one stripe.
    pub(super) fn fits(&self, shards: u16) -> bool {
        (1..=Bucket::COUNT).contains(&shards) && shards.is_multiple_of(self.stripes)
    }

    /// The smallest layout: a node for each lane of each region, with the stores spread among
    /// them, and a gateway on each. Its addresses are empty, for the caller to fill in.
    pub fn compact(id: ClusterId, regions: &[&str], replicas: u8, stripes: u16) -> Self {
        let stores: Vec<RoleName> = (StoreKind::ALL.into_iter())
            .flat_map(|kind| (0..stripes).map(move |shard| RoleName::Store(kind, Shard(shard))))
            .collect();
        let node = |region: &str, lane: u8| NodeConfig {
            name: format!("{region}-{}", lane + 1),
            region: region.to_owned(),
            roles: ([RoleName::Gateway, RoleName::Hub].into_iter())
                .chain((0..stripes).map(|stripe| RoleName::Stripe(Stripe(stripe))))
                .chain(stores.iter().copied().skip(lane.into()).step_by(replicas.into()))
                .collect(),
            ..NodeConfig::default()
        };
        Self {
            id,
            secure: false,
            edition: Edition::NEWEST,
            regions: regions.iter().map(|name| (*name).to_owned()).collect(),
            replicas,
            stripes,
            shards: Shards::each(stripes),
            attributes: Attributes::default(),
            nodes: regions.iter().flat_map(|r| (0..replicas).map(|lane| node(r, lane))).collect(),
        }
    }
}
