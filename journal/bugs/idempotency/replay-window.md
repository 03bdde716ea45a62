# A command took effect twice within 2 minutes of a replay

**Found by** an independent model tester of histories.

**How it showed.** A retry 100 s after a lost response got a replayed 200. A repeat 110 s after that answer ran the command again.

**Cause.** A record expired 170 to 205 s after its write, and a replay wrote nothing. The promise counts from the answer.

**Fix.** A replay of a record from an older epoch commits a change that moves the record to the current epoch and deletes the old
key, so the cell does not grow. If the cell has ever been deleted, the change sets `renews_deleted_record` and gets a purge date.
A longer retention was rejected: it only moves the gap.

**Test.** `RepeatTest.replaysKeyForTwoMinutesAfterEachReplay` fails without it for a write, a rejection and a deletion;
`erasesRenewedRecordOfDeletedCell` fails without the purge date. On real processes the repeat at 110 s was replayed (1 run).

**Cost.** Such a replay is a write, and can get 429. An owner of an earlier release renews nothing. The erasure of a deleted
cell's reply counts from its last replay.
