# What the fixes since 83c3b02 cost

`bench --workload tenth --scenario warmup:20s,steady:30s,deploy,kill,pause:8s` ran alternately on 83c3b02 and 85d59ae, three times each, on
an otherwise idle VM with 32 cores. These are all runs, in their order, with latencies in ms. Each checked about 500,000 operations and
found no violation. No run refused a request in the steady or deploy step, or took over from a healthy node.

| Commit | Steady write p50; p99 | Deploy write p50; p99; p99.9 | Deploy read p99 | Deploy, s | Store writes/s; reads/s | CPU per request, µs | Slowest cell after the kill; the pause |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 83c3b02 | 49.1; 84.0 | 49.9; 88.7; 112.4 | 88.4 | 46.1 | 296; 4 | 803 | 1,343; 1,028 |
| 85d59ae | 115.9; 184.8 | 117.9; 192.1; 213.8 | 88.0 | 48.0 | 350; 21 | 778 | 795; 1,267 |
| 83c3b02 | 50.5; 86.1 | 50.6; 90.2; 113.2 | 89.9 | 46.4 | 295; 3 | 869 | 1,205; 1,055 |
| 85d59ae | 118.8; 194.0 | 119.6; 197.0; 226.3 | 88.4 | 48.1 | 358; 21 | 823 | 941; 1,424 |
| 83c3b02 | 48.4; 86.1 | 49.5; 87.7; 109.8 | 87.9 | 45.5 | 291; 4 | 748 | 1,146; 1,071 |
| 85d59ae | 118.2; 189.6 | 121.5; 193.0; 222.3 | 88.1 | 48.2 | 349; 22 | 871 | 953; 1,157 |

The store and CPU columns are those of the steady step. A write takes about 70 ms longer at the median, which matches the second round
trip of the [marks](bugs/damage/deleted-log-tail.md). Reads and CPU time are unchanged within the ranges. No fix was timed by itself, and nothing was tuned.

## After the later fixes

The same command ran alternately on 83c3b02 and be70a7d, again three times each on an idle VM. Each run checked about 500,000 operations, and had no violation, no refusal in the steady or
deploy step, and no takeover from a healthy node.

| Commit | Steady write p50; p99 | Deploy write p50; p99; p99.9 | Deploy read p99; p99.9 | Met a handoff, p50 | Deploy, s | Store writes/s; reads/s | CPU per request, µs | Slowest write after the kill; cell in the pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 83c3b02 | 49.8; 85.6 | 50.1; 87.5; 112.3 | 87.4; 111.2 | 103 | 47.0 | 283; 4 | 819 | 1,090; 1,041 |
| be70a7d | 118.7; 188.8 | 119.9; 193.3; 298.5 | 89.5; 227.1 | 193 | 49.8 | 359; 28 | 881 | 847; 1,374 |
| 83c3b02 | 48.3; 85.2 | 50.1; 86.7; 122.0 | 86.6; 111.4 | 108 | 46.8 | 303; 3 | 764 | 1,494; 996 |
| be70a7d | 114.5; 184.3 | 119.3; 195.5; 266.8 | 91.5; 202.9 | 183 | 50.1 | 370; 29 | 868 | 1,904; 1,763 |
| 83c3b02 | 48.9; 85.2 | 49.8; 86.1; 109.2 | 86.5; 109.3 | 100 | 46.0 | 290; 3 | 779 | 764; 1,145 |
| be70a7d | 119.0; 191.5 | 120.3; 196.2; 291.6 | 91.9; 227.1 | 186 | 50.0 | 354; 28 | 869 | 1,889; 1,240 |

The deploy's p99.9 has grown since 85d59ae, which matches the [wait for a version mark](bugs/damage/unmarked-version.md) in each handoff. CPU time per request is about 10% above that of 83c3b02.

## The fixes since 0.4.0

`tenth` ran alternately on 9400185f and c0d676d6, three times each on an idle VM. No run violated promises 1 to 3. A filter on the output dropped the percentiles, so these are means of the deploy's slowest writes, in ms, and **not** the p99.9.

| Commit | Slowest 1% | Slowest 0.1% | Share of the slowest with an owner aged 0 to 2 s | CPU per request, µs |
| --- | --- | --- | --- | --- |
| 9400185f | 88.5, 88.5, 90.9 | 103.9, 109.8, 109.1 | 31 to 38% | 2,439 to 2,473 |
| c0d676d6 | 92.9, 92.3, 90.7 | 118.1, 117.7, 116.6 | 55 to 73% | 2,214 to 2,322 |

The slowest 0.1% is about 10 ms worse, mostly on nodes that have just started. The cause is not traced; one guess is new code that the warm-up does not run. The store's cost is unchanged.
