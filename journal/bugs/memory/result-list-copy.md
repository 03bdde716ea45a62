# Concurrent queries that returned long lists ended the node

**Found by** an independent model tester of codecs and heap errors, as a lead: one exit in five runs.

**Symptom.** On a heap of 256 MiB, eight clients queried a list of 3.3 million decimals (20 MB), which the method itself built without memory. The node exited with an `OutOfMemoryError` outside
cell code, or answered almost nothing but 503 and 504, also for a small cell.

**Cause.** The encoder copied each list to check it for nulls, before the [result budget](../../result-budget.md) could refuse the result's first bytes.

**Fix.** The encoder checks each element as it writes it.

**Failed attempt.** The tester suspected the two unreserved copies that [quoting decimals](../client/generated-clients.md) made on an I/O thread. The quoter now parses a stream, and makes one copy in parts of 64 KiB.
That change stays, but the node still exited with it, and also without the header `Cell-Decimals`.

| The tester's case, on a busy machine | With the header | Without |
| --- | --- | --- |
| With the list's copy | 6 of 6 runs failed, 3 with an exit | 3 of 3 failed, 1 with an exit |
| Without it | 3 of 3 passed | 3 of 3 passed |

**Test.** `ValueCodecTest.copiesNoListBeforeTheFirstPartOfAResult` and `DecimalQuoterTest.copiesALargeResultOnce`, which failed before.

**Cost.** None is known. In the passing runs, 42% to 75% of the large queries got 429.
