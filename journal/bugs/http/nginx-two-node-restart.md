# A rolling restart of two nodes failed requests behind nginx

**Found by** an independent model tester of the clients and the HTTP API.

**Symptom.** 67 of 162 commands got 502, and nginx logged `no live upstreams`.

**Cause.** After one refused connection, nginx excludes a server for 10 s. The second node stopped within that time. The manual said that
nginx needs no setting.

**Fix.** The manual and the example set `max_fails=0`. A node cannot see that nginx excludes it.

**Test.** `LoadBalancerConfigTest` runs nginx with the example's configuration, and failed before. Behind nginx, 111 of 111
commands succeeded.

**Cost.** nginx tries a stopped node for each request that it would have routed there, and waits for its connect timeout if the machine is
unreachable.
