# Erasure despite repeated PUTs, restarts and a damaged lease

The promise that a deleted cell's bytes leave the bucket had three exceptions, each with a test that was expected to fail. Those tests are now
`ErasureTest`. All times here are virtual, and no rejected option was built.

## A PUT that arrives again

A proxy can deliver the PUT of a segment or roll-up once more after the object was deleted. Sweeps listed a log only above its `erased_slot`, and
only for 5 minutes after its writer had ended, because in a versioned bucket a listing from the first slot crosses a delete marker for each segment: 86 million a day.

| Option | Verdict |
| --- | --- |
| List everything every hour | Up to an hour late, and unbounded in a versioned bucket |
| Detect versioning, and skip the listing there | Needs another permission, and MinIO versions by prefix |
| List at most 32 pages every 5 minutes, and continue there | Chosen (`GarbageScanner`). A cycle is one round in most buckets. In a versioned one it is slow but cheap, and nothing is erased there anyway |

The writer's lease decides what is garbage (`LogGarbage`). It cannot do so for the roll-ups and large records of a live node, because a large
record is written before anything names it. So each node sweeps its own (`RecordObjects`). The trap is that a recovery writes its result under the
same prefix, where a fenced node would take it for garbage. A check of the lease after the listing would rest on the order of the fence and that write.
Instead, a node's own ids share eight random digits, and it lists only those.

## Restarts of the whole fleet

A purge waits for the cell's idempotency records to expire, which takes 170 s by the monotonic clock as well as by the store's date. A node
inherited that window only from a running peer, so a fleet that stopped every 2 minutes never purged.

The plan was to trust the [checked `Date`](date-vote.md) instead. But the failing test has one node, and so no vote. Its own wall clock is no
second opinion where the store runs on the same machine: a step of that clock during a restart would expire a record of the last seconds, and
a repeat would apply twice. So the lease now holds the window's samples, about 500 bytes, and a node without a running peer continues those of a stopped one.
The downtime counts as zero, which is safe. `keepsRecordOfLastTwoMinutesOverRestartWithDateAndWallClockAhead` has that step.

## A damaged lease

A retired writer's shared log may be deleted once no lease names it. A damaged lease might, so one of them kept all shared logs for good. Ignoring it
[loses writes](bugs/damage/sweep-of-earlier-lease.md) after the repair. The sweep now reads the sealed log, and deletes it if it has no record
of that incarnation. A log that has one stays until the repair, with the other nodes' records in it; it holds the only copy of acknowledged writes.

## Marks of a fenced node

A paused node that resumed after its cleanup found its marks deleted, and created a new set of eight for each log before it learned of the fence. No lease could list them, and no sweep
listed `marks/`. Creating them only after the lease's write would break the rule that a listed mark exists. So the sweeps of an ended incarnation
now delete the marks that its retired lease does not list. They run every minute instead of every three, so that a node which has just rejoined reaches one.

## Independent check

A model that had not written the sweeps looked for a deletion of something that a recovery, a fence or a backup needs, and found none. It read each
rule against `LogSealer`, `MarkWriter` and the backup's reads. Since the sweeps first run after 5 minutes, it also shortened their intervals to 2 or 3 s, and ran 466
seeds without a failure: 120 each of `fencing`, `mixed` and `corruption`, 95 of `messaging` and 11 of `ownership`.

It added `SweepSafetyTest`, which waits for the sweeps. Its three tests fail in a copy that deletes seals, used roll-ups, and a log with a damaged lease's records.
