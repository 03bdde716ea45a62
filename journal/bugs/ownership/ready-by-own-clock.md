# A fenced node could report ready by its own clock, and a live one could fail its check

**Found by** independent model testers: the first by reading [the earlier fix](ready-after-fence.md) and then in a fleet of two, the second as `ready_probe_timers`.

**How it showed.** A node that resumed from a suspension answered `/readyz` with 200 four seconds after its fence. And a single node whose store answered a GET in 1.5 s failed five of five checks if it also stalled for 0.3 s.

**Cause.** The probe trusted the node's clock twice: it reused a result for 200 ms, and with fewer than two peers it took silence for a success. Its two timers of 250 and 500 ms also ran inside one of 900 ms, which won if the first was late.

**Fix.** A check succeeds only on an answer to a request that was sent after its arrival. Checks within 100 ms share the next probe instead of the previous one. With fewer than two peers, the probe waits up to 3 s for the store, and silence is a failure.
The outer timer is gone; a check ends early only if the node is no longer ready.

| Rejected option | Reason |
| --- | --- |
| 503 after 0.9 s in a small fleet too | A slow store would take a single node out of service although its lease is live |
| A lease renewal as further evidence | It adds writes while the store is slow, and helps only if reads alone are slow |

**Tests.** `ReadinessProbeTest.reusesNoEarlierConfirmation`, `isNotReadyWithoutPeersIfStoreAnswersNothing` and `staysReadyWithoutPeersWhileStoreIsSlow`. The last replaces a test that required 200 without any answer.

**Cost.** Up to ten GETs a second instead of five, and up to 100 ms more if checks are that frequent. In a fleet of one, a check takes as long as the store does, so a load balancer with a shorter timeout removes the node.
