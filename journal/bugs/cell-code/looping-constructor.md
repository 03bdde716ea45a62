# A looping constructor filled the heap on every retry

**Found by** an independent model tester of the schema check and cell code. It was a regression within this release.

**Symptom.** Version 2 added `step` to a record whose constructor loops by it. An older value read it as 0. On a heap of 512 MiB, each read of that cell filled the heap and got
the retryable 429, without a quarantine, and 5-12% of the other cells' requests got 429.

**Cause.** The allocation limit [no longer applied](../stored-values/constructor-garbage.md) while a small value was decoded. The timeout does not quarantine a call that has waited for the collector.

**Fix.** The limit applies to each single call of a decoded record's constructor. The worker numbers those calls, and the watchdog counts the allocation from the first tick that finds one.
The sum over a small value's records still does not count.

**Test.** `StateAccessMeterTest.stopsOneConstructorThatExceedsTheLimitInASmallValue`, which failed before. In the tester's case, the first read gets `cell_memory_exceeded` and a quarantine, and
all 3,526 other requests get 200. The list of 105,000 email addresses is still read.

With three such cells on a heap of 384 MiB, which two calls within the limit can fill, all three were quarantined, and 34 of 3,206 other requests got 429. Before the regression, 9 of 3,137 did (one run each).

**Cost.** Two stores per decoded record, whose time was not measured.
