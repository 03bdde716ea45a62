# A failure of the last hour was forgotten

**Found by** an independent model tester of the dashboard.

**Symptom.** After the other nodes had been paused in turn, a failure of 8 minutes ago was missing from the page and from
`status`.

**Cause.** The list belonged to an incarnation, so a rejoin erased it. A restart did too.

**Fix.** The list belongs to the process, and a node that joins copies that of its oldest peer.

**Test.** `FleetDescriptionTest.keepsFailureAfterEveryNodeThatSawItHasRejoinedOrRestarted`, which failed before.

**Cost.** One peer call for each join.
