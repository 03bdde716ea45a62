# Concurrent reads of stored maps and lists ended the node

**Found by** an independent model tester of cell code and memory.

**Symptom.** Beside a full cache, 32 clients queried 16 to 20 cells that each had a `Map<String, Long>` of 1.4 MB, or a `List<List<Integer>>` of 3 MB, in one value. Nodes with heaps
of 256 MiB and 1 GiB exited with an `OutOfMemoryError` outside cell code. A string of that size did no harm.

**Cause.** The [result budget](../../result-budget.md) reserved twice a value's JSON, but such a value's objects take 10 to 20 times that. And a collection of scalars runs no application code,
so its decoding passed no check of the [heap guard](heap-filling-cell.md).

**Fix.** Once a call's reads need a reservation, each comma in a value adds 64 bytes to it. The decoding of each element of a list or map passes the guard's check.

| The tester's case, one run each on a busy machine | Before | After |
| --- | --- | --- |
| Maps, 256 MiB | Exit after 7 s | No exit; 235 answers and 185 refusals with 429; a small cell got 80 of 80 |
| Lists, 1 GiB | Exit after 46 s, in the tester's run | No exit; 220 answers and 104 refusals; a small cell got 93 of 93 |

**One value, one client.** The tester also ended both owners in turn with one list of 20 MB: the watchdog answered, but the decoding went on. The same check cancels it. With 1.6 million pairs on 256 MiB, where one
node had exited, none did in one run. With 20 MB, no node exited either and the cell was quarantined; two earlier tries reached no verdict, because storing it took over 3 s on the busy machine. The tester saw one 500 `cell_exception` of a healthy cell, without its detail.
A heap error in the runtime's own handling of a call had that code, and is now the retryable 429 (`InvocationTest`, which failed before).

Such a value was still acknowledged, although no call could read it. Its write [is now refused](../stored-values/unreadable-value.md).

**Test.** `MemoryMeterTest.reservesTheObjectsOfAList` and `HeapGuardTest.stopsDecodingBeforeTheHeapIsFull`, which failed before.

**Cost.** One more pass over each large value. Fewer such reads run at once, and the estimate is too high for records of numbers and for text with many commas.
