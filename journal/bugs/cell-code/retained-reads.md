# A call that retained its reads was never quarantined

**Found by** an independent model tester of the fix for [the runtime's garbage](state-access-allocation.md). It was a regression; 83c3b02 does not have it.

**Symptom.** On a heap of 1 GiB, a command added a stored value of 1 MB to a list in a loop. Each try filled the heap and got the retryable 429, and other
cells got 429 too.

**Cause.** Reads had stopped counting towards the allocation limit. The [heap guard](heap-blame.md) blames no call while others may hold the memory.

**Fix.** Each decoded value counts again: with what its decoding allocated, less the parser's fixed 850 bytes, but with one to ten times the size of its JSON.
The upper bound leaves out the garbage of small values, and of tracking unknown members. The watchdog checks this sum also during an access, and counts an
incomplete value in full. Writes still do not count.

**Failed attempt.** With a bound of five times, and only complete values, one such cell was quarantined, but four at once were not, and two of three nodes with heaps of
512 MiB exited. With the final rule, in one run each, no node exited and the cells were quarantined; four on one node first caused four 429s, against one on 83c3b02.

**Test.** `StateAccessMeterTest.decodedValuesCountTowardsTheLimit`, whose three cases failed before. The test of the earlier fix required that 200 reads of 200 KB
pass a limit of 16 MiB, which was this bug: without a collection, a discarded value cannot be told from a retained one. Such a read counts 993 KB with its parser's buffers.
`largeReadsBelowTheLimitSucceed` has the same three methods with a limit of 220 MB, a tenth above their reads. Two of them fail if their writes count too.
`valueCountsWhileItIsDecoded` fails if only complete values count.

**Cost.** As on 83c3b02, a call that reads large values again and again reaches the limit even if it discards them. A value whose objects exceed ten times its JSON
is undercounted, and then only the heap guard bounds it.
