-- sink.py runs this on each new connection.

-- One row for each StoredValue, whose key is '', and for each entry of a StoredMap.
-- The collation lets the primary key serve "id LIKE 'prefix%'".
CREATE TABLE IF NOT EXISTS cell_entries (
  type text COLLATE "C",
  id text COLLATE "C",
  state text COLLATE "C",
  key text COLLATE "C",
  value jsonb NOT NULL,
  -- A SHA-256 that identifies the key, which may exceed the 2,700 bytes of an index row.
  key_hash bytea,
  PRIMARY KEY (type, id, state, key_hash)
);

-- A table of release 0.4.0 lacks these columns. ADD COLUMN IF NOT EXISTS would block queries each time.
DO $$ BEGIN
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'cell_entries'::regclass AND attname = 'key_type') THEN
    ALTER TABLE cell_entries
      -- 'string' or 'long', or 'none' for a StoredValue. NULL if a sink or node of 0.4.0 did not tell.
      ADD COLUMN key_type text,
      -- The id as a JSON string if it has U+0000, and otherwise ''.
      ADD COLUMN exact_id text NOT NULL DEFAULT '';
  END IF;
END $$;

-- The only row. cell_entries has every change from before complete_time.
CREATE TABLE IF NOT EXISTS feed_position (
  singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
  cursor text,
  change_count bigint NOT NULL DEFAULT 0,
  complete_time timestamptz
);

INSERT INTO feed_position DEFAULT VALUES ON CONFLICT DO NOTHING;

CREATE TEMPORARY TABLE page_resets (
  type text COLLATE "C",
  id text COLLATE "C",
  exact_id text
) ON COMMIT DELETE ROWS;

CREATE TEMPORARY TABLE page_removals (
  type text COLLATE "C",
  id text COLLATE "C",
  state text COLLATE "C",
  key_hash bytea,
  only_untyped boolean
) ON COMMIT DELETE ROWS;

CREATE TEMPORARY TABLE page_writes (
  type text,
  id text,
  state text,
  key text,
  value jsonb,
  key_hash bytea,
  key_type text,
  exact_id text
) ON COMMIT DELETE ROWS;
