# Making a Kubernetes rolling update wait for the gate

**Decision.** A new pod's readiness probe requires an open gate until its first success.

The Deployment controller does not count terminating pods, so it starts the next step while the previous pod still drains. Its only
input is the readiness of new pods. The rejected options below were reasoned about, not built.

| Option | Problem |
| --- | --- |
| The readiness probe is the gate | Every drain closes the gate, and so removes every pod from the Service |
| A `preStop` hook waits for the gate | The controller goes on, so all old pods end up waiting and then drain together. The wait also uses up the grace period |
| The start-up probe is the gate | A finite threshold kills a node that owns shards, which closes the gate again. An unbounded one disables the liveness probe |
| The readiness probe requires the gate until its first success | Chosen |

That leaves a cold start under a gate that never opens, for example because the working set is too large. A plain timeout would also
let an update through. Comparing application versions fails when all pods restart in the middle of an update, and does not pace
evictions. The probe compares start times: the timeout applies only to pods that have no ready peer at least 60 s older. The oldest
pod always qualifies. The cost is that an update within a minute of a cold start waits at most 60 s at its first steps.

The first version of `RollingUpdateIT` started each new process after the previous SIGTERM. A drain of so little state is over
before a JVM has started, so its assertion did not depend on the gate. The test now has the next node join first.
With the gate check removed from the probe, it fails: the terminating pod still owns 24 shards.

## The manifests against Kubernetes' documented behavior

| Subject | Finding | Change |
| --- | --- | --- |
| `emptyDir` | It stops the Cluster Autoscaler from removing the host, and `kubectl drain` needs a flag | An annotation, not tried on a cluster; the manual names the flag |
| Disruption budget | The default `IfHealthyBudget` can evict the one pod that waits for the gate. `AlwaysAllow` would permit evicting all pods during an outage of the bucket | The manual speaks of ready pods only |
| Termination | Terminating pods are outside `maxSurge`, as the manual assumes. The 10 s delay runs within the 40 s drain, and that within the 45 s grace period | None |
| Probes | The readiness script's three requests of 4 s fit its timeout of 15 s | None |
