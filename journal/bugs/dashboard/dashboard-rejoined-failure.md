# A node that had rejoined and then stopped was shown as failed

**Found by** an independent model tester of the dashboard.

**Symptom.** A node was paused, rejoined, and was stopped gracefully five minutes later. It stayed in the table as failed and
never rejoined.

**Cause.** `rejoined` was derived from the running nodes.

**Fix.** A graceful stop marks the recorded failure of that node id as rejoined, and such a failure gets no row.

**Test.** `FleetDescriptionTest.remembersThatFailedNodeHadRejoinedBeforeItStopped` and
`DashboardTest.omitsRowOfNodeThatHasRejoinedAndThenStopped`, which failed before.

**Cost.** One field in the description of a node.
