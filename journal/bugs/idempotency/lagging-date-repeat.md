# A lagging store `Date` at one node voided its idempotency records

**Found by** an independent model tester of histories.

**How it showed.** With one node's `Date` 240 s behind, 22 of 22 acknowledged commands took effect twice after that node's drain.

**Cause.** The owner stamped a record with its own date, and the next owner expired it by another.

**Failed attempt.** Stamping records with the highest time that a peer had reported passed the script, but stored a peer's error.
An independent model tester of the fix let a node whose `Date` was a day ahead join for 1 s, and a busy cell of a healthy node
then still refused commands after 300 s.

**Fix.** Stamps are unchanged. For 170 s after a shard has arrived, `ExpiryHorizon` holds the horizon at or below the lowest time
that a peer has reported in the last 170 s. Nothing is stored, and the records of an earlier release are covered too.

**Test.** `ForwardedRepeatTest.replaysCommandOfOwnerWhoseStoreDateLags` fails without it, and
`ExpiryHorizonTest.peerDelaysExpiryOnlyIfItLagsAndShardHasJustArrived` bounds its effect.

**Cost.** Beside a lagging peer, a node expires nothing for 170 s after each arrival of a shard. A peer's time is as old as its
latest status, which the 50 s of margin cover up to about 200 nodes (computed, not run).
