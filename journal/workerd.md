# Configuring workerd for the comparison

**Decision.** workerd runs the same cells as Durable Objects, with its default eviction and stop timeout and its share of the
cores, and its answers are checked too.

A comparison means something only if workerd does the same work and is not slowed by its settings. The settings come from single trial runs of
workerd 1.20270101.1, with 6 nodes, the store and the generator on 6 cores of a busy machine. The comparison
is in the last three sections. Latencies are in milliseconds. No run broke a checked rule.

## The worker

Each cell is a SQLite-backed Durable Object with one key per entry, so that a write to a large cell stays small. The client retries,
so the worker stores each command's result in the command's transaction. The newest result also holds the version, which saves a key.

Storing a generation would make the first read after every move a bucket write that no real application needs. The worker has
none, and the checker skips those rules.

## Threads and eviction

3,000 cells at 600 requests/s, for 15 s:

| Threads per node | `preventEviction` | Write p50 / p99 | Read p50 / p99 | Node CPU per request |
| --- | --- | --- | --- | --- |
| 6, the default of one per core | Yes | 243 / 457 | 78 / 408 | 6.1 ms |
| 1 | Yes | 220 / 450 | 44 / 408 | 3.1 ms |
| 1 | No | 216 / 430 | 40 / 366 | 2.9 ms |

The first row had 5 s of warm-up and the others 15 s. The script gives each node its share of the cores.

Preventing eviction was expected to spare cold cells a reload, but gained nothing. Each resident object holds about four file
descriptors, so 7,000 per node would also exceed a limit of 20,000. Eviction stays on.

## The stop timeout

The first guess was 39 s, to match a cellfleet node's 40 s. That looked fine with 3,000 cells, where a drain took 5 s and write p99
was 2,675. With 42,000 cells at 1,000 requests/s, restarting one node gave:

| `stopTimeoutMs` | SIGTERM to exit | Write p99 / p99.9 | Refusals |
| --- | --- | --- | --- |
| 39,000 | 30.4 s | 21,414 / 29,770 | 1,404 |
| 8,000, the default | 7.2 s | 5,554 / 7,103 | 0 |

Some requests wait for nearly the whole drain, so the long timeout would have made workerd look four times worse. The default
stays.

## The scenario

- After the preload, workerd's snapshot uploads can saturate the store's write throttle: 4,123 requests were throttled in the first
  10 s and 546 in the next 15 s. The warm-up is therefore 30 s.
- A killed node's cells were served again after 20.0 s, although the node was ready again after 6 s. A plain `kill` step ends before
  that, so the comparison keeps the node down for 25 s.

## The comparison

`tenth`, with nodes, store and generator on 11 cores of a 32-core EPYC VM, and two threads per workerd node. Each pair has one seed
and ran once, so no ratio has a range. Steal was at most 4.6%.

| Figure | cellfleet, 1,500/s | workerd, 1,500/s | cellfleet, 3,000/s | workerd, 3,000/s |
| --- | --- | --- | --- | --- |
| Steady write p50 / p99 | 54 / 95 | 256 / 507 | 49 / 85 | 693 / 2,521 |
| Steady read p99 | 8 | 454 | 9 | 2,376 |
| Store writes per write | 0.29 | 1.69 | 0.20 | 1.61 |
| Write p99 / p99.9 during the deploy | 104 / 137 | 7,500 / 10,633 | 106 / 158 | 91,619 / 99,680 |
| Refusals during the deploy | 0 | 297 | 0 | 624,371 |
| Cells served again after a kill, s | 2.0 | 25.3 | 2.5 | 47.1 |

Only the first pair is fair: write p99 is 5.3 times lower in steady state and 72 times lower during the deploy. Even there workerd's
nodes used 8 of the 11 cores.

At 3,000 requests/s workerd was short of CPU. That run also tried a stop timeout of 4 s, and says nothing about it: the deploy reached
the store's write throttle, the fleet did not recover while the load lasted, and 66 cells had too many unknown outcomes to check.

A rate counts as sustained with no refusal and a p99 of at most 1 s. On 21 cores, workerd sustained 4,500 requests/s for 15 s with a
write p99 of 708, which uses all of the store's write rate, and failed at 5,250. That run was worse at 3,000 and 3,750 requests/s
(p99 of 12 s and 3 s). Its schedule lag of up to 1 s suggests another job on its cores, but that was not verified. On 11 cores,
cellfleet had a write p99 of 110 at 19,500 requests/s and of 655 at 24,000, the highest rate tried, using 16% of the store's write
rate. The measured ratio is thus 5.3, limited by CPU; showing the target of 10 needs more cores.

## Three rounds

At 2ee644a, both commands ran at once on an otherwise idle 32-core EPYC VM, three times with `ROUND_COUNT=1`:

```sh
EXPERIMENTS=latency LATENCY_SCENARIO=warmup:25s,steady:15s,deploy,kill:1:25s taskset -c 0-13 bench/compare-workerd latency --rate 1500
EXPERIMENTS=peak PEAK_SCENARIO=warmup:20s,find-peak:2:8s taskset -c 14-31 bench/compare-workerd peak --rate 1500 --base-port 26100
```

A timeout of 450 s per round was a mistake: it ended all three of workerd's latency runs in the read-back, before their reports. A
round needs about 540 s. Those runs were repeated on another VM of that type, with `bench --target workerd` at 6e5fa7b, the same
options, three threads per node and new seeds. `docs/performance.md` of 9fe86a9 has the latencies. No completed run broke a checked rule.

| Round | cellfleet sustained; failed, requests/s | Highest steal | workerd sustained; failed | Highest steal |
| --- | --- | --- | --- | --- |
| 1 | 28,600; 31,111 | 4.5% | 5,020; 5,471 | 0.2% |
| 2 | 43,954; 47,700 | 0.2% | 5,941; 6,497 | 0.4% |
| 3 | 43,936; 47,931 | 1.3% | 4,187; 4,558 | 13.4% |

Only round 2 was free of steal, and its ratio of 7.4 misses the target of 10. workerd reached the store's throttle there. cellfleet
was never throttled; its failed stage had refusals and a schedule lag p99 of 318, which suggests that the 18 cores were the limit.

## Three alternating rounds on 32 cores

Each command had an idle 32-core EPYC VM to itself, and ran three times with `ROUND_COUNT=1`; the first at c13d9e5, the second at
2c549bf. Beforehand, 80 GB were written to `/dev/shm` and deleted, so that neither system paid for the host's first-touch page
faults. No run broke a checked rule. `single-machine-performance.md` has cellfleet's profile and the changes.

```sh
EXPERIMENTS=latency LATENCY_SCENARIO=warmup:25s,steady:15s,deploy,kill:1:25s bench/compare-workerd latency --rate 1500
EXPERIMENTS=peak PEAK_SCENARIO=warmup:20s,find-peak:2:8s bench/compare-workerd peak --rate 1500
```

| Round | cellfleet sustained; write p99 | Next stage; refusals | workerd sustained; write p99 | A failed stage; write p99 | Ratio |
| --- | --- | --- | --- | --- | --- |
| 1 | 62,215; 165 | 67,909; 549 | 6,092; 828 | 5,485; 1,894 | 10.2 |
| 2 | 62,114; 292 | 67,751; 48,982 | 5,979; 758 | 5,465; 1,176 | 10.4 |
| 3 | 56,972; 133 | 62,373; 287 | 5,485; 823 | 5,957; 1,014 | 10.4 |

The search is stricter than the table: it fails a stage in which 0.5% of the requests take over 1 s. It therefore failed workerd at
6,000 in every round and tried no higher rate, while the table credits that stage in two. The ratio is about 10, not reliably above it.

workerd's deploys reached the store's throttle even at 1,500 requests/s, with 27,000-30,000 throttled requests each.

## With one log and the stricter store

workerd 1.20270101.1 and 0d3631d ran alternately, three times each, at 1,500 requests/s.

| Figure | cellfleet | workerd |
| --- | --- | --- |
| Steady write p99, ms | 92-93 | 446-460 |
| Deploy write p99, ms | 96-98 | 7,352-7,504 |
| Refusals in the deploy | 0 | 114-473 |
| Peak requests/s | 124,244, in one run of 6349eab | About 6,000, in two runs |

The ratios of 4.8-4.9 and 76-77 narrowly miss the targets of 5 and 80. The peak meets its target of 20, in too few runs to be sure of it.
