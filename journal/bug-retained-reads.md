# A call that retained its reads was never quarantined

**Found by** an independent model tester of the fix for [the runtime's garbage](bug-state-access-allocation.md). It was a regression; 83c3b02 does not have it.

**Symptom.** On a heap of 1 GiB, a command added a stored value of 1 MB to a list in a loop. Each try filled the heap and got the retryable 429, and other
cells got 429 too.

**Cause.** Reads had stopped counting towards the allocation limit. The [heap guard](bug-heap-blame.md) blames no call while others may hold the memory.

**Fix.** Each decoded value counts again: with what its decoding allocated, less the parser's fixed 850 bytes, but with one to five times the size of its JSON.
The upper bound leaves out the garbage of small values, and of tracking unknown members. The watchdog checks this sum also during an access. Writes still do not count.

**Test.** `StateAccessMeterTest.decodedValuesCountTowardsTheLimit`, whose three cases failed before. The test of the earlier fix required that 200 reads of 200 KB
pass a limit of 16 MiB, which was this bug. It now has 200 such writes, and 100,000 reads of a small value.

**Cost.** As on 83c3b02, a call that reads large values again and again reaches the limit even if it discards them. A value whose objects exceed five times its JSON
is undercounted, and then only the heap guard bounds it.
