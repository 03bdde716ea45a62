# The acceptance cases on 0.4.0

**Result.** No case showed a lost write or a wrong answer, and none led to a change of the product. Of 143 cases, 125 ran on the release candidate d298c63f: **119 passed, five of them only in a second run.**
Two failed as documented, three exceeded their time limit, and one had no verdict. **Eighteen did not run on that commit,** and six of those have no result here at all.
The machine had up to 60% steal, and `full_cache_deploy` and `overload_recovery` failed there on an earlier commit. Their workloads met the cases' limits in three runs on an idle machine.

The 143 acceptance cases are black-box scripts outside this repository. Each starts real processes and checks one outcome. Thirteen put a fleet under open-loop load, and require eight idle cores.
All but one of those end with a SIGKILL of every node, a read-back and a check of linearizability.

## The release candidate

Commit d298c63f, on 14 virtual cores that other tests shared, with 37-60% steal. Up to 14 cases ran at once, and a JVM's start took over 10 s at times. 114 cases passed in their first run.
The others follow. Each cause is read from the run's logs. No case was run more than twice on this commit, and the second runs mostly had fewer cases beside them.

| Case | First run | Cause | Second run |
| --- | --- | --- | --- |
| `minio_lease_versions`, `minio_partial_upload_takeover` | Failed | They omit MinIO's documented settings: [KI-29](../docs/known-issues.md#ki-29) and [KI-30](../docs/known-issues.md#ki-30) | None |
| `large_cell_thrash` | Failed: 382 requests took over 1 s, and none was refused | The cores were 97% busy before the trigger, with a p99 of 415 ms | Passed with the cores 80% busy: p99 341 ms against a steady 192 |
| `unreachable_advertised_host` | Failed: 6 leases, against a limit of 5. The same happened on b5a34c76 | The node needed over 10 s to start, so its first fast rejoins fell into the window. The later ones were 7 s apart, as designed | Passed: 4 leases |
| `unready_node_erasure` | No verdict | A restarted node failed the health check that followed its first successful one. **Not traced;** the likely cause is the probe's timeouts | Passed |
| `rollout_dead_canary` | No verdict | The canary was not ready within 40 s, so it was never crashed | Passed |
| `alarm_time_livelock` | No verdict | A preparatory query exceeded the limit of 3 s | Passed |
| `drain_behind_splits` | **Exceeded 230 s** | Writing its 1.2 GB ended after 197 s, so the drain had only begun | None |
| `restore_grown_cells_oom` | **Exceeded 230 s** | Growing the cells ended after about 205 s | None |
| `export_false_damage` | **Exceeded 230 s** | The export had 155 s left, and its pipe alone needs 120. It had logged no error | None |
| `fleet_crash_recovery_oom` | **No verdict** | The fleet did not reach the 750 writes/s that the case needs | None |

These did not run on d298c63f, for lack of time:

- **No result here:** `busy_cells_memory`, `fenced_incarnation_memory` and `idempotency_record_memory` were not started. I ended `lagging_client_recovery_oom`, `command_results_oom` and `failed_handoff_layers_oom` before their verdicts.
- **A verdict only from b5a34c76:** the twelve cases under load other than `large_cell_thrash`, in the next section.

## The cases under load, on a shared machine

Commit b5a34c76, one case at a time on eight virtual cores, with 16-58% steal. No history had a violation.

| Case | Steal, % | Result |
| --- | --- | --- |
| `noisy_neighbor`, `broken_link`, `mark_faults`, `memory_overcommit` | 37-53 | Passed |
| `store_outage` | 16 | Passed: no shard moved, normal after 5 s |
| `store_throttle` | 49 | Passed. An earlier run had no verdict: a node was fenced while its fleet started beside twelve other cases |
| `zone_loss`; `drain_spot_loss` | 35; 46 | Passed: normal after 2 s; a drain of 3.0 s |
| `fleet_restart`; `client_fleet_restart` | 28; 34 | Passed: ready after 9.6 s and normal after 11 s; the Java client was served 2.6 s after readiness |
| `full_cache_deploy`, twice | 48; 51 | **Failed:** p99 2,177 and 1,728 ms; 1,964 and 1,504 requests were refused, which is 2% |
| `large_cell_thrash`, twice | 58; 49 | **Failed:** 28 and 192 of 15,000 requests to small cells took over 1 s, and none was refused |
| `overload_recovery` | 41 | **Failed:** the backlog lasted about 37 s against a limit of 35, and slow seconds recurred until the end |

- **`full_cache_deploy` was no restore storm.** In the second run every refusal named CPU time, and came while a node that had started 3 s earlier without a warm-up received a drain. The logged slow requests of those seconds
  averaged 1,702 ms: 983 at the entry node, and 114 in loads.
- **`large_cell_thrash` read 6 bytes per byte written,** as [on a less busy machine](paged-cells.md), against 41 in 0.3.0. Its slow requests waited mostly for the store's process and for peers. Loads were 14-21% of their time in the second run.
- **`overload_recovery` measures the capacity once.** The fleet then served 48-125% of it in successive windows of 10 s, and its cores were 99% busy before the overload. Clients without `Cell-Retry` leave a backlog that
  [needs 30 s at 100%](overload-goodput.md), so the limit leaves little margin.

## The same workloads on an idle machine

Commit eb49cd6f and 0.3.0 ran alternately, three times each, on a VM of 32 cores with 1-2% steal. Six fleets ran side by side on 4-7 cores each. The store has 20-150 ms of latency.
The overload's run observed 60 s afterwards, instead of the case's 90. The client is plain HTTP with backoff, to a random ready node, and half of its requests are commands. Latencies cover reads and writes. All 18 runs of eb49cd6f were within their case's limits.

| Workload | Figure | 0.3.0 | eb49cd6f |
| --- | --- | --- | --- |
| A deploy of three nodes that store three times their memory; 1,200 requests/s, 200 store reads/s | p99, ms | 10,956; 9,950; 14,863 | 126; 133; 113 |
| | Steady p99, ms | 189; 188; 192 | 86; 90; 84 |
| | Refused | 2,239; 2,166; 4,520 | 0; 0; 0 |
| Nine nodes at 600 requests/s, and 400 writes/s of 30 KB to one cell | Other cells' p99, times the steady one | 1.33; 1.12; 1.39 | 1.20; 1.15; 1.06 |
| | Refused | 0; 53; 119 | 0; 0; 0 |
| Nine nodes on three cores, at 2.5 times their capacity for 10 s | Capacity, requests/s | 5,737; 6,020; 6,037 | 6,152; 5,492; 7,223 |
| | Served meanwhile, % of it | 72; 73; 85 | 95; 97; 88 |
| | Normal after, s | 35; 42; 35 | 23; 23; 28 |
| | Later requests that were abandoned | 1,762; 6,156; 1,632 | 0; 0; 0 |
| One link between nine nodes is silent for 30 s | Refused or over 1 s, of 21,500 | 441; 408; 468 | 0; 0; 0 |
| | Slowest request, ms | 23,016; 20,591; 27,768 | 538; 547; 456 |
| The store is unavailable for 30 s | Releases and handoffs of shards | 19; 33; 72 | 0; 0; 0 |
| | Nodes fenced | 0; 0; 0 | 0; 0; 0 |
| | Normal after, s | 4; 4; 4 | 3; 4; 3 |
| The store allows 45 writes and 8 reads a second | p99, ms | 7,803; 7,900; 7,333 | 1,887; 1,041; 889 |
| | Refused | 251; 207; 153 | 0; 0; 0 |
| | Normal after, s | Only when the limit ended | 3; 1; 4 |

The targets for full caches, a noisy cell, a broken link and an outage are met in all three runs. The target for an overload, 90% and 5 s, applies to the client libraries, which these runs did not use.

## What went wrong in the method

- I started the first case under load together with twelve long cases, because those are mostly idle. Their JVMs' starts are not, and cost two runs.
- I left `large_cell_thrash` out of the runs on the idle machine, because it has no row among the targets. It was the case that most needed them.
- I suspected a fixed cost per node, because nine event loops used 1.6 cores at 600 requests/s. [That is known](cpu-use.md), so I did not profile it again.
