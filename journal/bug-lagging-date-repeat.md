# A lagging store `Date` at one node voided its idempotency records

**Found by** an independent model tester of histories.

**How it showed.** With one node's `Date` 240 s behind, 22 of 22 acknowledged commands took effect twice after that node's drain.

**Cause.** The owner stamped a record with its own date, and the next owner expired it by another.

**Fix.** `ExpiryHorizon` stamps with at least the highest time that a peer has reported within the retention. A peer's wrong time
is forgotten after that period.

**Test.** `ForwardedRepeatTest.replaysCommandOfOwnerWhoseStoreDateLags` fails without it. On real processes 0 of 22 commands took
effect twice (1 run).

**Cost.** While one node accepts a `Date` that is ahead, the records of all nodes expire late by that error, not only its own. A
peer's time is as old as its latest status, which the 50 s of margin cover up to about 200 nodes (computed, not run).
