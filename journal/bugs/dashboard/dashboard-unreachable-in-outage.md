# Running nodes were shown as unreachable in a store outage

**Found by** an independent model tester of the dashboard.

**Symptom.** Nodes alternated with "unreachable", and the totals fell from 64 to 48 shards.

**Cause.** A forwarded request that waits for the store times out, which marks its owner as unreachable until the next call. The
view did not ask such a peer.

**Fix.** It asks every peer whose process is not known to have ended. On four real nodes, 2 of 40 views had an unreachable node
before, and 0 of 40 after.

**Test.** `FleetDescriptionTest.showsAllNodesAndWaitingRequestsDuringStoreOutage`, which fails without the fix.

**Cost.** While a peer does not answer, the view waits for the 1 s timeout of that call.
