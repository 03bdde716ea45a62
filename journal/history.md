# History in epochs of one second

## Problem

Cells could not be queried together: listing one merchant's 200 carts read 175 MB, and an index built from messages cost 7 times the log records. A bad deploy could be undone
only to the last backup, and a backup pauses messages, which raised a checkout's p99 from 1.1 to 5.5 s. The log has every change, but drops it within a minute.

The constraints: nothing is added while history is off, no commit waits for it, and a snapshot of 1 TB copies no data.

## Decisions

The first design gave each record a hybrid logical timestamp, kept the roll-ups as a linked chain, and let each owner write its shards' snapshots. Each part was
replaced by something with fewer rules. The rejected options were reasoned about, not built.

| Question | Rejected | Chosen, and why |
| --- | --- | --- |
| What is retained | The roll-ups. That saves a PUT per node and second, but four sweepers would need a second condition, and a mistake in expiry would delete recovery data | Separate chunks under `history/`. No recovery reads them, and turning history off deletes one prefix |
| The clock | Timestamps in microseconds. A roll-up then straddles the watermark, so readers merge 60 streams, and a cursor needs a position in each | Whole seconds. A chunk has one epoch, and generation and sequence already order a cell's changes. The promise was 2 s anyway |
| A zombie's objects | Following only published references | A chunk's key and content depend only on the committed records, so a zombie and the archiver of its recovery write the same object |
| A joining node | It appends nothing until a manifest names it. A damaged manifest would then block joins | It publishes the history's id in its lease, and the writer lists the members after reading the leases. A late node's low epochs go into a later manifest, which is still causally closed |
| The newest manifest | Found by listing. A paused writer could create a number that has expired | A head with conditional writes. It also holds the snapshots' phases, so any node continues them |
| Snapshots | Written by each owner, with rules for drains and zombies | One node copies the ownership records. It first waits until checkpoints cover the manifests so far, which also handles the changes from before history was on |
| Keeping files | Marking them as shared in each record, with a collector | A node reads the head before it deletes. The sweeper already finds a skipped file again |
| A damaged head, or a gap | Beginning a new history automatically, which deletes the old one | The feed stalls and logs why. The operator decides |

A handoff that is not logged, and a release, put uncommitted changes into the ownership record. With history on they first wait for that commit. That is the only change to the protocol's timing.

`spec/history.pml` has 235,510 states, and each of its ten variants fails. It found nothing wrong in the design.

The simulator detects seven of ten removed rules within three seeds. The other three need a crash or a stop within a second of a slow PUT, and 16 seeds found one of them once.
`ChangeFeedTest` forces those orders instead, and each of the three tests fails without its rule.

## Measurements

One run each. `simulator/scale` runs in simulated time, at 10 and 20 requests/s per node, so it shows the store's load and no CPU cost.

| | History off | On |
| --- | --- | --- |
| Deploy of 60 nodes, 4 at a time: write p99.9 | 124 ms | 122 ms |
| Its duration | 104.7 s | 107.5 s |
| Its store writes and reads a second | 1,110 and 769 | 1,188 and 826 |
| 120 steady nodes: store writes and reads a second | 1,762 and 1,061 | 1,847 and 1,142 |

`bench --check-feed` with 3 nodes at 300 requests/s, on a busy machine, compared 19,076 changes through a deploy, a kill, a pause and a crash of all nodes, with no violation.

| From the acknowledgement to the consumer | p50 | p99 |
| --- | --- | --- |
| Steady | 2.9 s | 3.8 s |
| Deploy | 3.1 s | 4.6 s |
| Kill | 3.3 s | 4.6 s |
| Around a pause of 8 s | 3.3 s | 10.8 s |

### A shorter delay

The last row appears only when the consumer's request is on the paused node: three further pauses gave 4.0-4.5 s, and 10.8 s is the consumer's timeout of 8 s plus the median delay.
A timeout cannot fix that, because it must exceed the long poll. So `wait` shortens the poll, and a consumer hedges after 1.5 s, which a cursor makes harmless.
A node also publishes its watermark at once instead of with its next renewal, and the head's rounds are 250 ms apart instead of 700. These were measured only together.

| The same load, 22,365 changes, no violation | p50 | p99 |
| --- | --- | --- |
| Steady | 1.8 s | 2.6 s |
| Deploy | 1.9 s | 3.0 s |
| Kill | 1.9 s | 3.4 s |
| Four pauses of 8 s | 1.8-2.0 s | 2.8-3.4 s |

The sink asks the nodes in turn, so it meets each paused one. With three nodes, the store and PostgreSQL on two cores, the oldest missing row was 3.1, 3.2 and 5.1 s old in three pauses.

### The cost to a deploy

`simulator/scale --nodes 6 --rate 500 --cells 1000 --max-unavailable 1 --phases deploy`, with seeds 1 to 3, gave a write p99.9 of 92, 91 and 92 ms without history, and 93, 93 and 92 ms with it.
The last node had restarted after 46 s and 48-51 s. The simulator does not model CPU time.

`bench --workload tenth --scenario warmup:15s,deploy` ran alternately without and with `--check-feed` on a 32-core VM. One further run with history reached the time limit of 200 s, and gave no figures.

| | History off | On, with one consumer |
| --- | --- | --- |
| Write p99.9 | 95.3, 95.9 and 102.0 ms | 101.4 and 94.7 ms |
| The deploy's duration | 38.9-39.8 s | 43.1 and 44.9 s |
| The feed's delay in the deploy, p99 | | **84 and 102 s**, with no violation in 330,684 changes |

That delay missed the target of 5 s. It was highest in the warm-up and then fell, as the consumer read the preload at roughly 3 MB/s. The next section derives that rate from the code; the old reader was not profiled.

### A faster consumer

Pages follow each other, so a consumer's rate is a page's size divided by its duration. A page ended at 2 to 4 MiB, and took at least five round trips in sequence, about 0.5 s
on this store. That bounds the rate at 4-8 MB/s, and 15,000 changes/s are 4.3 MB/s. A larger epoch was worse: its changes were sorted by hash, so each of its pages read all of its chunks again.

The sort existed because two owners can change one cell in one epoch, and handoffs in both directions leave no valid order of whole nodes. Only the last option was built.

| Option | Verdict |
| --- | --- |
| A handoff begins a new epoch | A deploy would push the clock ahead of the time |
| Chunks sorted by hash, with their ranges in the manifest | A node's shards are scattered, so each page still reads a chunk of each of 60 nodes |
| An index in each chunk, and ranged reads | A further round trip, and a GET per node for each page |
| The reader first scans a large epoch for conflicts | It reads everything twice, and the cursor must carry the conflicts |
| A rank in the record: its generation in the epoch of its owner's first change to the shard, and otherwise 0 | Chosen. Chunks are divided by rank, a manifest is in the feed's order, and a cursor is a chunk's index. The rank is in the record because a zombie and its recovery must write the same chunks |

The rank costs a node one more PUT for each generation that it first writes in a second. It relies only on the clock's existing invariant, and `spec/history.pml` does not model it.
The simulator detects its removal within four seeds, and `ChangeFeedTest` does too.

A page now has up to 16 MiB, and takes four round trips: the settings, the head, the manifests, and all chunks at once. The second read of the settings overlaps them.
A snapshot's ranges are read in parallel too, and the `changes` command and the sink fetch the next page while they process one. These changes were measured only together.

On `tenth`, with the fleet, the store and the generator on 8 cores, the delay's p99 was 2.8 s in the warm-up and 2.9 s in the deploy, with no violation in 169,816 changes.
The consumer had kept up with the preload, 373 MB in 24 s. That preload was probably slower than on the 32-core VM, where the run was not repeated.

For the rate, a script wrote chunks and manifests of 60 writers into the history of one idle node, over 400,020 carts. The store, the node, the consumer and PostgreSQL 15
ran at low priority on a machine with a load average of about 60. One run each, from the first request on, with a cold node:

| History | Python over HTTP, which parses each page and checks each version before the next request | The sink |
| --- | --- | --- |
| 15,000 changes a second of 290 bytes | 26,000/s for 22 s. A page of 58,000 took 0.6-1.5 s, and the consumer the other 60% of the time | 25,900/s for 29 s |
| Four seconds of 66 MB each, in changes of 1.8 KB | 21 MB/s. A page took 0.3-1.1 s | 13 MB/s |

The round trips alone would allow about 40 MB/s. The `changes` command, a snapshot's rate, and the old reader on this history were not measured.

## Independent check

A model that had not written the code read it against the manual, and forced the orders of events below.

| Tried | Result |
| --- | --- |
| The runbook on two nodes with checkouts, payments and a kill: one merchant, then all, then a fleet on `backup --at` | Held. Stock was conserved, no order stayed pending, the feed equalled the cells, and all three agreed |
| A cut at each second with calls, deferred replies and tasks, and restores of such cuts: the new mode `checkout_history`, 70 seeds | Held. It detects a request and a response that carry no epoch. Seed 16 then failed outside the history: a lone node dated a task's retry by a `Date` that was 22 hours ahead |
| The sink through 15 SIGKILLs, three pauses and a node's kill | Held: 1,387 writes, rows and changes |
| A node of 60a4fa4 in the fleet, then finalization | Held. History is refused until then, the first snapshot has that node's writes, and it cannot join afterwards |
| Pages of 100-600 bytes, 120 consumers in 40 seeds, by another model | Held. With pauses, 47 were behind after 4 minutes; without further pauses, each then had every change. Without any, all had them within 110 s |
| The ranks across handoffs, claims, splits and a shard's return | Only read, and no violation of the order found |
| A slow PUT of a chunk | [Broke the time of a cut](bugs/history/late-epoch.md) |
| A joining node with a wrong `Date` | [Broke it for the whole fleet](bugs/history/epoch-ahead.md) |
| Deleted settings, and a backlog of expired chunks | [Broke erasure](bugs/history/late-erasure.md) |
| A long map key | [Stopped the sink](bugs/history/sink-long-key.md) |
| A deleted cell's replies in a backup, after the cut has merged its changes | Held. The guess was that the merge drops the tombstone, but that is a value |
| The deletion of a retained layer by a sweeper, a split or a fenced node | Only read, and none found. Every path passes `RetainedFiles` |

## Undoing a bad deploy

A model followed the runbook on three nodes from the release archive, with the example shop, ten merchants and the local store's 20-150 ms. The load was 30 operations a second:
three quarters added an item with a unique name to one of 400 carts, and the rest filled a new cart and paid for it. The bad version stored ten times each quantity and took twice
the stock, and answered 200. The load paused only while a check read every cell over HTTP and compared it with the log of replies. One run, on a busy machine.

| Step | Result | Operations checked | Corrupt | Products with wrong stock |
| --- | --- | --- | --- | --- |
| `rollout --rollback` of the bad version, and a rollback by hand | The gate passed it. 59 and 57 s | 7,338 | 2,622 | 50 of 50 |
| `restore --at --id-prefix m7: --delete-newer` | 40 s. 298 cells locked, 45 restored, 177 deleted | m7: 984 | 0 | 0 of 5 |
| | The other merchants kept every write | 8,888 | 2,361 | 45 of 45 |
| `restore --at --all --delete-newer` | 40 s. 3,432 cells locked, 444 restored, 2,046 deleted | 12,763, in 3,665 cells | 0 | 0 of 50 |

In the end, all 3,505 operations from more than 2 s before the time or after the restore were present, all 7,869 from in between were undone, and no order was pending.
Another 1,218 were within 2 s of the time or overlapped the restore, where both results are right. 171 checkouts got 410 `reply_discarded`. `doctor` found no damage.

| Found | Answer |
| --- | --- |
| The dry run named 1 task, and the option that it advised also accepted 145 payments | [Fixed](bugs/history/first-refusal-only.md) |
| **One card was charged twice.** Its checkout was between the reservation and the payment at the restored time. The restored handler scheduled the task again, and a new task has a new key | `--at` refuses without `--allow-external-effects`, since the first task has run. The runbook and the page on tasks now say what to do. A restore from a backup cannot see that task, and does not refuse. A key that is derived from the handler would prevent it, but was not built |
| The runbook did not say how to find the time, or the payments to reconcile | It now names the log line, and saves `changes` first. That output had all 302 payments of m7 |
| Its `history status` lacked `--bucket`, and its commands were refused, because every shop with payments needs the option | The steps now check the dry run first |
| It said that cells which are created during the restore are kept | They can be deleted until all cells are locked. Corrected |

The corrected steps were then run on the release candidate d298c63f, and each worked as written. 2,253 of 6,246 operations were corrupt. The restore of m7 took 44 s, and left none of its 953 corrupt.
That of the fleet took 43 s, and left none of 11,556, with no lost write and the right stock of all 50 products. Two checkouts that were in progress at the restored time were charged again by each restore that selected them, so the one of m7 was charged three times.

## What went wrong

- With random page sizes from 100 bytes on, three of 40 simulated consumers missed changes at the end. They paused for up to 20 s after each page. Pages now begin at 4 KiB, and a consumer with a backlog does not pause in the last phase.
- Every peer response first carried the epoch. A relay's refusal is recognized by its exact bytes, so with history on it would have counted as an answer. Now only the answers to forwarded requests have it.
- The reader first took two round trips for each second of history, so a snapshot's hour would have taken about ten minutes to replay. `ReadAhead` needs each chunk's size to bound its memory, which is why the key has it.
- The collector first deleted everything under `history/` that had another id, which included any object of a user with that prefix.
- The simulator's first three failures were in its check. A cell that sends its balance to itself has the same content two versions later, so a lagging consumer seemed to have caught up.
- The first run of `bench --check-feed` reported 1,399 violations. Its history stores a digest of each long text, and the check had compared that with the text.

## Limits

- Every node holds 8 bytes for each file of each snapshot, outside the memory plan: about 24 MB at 1 TB.
- A node's four reads of the feed are outside the memory plan. A page counts against it once it is read. Pages shrink with the heap, from 16 MiB to 4 MiB.
- One consumer's pages are sequential. A cursor is known before its chunks are read, so returning it early would let a consumer overlap pages. That was not built.
- A cut holds the changes since its snapshot in memory, merged by cell, and 24 bytes for each idempotency key.
- If the store's time and most wall clocks jump forward together, the epoch stays ahead. It then advances once in 2.5 s until the time has caught up, and `--at` is refused for that period.
