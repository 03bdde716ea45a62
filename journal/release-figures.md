# The figures of 0.4.0

Every run behind [the performance page](../docs/performance.md) that no other entry records. All ran on an otherwise idle VM with 32 EPYC cores and 128 GiB, a new one
for each group. Latencies are p50 / p99 / p99.9 / maximum in ms. Every `bench` run that finished had no violation, no undecided cell and no unexpected incarnation.

## `tenth`, in the order of the runs

`--scenario warmup:15s,deploy,kill-writer`; with history, `--check-feed --scenario warmup:15s,deploy`. No deploy had a refusal. The schedule lag was 3-5 ms at p99.

| Commit | Writes | Reads | Seconds | Moves | Store writes/s | CPU, µs | Steal, % | `kill-writer`: slowest; refusals |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 60a4fa4 | 121.7 / 198.0 / 312.8 / 440 | 51.8 / 92.1 / 241.2 / 335 | 51.0 | 1.23 | 360 | 2,359 | 0.1 | 2,126; 125 |
| d298c63f | 57.9 / 96.8 / 117.3 / 197 | 41.5 / 73.3 / 97.5 / 172 | 38.9 | 1.19 | 785 | 2,864 | 4.9 | 1,054; 50 |
| d298c63f, history | No report: the run's timeout of 150 s was too short, and ended the read-back | | | | | | | |
| 60a4fa4 | 122.2 / 196.0 / 301.8 / 444 | 51.8 / 92.7 / 222.7 / 377 | 50.8 | 1.23 | 368 | 2,327 | 0.2 | 1,741; 159 |
| d298c63f | 55.0 / 84.5 / 106.1 / 169 | 38.7 / 62.7 / 88.1 / 145 | 35.0 | 1.23 | 789 | 2,712 | 0 | 1,087; 67 |
| d298c63f, history | 54.2 / 85.2 / 104.8 / 212 | 38.0 / 61.0 / 81.7 / 123 | 38.4 | 1.20 | 809 | 2,648 | 0 | |
| 60a4fa4 | 119.2 / 191.5 / 266.2 / 388 | 50.2 / 88.4 / 218.6 / 357 | 49.1 | 1.21 | 379 | 2,142 | 0 | 1,501; 60 |
| d298c63f | 54.0 / 84.4 / 101.1 / 146 | 37.9 / 60.2 / 75.9 / 144 | 35.6 | 1.20 | 799 | 2,594 | 0 | 994; 158 |
| d298c63f, history | 54.0 / 82.8 / 97.9 / 143 | 37.9 / 58.6 / 72.4 / 128 | 37.2 | 1.24 | 809 | 2,445 | 0 | |

The feed's delay in the deploy was 1,967 and 2,019 ms at p50, and 2,761 and 2,839 at p99. In the warm-up its p99 was 2,607 and 3,953.

## `dense`

With `--preload-concurrency 3000`, at under 1% steal. 650d01f1 changed checkpoints during a drain, so only the last two rows have that fix.

| Commit | Requests/s | Steady writes | Deploy writes | 429; not sent | Seconds | Longest drain, s | Moves |
| --- | --- | --- | --- | --- | --- | --- | --- |
| b5a34c76 | 30,000 | 55 / 87 / 101 / 207 | 61 / 343 / 1,559 / 2,146 | 32,174; 35,153 | 63 | 18.1 | 1.75 |
| b5a34c76 | 60,000 | 68 / 115 / 157 / 276 | 96 / 7,012 / 16,892 / 46,563 | 991,832; 2,171,744 | 87 | 23.0 | 1.56 |
| b5a34c76 | 30,000 | 57 / 90 / 102 / 205 | 60 / 99 / 127 / 219 | 0 | 55 | 12.5 | 1.64 |
| 1c81b0e1, two nodes deployed | 45,000 | 62 / 98 / 110 / 239 | 71 / 585 / 1,511 / 2,394 | 65,913; 68,650 | 53 | 20.8 | 1.06 |
| d19407fc | 30,000 | 57 / 85 / 92 / 204 | 59 / 103 / 142 / 232 | 0 | 53 | 13.1 | 1.56 |
| d19407fc | 60,000 | 65 / 104 / 122 / 234 | 81 / 2,527 / 11,411 / 18,530 | 561,610; 853,023 | 93 | 22.8 | 1.66 |

One of two runs at 30,000 had no refusal before the fix either, so the single run after it does not show that the refusals are gone.
At 45,000, the event loop of the node that was both the log's writer and the owner for 53% of the requests was 98-99% busy, and most logged refusals named the limit of
uncommitted bytes. At 60,000 on d19407fc the three event loops used 2.8 cores in the steady step, and all threads 9.8 of 24. The logs had 56 lines for that limit, and 79 for CPU time.
An earlier commit path refused only 19,752 attempts at that rate, with a p99.9 of 288, so this is a regression, although the two did not run alternately.

## `rumbold` on one machine

The first run, on 1c81b0e1, has no report: its timeout of 480 s ended it 100 s into `deploy:15`. It had about 8% steal. The second, on d19407fc, took 778 s with 30 nodes deployed.
A whole deploy would not have fitted the 15 minutes that a run had. In both, ownership still changed for the whole 60 s after the preload.

| Step | Writes | Not sent | Schedule lag p99 | Steal, % | Nodes' cores | Event loops; workers; C2; ZGC |
| --- | --- | --- | --- | --- | --- | --- |
| 7,500/s | 70 / 2,107 / 2,425 / 2,894 | 0 | 1,108 | 2 | 21.2 | 11.2; 2.5; 4.8; 1.0 |
| 15,000/s | 75 / 168 / 210 / 304 | 0 | 10 | 0 | 24.0 | 13.3; 3.4; 4.7; 1.1 |
| 22,500/s | 96 / 226 / 367 / 1,006 | 0 | 22 | 2 | 24.3 | 14.7; 3.8; 2.8; 1.3 |
| 30,000/s | 2,238 / 87,163 / 89,784 / 90,702 | 908,469 | 2,257 | 4 | 23.4 | 14.6; 3.9; 2.0; 1.3 |
| `deploy:30` at 30,000/s, 261 s | 97 / 236 / 462 / 1,616 | 0 | 25 | 0 | 24.6 | 15.5; 3.7; 2.0; 1.3 |

The steady step collapsed, with 17,007 requests unanswered and a network probe of 2.1 s at p50. The deploy began after its backlog had ended, 90 s later. Its longest drain took 5.9 s, and it moved 0.65 of the cells.
The event loops need 11 cores at a quarter of the rate and 15 at all of it, so most of their time does not grow with the rate. An idle fleet used 4.4 cores. The cause of that fixed part was not profiled.

60a4fa4 ran once with the same steps and `deploy:10`, on another VM with at most 1% steal. It needs the same CPU time per request, so the fixed part is not new.
It was slower at 15,000/s, at 22,500/s and in the deploy, but **it did not collapse in the steady step**. One run each cannot tell whether that is the release or the 4% steal.

| Step | Writes | Refusals | Schedule lag p99 | CPU per request, µs | The same on d19407fc |
| --- | --- | --- | --- | --- | --- |
| 7,500/s | 132 / 820 / 1,058 / 1,454 | 0 | 104 | 2,810 | 2,789 |
| 15,000/s | 161 / 427 / 802 / 1,004 | 0 | 15 | 1,621 | 1,599 |
| 22,500/s | 167 / 451 / 573 / 838 | 0 | 16 | 1,055 | 1,069 |
| 30,000/s | 188 / 652 / 901 / 1,233 | 0 | 98 | 793 | 786 |
| `deploy:10` at 30,000/s, 127 s | 258 / 908 / 1,278 / 2,525 | 4,606 | 247 | 851 | 863 |

## Failures, a quiet fleet and a fast store

b5a34c76, three fleets at a time on cores 0-11, 12-21 and 22-31. The steal of the three rounds was up to 2%, 4% and 0%. Faults were about 25 s apart. The cuts ran behind the relay.

| Figure | Round 1 | 2 | 3 |
| --- | --- | --- | --- |
| Slowest request for its cells: `pause:2s` | 1,093 | 976 | 1,046 |
| `kill` | 858 | 670 | 677 |
| `kill-writer` | 935 | 1,913 | 811 |
| `cut:4s` | 959 | 955 | 1,023 |
| `cut-peers:2s` | 1,140 | 998 | 952 |
| `cut-link:4s` | 495 | 569 | 532 |
| `outage:10s`: moves; slowest request; refusals | 0; 12,272; 265,044 | 0; 13,017; 266,711 | 0; 13,206; 264,236 |
| `full-cache`: write p99, steady and in the deploy, without refusals | 88; 115 | 93; 102 | 88; 94 |
| Its `kill`: slowest request; errors at healthy nodes | 4,428; 0 | 4,127; 0 | 6,201; 4 |
| 10 requests/s: write p50; read p50 | 71; 53 | 72; 51 | 74; 53 |
| A store of 4-10 ms: writes | 12 / 19 / 27 / 34 | 12 / 19 / 27 / 33 | 12 / 20 / 29 / 42 |

The fleet with the outage had a schedule lag of 646-796 ms at p99 in its worst step. The others had at most 8.

## The baseline and workerd

The first round had one seed and three fleets at a time, and the second, in the last two rows, another seed and two fleets. `tenth` had the scenario `warmup:15s,deploy`, and the others `warmup:25s,steady:15s,deploy` at 1,500 requests/s. Only workerd's deploy had refusals: 324.

| Run | Cores | Steady writes | Deploy writes | Deploy reads | Seconds | Steal, % |
| --- | --- | --- | --- | --- | --- | --- |
| `tenth`, b4c78e2 | 12 | | 88 / 166 / 244 / 432 | 89 / 167 / 246 / 348 | 32 | 2 |
| `tenth`, d298c63f | The same 12 | | 56 / 93 / 118 / 190 | 40 / 71 / 98 / 152 | 36 | 0 |
| 1,500/s, d298c63f | 8 | 55 / 86 / 97 / 107 | 64 / 138 / 197 / 257 | 45 / 114 / 168 / 296 | 41 | 0 |
| 1,500/s, workerd with two threads per node | 12 | No report: a timeout of 275 s ended its read-back | | | | |
| 1,500/s, d298c63f | 14 | 57 / 89 / 100 / 112 | 62 / 101 / 137 / 212 | 43 / 78 / 105 / 159 | 39 | 5-12 |
| 1,500/s, workerd 1.20270101.1 with three threads per node | 18 | 236 / 471 / 567 / 765 | 313 / 7,516 / 11,256 / 18,989 | 159 / 7,258 / 10,863 / 15,000 | 55 | 5-14 |

## Not run

Time ran out before `sale-three` at full size, one cell at 200,000 requests/s, `bench/throughput`, and the second and third rounds against b4c78e2 and workerd.
The investigation of `dense` and the repeated `rumbold` took that time.

## Figures of earlier releases

These left the performance page. Unless a row says "this release", which meant an early state of 0.4.0, they describe an earlier commit path.

### A machine fails at peak

These runs used 60 VMs and `--route-to-owner`. The second column covers requests through healthy entry nodes. No healthy node was fenced.

| Fault | Slowest request for its cells | Target | Write p99.9 over 30 s (target 300) |
| --- | --- | --- | --- |
| SIGKILL | **709** | 600 | **383** |
| Pause | 889 | 1,000 | 261 |
| Machine lost | **1,011** | 1,000 | 159 |
| Cut from the store | 612 | 1,000 | **649** |
| Cut from peers | **1,090** | 1,000 | 235 |
| Stopped for 0.7 s of every second | 626 | 3,000 | 119 |
| 300 ms added to its link | 2,226 | 3,000 | **918** |
| A third of the machines cut off | **3,881** | 3,000 | 3,074 |
| SIGKILL of the log's writer | **1,217** | 600 | **1,742** |
| Pause of the log's writer | **1,244** | 1,000 | **1,635** |

The first eight faults hit a deploy of a fleet with two logs, at 7% steal. In the last two rows one generator lagged, and set the last
column. Once a third of the fleet has failed within 30 s, a further takeover can take about 8 s. Without a majority, as in a
fleet of two, a takeover waits 3 s for the lease.

Those runs predate this release. Its figures are from one run each on eight cores of a busy machine, with `bench --nodes 6 --cells 3000 --rate 1000`:

| Step | Slowest request for its cells | Target |
| --- | --- | --- |
| `kill` | **973** | 600 |
| `pause:2s` | **1,348** | 1,000 |
| `cut-peers:2s` | **1,002** | 1,000 |
| `cut-link:3s` | 563, without a refusal | 1,000 |
| `kill`, with `--workload full-cache` instead, whose store allows 375 reads/s | **5,407** | 600 |

### Other workloads

| Workload | Figure | Target | Measured |
| --- | --- | --- | --- |
| `dense` | Deploy: write p50 / p99 / p99.9; refusals | p99.9 130; 0 | 50-53 / 89-116 / **135-178**; 0 |
| | The same at twice the rate | 0 refusals | 56 / 212 / 288; **19,752** |
| One cell at 10,000 requests/s | Refusals in a deploy of three nodes of 4 cores | 0 | 0 |
| `throttled` | Deploy: write p99; longest drain, s | 200; 20 | 146; 1.1 |
| `heavy` | Longest drain, s | 20 | 11.1 |
| `memory` | Shards returned | 0 | 0 |
| One node of one core; of 8, on this release | Requests/s in five windows of one `bench/throughput` | 16,000; 100,000 | **12,800-15,600**; **71,900-74,900** |
| Two nodes of one core | Served at 2 and at 4.5 times their capacity | 80% | 80-88% and 87%; new JVMs **47%** |

`dense` collapsed on a VM with 35% steal. A
node that gets far fewer cores than it sees can take several seconds to refuse excess load.

### Against earlier versions and workerd

| `tenth` | Release 0.2.0 | Release 0.1.0 | Baseline b4c78e2 |
| --- | --- | --- | --- |
| Deploy: write p50 / p99 / p99.9 | 51-53 / 90-95 / 112-129 | 50-53 / 94-112 / 135-167 | 86-88 / 165-175 / 258-302 |
| Deploy: read p99 | 90-95 | 9-29, relying on clocks | 166-172 |
| Cells served again after SIGKILL | 925-1,581 | 1,504-1,772 | 2,128-2,836 |
| Slowest request in a pause of 8 s | 1,124-1,267 | 4,989-6,218 | 6,865-7,270 |

| Six nodes at 1,500 requests/s | cellfleet | workerd | Ratio | Target |
| --- | --- | --- | --- | --- |
| Steady write p99 | 92-93 | 446-460 | **4.8-4.9** | 5 |
| Deploy write p99 | 96-98 | 7,352-7,504 | **76-77** | 80 |
| Peak requests/s | 124,000 | 6,000 | 20.7 | 20 |

### Cost against latency

`--commit-interval` sets how often the log may write. This table predates marks, which double the PUTs of an interval. Each entry is one run of three nodes at 3,000 requests/s: write p50 / p99, and
dollars a day for store requests. The columns are the store's [latency distributions](../docs/local-store.md).

| Interval | `uniform` | `s3` | `correlated` |
| --- | --- | --- | --- |
| 1 ms | 41 / 69, $250 | 34 / 48, $115 | 63 / 152, $119 |
| 2 ms | 49 / 86, $123 | 37 / 56, $65 | 77 / 156, $58 |
| 5 ms | 64 / 114, $48 | 44 / 73, $31 | 105 / 167, $30 |
| 10 ms | 82 / 151, $27 | 54 / 96, $17 | 120 / 183, $19 |
| 25 ms | 115 / 196, $14 | 75 / 143, $11 | 139 / 217, $13 |

At its peak, `rumbold` makes about 940 writes and 840 reads a second. It also uploads 83 MB, nearly all from one node, and downloads 3 MB a second,
or 7 TB a day, so reach S3 through a gateway endpoint: a NAT gateway bills each byte. SSE-KMS without Bucket Keys and CloudTrail
data events bill each request again. Machines and traffic between zones are extra.
