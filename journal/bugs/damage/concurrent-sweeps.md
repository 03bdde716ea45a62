# A sweep reported records as missing that another node had just deleted

**Found by** a model tester, in the logs of a fleet without damage: "Cannot clean up incarnation ... is missing".

**Cause.** Two nodes with different views of the fleet can both rank first for an incarnation. One read the recovered lease, the other retired it and deleted its records, and the first then read them.

**Fix.** A sweep that meets a missing object reads the lease again. It reports damage only if the lease is unchanged, and otherwise continues from the new version.

**Test.** `SweepSafetyTest.continuesCleanupAfterAnotherNodeHasDeletedRecoveredRecords` forces that order, and fails without the fix. The original logs were not kept, so it is not proven that they had this cause.
