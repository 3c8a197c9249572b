//! Refuses a server that may lose what it has committed, since the log is trimmed behind that.

use super::connection::PgConnection;
use super::row::column;
use crate::{Result, StoreError};

/// Without the first two settings a power cut can undo or tear a commit. With any of the others,
/// the server goes on past a write that has failed or a page that is damaged.
const HAZARDS: &str = "SELECT string_agg(remedy, ', and ') AS remedies FROM (
    SELECT format('set %s = %s', name, safe)
        FROM (VALUES ('fsync', 'on'), ('full_page_writes', 'on'), ('data_sync_retry', 'off'),
            ('zero_damaged_pages', 'off'), ('ignore_checksum_failure', 'off')) AS needed (name, safe)
        WHERE current_setting(name) <> safe
    UNION ALL SELECT format('run ALTER TABLE %s SET LOGGED', relname) FROM pg_class
        WHERE oid IN (to_regclass('versions'), to_regclass('shards')) AND relpersistence <> 'p'
    UNION ALL SELECT 'set pool_mode = session in its pooler' WHERE pg_backend_pid() <> $1
    ) AS hazards (remedy)";

/// Call it in every transaction that claims or advances a shard: a reload changes these settings.
pub(super) fn require_durable(conn: &mut PgConnection) -> Result<()> {
    let backend = conn.backend;
    let row = conn.row(HAZARDS, &[&backend])?.expect("an aggregate gives a row");
    match column::<Option<&str>>(&row, "remedies")? {
        None => Ok(()),
        Some(remedies) => Err(StoreError::Unreachable(format!(
            "PostgreSQL could lose what it commits, so it is not used; {remedies}"
        ))),
    }
}
