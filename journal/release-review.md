# A review of 0.4.0 before its release

A model that had written none of the code read what was added last, and forced the orders of events that could break it. The verdicts are model-labelled.
"Read" means that no test was run for that row.

## `accept-loss`

| Attempt | Result |
| --- | --- |
| A successor with a prepared claim learns of the recovery only after the command has discarded the owner's records | **[Lost a write](bugs/ownership/prepared-claim-after-accepted-loss.md)** in virtual time. Fixed |
| The keys of `doctor`, passed unchanged | **[Refused, for three causes](bugs/damage/accept-loss-refuses-listed-key.md)**, one of them without a way out. Fixed |
| A fenced owner's or successor's sweep deletes the new layers | Read, held. They have the highest fenced generation, and a sweep of its own generation first confirms its lease |
| A shard comes to name the failed node after the preview | Read, held. That node has no records of the later generation |
| A wholly lost cell reuses a task's idempotency key | Read, held. Those keys are random. But it reuses its message numbers: **open as KI-33.** In virtual time, a message was dropped about 25 s after the first with its number, and delivered if sent 240 s later |

An operator's script then ran `doctor` and `accept-loss` on three nodes and 600 cells, beside 12 writers, on four cores. Each write appended a token, and 1% had 40 KB. Objects were deleted, truncated or had
a bit flipped, at random. Afterwards each cell that was not named had to have every acknowledged token. A named one could lack only one run of writes after its `retainedVersion`, and no version could repeat.

| Damage | Intact | Named, and intact | Named, with lost writes | Violations |
| --- | --- | --- | --- | --- |
| Four layers | 568 | 0 | 32 | 0 |
| 12 objects under `records/`, after a crash of all nodes | 152 | 161 | 287 | 0 |
| A deleted ownership record | 595 | 5 | 0 | 0 |
| Four layers, of which one was still needed. The command was killed and repeated | 594 | 0 | 6 | 0 |
| 837 segments, after a crash of all nodes | 0 | 554 | 46 | 0 |
| 40 marks, after a crash of all nodes, on the release candidate | 0 | 600 | 0 | 0 |
| 12 objects under `records/` again, on the release candidate. The command took all of `doctor`'s keys, and was killed and repeated | 271 | 228 | 101 | 0 |

Each row is one run. The second and fifth rows passed only without two refused keys each, and the fifth only after the fix of its preview. The command took 10-37 s, and up to 2 minutes for segments or marks or on a saturated machine.
Shared uploads and cells with messages were not tried.

## The log

| Attempt | Result |
| --- | --- |
| A repair accepts a log that lacks an acknowledged batch | Read, held. Each such batch has an index up to that of the last slot |
| Compression changes a slot's bytes between two attempts, or splits a prefix | Read, held. A started slot keeps its request, and a prefix ends at a chunk |
| `BatchPacer` stops a client | Read, held. Its interval is at most four times the minimum, and it orders nothing |
| `ChangeUploader` gives a record another change, or deletes a shared object early | Read, held. References are found by identity, and the object has one count for each |
| Two nodes sweep one incarnation | **[A false error](bugs/damage/concurrent-sweeps.md).** Fixed |
| The sealer lists a log whose writer is faster than the listing | **Open.** With a slot every 3 ms, pages of 100 keys pass, and pages of 10 do not finish within 10 s: `LogReaderTest`. A fix would seal ahead of the marks before listing. That changes the sealing protocol, for a page size that no tested store has, so it was not made on the day of the release |

## The change feed

| Attempt | Result |
| --- | --- |
| The rank reorders a cell's changes across a handoff, a claim, a split or a shard's return | Read, held. Each path passes the epoch on before the first change, and a child of a split has its parent's generation |
| History begins during a handoff, so that an owner's first epoch is 0 | Read, held. A previous owner with an epoch would have passed it on |
| A manifest omits a joining node's chunk, or a page's cursor skips a part | Read, held |
| Four consumers on a heap of 128 MiB | Held, in every run of 48 pages. Their reads are still outside the memory plan |
| Consumers that do not read their pages | **[Ended the node](bugs/history/unsent-pages.md)** with 128 MiB. Fixed |

## The three known wrong answers

None can be closed without breaking what 0.3.0 documents.

| Issue | Why it stays |
| --- | --- |
| KI-1, a swap beside `@Replaces` | A documented transfer between two records has the same reads and writes. Dropping the field, or refusing the write or a later read, breaks "its data stays, and is visible again" for that transfer |
| KI-2, a token shared by two fleets | Tokens without an id must keep working. A plain copy with the same name has every stored fact too, and a store's URL does not identify it |
| KI-3, a `Date` ahead of one or two nodes | The only other evidence is the nodes' own clocks. 0.3.0 keeps serving the store's time when those are wrong, and the two cases give the same input |

## Changed tests

Each was compared with its version at ceed451f, or at 0.3.0 for the last two rows.

| Test | Verdict |
| --- | --- |
| `CorruptionScenarios` | **Too loose in its new part.** After `accept-loss`, any unnamed cell could be empty. Now only one that had failed may be, and the others need their exact version |
| `ScaleRunTest` | **Looser.** It bounds the logs' writes and compares thread counts over a deploy again. It still has 16 and 64 nodes instead of 20-30 and 120, and 8 s of steady load instead of 45, to save CI time |
| `Convergence`, `ReadyOnlyWithLiveLease` | They allow the documented 3 s of an extended lease. `Convergence` does so only in the fifth of the seeds that have the rules of large fleets; the other believes the extension that a lease declares |
| `CheckoutWorkload` | It discards only the tasks that an accepted `Date` has postponed, which is a known issue with its own test |
| `AccurateCorruptionErrors`, `HeapPreallocatorTest`, `ColdCellTest`, `RepeatTest` | As strict. `RepeatTest` needs a large reply, because small ones now pass that limit by design |
| `NodeCommandIT`, `DelayedMarkTest`, `NoisyCellScenarios` | Stricter, or new |
| `UpgradeScenarios` | It covers only the adjacent release, as the upgrade path does, and has more cases |
| Both `HistoryChecker`s, `AttemptChecker`, `InitialDates`, `BoundedOwnershipRecords`, `DrainDeadline`, and the scenarios of clocks, gateways, joins and staging | As strict or stricter |

The independent checker's rule for a cancelled prepared claim is sound: a successor that had served before its cancellation would still break the rules for `Cell-Owner` or for the start of a generation.

## The last changes

The changes that followed this review were read for wrong answers, and none was found: checkpoints during a drain, the rules for a mass start, the readiness of a node with one peer, a stream's first deadline and a restore's refusals.
The changes to `CorruptionScenarios`, `JoinScenarios`, `CopyScenarios`, `ProbeClient` and the mutations' seeds are as strict as before.

| Rule of the independent checker | Verdict |
| --- | --- |
| Any 412 was accepted | **Too loose.** It now reports a 412 whose tag was still current afterwards |
| A shared upload's first reference makes all its changes count as durable | An early answer for one of the others would pass |
| A past time may have an entry that was stored over 2 s later, if its command had been sent and a fault held the PUT | Looser than its first version, which was wrong: the history dates a change by its execution. Under a fault, a message that ran too late would pass |
