# A throttled log kept a deleted cell's bytes while it was idle

**Found by** an independent model tester of histories.

**How it showed.** One segment held them after 11 minutes.

**Cause.** An idle log keeps its last slot, and appends an empty batch to get a clean one. That segment repeated batches that were
released through another log but unconfirmed in this one.

**Fix.** The empty batch waits until nothing is unconfirmed.

**Test.** `HostedLogTest` fails without it. On real processes the bytes were gone after 48 s (1 run).

**Cost.** None.
