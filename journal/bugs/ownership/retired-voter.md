# A retired node completed a majority against a healthy peer

**Found by** the simulator, at 05d95be1 in mode `restore`, seed 0. The vote and the retirement are the same in 60a4fa4, which was read but not run.

**How it showed.** `HealthyNodeNeverFenced` failed. One of three nodes wrote its `RETIRED` lease. Then a partition dropped its requests to a healthy peer, and
those of the third node. It ran on for 0.4 s, until the announcement of its retirement timed out. Meanwhile it held a vote, and fenced the peer with two votes of three.

**Cause.** The fleet had two members by then, of which neither may fence the other by a vote. But `PeerObserver` did not consult its own lease.
The simulator was right to [count only live leases](../verification/simulator-minority-check.md). A fence is always safe, so the cost was a needless failover, and no wrong answer.

**Fix.** From the start of the write that retires its lease, a node reports `INCONCLUSIVE` instead of `UNRESPONSIVE`. That covers its own votes and those of
peers that have not yet learned of the retirement. A draining node still votes, since it is a member.

**Test.** `RetiredVoterTest`, which failed without the fix. There is no mutation, because a seed needs a partition within a fraction of a second of a retirement.
