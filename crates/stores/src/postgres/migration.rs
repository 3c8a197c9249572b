//! Brings older tables to the newest version, with which earlier releases work too. No row changes.
//!
//! Version 7 has another primary key than 6, and version 8 has subscribers check their rows.
//!
//! Every statement of a copy is right with either key, and only slower with the old one. So each
//! step is a transaction of its own, and one that the server refuses is left for the next opening,
//! with a warning in the server's log.

use super::connection::PgConnection;
use super::write::BEGIN_CLAIM;
use crate::Result;

const HAS_OLD_KEY: &str =
    "(SELECT indnkeyatts = 3 FROM pg_index WHERE indexrelid = to_regclass('versions_pkey'))";

/// Readers go on meanwhile.
const BUILD_KEY: &str =
    "CREATE UNIQUE INDEX IF NOT EXISTS versions_next_pkey ON versions (key, name, until, since)";

/// It waits for every reader, and new readers wait for it, so it soon gives up. A second is how long
/// autovacuum takes to make way.
const SWAP_KEYS: &str = "SET LOCAL lock_timeout = '2s';
    ALTER TABLE versions DROP CONSTRAINT versions_pkey,
        ADD CONSTRAINT versions_pkey PRIMARY KEY USING INDEX versions_next_pkey";

/// An earlier release works with the new ones, but puts its own back if it mends the schema.
const HAS_OLD_GUARDS: &str =
    "(SELECT prosqlbody IS NULL FROM pg_proc WHERE oid = to_regproc('whole_position'))";

pub(super) const VERSION_8: &str = include_str!("version_8.sql");

const LACKS_VERSION_8: &str = "NOT EXISTS (
    SELECT FROM pg_trigger WHERE tgrelid = 'versions'::regclass AND tgname = 'replicated_row')";

pub(super) fn migrate(conn: &PgConnection) -> Result<()> {
    let guards = include_str!("tables.sql").split("-- GUARDS").nth(1).expect("they are marked");
    // Its new column waits for every reader, as the new key does.
    let version_8 =
        format!("SET LOCAL lock_timeout = '2s'; {}", VERSION_8.trim_end_matches([';', '\n']));
    let steps = [
        (HAS_OLD_GUARDS, guards.trim_end_matches([';', '\n']), "functions"),
        (HAS_OLD_KEY, BUILD_KEY, "primary key"),
        (HAS_OLD_KEY, SWAP_KEYS, "primary key"),
        (LACKS_VERSION_8, &version_8, "triggers"),
    ];
    steps.into_iter().try_for_each(|(is_due, step, what)| {
        conn.run(&format!(
            "{BEGIN_CLAIM}; DO $step$ BEGIN
                IF {is_due} THEN {step}; END IF;
            EXCEPTION WHEN OTHERS THEN
                RAISE WARNING 'versions keeps its old {what} for now: %', SQLERRM;
            END $step$; COMMIT"
        ))
    })
}
