# A directory that could not read leases delayed every join

**Found by** an independent model tester of joins. No release had the directory.

**Symptom.** In a fleet of 12, the node with the lowest id got no answer to its GETs of other leases, but renewed its own. A new node needed 10 s to
reach the other 11, one more each second. In a larger fleet that would be longer, because it depended on each node's periodic listing of the members.

**Cause.** A node asks the directory for an unknown caller's lease, and asked again for as long as the directory answered that it was still reading.

**Fix.** After four such answers without a new lease, which is 2 s, the node reads the lease itself. The new node then reaches all 11 after 3-4 s. It still
cannot call the directory, which has no means to check it.

**Test.** `FleetDiscoveryTest.reachesOtherPeersWhileTheDirectoryCannotReadOtherLeases`. Without the fix, 6 peers had answered after 5 s.
