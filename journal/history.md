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

The last row is probably the consumer, whose request to the paused node has a timeout of 8 s; that was not confirmed. The cost at 30,000 requests/s has not been measured.

## What went wrong

- Every peer response first carried the epoch. A relay's refusal is recognized by its exact bytes, so with history on it would have counted as an answer. Now only the answers to forwarded requests have it.
- The reader first took two round trips for each second of history, so a snapshot's hour would have taken about ten minutes to replay. `ReadAhead` needs each chunk's size to bound its memory, which is why the key has it.
- The collector first deleted everything under `history/` that had another id, which included any object of a user with that prefix.
- The simulator's first three failures were in its check. A cell that sends its balance to itself has the same content two versions later, so a lagging consumer seemed to have caught up.
- The first run of `bench --check-feed` reported 1,399 violations. Its history stores a digest of each long text, and the check had compared that with the text.

## Limits

- Every node holds 8 bytes for each file of each snapshot, outside the memory plan: about 24 MB at 1 TB.
- An epoch above a page's 4 MiB is read again for each page, so one consumer falls behind above roughly 20 MB of changes a second. This is an estimate.
- A cut holds the changes since its snapshot in memory, merged by cell, and 24 bytes for each idempotency key.
- If the store's time and most wall clocks jump forward together, the epoch stays ahead. It then advances once in 2.5 s until the time has caught up, and `--at` is wrong by that difference.
