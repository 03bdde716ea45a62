# Verdicts on the caveats of backups and restores

A model listed these from the manual and the journal of 0.4.0. The reasons below come from reading, and a second model has read them. It proposed the fixes that are marked as not built, and found none for the others.

| Caveat | Verdict |
| --- | --- |
| A plain copy of a running fleet's bucket is usually unusable | No fix is possible. S3 has no snapshot of several objects, and the fleet cannot see another tool's reads. `backup` exists for this |
| Nodes that start on a backup modify it | That is what starting a fleet on it means. `restore` and `backup --incremental` refuse such a prefix before any change |
| A replacement that starts before the old nodes stop gives two owners per cell | No complete fix is possible. The two prefixes share no object, and a replacement must be able to start when the old bucket is unreachable. It takes the operator's `init --fleet-id` before old tokens work on it |
| A fleet on a backup reuses versions, and forgets later idempotency keys | [The first is fixed](bugs/backup/replacement-reuses-versions.md). The keys were only in the lost bucket |
| A restore fires alarms again | Required. The alarm's effect on the cell is undone, so a restored alarm that did not fire would be lost |
| Crossing messages are neither cancelled nor repeated, current tasks are dropped, and a call can get `restored` | Refused before any change, now also for [finished messages](bugs/backup/partial-restore-messages.md). With `--allow-external-effects` no right result exists, because the other end is not restored |
| One option overrides all checks | The refusal [names all of them](bugs/history/first-refusal-only.md) |
| A forced abort leaves a partial restore | Refused without the option. The former states are overwritten, so the alternative is to finish, which [a long outbox no longer prevents](bugs/backup/restore-full-outbox.md) |
| A past time can hold a change that was stored up to 5.8 s later | Not a wrong state: that command had been sent and had run before the time, and was still unanswered, so both results are linearizable. A change cannot contain the time at which it will be stored. Recording that time takes a second write on the commit path, and a cut by it would not respect cause and effect unless every effect waited for that write |
| `call` runs on a cell that is deleted meanwhile | [Fixed](bugs/backup/call-deleted-cell.md) |
| `call` misses cells that are created meanwhile | No fix is possible: a cell can be created just after any last scan. The version that creates cells must write the new form |
| `import` checks no `@Range` or constructor | Not examined here |
| `export` of a running fleet is inconsistent between cells | Each cell is whole and current. Without history, a consistent cut needs the pause of messages, and so a write to the bucket, which `export` must not need. **Not built:** `export --at`, which needs none. It is a new option, and `backup --at` with an export of that backup gives the same result. An export of a backup is consistent, [also during an incremental backup](bugs/backup/replaced-copy.md) |
| `changes` can repeat a page | A write to stdout and one to the cursor's file cannot be atomic, and the other order would lose the page. Versions identify the repeat. **Not built:** an output file whose length is stored with the cursor, and which a restart truncates. It is a new option, and a process that follows the file would still see the repeat |
| The sink replaces U+0000 | PostgreSQL's `text` and `jsonb` cannot hold it. A refusal would stop the sink for every cell, and an escape would change the values that contain the escape character. **Not built:** a second, nullable column with the original JSON as `bytea`. It changes the tables of every existing sink, and queries of the first column would still get the replacement |
| A dry run accepts a recent plain copy as `--bucket` | [Fixed](bugs/backup/dry-run-on-plain-copy.md) |
| An incremental backup keeps damage | [Fixed](bugs/backup/incremental-keeps-damage.md) |
