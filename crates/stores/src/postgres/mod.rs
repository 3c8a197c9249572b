//! A copy of the key-value store that is kept in PostgreSQL, where SQL can read it.
//!
//! It is a [`Store`] like any other: one copy of one shard, fed by its stripe, seeded by a sibling,
//! and compared by `verify`. All the shards share [two tables](tables.sql), and never wait for each
//! other.
//!
//! - A row is one *version* of an entity: its whole state, from one write until the next.
//! - A shard's rows and its position change in one SQL transaction, so applying is also saving.
//! - A Meridian transaction spans shards, which apply it at different moments. The view `entities`
//!   therefore shows the versions at the latest position that all the shards hold.
//! - Opening a copy writes its boot id in the shard's row, as a fencing token that every later
//!   transaction checks, together with the position. So an earlier boot cannot write, and a
//!   rolled-back server is not read.
//! - The shard's row has a checksum of its versions, which opening, a scrub and a checkpoint verify.
//!   If anybody else writes to those, a trigger revokes every token, so the copy is opened again.
//! - A get or a scan verifies the ranges of rows that it has used, so it notices a lost one.
//! - A logical subscriber [checks its own rows](version_8.sql) against the shards' checksums.

mod address;
mod connection;
mod durability;
mod leftovers;
mod migration;
mod ranges;
mod read;
mod row;
mod statistics;
mod store;
mod tls;
mod write;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use meridian_model::cluster::RoleName;
use meridian_model::{
    Buckets, Cluster, ClusterId, Format, FormatRegistry, Peer, Shard, StoreKind, codec,
};
use meridian_protocol::BootId;

use self::address::{PgHost, PgUrl};
use self::connection::PgConnection;
pub use self::leftovers::PgLeftover;
use self::ranges::RangeChecksums;
pub use self::statistics::PgStatistics;
use crate::{Store, StoreError, StoreSpec};

/// Where one copy is kept, and which node owns it. Creating this sends no request.
#[derive(Clone)]
pub struct PgShard {
    database: Vec<Arc<PgHost>>,
    cluster: ClusterId,
    node: String,
    /// The nodes that may have handed the copy over: they have a database, and no copy of this shard.
    /// One with another URL must have no copy at all, or two spellings of a schema would share it.
    predecessors: Vec<String>,
    /// Its place in its set.
    shard: u16,
    shards: u16,
    buckets: Buckets,
}

impl PgShard {
    /// `None` unless the configuration puts this role in PostgreSQL.
    pub fn of(cluster: &Cluster, peer: Peer) -> Result<Option<Self>> {
        let (Some(url), Some(host), Peer::Store { shard, .. }) =
            (cluster.postgres(peer), cluster.host(peer), peer)
        else {
            return Ok(None);
        };
        Self::at(cluster, host, url, shard).map(Some)
    }

    /// Where the node would have kept each serving shard that it does not have, if it has a database.
    pub fn not_placed_on(cluster: &Cluster, host: usize) -> Result<BTreeMap<RoleName, Self>> {
        let node = &cluster.nodes()[host];
        let Some(url) = &node.postgres else { return Ok(BTreeMap::new()) };
        let shards =
            cluster.shards(StoreKind::Kv).map(|it| (RoleName::Store(StoreKind::Kv, it), it));
        let absent = shards.filter(|(role, _)| !node.roles.contains(role));
        absent.map(|(role, shard)| Ok((role, Self::at(cluster, host, url, shard)?))).collect()
    }

    fn at(cluster: &Cluster, host: usize, url: &str, shard: Shard) -> Result<Self> {
        let node = cluster.nodes()[host].name.clone();
        let malformed = || format!("{node}'s `postgres` is malformed");
        // A URL cannot change once the log has it, so libpq's variables give what it leaves out.
        let defaults =
            [("sslmode", "PGSSLMODE"), ("sslrootcert", "PGSSLROOTCERT")].map(|(name, variable)| {
                Some((name, std::env::var(variable).ok().filter(|it| !it.is_empty())?))
            });
        let defaults = Vec::from_iter(defaults.into_iter().flatten());
        let mut url = PgUrl::parse(url, &defaults).with_context(malformed)?;
        ensure!(
            url.config.get_password().is_none(),
            "the cluster file is no secret: give {node} its database's password in PGPASSWORD"
        );
        if let Ok(password) = std::env::var("PGPASSWORD") {
            url.config.password(password);
        }
        let database = url.hosts().with_context(malformed)?;
        let role = RoleName::Store(StoreKind::Kv, shard);
        let set = cluster.set_of(role).expect("the cluster has this shard");
        let buckets = set.buckets(shard);
        let (shard, shards) = (set.nth(shard).expect("it is of that set"), set.count);
        let is_kv = |role: &RoleName| matches!(role, RoleName::Store(StoreKind::Kv, _));
        let predecessors = cluster.nodes().iter().filter(|it| {
            it.region == cluster.nodes()[host].region
                && it.postgres.is_some()
                && !it.roles.contains(&role)
                && (it.postgres == cluster.nodes()[host].postgres || !it.roles.iter().any(is_kv))
        });
        let predecessors = predecessors.map(|it| it.name.clone()).collect();
        Ok(Self { database, cluster: cluster.id(), node, predecessors, shard, shards, buckets })
    }

    /// Opens the copy as it was last committed, or an empty one. While it is being seeded, it keeps
    /// its sibling's checkpoint in the folder `staging`.
    pub fn open(
        &self,
        spec: &StoreSpec,
        boot: BootId,
        staging: &Path,
    ) -> Result<Arc<dyn Store>, StoreError> {
        let lease = PgLease::new(self, boot);
        Ok(Arc::new(store::Postgres::open(lease, spec, staging)?))
    }

    /// Checks that the copy could be opened now, and changes nothing.
    pub fn check(&self) -> Result<(), StoreError> {
        write::begin_claim(&PgLease::new(self, BootId(0))).map(drop)
    }

    /// Why the copy would be refused its schema. `None` also if the database cannot be asked, as when
    /// it is on the `localhost` of a node that is not on this machine.
    pub fn other_owner(&self, is_node_here: bool) -> Option<String> {
        if !is_node_here && self.is_on_loopback() {
            return None;
        }
        write::other_owner(&mut PgConnection::open(&self.database).ok()?, self).ok()?
    }

    /// Whether its URL leads each machine to a database of its own.
    pub fn is_on_loopback(&self) -> bool {
        self.database.iter().any(|host| host.is_loopback())
    }

    /// Makes the copy empty. Its rows stay, unread, until the log or a sibling replaces them.
    /// Fails unless `boot` still has the copy, which another may have repaired since.
    pub fn discard(&self, boot: BootId) -> Result<(), StoreError> {
        let forget = "DELETE FROM shards WHERE shard = $1 AND boot = fencing_token($2)";
        let mut conn = PgConnection::open(&self.database)?;
        let deleted = conn.execute(forget, &[&self.number(), &boot.0.cast_signed()])?;
        if deleted == 0 { Err(PgLease::lost()) } else { Ok(()) }
    }

    fn number(&self) -> i16 {
        self.shard as i16
    }
}

/// A shard, with the boot id that fences out its earlier owners.
struct PgLease {
    location: PgShard,
    boot: BootId,
    /// Of the rows as they were last committed. It is locked across a commit, and while a reader
    /// takes its snapshot, so that the two agree.
    ranges: Mutex<Option<Arc<RangeChecksums>>>,
}

impl PgLease {
    fn new(location: &PgShard, boot: BootId) -> Self {
        Self { location: location.clone(), boot, ranges: Mutex::default() }
    }

    fn boot(&self) -> i64 {
        self.boot.0.cast_signed()
    }

    fn lost() -> StoreError {
        StoreError::Unreachable("the shard's row in PostgreSQL is not as this node left it".into())
    }
}

/// Describes the PostgreSQL copy's formats, for the golden-file tests.
pub fn describe_formats(formats: &mut impl FormatRegistry) {
    formats.shape::<crate::StoreHeader>(Format::Postgres, "header");
    formats.shape::<crate::exchange::EntityVersion>(Format::Postgres, "state");
    formats.shape::<row::OnlyMarks>(Format::Postgres, "state with only marks");
    let tables = codec::fingerprint(include_str!("tables.sql"));
    formats.sample(Format::Postgres, "hash of tables.sql", &tables.to_le_bytes());
    let additions = codec::fingerprint(migration::VERSION_8);
    formats.sample(Format::Postgres, "hash of version_8.sql", &additions.to_le_bytes());
}
