//! Takes erased values out of PostgreSQL's statistics, which hold whole values from a sample of the rows.
//!
//! The server takes a new sample only once a tenth of a table has changed, so a purge asks for one. The
//! shards share a table, and each node asks after its own rows have gone, so the last sample is clean.

use meridian_model::Position;

use super::connection::PgConnection;
use super::row::column;
use super::{PgLease, PgShard};
use crate::Result;

/// `ANALYZE` only warns a role that owns neither the table nor the database.
const INSPECT: &str = "SELECT date_part('epoch', clock_timestamp()) AS now,
        date_part('epoch', pg_stat_get_last_analyze_time(c.oid)) AS analyzed_at,
        pg_has_role(relowner, 'USAGE') OR pg_has_role(datdba, 'USAGE') AS is_owner
    FROM pg_class AS c, pg_database WHERE c.oid = 'versions'::regclass AND datname = current_database()";

/// What one boot of a node knows of its database's statistics.
#[derive(Default)]
pub struct PgStatistics {
    /// The purge whose rows had gone by this time of the server's.
    rows_gone: (Position, f64),
    clean_through: Position,
}

impl PgStatistics {
    /// Call it once all of the node's shards [are purged](PgShard::is_purged) through this position.
    /// Returns false while the node has no right to take a new sample, and nobody else has.
    pub fn refresh(&mut self, shard: &PgShard, through: Position) -> Result<bool> {
        if self.clean_through >= through {
            return Ok(true);
        }
        let mut conn = PgConnection::open(&shard.database)?;
        let before = conn.row(INSPECT, &[])?.ok_or_else(PgLease::lost)?;
        if self.rows_gone.0 != through {
            self.rows_gone = (through, column(&before, "now")?);
        }
        conn.run("ANALYZE versions")?;
        let after = conn.row(INSPECT, &[])?.ok_or_else(PgLease::lost)?;
        let analyzed_at: Option<f64> = column(&after, "analyzed_at")?;
        if column(&before, "is_owner")? || analyzed_at.is_some_and(|at| at > self.rows_gone.1) {
            self.clean_through = through;
        }
        Ok(self.clean_through >= through)
    }
}
