# Bulk commands keep no record of their progress

**Decision.** `import` writes each cell under a precondition on its version, and `call` sends every command under one idempotency key. Either
is resumed by running it again.

**Problem.** Nothing read the output of `export`. An import or a migration needed a public command and a script with its own retries.

**Options**, compared on paper.

- A file with the position of the last finished line. Requests in flight at the interruption would still be repeated or arrive late, so it
  needs the precondition anyway, and then only saves time.
- An import as a restore with locks. It would overwrite live cells, and keep all of them unavailable until the last line.
- `If-None-Match: *` instead of version 0. A repeated import would then bring back the cells that clients have deleted since.
- A random key per run of `call`, printed for a resume. An operator who forgets it migrates cells twice.

**Checking the lines.** Stored JSON is read leniently, so a misspelled member would become a default value without an error. The lines are
therefore compared with the recorded schema before the first write.

**Wrong guesses.**

- That check refused every line for the example types, which record no schema. The tests used an application JAR, and only a manual run showed it.
- A first `call` on 40,002 cells reported 126 as called before. They were the client's own hedges, which it now delays by 5 s.

**Measurements.** 40,000 carts and one node, with 20-150 ms of store latency, on three shared cores of a busy machine; two runs each.

| Command | Seconds |
| --- | --- |
| `import` | 12.8, 13.5 |
| The same again, which writes nothing | 10.5, 13.4 |
| `call`, with 256 commands in flight | 31.5, 33.8 |

So a resumed import is hardly faster than a new one. Beyond millions of cells, a position file would be worth adding.

## Independent check

A model that had not written the code copied cells between two fleets. These held: 14 ids with slashes, escapes and unusual characters, a cell with
60,000 entries, extreme integers and decimals, an overdue alarm, a byte order mark and CRLF. UTF-16, two objects on a line, an unpaired surrogate and
a cell above the size limit got errors. These broke: [some types and numbers](bugs/backup/import-round-trip.md), a
[late repeat of `call`](bugs/backup/call-expired-responses.md), and a [mistyped type](bugs/backup/mistyped-selection.md).
