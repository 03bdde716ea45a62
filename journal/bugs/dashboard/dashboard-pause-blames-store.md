# A pause was shown as an unavailable store

**Found by** an independent model tester of the dashboard, and known from [an earlier run](../../failure-visibility.md).

**Symptom.** After the only node had been paused for 10 s, the page said "The store is unavailable" for one poll.

**Cause.** Every lapsed lease was taken for a fault of the store.

**Fix.** A node reports whether it has resumed from a pause in the last 2 s. Its lease is then shown as lapsed, without a banner.
On a real node, 17 of 60 views after two pauses named the store before, and none after.

**Test.** `FleetDescriptionTest.attributesLapsedLeaseToPause` and `DashboardTest.doesNotBlameStoreForLeaseThatLapsedInPause`,
which failed before.

**Cost.** An outage that coincides with a pause is named up to 2 s later.
