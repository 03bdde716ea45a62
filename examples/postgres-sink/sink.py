#!/usr/bin/env python3
"""Mirrors the state of all cells into the PostgreSQL table cell_entries, from the change feed.

Each page and its cursor commit in one transaction, so a sink that is killed at any moment neither
skips nor repeats a change. It needs psycopg 3, and reads the API token from CELLFLEET_API_TOKEN.
"""

import argparse
import http.client
import itertools
import os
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

import psycopg
from page_rows import PageRows, parse_page

RETRYABLE_STATUSES = {429, 502, 503, 504}
REQUEST_TIMEOUT_SECONDS = 40
RETRY_DELAY_SECONDS = 0.5
# Exceeds the wait of one second, after which a node answers even without a change.
HEDGE_DELAY_SECONDS = 1.5
# The server encodings that store every character. SQL_ASCII stores the client's UTF-8 unchanged.
DATABASE_ENCODINGS = ("UTF8", "SQL_ASCII")
# The nesting of a value is limited to 1,000 levels, and each takes two frames.
RECURSION_LIMIT = 5_000

# A row without a key_type may be from release 0.4.0, which recorded no exact_id.
APPLY_PAGE = """
DELETE FROM cell_entries AS stored USING page_resets AS reset
WHERE (stored.type, stored.id) = (reset.type, reset.id)
  AND (stored.exact_id = reset.exact_id OR stored.key_type IS NULL);

DELETE FROM cell_entries AS stored USING page_removals AS removal
WHERE (stored.type, stored.id, stored.state, stored.key_hash)
    = (removal.type, removal.id, removal.state, removal.key_hash)
  AND (stored.key_type IS NULL OR NOT removal.only_untyped);

INSERT INTO cell_entries (type, id, state, key, value, key_hash, key_type, exact_id)
SELECT * FROM page_writes
ON CONFLICT (type, id, state, key_hash) DO UPDATE SET value = excluded.value, key_type = excluded.key_type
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


def apply_page(connection: psycopg.Connection, page: PageRows, previous_cursor: str | None) -> None:
    """Applies the page that follows previous_cursor."""
    with connection.transaction():
        advanced = connection.execute(
            "UPDATE feed_position SET cursor = %s, change_count = change_count + %s,"
            " complete_time = coalesce(%s::timestamptz, complete_time) WHERE cursor IS NOT DISTINCT FROM %s",
            (page.cursor, page.change_count, page.complete_time, previous_cursor),
        )
        if advanced.rowcount != 1:
            sys.exit("Another sink has advanced feed_position; run only one for each database")
        if page.change_count == 0:
            return
        for statement, rows in (
            ("COPY page_resets FROM STDIN", page.resets),
            ("COPY page_removals FROM STDIN", page.removals),
            ("COPY page_writes FROM STDIN", page.writes),
        ):
            with connection.cursor().copy(statement) as copy:
                for row in rows:
                    copy.write_row(row)
        connection.execute(APPLY_PAGE)


def follow_feed(connection: psycopg.Connection, node_urls: Iterator[str]) -> None:
    """Continues from the stored cursor. Fetches each page while PostgreSQL applies the previous one."""
    connection.execute(Path(__file__).with_name("schema.sql").read_bytes())
    # The lock waits for the last transaction of an earlier connection, which may still be committing.
    row = connection.execute("SELECT cursor FROM feed_position FOR UPDATE").fetchone()
    cursor: str | None = row[0] if row else None
    with ThreadPoolExecutor(max_workers=1) as executor:
        applied: Future[None] | None = None
        while True:
            page = parse_page(fetch_page(node_urls, cursor))
            if applied:
                applied.result()
            applied = executor.submit(apply_page, connection, page, cursor)
            cursor = page.cursor


def open_connection(connection_string: str) -> psycopg.Connection:
    # A prepared statement would keep the plan of a large page, which scans the whole table.
    connection = psycopg.connect(connection_string, autocommit=True, client_encoding="UTF8", prepare_threshold=None)
    encoding = connection.info.parameter_status("server_encoding")
    if encoding not in DATABASE_ENCODINGS:
        sys.exit(f"The database has the encoding {encoding}, which cannot store every character; expected UTF8")
    return connection


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", required=True, help="the URLs of cell APIs, separated by commas")
    parser.add_argument("--database", default="", help="a libpq connection string (default: the PG variables)")
    arguments = parser.parse_args()
    node_urls = itertools.cycle(arguments.nodes.split(","))
    sys.setrecursionlimit(RECURSION_LIMIT)
    has_connected = False
    while True:
        try:
            with open_connection(arguments.database) as connection:
                has_connected = True
                follow_feed(connection, node_urls)
        except psycopg.OperationalError as error:
            if not has_connected:
                sys.exit(f"Cannot connect to --database: {error}")
            print(f"The database is unavailable: {error}; retrying", file=sys.stderr)
            time.sleep(RETRY_DELAY_SECONDS)


if __name__ == "__main__":
    main()
