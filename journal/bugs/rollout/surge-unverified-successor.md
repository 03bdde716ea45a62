# A surge exited with 0 for a successor that it could not see

**Found by** independent model testers of the operator commands, and as a known issue of [an earlier fix](rollout-dead-canary.md).

**Symptom.** A successor died as the last `--admin` node exited, and `rollout` exited with 0. That took an unreachable cell port, old
nodes that report no `cellUrl`, or TLS with a connection that closed during the handshake, as behind a TCP proxy. If the last ready node had seen the
successor as unreachable, the failure came only after `--ready-timeout`.

**Cause.** Without a current view, the surge judged by the last one unless the port had answered earlier. One failed probe disabled
those of all later successors. Every failed handshake, and every status but 503, counted as ready.

**Fix.** A rollout succeeds only with a current view of a ready or leaving node, or with an answer below 500 from each upgraded node's
`/readyz`. It tries both for 15 s, and then exits with 1 and the reason. The earlier probe, and its flag, are gone.

**Test.** In `RolloutCommandTest`: `surgeFailsIfSuccessorWithoutReachablePortCrashesAfterLastView`, `surgeChecksPortOverTlsWithoutToken`,
`surgeChecksPortOfEachSuccessorAlthoughFirstWasUnreachableAtFirst`, `surgeAcceptsSuccessorWithoutReachablePortIfViewReturns` and
`surgeReportsDeadSuccessorThatLastReadyNodeSawAsUnreachable`. All failed before. Two rows of `surgeChecksSuccessorInViewOfLastNode`
expected the unverified exit code 0, and now expect "cannot verify". The tester's scripts with the proxy and with a paused successor pass
(1 run each).

**Cost.** A healthy surge that stops every `--admin` node exits with 1 if the ports cannot be checked, and so always in the upgrade from an
earlier release. It has then replaced every node. A successor's address in `--admin` avoids that.

**Limit.** A successor that a supervisor restarts between the last view and the probe passes, since it runs the new version.
