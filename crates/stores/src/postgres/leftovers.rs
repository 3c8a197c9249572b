//! Finds and deletes the rows of copies that have left a node, and finds those that a purge waits for.

use meridian_model::{LogPoint, Position};

use super::PgShard;
use super::connection::PgConnection;
use super::row::{bigint, column, smallints};
use super::write::{BEGIN, CLEAR, ShardRow};
use crate::Result;

/// Another node's name in the row means that it has taken the rows over.
const FIND: &str = "SELECT header, checksum, is_disputed, boot FROM shards
    WHERE shard = $1 AND of = $2 AND cluster = $3 AND node = $4";

/// It finds no row if anybody has opened or advanced the copy since it was found.
const RELEASE: &str = "DELETE FROM shards WHERE shard = $1 AND cluster = $2 AND node = $3
    AND boot IS NOT DISTINCT FROM $4 AND header IS NOT DISTINCT FROM $5 AND NOT is_disputed";

/// A shard that has passed an erasure has ended every earlier version of its entity.
const IS_PURGED: &str = "SELECT FROM shards WHERE shard = $1 AND position >= $2 AND NOT EXISTS (
    SELECT FROM versions WHERE until < 9223372036854775807 AND until <= $2
    AND bucket >= $3 AND bucket < $4)";

/// The rows of a copy that its node no longer has.
pub struct PgLeftover {
    location: PgShard,
    boot: Option<i64>,
    row: ShardRow,
    /// Whether they are known to hold writes that the log has lost.
    pub is_disputed: bool,
}

impl PgShard {
    /// Whether its rows are known to have no value that was erased through this position.
    pub fn is_purged(&self, through: Position) -> Result<bool> {
        let (mut conn, (start, end)) =
            (PgConnection::open(&self.database)?, smallints(self.buckets));
        Ok(conn.row(IS_PURGED, &[&self.number(), &bigint(through), &start, &end])?.is_some())
    }

    /// `None` unless the database still has this shard under this node's name.
    pub fn leftover(&self) -> Result<Option<PgLeftover>> {
        let mut conn = PgConnection::open(&self.database)?;
        if conn.row("SELECT WHERE to_regclass('shards') IS NOT NULL", &[])?.is_none() {
            return Ok(None);
        }
        let of = self.shards as i16;
        let found = conn.row(FIND, &[&self.number(), &of, &self.cluster.0, &self.node])?;
        let Some(found) = found else { return Ok(None) };
        Ok(Some(PgLeftover {
            location: self.clone(),
            boot: column(&found, "boot")?,
            row: ShardRow::parse(&found)?,
            is_disputed: column(&found, "is_disputed")?,
        }))
    }
}

impl PgLeftover {
    /// How far along the log the rows are.
    pub fn point(&self) -> LogPoint {
        let mark = self.row.header.mark();
        mark.destination().unwrap_or(mark.point())
    }

    /// Call it only once the log is known to have [that point](Self::point), and another copy is whole.
    /// The tables stay, since a user's views and indexes may depend on them.
    pub fn delete(&self) -> Result<()> {
        let PgShard { database, cluster, node, buckets, .. } = &self.location;
        let (mut conn, shard) = (PgConnection::open(database)?, self.location.number());
        conn.run(BEGIN)?;
        if conn.execute(RELEASE, &[&shard, &cluster.0, node, &self.boot, &self.row.sealed])? == 1 {
            let (start, end) = smallints(*buckets);
            conn.execute(CLEAR, &[&start, &end])?;
        }
        conn.run("COMMIT")
    }
}
