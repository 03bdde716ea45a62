# A restart of 600 nodes collapsed, and fenced running nodes

**Found by** [two runs on real machines](../../six-hundred-nodes.md).

**Symptom.** Two minutes after all nodes had been killed and started again, one had joined. No write was lost.

**Cause.** A joining node reads the lowest leases first. It ranked itself among the few peers that it knew, so hundreds of nodes polled and recovered the same
leases, and used up the store's reads. Without that, the nodes were still so busy that 47 were fenced for late heartbeats or renewals.

**Fix.** `FailureDetector` polls nothing while a join has yet to learn a fleet of over 64 leases. While `MassStartDetector` finds most of a large fleet young,
silence leads to no vote and no declaration of being cut off, and a late link gets no relay. All nodes were then ready after 68 and 69 s, and none was fenced.

**Test.** `MassStartTest`. Without the fixes, a node that knows 8 of 70 leases fences those, and a silence of 2 s among 105 new nodes causes a fence.
