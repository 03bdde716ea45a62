# HAProxy with TCP checks failed requests when two nodes restarted at once

**Found by** an independent model tester of the load balancers.

**How it showed.** Four nodes restarted in pairs, as with `rollout --max-unavailable 2`, behind HAProxy with the documented
`option redispatch`. HAProxy answered 503 to 3 of 7,854, 1 of 4,620 and 1 of 3,266 commands.

**Cause.** A TCP check fails only after the port has closed, so requests rely on HAProxy's retries until then. It has 3 by default,
and a redispatch can select the other closed port.

**Fix.** The manual and the example use `option redispatch 1` and `retries 30`. HAProxy still retries only failed connections, so it
repeats no POST. `option httpchk` needs neither setting.

**Test.** `LoadBalancerConfigTest.failsNoRequestWithTcpChecksWhileSeveralNodesRestart` got 503 with the earlier settings.
With the new ones and HAProxy 2.6, the tester's script had no failure:

| Nodes | Restarted at once | Runs | Commands | Slowest |
| --- | --- | --- | --- | --- |
| 2 | 1 | 1 | 5,321 | 1.0 s |
| 4 | 2 | 3 | 15,195 | 0.6 s (3.0 s before) |
| 6 | 3 | 1 | 5,048 | 0.7 s |

That script waited 3 s after each batch, which hid [a second cause](haproxy-late-rise.md).

**Cost.** A request makes up to 31 connection attempts instead of 4 while the checks have yet to notice that no node listens.
