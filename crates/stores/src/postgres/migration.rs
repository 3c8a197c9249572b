//! Gives tables of version 6 the primary key of version 7. No row changes.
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

pub(super) fn migrate(conn: &PgConnection) -> Result<()> {
    [BUILD_KEY, SWAP_KEYS].into_iter().try_for_each(|step| {
        conn.run(&format!(
            "{BEGIN_CLAIM}; DO $$ BEGIN
                IF {HAS_OLD_KEY} THEN {step}; END IF;
            EXCEPTION WHEN OTHERS THEN
                RAISE WARNING 'versions keeps its old primary key for now: %', SQLERRM;
            END $$; COMMIT"
        ))
    })
}
