-- sink.py runs this at each start.

-- One row for each StoredValue, whose key is '', and for each entry of a StoredMap.
-- The collation lets the primary key serve "id LIKE 'prefix%'".
CREATE TABLE IF NOT EXISTS cell_entries (
  type text COLLATE "C",
  id text COLLATE "C",
  state text COLLATE "C",
  key text COLLATE "C",
  value jsonb NOT NULL,
  -- The SHA-256 of key, which may exceed the 2,700 bytes of an index row.
  key_hash bytea,
  PRIMARY KEY (type, id, state, key_hash)
);

-- The only row. cell_entries has every change from before complete_time.
CREATE TABLE IF NOT EXISTS feed_position (
  singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
  cursor text,
  change_count bigint NOT NULL DEFAULT 0,
  complete_time timestamptz
);

INSERT INTO feed_position DEFAULT VALUES ON CONFLICT DO NOTHING;

CREATE TEMPORARY TABLE page_changes (
  position bigint,
  type text COLLATE "C",
  id text COLLATE "C",
  reset boolean,
  entries jsonb
) ON COMMIT DELETE ROWS;
