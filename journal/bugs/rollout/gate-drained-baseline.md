# A drained node of an earlier version disabled the comparison

**Found by** an independent model tester of deploys as a suspicion, and confirmed by an independent model tester of upgrades.

**Symptom.** With a drained node of v0 beside three nodes of v1, the gate passed a v2 whose command always threw.

**Cause.** The oldest version was the baseline, and its empty sample opened the gate.

**Fix.** The baseline is the oldest version that has samples and a node that is not draining.

**Test.** `RolloutGateTest.comparesWithRunningVersionIfOldestOneIsDrained`, which failed before.

**Cost.** One more round of calls for each idle version.
