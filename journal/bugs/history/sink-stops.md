# The sink stopped for good, or slowed down after a backlog

**Found by** a model's independent tests (`sink_sql_ascii`, `sink_cached_plan`, and a trial beside `import_unpaired_surrogate`).

**Symptom.** The sink could not restart on `SQL_ASCII`, and exited when PostgreSQL restarted. One imported unpaired surrogate ended it at each start. After a backlog, a page with one change took 0.9 s on 2,000,000 rows.

**Cause.** It set no client encoding, and had no reconnection. PostgreSQL parsed a whole page as one `jsonb`, so one refused value failed the page. psycopg prepared the `MERGE`, which kept the plan of a large page.

**Fix.** `page_rows.py` converts each value to what `jsonb` accepts, and the rows arrive by `COPY`, so the size limit of `jsonb` applies to one value. The sink prepares nothing, and upserts through the index.
It reconnects and reads its cursor again after a database error. It refuses an encoding such as `LATIN1` at its start, since any cell could stop it later.

**Cost.** None measured. With a mock feed of 200,000 new rows on four shared cores, three alternating runs gave 24,900-29,700 changes/s before and 37,100-42,100 after. The page with one change takes 0.008 s.

**Tests.** `PostgresSinkRowsIT`: `storesValuesThatJsonbRefuses`, `survivesRestartsOfItselfAndOfSqlAsciiDatabase`, `preparesNoStatement` and `refusesEncodingThatLacksCharacters`.
