# A surge exited with 0 while an old node still served

**Found by** an independent model tester of surge deploys.

**Symptom.** With `--surge 2 --max-unavailable 2` and one `--admin` node, another node's `stop` command exited with 0 without effect.
`rollout` printed "stopped" for it and exited with 0 (2 of 2 runs).

**Cause.** A surge ends by stopping the node through which it reads the fleet, so any failed poll completed every pending stop.

**Fix.** A failed poll completes only the stop of the node that served the last view, and that stop starts after the earlier ones have
taken effect. If the last view shows that node as ready and its cell port still reports readiness, the surge fails.

**Test.** `RolloutCommandTest.surgeKeepsAdminNodeWhileAnotherStopHasNoEffect` and
`surgeFailsIfAdminNodeIsStillReadyOnItsPortAfterLastView`, which failed before. The tester's script passes (1 run).

**Cost.** The last stop of a surge no longer overlaps with the others.
