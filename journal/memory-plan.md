# One memory plan

**Decision.** `MemoryPlan` divides the heap, and a node checks the sum before it joins. Budgets are fractions of the heap beside
`--memory-limit`, and count their bytes in a `MemoryPool`. The default heap leaves an estimated amount of memory outside it, and a
node refuses a heap that does not. Only `ProcessMemory` reads the heap's size.

## The problems

1. Ten files read `Runtime.maxMemory()`, and none knew of the others or of `--memory-limit`. With the permitted limit of 70% on a
   heap of 1 GiB, cells (717 MiB), results (128), requests (64), the free reserve (64), operations (51), and alarms and messages (64)
   came to 1,088 MiB.
2. The heap was 70% of the machine, whatever its size. With 512 MiB a node used 570-590 MiB, so a container would have been killed.
3. The launcher's options overrode `JAVA_TOOL_OPTIONS`, and a collector in that variable stopped the JVM.

## Outside the heap

Peak anonymous memory beside ZGC's heap, with the former default of 70%. The load was 32 clients that wrote 20 kB values for 40 s, one
run each. `-XX:MaxRAM` and `-XX:ActiveProcessorCount` stood for the container; no run had a real cgroup limit or more than four cores.

| Memory | Cores | Outside the heap | Of that, direct buffers | The estimate |
| --- | --- | --- | --- | --- |
| 512 MiB | 4 | 185 MiB | 32 MiB | 236 MiB |
| 1 GiB | 1 | 151 MiB | | 290 MiB |
| 1 GiB, two nodes, 1 MB values | 4 | 193 MiB | 32 MiB | 296 MiB |
| 1 GiB | 12 | 272 MiB | | 312 MiB |
| 1 GiB | 32 | 337 MiB | 116 MiB | 352 MiB |
| 1 GiB | 128 | 328 MiB | | 352 MiB |
| 4 GiB | 64 | 467 MiB | | 710 MiB |

The first guess was a constant of about 200 MiB. It is wrong for a pod without a CPU limit, which sees all cores of its host: Netty
creates two arenas of 4 MiB per core, up to a sixth of the heap, and compiler threads add more. With 32 cores, a full heap of 70%
exceeds even 1 GiB. The rest, at four cores, is the AOT cache (61 MiB), compiled code (29), the collector (12) and metaspace (14).
Trimming `malloc` returned only 20-50 MiB.

The estimate is 168 MiB, 2 MiB for each core up to 32, and a sixth of the heap up to 512 MiB. It is not a bound: an application's own
classes and a flood of large responses add to it.

| Option | Verdict |
| --- | --- |
| A lower percentage for all | It would shrink the default `--memory-limit` of every large node |
| Keep 70%, and refuse to start | Safe, but 512 MiB would need an option, and so would 1 GiB on a large host |
| `-XX:SoftMaxHeapSize`, set at run time | ZGC exceeds it under load, and the heap is never uncommitted. Not tried |
| Read the cgroup files in the launcher | It would repeat the JVM's detection, and the formula |
| A short JVM prints the percentage | **Chosen.** It costs 0.13-0.18 s per start, and does not run if the user sizes the heap |

With 512 MiB and four cores the heap is now 288 MiB, and the node peaked at 476 MiB in 60 s of that load. The smaller
`--memory-limit` (115 instead of 143 MiB) also lowers the budget of uncheckpointed changes. In that run 23% of the closed-loop
commands got 429.

**That estimate was too low between its measurements.** With 512 MiB and 13 cores, the same load reached 520 MiB. The threads' memory grows by about
6 MiB for each of the first cores, and hardly at all from 12 to 32. The estimate now has 6 MiB for each core up to 12, so the heap is 272 MiB with four cores and 232 from 12 on.
With 4, 13 and 32 cores, the node then peaked at 456, 456 and 481 MiB, in one run each on a busy machine, and 27-37% of the commands got 429.

## Inside the heap

| Option | Verdict |
| --- | --- |
| Keep the shares as fractions of the heap, and lower the highest `--memory-limit` | It would refuse limits above about 60% that start today |
| An enum of all shares | The check is complete before anything is constructed, but every feature edits it |
| Find the shares with `ServiceLoader` | A forgotten entry would be missing from the sum without an error |
| Fractions of the heap beside the limit, added by their users | **Chosen.** A higher limit shrinks them, so only their minimums can overflow |

Up to the default limit of 40%, results and requests have the sizes that they had. At 70% they have half. Alarms and messages had 32 MiB
each on any heap, which is a quarter of 256 MiB; they now reach that size at a heap of 854 MiB.

The plan is checked when the options are read, when the listeners are created, and when an incarnation is constructed. Only the last
check has every share, but it follows the node's first writes to the bucket.

The filters of idempotency keys take no share. They count as cell state, so they evict cells and need no memory on a node with few keys.

## One pool

`ResultBudget`, `RequestBudget`, `CommandBudget`, `BacklogBudget` and `MemoryBudget` each added to and subtracted from their own
counters. They now hold reservations of a `MemoryPool`, whose `close` is idempotent. Their rules of admission differ, and stay with
them. `ConnectionBudget` keeps its map, because it closes the oldest holder instead of refusing a new one, and `WeightedSemaphore`
queues.

## Not in the plan

These have fixed bounds of their own, are rarely full, and use what no share claims: recoveries and claims (48 MiB each), a shared log's
retained records (64 MiB), uncommitted versions (16-96 MiB), and the bodies of restores. Adding their maximums would refuse heaps of
256 MiB, which work. The plan therefore rules out an overcommitted configuration, not every `OutOfMemoryError`.
