# The gate opened for a bad version once the old nodes had rejoined

**Found by** an independent model tester of deploys.

**Symptom.** A canary whose command always threw was waiting. After each old node had been paused for 5 s, the gate was open.

**Cause.** A version was as old as its oldest lease, so the canary became the baseline. A rejoin also erased the samples, and an
empty baseline opened the gate. The Kubernetes probe took the same state for a cold start.

**Fix.** Each process keeps a start date for its version, inherits it from the running nodes of that version, and sends it in its
status. The samples outlive an incarnation too. While restarted old nodes have few samples, a candidate that often fails waits for
more. The probe compares the versions' dates. A rollback still passes, since its version remains the oldest.

**Limit.** If no process of the old version remains, the deploy is complete, and that version counts as new when it returns.
Remembering departed versions was rejected, because a bad one could then be deployed again without a comparison. Shard placement
still uses the leases' dates, which a rollback needs in order to move each cell once.

**Test.** `RolloutGateTest.staysClosedAfterAllOldNodesHaveRejoinedButPassesRollback` and
`staysClosedAfterAllOldNodesWereRestartedButPassesRollback`, and
`ReadinessProbeIT.doesNotAssumeColdStartWhenNodeOfOlderVersionHasRejoined`, which failed before.

**Cost.** Two optional fields in the status; for a peer of an earlier release, its lease's date stands in.
