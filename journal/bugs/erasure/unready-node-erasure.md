# One unready node stopped the cleanup of ended incarnations

**Found by** an independent model tester of histories.

**How it showed.** Segments held a deleted cell's bytes after 11 minutes.

**Cause.** Only the first rank among reachable members sweeps, and a node that has not joined is reachable but runs no timers.

**Fix.** Both sweepers rank the members that accept shards.

**Test.** `UnavailablePeerTest.cleansUpEndedIncarnationsBesidePeerThatNeverJoins` fails without it. On real processes the bytes
were gone after 26 s (1 run).

**Cost.** None.
