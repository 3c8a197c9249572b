//! Cuts logical subscribers off from tables that are not the ones that they copied.
//!
//! A subscriber hears nothing of a table that is dropped, or restored before it is published again.
//! It would apply the new table's changes to the old one's rows. Cut off, it stays whole at its last
//! position. One that is sent every table is sent the new rows too, and stops at their duplicate keys.

use super::connection::PgConnection;
use super::row::column;
use crate::Result;

/// A new table cannot be published in the old one's place, whose row filter has gone with it.
const UNPUBLISH: &str = "DO $$ DECLARE one record; BEGIN
        FOR one IN SELECT pubname, prrelid::regclass AS member FROM pg_publication AS p
            JOIN pg_publication_rel ON prpubid = p.oid
            WHERE prrelid IN ('shards'::regclass, 'versions'::regclass)
        LOOP
            EXECUTE format('ALTER PUBLICATION %I DROP TABLE %s', one.pubname, one.member);
        END LOOP;
    END $$";

/// A restore may publish the schema, too, only after its rows. One that has other tables is left alone.
const UNPUBLISH_SCHEMA: &str = "DO $$ DECLARE one record; BEGIN
        FOR one IN SELECT pubname, pnnspid::regnamespace AS member FROM pg_publication AS p
            JOIN pg_publication_namespace ON pnpubid = p.oid
            WHERE ARRAY(SELECT oid::regclass FROM pg_class WHERE relnamespace = pnnspid
                AND relkind IN ('r', 'p') ORDER BY relname) = '{shards, versions}'::regclass[]
        LOOP
            EXECUTE format('ALTER PUBLICATION %I DROP TABLES IN SCHEMA %s', one.pubname, one.member);
        END LOOP;
    END $$";

/// The comment on `shards.boot` names the tables' OIDs, so a dump brings back those of its own.
/// Only their owner can keep it true.
const INSPECT: &str = "SELECT coalesce(said LIKE 'A fencing token for %', false) AS is_restored,
        format('COMMENT ON COLUMN shards.boot IS %L', truth) AS correction
    FROM pg_class AS c JOIN pg_attribute ON attrelid = c.oid AND attname = 'boot',
        col_description(c.oid, attnum) AS said,
        format('A fencing token for the tables %s and %s.', c.oid, 'versions'::regclass::oid) AS truth
    WHERE c.oid = 'shards'::regclass AND pg_has_role(relowner, 'USAGE') AND said IS DISTINCT FROM truth";

/// Call it in a claim, before any row changes, with which tables were there at its start.
pub(super) fn cut_off_if_replaced(
    conn: &mut PgConnection,
    (had_shards, had_versions): (bool, bool),
) -> Result<()> {
    let mut is_restored = false;
    if let Some(row) = conn.row(INSPECT, &[])? {
        is_restored = column(&row, "is_restored")?;
        conn.run(column(&row, "correction")?)?;
    }
    if is_restored {
        conn.run(UNPUBLISH_SCHEMA)?;
    }
    if is_restored || had_shards != had_versions {
        conn.run(UNPUBLISH)?;
    }
    // A subscriber that is sent the new `versions` must lose the rows of the old one.
    if had_shards && !had_versions { conn.run("TRUNCATE versions") } else { Ok(()) }
}
