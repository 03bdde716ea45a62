# In a store outage, the gate blamed peers and `status` took 15 s

**Found by** a model's independent test of release 0.4.0 in Chromium.

**Symptom.** For about a second before the leases lapsed, the gate said of every node that it "does not answer all of its peers". Afterwards `status` took 15.8 s.

**Cause.** A node that answers but does not renew its lease is a suspect too, and all suspects had one text. `status` waited for the timeouts of two reads from the bucket.

**Fix.** The gate says that such a node is late in renewing its lease. `status` does not read the records of the rollout and the restore through a node whose lease has lapsed.

**Test.** `RolloutGateTest.reportsLateRenewalsInsteadOfSilentPeersDuringStoreOutage` and `OperatorCommandsTest.statusReadsNoRecordOfBucketThroughNodeWithLapsedLease`.

**Cost.** `status` omits a rollout's progress while the node that answers it has no lease.
