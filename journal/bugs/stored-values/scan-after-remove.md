# A loop that scans and removes took quadratic time

**Found by** an independent model tester of the programming model.

**Symptom.** A command that called `scanFirst(1)` and `remove` 10,000 times got `cell_timeout`, and its cell was quarantined.

**Cause.** Each scan stepped over all keys that the command had already deleted, once in the snapshot and once in the write buffer. Overwritten keys were
stepped over likewise.

**Fix.** A scan records each run of snapshot keys that have mutations, and later scans seek past it. The buffered writes without the deletions have an
index of their own, which is built at the first scan after a write.

**Test.** `TransactionTest.loopThatRemovesTheFirstEntryReadsEachEntryAFewTimes` counts the entries read, and failed before.

**Cost.** A command that scans after writing holds up to one more tree node for each mutation.
