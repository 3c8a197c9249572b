-- Creates whatever is missing, so it also mends a schema that was partly dropped or restored.

-- `checksum` is the XOR of `row_hash` over the shard's rows in `versions`.
-- A shard `is_disputed` while the region's log does not have what it has applied.
CREATE TABLE IF NOT EXISTS shards (
    shard    smallint NOT NULL,
    of       smallint NOT NULL,
    cluster  bigint NOT NULL,
    node     text NOT NULL,
    boot     bigint,
    position bigint NOT NULL DEFAULT 0,
    oldest   bigint NOT NULL DEFAULT 0,
    checksum bigint NOT NULL DEFAULT 0,
    header   bytea,
    is_disputed boolean NOT NULL DEFAULT false
);

-- A large entity is split: it has one row with no attributes, and rows for each attribute by `name`.
-- Attributes that a user's index refuses are in `unindexed` instead.
CREATE TABLE IF NOT EXISTS versions (
    since      bigint NOT NULL,
    until      bigint NOT NULL,
    bucket     smallint NOT NULL,
    key        text COLLATE "C" NOT NULL,
    name       text COLLATE "C" NOT NULL,
    split_at   bigint,
    attributes jsonb,
    unindexed  jsonb,
    state      bytea NOT NULL
) WITH (toast_tuple_target = 8160, autovacuum_vacuum_scale_factor = 0.02);

-- While a table had no key, a restore may have repeated its rows. The checksums judge what is left.
-- `since` is in the key only to tell the newest row from those that an old snapshot still sees as such.
-- A published table with no key refuses any DELETE, unless it has another replica identity.
DO $$
DECLARE
    keyless regclass[] := ARRAY(SELECT oid FROM pg_class
        WHERE oid IN ('versions'::regclass, 'shards'::regclass)
        AND relreplident = 'd' AND to_regclass(relname || '_pkey') IS NULL);
    one regclass;
BEGIN
    FOREACH one IN ARRAY keyless LOOP
        EXECUTE format('ALTER TABLE %s REPLICA IDENTITY FULL', one);
    END LOOP;
    IF to_regclass('versions_pkey') IS NULL THEN
        DELETE FROM versions WHERE ctid = ANY (ARRAY(SELECT twin FROM (
            SELECT lead(ctid) OVER (PARTITION BY key, name, until) AS twin FROM versions
        ) AS twins WHERE twin IS NOT NULL));
        DROP INDEX IF EXISTS versions_next_pkey;
        ALTER TABLE versions ADD PRIMARY KEY (key, name, until, since);
    END IF;
    IF to_regclass('shards_pkey') IS NULL THEN
        DELETE FROM shards WHERE ctid = ANY (ARRAY(
            SELECT lead(ctid) OVER (PARTITION BY shard) FROM shards));
        ALTER TABLE shards ADD PRIMARY KEY (shard);
    END IF;
    FOREACH one IN ARRAY keyless LOOP
        EXECUTE format('ALTER TABLE %s REPLICA IDENTITY DEFAULT', one);
    END LOOP;
END $$;

CREATE INDEX IF NOT EXISTS overtaken ON versions (until) WHERE until < 9223372036854775807;
CREATE INDEX IF NOT EXISTS removed ON versions (since)
    WHERE until = 9223372036854775807 AND coalesce(attributes, unindexed) IS NULL;
CREATE INDEX IF NOT EXISTS split ON versions (split_at, key, name, until DESC) WHERE name <> '';
CREATE INDEX IF NOT EXISTS unindexed ON versions (key) WHERE unindexed IS NOT NULL;

-- Of every column, with `until` given apart, so that an update can also hash the row as it was.
CREATE OR REPLACE FUNCTION row_hash(v versions, until bigint) RETURNS bigint
LANGUAGE sql STABLE PARALLEL SAFE AS $$
    SELECT ('x' || encode(substr(sha256(
        int8send(v.since) || int8send($2) || int2send(v.bucket) || int8send(coalesce(v.split_at, -1))
        || int4send(octet_length(v.key)) || convert_to(v.key || v.name, 'UTF8')
        || convert_to(concat(v.attributes::text, '/', v.unindexed::text), 'UTF8') || v.state
    ), 1, 8), 'hex'))::bit(64)::bigint
$$;

-- Takes an array for each column, and returns the hash of each new row.
CREATE OR REPLACE FUNCTION add_versions(
    bigint[], bigint[], smallint[], text[], text[], bigint[], jsonb[], bytea[]
) RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE
    one record;
    hash bigint;
    hashes bigint[];
BEGIN
    WITH added AS (
        INSERT INTO versions (since, until, bucket, key, name, split_at, attributes, state)
        SELECT * FROM unnest($1, $2, $3, $4, $5, $6, $7, $8) RETURNING row_hash(versions, until))
    SELECT array_agg(row_hash) INTO hashes FROM added;
    RETURN hashes;
EXCEPTION WHEN OTHERS THEN
    hashes := '{}';
    FOR one IN SELECT * FROM unnest($1, $2, $3, $4, $5, $6, $7, $8) AS new (a, b, c, d, e, f, g, h) LOOP
        BEGIN
            INSERT INTO versions (since, until, bucket, key, name, split_at, attributes, state)
            VALUES (one.a, one.b, one.c, one.d, one.e, one.f, one.g, one.h)
            RETURNING row_hash(versions, until) INTO hash;
        EXCEPTION WHEN OTHERS THEN
            INSERT INTO versions (since, until, bucket, key, name, split_at, unindexed, state)
            VALUES (one.a, one.b, one.c, one.d, one.e, one.f, one.g, one.h)
            RETURNING row_hash(versions, until) INTO hash;
        END;
        hashes := hashes || hash;
    END LOOP;
    RETURN hashes;
END $$;

-- Position 0 is left out, since one shard may have its part of an import before another.
-- A restore makes the triggers last, or leaves them no longer ALWAYS, so without both the rows may
-- not all be there.
CREATE OR REPLACE VIEW progress AS
    SELECT CASE WHEN count(*) = max(of) AND min(position) >= greatest(max(oldest), 1)
                AND NOT bool_or(is_disputed)
                AND (SELECT count(*) = 2 FROM pg_trigger
                    WHERE tgrelid IN ('versions'::regclass, 'shards'::regclass)
                    AND tgname = 'foreign_write' AND tgenabled = 'A')
                THEN min(position) END AS position
    FROM shards;

-- GUARDS
-- Anybody may call these, and two run as their owner. So those find nothing by the search path, which
-- after a renaming would lead to another schema.

-- After anybody else's write, no shard is read or written until its node has checked its rows.
CREATE OR REPLACE FUNCTION revoke_leases() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF TG_TABLE_NAME IN ('versions', 'shards') AND EXISTS (
        SELECT FROM pg_trigger JOIN pg_proc AS p ON p.oid = tgfoid JOIN pg_class AS c ON c.oid = tgrelid
        WHERE tgrelid = TG_RELID AND tgname = TG_NAME AND pronamespace = relnamespace
    ) THEN
        EXECUTE format('UPDATE %I.shards SET boot = NULL, position = 0', TG_TABLE_SCHEMA);
    END IF;
    RETURN NULL;
END $$;

-- Ties a boot to this very version of both triggers, so a lease also ends if a table is replaced,
-- or a trigger is turned off for a moment. It ends too if a view is dropped, which opening mends.
--
-- Given the least bigint plus the OID of `versions`, it is instead the body of `whole_position`.
-- Restoring a dump of 0.2.0 drops the schema's objects by name, and fails if there is one more, or if
-- `whole_position` depends on `progress` or `shards`.
CREATE OR REPLACE FUNCTION fencing_token(boot bigint) RETURNS bigint
LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
    versions oid;
    home text;
    whole bigint;
BEGIN
    IF boot >> 32 <> -2147483648 THEN
        RETURN (SELECT boot # bit_xor(hashtextextended(oid || '/' || xmin, 0)) FROM pg_trigger
            WHERE tgrelid IN (to_regclass('versions'), to_regclass('shards'))
            AND tgname = 'foreign_write' AND tgenabled = 'A' HAVING count(*) = 2 AND num_nulls(
                to_regclass('progress'), to_regclass('entities'), to_regclass('entity_attributes')) = 0);
    END IF;
    versions := boot & 4294967295;
    home := (pg_identify_object('pg_class'::regclass, versions, 0)).schema;
    -- The first condition fails if another schema has just taken the name. The second fails on a
    -- logical subscriber until it has both tables, which it copies one by one.
    EXECUTE format('SELECT position FROM %s.progress WHERE %L::regclass = $1 AND (
            SELECT count(*) = 0 OR count(*) FILTER (WHERE srsubstate = ''r'') = 2
            FROM pg_subscription_rel WHERE srrelid IN ($1, %L::regclass))',
        home, home || '.versions', home || '.shards') INTO whole USING versions;
    IF whole IS NULL THEN
        RAISE object_not_in_prerequisite_state
            USING MESSAGE = 'the shards have no position in common yet',
                  HINT = 'The log is empty, or a shard is being filled or checked, or is far behind, or is not from this log. See meridian status.';
    -- A truncation hides rows from earlier snapshots too, but their pg_class still names the old file.
    ELSIF NOT EXISTS (SELECT FROM pg_class WHERE oid = versions AND relfilenode = pg_relation_filenode(oid)) THEN
        RAISE serialization_failure
            USING MESSAGE = 'versions has been truncated or rewritten since this snapshot was taken',
                  HINT = 'Run the transaction again.';
    END IF;
    RETURN whole;
END $$;

-- Being STABLE, it sees the snapshot of the query that calls it. Only a body in SQL stays bound to its
-- table through a renaming and a restore.
CREATE OR REPLACE FUNCTION whole_position() RETURNS bigint
LANGUAGE sql STABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN fencing_token((1::bigint << 63) + 'versions'::regclass::oid::bigint);
-- GUARDS

CREATE OR REPLACE TRIGGER foreign_write BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON versions
    WHEN (current_setting('meridian.is_writer', true) IS DISTINCT FROM 'on')
    EXECUTE FUNCTION revoke_leases();
ALTER TABLE versions ENABLE ALWAYS TRIGGER foreign_write;

CREATE OR REPLACE TRIGGER foreign_write AFTER INSERT OR UPDATE ON shards
    WHEN (current_setting('meridian.is_writer', true) IS DISTINCT FROM 'on' AND pg_trigger_depth() = 0)
    EXECUTE FUNCTION revoke_leases();
ALTER TABLE shards ENABLE ALWAYS TRIGGER foreign_write;

-- The trigger may have been missing until now.
UPDATE shards SET boot = NULL, position = 0;

-- The last condition is tested once, before any row, so that it refuses even if there is none.
CREATE OR REPLACE VIEW entities AS
    SELECT key, attributes FROM versions
    WHERE since <= (SELECT whole_position()) AND (SELECT whole_position()) < until
      AND split_at IS NULL AND attributes IS NOT NULL AND (SELECT whole_position()) > 0
    UNION ALL
    SELECT key, unindexed FROM versions
    WHERE since <= (SELECT whole_position()) AND (SELECT whole_position()) < until
      AND split_at IS NULL AND unindexed IS NOT NULL
    UNION ALL
    SELECT key, jsonb_object_agg(name, coalesce(attributes, unindexed) -> name) FROM versions
    WHERE since <= (SELECT whole_position()) AND (SELECT whole_position()) < until
      AND name <> '' AND coalesce(attributes, unindexed) IS NOT NULL
    GROUP BY key;

-- It puts no entity together, so none is too large for it.
CREATE OR REPLACE VIEW entity_attributes AS
    SELECT v.key, each.key AS name, each.value
    FROM versions AS v, jsonb_each(coalesce(v.attributes, v.unindexed)) AS each
    WHERE since <= (SELECT whole_position()) AND (SELECT whole_position()) < until
      AND (SELECT whole_position()) > 0;

COMMENT ON VIEW entities IS 'Every entity, as of progress.position.';
COMMENT ON VIEW entity_attributes IS 'Every attribute of every entity, as of progress.position.';
COMMENT ON VIEW progress IS 'The latest position in the global log that every shard holds, or null.';
COMMENT ON TABLE versions IS 'Each entity, or attribute of a large one, from one write until its next. Only Meridian may write here.';
COMMENT ON TABLE shards IS 'How far each shard has come. Only Meridian may write here.';
