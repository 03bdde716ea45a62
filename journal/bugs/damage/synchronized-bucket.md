# A node on a synchronized copy joined the original fleet

**Found by** the project's own audit, and reproduced by an independent model tester.

**How it showed.** Once a copy's leases were copied back, 15 and 16 of 100 acknowledged writes went to the copy.

**Cause.** Two nodes proved a shared bucket by reading each other's lease, and anything that is read can have been copied.

**Fix.** After that proof, both create one new key under `probes/` at the same time, each only if it is absent
(`BucketChallenger`). Two successes prove two buckets, and the peer is refused for good. A request for proof no longer proves its
caller. Proven peers share a token, so a node needs about one race, not one per peer. `spec/fleet_identity.pml` now copies in both
directions. Requiring a lease renewal was rejected, since a synchronization that overwrites passes it. What remains: a copy that
arrives between the two writes, and a peer of an earlier release, which cannot race.

**Test.** `SynchronizedBucketTest.nodeOnCopyGetsNoShardOfOriginalFleet` fails without it.

**Cost.** A join takes one or two more round trips to the store, two PUTs, a GET and a delete. A node that dies during the race
leaves one small object.

**A second fix.** An independent model tester of the first lost 9 of 100 writes when replication took 0.1 s and each request of the
copy's node 0.3 s longer. One lost race shows only that a copy is not slower than the loser's write. Races now repeat, with the winner
delayed by a doubling and then bisected time, until each side has won at delays within 50 ms of each other. A join takes two to about ten
races instead of one: 1.45 s instead of 1.2 s at the median of 60 joins in virtual time.
`SynchronizedBucketTest.slowNodeOnCopyGetsNoShardIfSynchronizationIsFasterThanItsWrites` fails without that.

**What cannot be fixed.** If replication is instantaneous while two nodes test it, every request gets the answer that one bucket would
give, and replication can stall afterwards. Comparing endpoints would split valid fleets that use sidecars.
`nodeOnCopyGetsNoShardIfSynchronizationIsInstantaneous` is expected to fail. With a replication delay between 0 and 50 ms, the result depends on the
store's random latencies: a case with 1 ns passed in one trace and failed in another, so there is no such test. The number of races depends on them too, so
`nodeThatJoinsRacesWithFewPeersAndLeavesNoObject` allows the joining node 2-10 races with one peer, and at most 6 of 20 peers to race at all. Exactly one does not hold, since peers that call during the races start their own.

**Measured** for the first fix. The reproducing script kept 100 of 100 writes (1 run). In the simulator, 200 nodes that start together were ready after 7.1 s
instead of 7.0 s (1 seed each), with about 280 races in all.
