# A fenced node reported ready

**Found by** an independent model tester of histories.

**How it showed.** A node without its peers and the store answered `/readyz` with 200 for up to 3 s after its cells had moved.

**Cause.** Readiness used the node's own clock and the lease's 3 s, but peers fence by a vote after 0.4 s, and cannot tell such a node.

**Fix.** A check reads the lease (`ReadinessProbe`). If the store has not answered after 250 ms, the answers of peers
suffice, so a slow store does not make the whole fleet unready. Checks within 200 ms share one result.
At first any answer sufficed, and the reproducing script failed 1 of 2 runs: its node can still call its peers. An answer now says whether
the caller is fenced, and the script passed 3 of 3.
An independent model tester of the core then cut off two of five nodes together, whose answers to each other kept them ready. Now half of the fleet, or of a sample of 33, must answer.

**Test.** `ReadinessProbeTest`. It was an expected failure before, and its second case fails without the fenced answer.

**Cost.** `/readyz` takes a round trip to the store, at most 0.9 s, and up to five GETs a second.

**With one peer.** The [release check](../../release-check.md) got 200 from a fenced node whose clock had stopped, in 1 of 9 suspensions, after two of four nodes were killed. With fewer than two peers, a
lease read of over 250 ms made the probe trust that clock at once. It now asks its peer too, and trusts the clock only if neither answers within 750 ms.
`ReadinessProbeTest.asksItsOnlyPeerWhileStoreStalls` fails without that. A result is reused for 200 ms of the node's own clock, so one check right after a suspension can still succeed.
