# A slow start failed requests behind nginx

**Found by** a rerun of the [two-node restart](nginx-two-node-restart.md) on saturated cores. An independent model tester of the load balancers
then showed it with default flags, and either 200 MiB of cells per node or a store latency of 150 ms.

**How it showed.** With `--warm-up 10s`, 33 of 138 commands got 503 `not_ready` in a rolling restart of two nodes.

**Cause.** The node listened on its cell port before its warm-up and its join, and held a connection for only 4 s. nginx has no health
check, so it sends requests to every open port, and it repeats no POST that it has sent.

**Fix.** The node binds the port at once, but listens only in the task in which it becomes ready. Until then the kernel refuses connections,
and the proxy tries another node. 151 of 151 commands now succeed. A longer hold would only move the limit, and break the 10 s deadline.

**Test.** `LoadBalancerConfigTest.failsNoRequestWhileNodeIsStarting` runs nginx in front of a node that never starts, and failed before.
`NodeServerTest.refusesConnectionsUntilNodeHasStarted` replaces the two tests of the hold.

**Cost.**

- HAProxy with only TCP checks needs `option redispatch`, because it otherwise retries the same node for just 3 s. The hold
  [was made for it](../../load-balancers.md), but failed it in a slow start too: on a busy machine the example's deploy got 503. With the fix and the option,
  all its 13,160 commands succeeded there.
- A client that calls a starting node directly gets a refused connection, and must retry.
- If another process takes the port during the start, the node notices only after its join. It then leaves the fleet, and exits with 1.
