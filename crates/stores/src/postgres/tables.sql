CREATE TABLE shards (
    shard    smallint PRIMARY KEY,
    of       smallint NOT NULL,
    cluster  bigint NOT NULL,
    node     text NOT NULL,
    boot     bigint NOT NULL,
    position bigint NOT NULL DEFAULT 0,
    oldest   bigint NOT NULL DEFAULT 0,
    header   bytea
);

-- A large entity is split: it has one row with no attributes, and rows for each attribute by `name`.
CREATE TABLE versions (
    since      bigint NOT NULL,
    until      bigint NOT NULL,
    bucket     smallint NOT NULL,
    key        text COLLATE "C" NOT NULL,
    name       text COLLATE "C" NOT NULL,
    split_at   bigint,
    attributes jsonb,
    state      bytea NOT NULL,
    PRIMARY KEY (key, name, until)
) WITH (toast_tuple_target = 8160, autovacuum_vacuum_scale_factor = 0.02);

CREATE INDEX overtaken ON versions (until) WHERE until < 9223372036854775807;
CREATE INDEX removed ON versions (since) WHERE until = 9223372036854775807 AND attributes IS NULL;
CREATE INDEX split ON versions (split_at, key, name, until DESC) WHERE name <> '';

-- Position 0 is left out, since one shard may have its part of an import before another.
CREATE VIEW progress AS
    SELECT CASE WHEN count(*) = max(of) AND min(position) >= greatest(max(oldest), 1)
                THEN min(position) END AS position
    FROM shards;

-- Being STABLE, it sees the snapshot of the query that calls it.
CREATE FUNCTION whole_position() RETURNS bigint
LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER SET search_path FROM CURRENT AS $$
DECLARE
    whole bigint := (SELECT position FROM progress);
BEGIN
    IF whole IS NULL THEN
        RAISE object_not_in_prerequisite_state
            USING MESSAGE = 'the shards have no position in common yet',
                  HINT = 'The log is empty, or a shard is being filled or is far behind. See meridian status.';
    END IF;
    RETURN whole;
END $$;

-- The last condition is tested once, before any row, so that it refuses even if there is none.
CREATE VIEW entities AS
    SELECT key, attributes FROM versions
    WHERE since <= (SELECT whole_position()) AND (SELECT whole_position()) < until
      AND split_at IS NULL AND attributes IS NOT NULL AND (SELECT whole_position()) > 0
    UNION ALL
    SELECT key, jsonb_object_agg(name, attributes -> name) FROM versions
    WHERE since <= (SELECT whole_position()) AND (SELECT whole_position()) < until
      AND name <> '' AND attributes IS NOT NULL
    GROUP BY key;

COMMENT ON VIEW entities IS 'Every entity, as of progress.position.';
COMMENT ON VIEW progress IS 'The latest position in the global log that every shard holds, or null.';
COMMENT ON TABLE versions IS 'Each entity, or attribute of a large one, from one write until its next. Only Meridian may write here.';
COMMENT ON TABLE shards IS 'How far each shard has come. Only Meridian may write here.';
