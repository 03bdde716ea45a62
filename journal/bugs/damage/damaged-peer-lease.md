# A dead peer's damaged lease isolated the survivor

**Found by** an independent model tester of logs and recovery.

**How it showed.** The survivor of two nodes released all of its shards.

**Cause.** Such a member is never fenced, and its last count of reachable peers stood for ever.

**Fix.** `IsolationDetector` ignores a member with a recovery failure. Treating it as ended was rejected: that would permit a
claim without a recovery.

**Test.** `UnavailablePeerTest.servesOwnCellsBesideDeadPeerWhoseLeaseIsDamaged` fails without it. On real processes 21 of 21 cells
were served (1 run).

**Cost.** None.
