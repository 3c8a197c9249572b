-- Turns tables of version 7 into version 8, in which a logical subscriber checks its own rows.
-- A node runs this after `tables.sql`. To upgrade a subscriber, run it there in one transaction, with
-- the tables' schema as the search path.
--
-- A publisher cannot tell what a subscriber has missed. So the subscriber keeps the checksum of the
-- rows that it holds in the table `replicated_checksums`, and its views answer only while that equals
-- the checksums in `shards`. The trigger makes that table, so no publisher has it.
--
-- The two functions do more than their names say, since `pg_restore --clean` of an earlier release's
-- dump fails if the schema holds any object that the dump does not know.

-- After anybody else's statement, no shard is read or written until its node has checked its rows.
-- On a subscriber, it also keeps `replicated_checksums` in step with `versions`.
CREATE OR REPLACE FUNCTION revoke_leases() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    checksums regclass;
BEGIN
    IF TG_TABLE_NAME NOT IN ('versions', 'shards') OR NOT EXISTS (
        SELECT FROM pg_trigger JOIN pg_proc AS p ON p.oid = tgfoid JOIN pg_class AS c ON c.oid = tgrelid
        WHERE tgrelid = TG_RELID AND tgname = TG_NAME AND pronamespace = relnamespace
    ) THEN
        RETURN NULL;
    END IF;
    IF TG_LEVEL = 'STATEMENT' THEN
        EXECUTE format('UPDATE %I.shards SET boot = NULL, position = 0', TG_TABLE_SCHEMA);
    END IF;
    checksums := to_regclass(format('%I.replicated_checksums', TG_TABLE_SCHEMA));
    IF TG_TABLE_NAME = 'shards' THEN
        RETURN NULL;
    ELSIF TG_LEVEL = 'ROW' AND checksums IS NOT NULL THEN
        -- Naming the schema in the path, and not in the statement, lets its plan be kept.
        PERFORM set_config('search_path', format('pg_catalog, %I, pg_temp', TG_TABLE_SCHEMA), true);
        -- A transaction walks its own earlier updates of a row, unless the index leads past them.
        -- So the row's key changes at every 64th update.
        UPDATE replicated_checksums SET updates = updates + 1, lap = updates / 64,
            checksum = checksum # coalesce(row_hash(OLD, OLD.until), 0) # coalesce(row_hash(NEW, NEW.until), 0)
        WHERE ctid = (SELECT ctid FROM replicated_checksums
            WHERE bucket = coalesce(NEW.bucket, OLD.bucket) ORDER BY lap DESC LIMIT 1);
    ELSIF checksums IS NOT NULL OR EXISTS (SELECT FROM pg_subscription_rel WHERE srrelid = TG_RELID) THEN
        -- This sums the rows afresh: before the first copy, a truncation or a local write, or after
        -- the first row that an upgraded subscriber is sent.
        IF checksums IS NULL THEN
            EXECUTE format('CREATE TABLE %I.replicated_checksums (bucket smallint, checksum bigint,
                updates bigint DEFAULT 0, lap bigint DEFAULT 0, PRIMARY KEY (bucket, lap))', TG_TABLE_SCHEMA);
        END IF;
        EXECUTE format('DELETE FROM %I.replicated_checksums', TG_TABLE_SCHEMA);
        EXECUTE format('INSERT INTO %1$I.replicated_checksums (bucket, checksum)
            SELECT bucket, bit_xor(hash) FROM (
                SELECT generate_series(0, 4095), 0
                UNION ALL SELECT bucket, %1$I.row_hash(v, until) FROM %1$I.versions AS v WHERE $1
            ) AS hashes (bucket, hash) GROUP BY bucket', TG_TABLE_SCHEMA) USING TG_OP <> 'TRUNCATE';
    END IF;
    RETURN NULL;
END $$;

-- Ties a boot to this very version of both `foreign_write` triggers, so a lease also ends if a table is
-- replaced, or a trigger is turned off for a moment. It ends too if a view is dropped, which opening mends.
--
-- Given the least bigint plus the OID of `versions`, it is instead the body of `whole_position`.
CREATE OR REPLACE FUNCTION fencing_token(boot bigint) RETURNS bigint
LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
    versions oid;
    home text;
    whole bigint;
    checksums regclass;
    has_every_row boolean;
BEGIN
    IF boot >> 32 <> -2147483648 THEN
        RETURN (SELECT boot # bit_xor(hashtextextended(oid || '/' || xmin, 0)) FROM pg_trigger
            WHERE tgrelid IN (to_regclass('versions'), to_regclass('shards'))
            AND tgname = 'foreign_write' AND tgenabled = 'A' HAVING count(*) = 2 AND num_nulls(
                to_regclass('progress'), to_regclass('entities'), to_regclass('entity_attributes')) = 0);
    END IF;
    versions := boot & 4294967295;
    home := (pg_identify_object('pg_class'::regclass, versions, 0)).schema;
    -- The condition fails if another schema has just taken the name.
    EXECUTE format('SELECT position FROM %s.progress WHERE %L::regclass = $1', home, home || '.versions')
        INTO whole USING versions;
    checksums := to_regclass(home || '.replicated_checksums');
    IF checksums IS NULL THEN
        has_every_row := NOT EXISTS (
            SELECT FROM pg_subscription_rel WHERE srrelid IN (versions, to_regclass(home || '.shards')));
    ELSE
        EXECUTE format('SELECT (SELECT bit_xor(checksum) FROM %s) = bit_xor(checksum) FROM %s.shards',
            checksums, home) INTO has_every_row;
    END IF;
    IF whole IS NULL THEN
        RAISE object_not_in_prerequisite_state
            USING MESSAGE = 'the shards have no position in common yet',
                  HINT = 'The log is empty, or a shard is being filled or checked, or is far behind, or is not from this log. See meridian status.';
    ELSIF has_every_row IS NOT TRUE THEN
        RAISE object_not_in_prerequisite_state
            USING MESSAGE = 'this subscriber has no position whose rows it is known to hold',
                  HINT = 'It is still copying the tables, or has missed changes. If this lasts while the cluster takes writes, set it up anew.';
    -- A truncation hides rows from earlier snapshots too, but their pg_class still names the old file.
    ELSIF NOT EXISTS (SELECT FROM pg_class WHERE oid = versions AND relfilenode = pg_relation_filenode(oid)) THEN
        RAISE serialization_failure
            USING MESSAGE = 'versions has been truncated or rewritten since this snapshot was taken',
                  HINT = 'Run the transaction again.';
    END IF;
    RETURN whole;
END $$;

CREATE OR REPLACE TRIGGER replicated_row AFTER INSERT OR UPDATE OR DELETE ON versions FOR EACH ROW
    WHEN (current_setting('meridian.is_writer', true) IS DISTINCT FROM 'on')
    EXECUTE FUNCTION revoke_leases();
ALTER TABLE versions ENABLE ALWAYS TRIGGER replicated_row;

-- It is always null. A subscriber that has not run this file lacks it, and so stops at its last
-- position, where it would otherwise go on unchecked.
ALTER TABLE shards ADD COLUMN IF NOT EXISTS needs_version_8 boolean;
