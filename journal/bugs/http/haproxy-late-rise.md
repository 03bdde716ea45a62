# HAProxy with TCP checks failed requests while it still counted restarted nodes as down

**Found by** an independent model tester of the load balancers, with the settings of [the previous fix](haproxy-concurrent-restarts.md).

**How it showed.** Four nodes restarted in pairs, each pair as soon as the gate opened. HAProxy answered 503 to 119 of 5,215 commands, in 3 of 4 deploys.

**Cause.** By default HAProxy uses a node again after two checks, 2-4 s after it is ready. The next pair closes its ports 2 s after SIGTERM, and
still counts as up. All 30 redispatches then went to those two ports, without a delay.

**Fix.** The manual and the example add `default-server rise 1 downinter 100ms`. A node opens its port only when it is ready, so one check is enough.

**Test.** `LoadBalancerConfigTest.failsNoRequestWithTcpChecksIfNextNodesStopDirectlyAfterRestart` failed with the earlier settings.
With the new ones, all 6,174 commands of the tester's four deploys succeeded (one run).

**Cost.** HAProxy tries to connect to a node that is down ten times a second.
