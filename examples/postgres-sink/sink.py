#!/usr/bin/env python3
"""Mirrors the state of all cells into the PostgreSQL table cell_entries, from the change feed.

Each page and its cursor commit in one transaction, so a sink that is killed at any moment neither
skips nor repeats a change. It needs psycopg 3, and reads the API token from CELLFLEET_API_TOKEN.
"""

import argparse
import http.client
import itertools
import json
import os
import re
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from queue import Empty, Queue
from threading import Thread
from typing import Any

import psycopg

RETRYABLE_STATUSES = {429, 502, 503, 504}
REQUEST_TIMEOUT_SECONDS = 40
RETRY_DELAY_SECONDS = 0.5
# Exceeds the wait of one second, after which a node answers even without a change.
HEDGE_DELAY_SECONDS = 1.5
# Matches each escape sequence of JSON, so that an escaped backslash before "u0000" is not misread.
JSON_ESCAPE = re.compile(r"\\(?:u0000|.)")

# PostgreSQL parses the page, so numbers keep every digit. A StoredValue gets the key ''.
LOAD_PAGE = """
INSERT INTO page_changes
SELECT position, change->>'type', change->>'id', (change->>'reset')::boolean, change->'entries'
FROM jsonb_array_elements(%s::jsonb->'changes') WITH ORDINALITY AS changes (change, position)
"""

APPLY_RESETS = """
DELETE FROM cell_entries USING page_changes
WHERE page_changes.reset AND (cell_entries.type, cell_entries.id) = (page_changes.type, page_changes.id)
"""

# Applies the last write of each key that no later reset of its cell removes.
APPLY_WRITES = """
MERGE INTO cell_entries AS stored
USING (
  SELECT DISTINCT ON (type, id, state, key)
    type, id, entry->>'state' AS state, coalesce(entry->>'key', '') AS key, entry->'value' AS value,
    sha256(convert_to(coalesce(entry->>'key', ''), 'UTF8')) AS key_hash
  FROM (
    SELECT *, max(position) FILTER (WHERE reset) OVER (PARTITION BY type, id) AS last_reset FROM page_changes
  ) AS changes, jsonb_array_elements(entries) AS entry
  WHERE position >= coalesce(last_reset, 0)
  ORDER BY type, id, state, key, position DESC
) AS written
ON (stored.type, stored.id, stored.state, stored.key_hash)
  = (written.type, written.id, written.state, written.key_hash)
WHEN MATCHED AND written.value = 'null' THEN DELETE
WHEN MATCHED THEN UPDATE SET value = written.value
WHEN NOT MATCHED AND written.value <> 'null' THEN
  INSERT VALUES (written.type, written.id, written.state, written.key, written.value, written.key_hash)
"""


def request_page(node_url: str, query: str, responses: Queue[tuple[str, int, str]]) -> None:
    """Adds node_url, the status and the body to responses. The status is 503 if there is no response."""
    token = os.environ.get("CELLFLEET_API_TOKEN", "").strip()
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    try:
        request = urllib.request.Request(f"{node_url.rstrip('/')}/v1/changes?{query}", headers=headers)
        try:
            response = urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_SECONDS)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            responses.put((node_url, response.status, response.read().decode(errors="replace")))
    except (OSError, http.client.HTTPException) as error:
        responses.put((node_url, 503, str(error)))
    except ValueError as error:
        responses.put((node_url, 400, str(error)))


def fetch_page(node_urls: Iterator[str], cursor: str | None) -> str:
    """Returns the JSON of the page after cursor. Also asks the next node if one is slow or unavailable."""
    query = urllib.parse.urlencode({"wait": 1} | ({"cursor": cursor} if cursor else {"start": "snapshot"}))
    responses: Queue[tuple[str, int, str]] = Queue()
    pending_urls: set[str] = set()
    while True:
        node_url = next(node_urls)
        if node_url not in pending_urls:
            pending_urls.add(node_url)
            Thread(target=request_page, args=(node_url, query, responses), daemon=True).start()
        try:
            node_url, status, body = responses.get(timeout=HEDGE_DELAY_SECONDS)
        except Empty:
            continue
        pending_urls.remove(node_url)
        if status == 200:
            return body
        if status not in RETRYABLE_STATUSES:
            sys.exit(f"The request to {node_url} failed with status {status}: {body}")
        print(f"{node_url} is unavailable: {body}; retrying", file=sys.stderr)
        time.sleep(RETRY_DELAY_SECONDS)


def replace_null_characters(page: str) -> str:
    """PostgreSQL cannot store U+0000, so it becomes U+FFFD."""
    return JSON_ESCAPE.sub(lambda match: "\ufffd" if match[0] == "\\u0000" else match[0], page)


def apply_page(connection: psycopg.Connection, page: str, fields: dict[str, Any], previous_cursor: str | None) -> None:
    """Applies the page that follows previous_cursor. fields is the parsed page."""
    with connection.transaction():
        advanced = connection.execute(
            "UPDATE feed_position SET cursor = %s, change_count = change_count + %s,"
            " complete_time = coalesce(%s::timestamptz, complete_time) WHERE cursor IS NOT DISTINCT FROM %s",
            (fields["cursor"], len(fields["changes"]), fields.get("completeTime"), previous_cursor),
        )
        if advanced.rowcount != 1:
            sys.exit("Another sink has advanced feed_position; run only one for each database")
        connection.execute(LOAD_PAGE, (replace_null_characters(page),))
        connection.execute(APPLY_RESETS)
        connection.execute(APPLY_WRITES)


def follow_feed(connection: psycopg.Connection, node_urls: Iterator[str], cursor: str | None) -> None:
    """Fetches each page while PostgreSQL applies the previous one."""
    with ThreadPoolExecutor(max_workers=1) as executor:
        applied: Future[None] | None = None
        while True:
            page = fetch_page(node_urls, cursor)
            fields = json.loads(page)
            if applied:
                applied.result()
            applied = executor.submit(apply_page, connection, page, fields, cursor)
            cursor = fields["cursor"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", required=True, help="the URLs of cell APIs, separated by commas")
    parser.add_argument("--database", default="", help="a libpq connection string (default: the PG variables)")
    arguments = parser.parse_args()
    node_urls = itertools.cycle(arguments.nodes.split(","))
    with psycopg.connect(arguments.database, autocommit=True) as connection:
        connection.execute(Path(__file__).with_name("schema.sql").read_bytes())
        # The lock waits for the last transaction of a killed sink, which may still be committing.
        row = connection.execute("SELECT cursor FROM feed_position FOR UPDATE").fetchone()
        follow_feed(connection, node_urls, row[0] if row else None)


if __name__ == "__main__":
    main()
