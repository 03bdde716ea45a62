# The gate took the last old node for a failed canary

**Symptom.** In the simulator, a deploy stalled with "Node n2, the canary of version v1, has failed", although v1 was the version being replaced. A gate
that is asked without `toVersion`, as by Kubernetes, stayed closed for ten minutes.

**Cause.** A failure counted as a canary's if no running version was newer than the failed *incarnation*. A node of the old version that is fenced during the
deploy rejoins with a new start date. If it then failed as the last of its version, it looked newer than the new version.

**Fix.** A failure records since when the fleet had run its version, from the node's last status, and the gate compares that date.
`RolloutGateTest.opensAfterCrashOfLastOldNodeThatHadRejoinedDuringDeploy` fails without it. The seed that found the symptom was not traced.

**A wrong `Date`.** In another seed, a node of an old version wrote its lease while the store's `Date` was 63 s ahead, and then every node crashed. So no
status corrected that date, and the version looked newer than the one that replaced it. Without `toVersion`, the gate now ignores a failure that precedes its
version's start by over 5 s. `MisdatedFailureTest` fails without that. A `Date` that is ahead by less than the time until the fence can still close the gate for ten minutes.
