CREATE TABLE entities (
    key        text COLLATE "C" PRIMARY KEY,
    attributes jsonb NOT NULL
) WITH (fillfactor = 80);  -- Room to update a row in its own page, which spares the index.

CREATE TABLE staging (LIKE entities INCLUDING INDEXES);

CREATE TABLE progress (
    position bigint,
    copy     text,
    step     bigint NOT NULL DEFAULT 0,
    cluster  bigint NOT NULL,
    prefix   text NOT NULL
);

COMMENT ON TABLE entities IS 'Every entity, as of progress.position. Only the replica may write here.';
COMMENT ON TABLE staging IS 'The replica''s own: a copy that is under way.';
COMMENT ON COLUMN progress.position IS 'In the global log. Null until the first copy is whole.';
COMMENT ON COLUMN progress.copy IS 'How far a copy has come. Null if none is under way.';
