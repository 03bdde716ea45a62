# `status` exited with 0 for a node that was cut off from the store

**Found by** an independent model tester of the dashboard.

**Symptom.** The node showed a live fleet of one nameless node, without a banner.

**Cause.** After it was fenced, the node described its new incarnation, which had no lease and knew no peer.

**Fix.** `/v1/fleet` answers 503 until the join has ended, so `status` exits with 1 and the page is stale. Both also reject the
nameless view of an earlier release. On real processes, the exit code was 0 before and 1 after, in one run each.

**Test.** `FleetDescriptionTest.nodeThatIsCutOffFromStoreDescribesNoFleet` and
`OperatorCommandsTest.statusFailsForNodeOfEarlierReleaseThatHasNoLease`, which failed before.

**Cost.** A joining node shows no fleet.
