# Where the time of the main job goes

**Result.** The fleet waits. Its machines are 71% idle, and 94% of a write is the wait for two store round trips in sequence. The
deploy has no long tail: it is 60 equal steps, each spent mostly on starting and joining. Both need another coordination, not less work.

## The question

On one machine of 32 cores, the nodes of `rumbold` use 25 of them, and its write p99.9 was twice that of `tenth`
([single-machine-performance.md](single-machine-performance.md)). Such a run cannot tell waiting for the store from waiting for a
core, and it has no per-machine figures. No run at full size and full rate has had the log marks either.

With one machine per node: how long do the deploy and its writes take beside their limits, what do the machines do meanwhile, and
why are the last ones last?

## The table

One run of 2df3d871, whose commit path is that of 60a4fa4, with key files added. It had the full size: 60 nodes, 400,000 cells of
4.4 GB, and 30,000 requests/s from a plain client. Each node had a VM of 4 AMD EPYC cores and a heap of 4 GiB; the store had 8 cores, and
five generators 4 each. The VMs are behind user-space tunnels, and their speeds can differ by a factor of two.
[`bench/timeline`](../docs/benchmarking.md#where-a-deploys-time-goes) recorded the machines.

| | Half, or typical | 90% | Last, or slowest | Limit | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| **The deploy: machines finished after, s** | 267 | 463 | **514** | 198 | Waiting for others: the last 10% took 10% of the time |
| One machine's turn, s | 8.4 | 9.3 | 13.6 | 3.3 | The following rows |
| - The gate opens | 0.1 | 0.2 | 5.6 | 0 | The second node waits while the canary is observed |
| - SIGTERM until it owns nothing | 2.1 | 2.6 | 3.0 | 0.2 | Not traced. Some slow nodes had given their shards away, and took 0.1-0.2 |
| - Until it exits | 0.5 | 1.2 | 2.5 | 0.1 | The shutdown delay of 2 s, after such a short drain |
| - The JVM starts, until the admin API answers | 1.9 | 2.7 | 4.6 | 1.9 | A slower machine: the last had 34% steal. The second last had 4% |
| - It warms up and joins, until it is ready | 3.6 | 4.1 | 4.4 | 1.1 | None stands out |
| **A write, ms: p50; p99; p99.9** | **152** | p99: **294** | p99.9: **381**; 1,133 | 50; 79; 89 | Waiting for the log's writer and the store |
| - The store: a segment, then its mark | 145 | 265 | 273 | | It had the largest excess in 75% of the slowest 1%, and 54% of the slowest 0.1% |
| - Hops: forward and log | 6.7 | 24 | 59 | 4 | The network probe took 3; 31; 93 |
| - Handoffs | 0.1 | 6.7 | 34 | 0 | 0.08% of requests met one, and took 272 at p50. It led in 15% of the slowest 0.1% |
| - Entry, queue and cell code | 1.9 | 5.5 | 17 | | |
| - Between the generator and the fleet | | 22 | 27 | 2 | The network, and the generator's lag of 7 at p99 |
| **A read, ms: p50; p99; p99.9** | **90** | p99: **235** | p99.9: **318**; 1,130 | 31; 49; 55 | 95% of a mean read is its barrier in the log |
| **A machine's 4 cores until 90% had finished, %** | Median | 90% | Highest | | |
| - Computing: the node's process | 12 | 14 | 21 | | The highest is the log's writer |
| - Sending: other processes and the kernel, mostly tunnels | About 11 | | | | 1.4 MB/s; the writer sent 53 MB/s, and was 49% idle |
| - On disk | 0 | 0 | 0 | | A node has no disk |
| - Stolen by the host | 5 | 15 | 37 | | |
| - Idle, waiting for the store and for requests | 71 | 77 | 82 | | |

The stage rows are means: of all writes, of the slowest 1% and of the slowest 0.1%. The row "Sending" is user and kernel time minus the
node's. No request was refused, and no promise was broken in 18.7 million operations, which ended with SIGKILL to every node and a
read-back. A cell moved 1.24 times. The store got 666 writes and 323 reads a second, for $299 a day. The generators had 14% steal.

**The limits** are calculated, not measured. A request's is the simulated latency of one round trip with two concurrent copies, at a PUT every
1.5 ms on this store, without any network; a hop takes 2 ms here. A turn's keeps today's JVM start, with the warm-up beside the join.
It counts two store round trips of 85 ms for handing off all shards at once, one for retiring, and an estimated 13 for the join's checks,
lease and first shards. The deploy's is 60 such turns. Starting successors ahead (`--surge`) removes the start and the join from the sequence,
which leaves a limit of about 20 s.

So the deploy is 2.6 times its limit, and the write p99.9 is 4.3 times its own.

## What it says

1. **The deploy adds little to the number.** The 30 s before it had a write p50 / p99 / p99.9 of 145 / 375 / 483 ms, which is worse. Removing
   handoffs altogether would take 34 ms from the mean of the slowest 0.1%, and halving the store's part 135 ms. The commit path comes first.
2. **One machine sets the tail.** One node was the log's writer for 83% of the slowest 0.1% of writes, but it also wrote most of the log.
   Before the deploy, the writer owned 65% of the slowest writes and 97% of the slowest reads, with under 4% of the traffic. A busy writer
   should own no shards.
3. **The store's stage is slower than the store.** Its mean is 145 ms, against about 102 simulated for the same protocol, and 119 measured on
   loopback. A read's barrier takes 90 ms against 50. The writer uploads each record about twenty times, 53 MB/s through a tunnel, and the store
   sent 4,145 responses late. I did not separate these causes. A design with more bytes per commit may lose here what it gains on loopback.
4. **A turn is mostly not the drain.** Start and join are 66% of the deploy, and drain and exit 31%.
5. **The nodes used 30 cores in all,** so this load cannot be measured on one machine of 32.

## Also seen

- During the preload of 35 MB/s, nodes left a shared log 10,900 times because its writer had refused a batch, and 783 shards moved as
  `overloaded` ([probably a miscount](hot-cell.md#splits-and-moves)). Ownership was still changing 60 s after it. Neither happened in the deploy. I have no such count for 60a4fa4.
- Nodes reduced their capacity weight as slow 19 times, which moved 333 shards.
- After SIGKILL to all 60 nodes, without load, all were ready again after 18 s.

## After paired commits and logged handoffs

### The question

On one machine, `tenth` now meets its latency targets, but its one writer uploads 7 MB/s and serves 6 clients. `rumbold`'s must upload
about 70 MB/s, send 750 GETs a second, and answer a barrier and a batch separately for 60 clients. The first table showed that writer's
store stage 40% above the simulation, and 32 cores cannot run the fleet without distorting it. Does one writer carry that load, and should it own shards?

### The table

One run of 2290f745, with the same machines and method. **They were far noisier:** the generators had 42% steal against 14%, and the network probe took
6; 176; 422 ms against 3; 31; 93. So the two tables do not compare the commits.

| | Half, or typical | 90% | Last, or slowest | Limit | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| **The deploy: machines finished after, s** | 281 | 482 | **531** | 198 | Waiting for others |
| One machine's turn, s | 8.7 | 10.6 | 16.0 | 3.3 | A slower machine: 29% steal |
| - The gate; the drain; the exit | 0.2; 2.7; 0.5 | 0.4; 4.0; 1.5 | 5.6; 6.2; 1.8 | 0; 0.2; 0.1 | A drain waits for commits, which were slow |
| - The JVM; the warm-up and the join | 1.9; 3.0 | 3.1; 3.6 | 5.8; 4.2 | 1.9; 1.1 | |
| **A write, ms: p50; p99; p99.9** | **178** | p99: **604** | p99.9: **1,184**; 2,316 | 50; 79; 89 | The writer's uploads queued |
| - The store: a segment and a mark | 153 | 598 | 1,161 | | It had the largest excess in 89% of the slowest 0.1% |
| - Hops: forward and log | 18 | 55 | 57 | 4 | |
| - Handoffs | 0.1 | 2.7 | 1.0 | 0 | 0.08% of requests met one |
| **A read, ms** | **90** | p99: **341** | p99.9: **692**; 1,721 | 31; 49; 55 | The same link |
| The 45 s before the deploy: a write; a read | 80; 61 | 336; 317 | 685; 578 | | One machine with 51% steal owned 90% of the slowest 0.1% of writes |
| **A machine's 4 cores until 90% had finished, %** | Median | 90% | Highest | | |
| - Computing; sending | 13; about 11 | 16 | 20 | | The writer's event loop was 58% busy |
| - Stolen; idle | 12; 60 | 31; 70 | 51; 75 | | |

No promise was broken in 20 million operations. One node was fenced during the deploy, and 584 requests got 503 and 13 got 504 before a retry succeeded; I did not
trace why. Before the deploy, the machine with 51% steal refused 120 requests. A cell moved 1.35 times. After SIGKILL to all nodes, the read-back could begin
after 34 s, and its first 10,000 reads took over 20 s.

### The answer

1. **One writer carries the load only with 120 MB/s.** While it had that, the store's stage took 55-60 ms, against 145 before. For six minutes it got
   50-65 MB/s, on three different machines in turn, so the limit was probably the store machine's tunnel. The stage then took 150-290 ms. That was a fault of the
   design, which [now backs off](paired-commits.md#a-link-that-is-too-slow). The run has not been repeated.
2. **The writer's own shards did not stand out** this time. The slowest machines did.
3. Nodes still left a shared log 11,500 times during the preload, because its writer refused a batch, and 882 shards moved away from slow nodes.

## After compression, and with a writer without shards

### The question

The second run was bound by the writer's link. Since then the writer [compresses](log-bytes.md) its repeated records, backs off on a slow link, and
[owns no shards](writer-takeover.md#a-writer-without-shards). One machine of 32 cores is still saturated by this load, so it cannot show their effect.
Does the store's stage now stay at 55-60 ms through the deploy, and what sets the tail then?

### The table

One run of b471db74, with the same machines and method, and without the final crash. The generators had 25% steal, and the network probe took 4; 44; 107 ms.
That is between the two earlier runs, so the tables again do not compare the commits alone.

| | Half, or typical | 90% | Last, or slowest | Limit | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| **The deploy: machines finished after, s** | 210 | 383 | **428** | 198 | Waiting for others |
| One machine's turn, s | 6.7 | 8.8 | 13.2 | 3.3 | A machine with 52% steal |
| - The gate; the drain; the exit | 0.2; 1.8; 0.5 | 0.3; 2.9; 1.2 | 5.4; 5.4; 1.9 | 0; 0.2; 0.1 | |
| - The JVM; the warm-up and the join | 1.7; 2.3 | 2.6; 2.9 | 5.2; 5.7 | 1.9; 1.1 | |
| **A write, ms: p50; p99; p99.9** | **85** | p99: **267** | p99.9: **494**; 1,703 | 50; 79; 89 | Slow machines |
| - The store: a segment and a mark | 68 | 160 | 115 | | It had the largest excess in 46% of the slowest 1%, and 12% of the slowest 0.1% |
| - Hops: forward and log | 16 | 119 | 281 | 4 | The largest in 46% of the slowest 0.1% |
| - Entry, queue and cell code | 5 | 48 | 207 | | The largest in 30%. One restarted machine, with 52% steal, was the entry of 20% |
| - Handoffs | 0.04 | 1.2 | 2.7 | 0 | 0.07% of requests met one |
| **A read, ms** | **62** | p99: **206** | p99.9: **436**; 1,721 | 31; 49; 55 | The same |
| The 30 s before the deploy: a write; a read | 85; 66 | 248; 223 | 493; 473 | | One machine owned 63% of the slowest 0.1% of writes |
| **A machine's 4 cores until 90% had finished, %** | Median | 90% | Highest | | |
| - Computing; sending | 12; about 12 | 16 | 20 | | |
| - Stolen; idle | 12; 62 | 31; 71 | 53; 79 | | |

No promise was broken in 16.7 million operations, no node was fenced, and two requests got 429. The store received 79 MB/s, and 889 billed writes a second, for $418 a day.

### The answer

1. **The link no longer sets the tail.** Before the deploy, the store's stage took 57-59 ms even for the slowest writes, at 83 MB/s instead of 120.
2. **The deploy adds nothing to p99.9.** The machines do: most of the slowest writes waited for a node or a hop, not for the store. Whether the targets hold on machines with
   their own cores remains open.
3. **The writer changed about ten times,** mostly because its own load made its round trips three times those of its peers, so that it counted as slow. The store's stage was
   longer in the deploy; I did not separate new writers from the link. [Clients now call a lagging writer less often](writer-load.md).
4. **A cell moved 1.44 times.** Of 1,607 moves, 932 were drains, 407 left slow nodes, and 143 left writers.

## Release 0.4.0 against 0.3.0

### The question

Clients now pace their calls to the writer, and a writer's own load no longer marks it as slow. Neither has run at this size, which saturates one machine of 32 cores.
No two releases have run on the same machines either. What are the deploy's figures now, how do they compare with 60a4fa4's there, and does a surge of 60 take under 120 s?

### The table

One run of each, in this order on the same 60 VMs, each with a new bucket. The release is 6e94edc8, which differs from 0.4.0 only in the code of restores. **The machines were the noisiest so far,
and their steal changed between the runs.** In the last run one of the five generators saturated, so that run has two columns. Latencies are in ms.

| | 60a4fa4, 15 nodes | This release: a surge | A whole deploy: all generators | The other four, with 76% of the load |
| --- | --- | --- | --- | --- |
| Write p50 / p99 / p99.9 | 160 / 334 / 542 | 84 / 308 / 1,330 | **97 / 4,362 / 22,676** | 90 / 317 / 654 |
| Read p50 / p99 / p99.9 | 99 / 281 / 506 | 63 / 272 / 1,183 | 72 / 4,399 / 22,888 | 66 / 234 / 599 |
| Writes in the steady step before | 146 / 242 / 303 | 80 / 217 / 305 | 112 / 311 / 426 | |
| Slowest request | 3,179 | 4,682 | 58,130 | 2,732 |
| Refusals: by a node; not sent | 1,266; 0 | 7,664; 868 | 1,117; 656,222 | 886; 0 |
| Running nodes fenced | 1 | 1 | 1 | |
| Duration; per node, s | 156; 10.4 | 200; 3.3 | 495; 8.3 | |
| Moves per cell | | 1.25 | 1.50 | |
| Store writes/s; dollars a day | 701; 313 | 940; 444 | 894; 422 | |
| Steal of the median machine; of the worst, % | 12; 54 | 11; 37 | 20; 65 | |
| Schedule lag p99; probe p99.9 | 24; 213 | 13; 171 | 1,960; 6,205 | 8; 164 |

**The last run's checker reports 87 violations of promise 4.** One generator sent all of them within one second, to 28 nodes, while its VM had about 60% steal. For 78 of them the node
reported at most 393 ms, and it did not report the other nine as slow. So they waited on the generator's machine or its tunnel. The other promises held in 18.0 million operations, which ended with
SIGKILL to every node and a read-back; all were ready again after 19 s. The other two runs broke no promise, in 8.0 and 8.7 million. There was no time to repeat the last run with another generator.

### The answer

1. **Every latency target is missed, and the tail is no better than 60a4fa4's on these machines.** The median is 44% lower, and the store's stage takes 70 ms on average. With different steal and one run each,
   the tails do not rank the releases. Whether the targets hold on machines with their own cores is still open.
2. **Slow machines set the tail.** On the four generators, the forward had the largest excess in 43% of the slowest 0.1% of writes; the queue, the entry and the log's hop in 14-17% each; the store and handoffs in 1% each.
3. **Slow nodes cause the extra moves.** The deploy logged 1,001 moves for drains, and 483 away from slow nodes.
4. **Each fenced node had joined a second before.** Two were on VMs with 50-55% steal, and the surge's shared its VM with its predecessor. Two more were fenced in this release's preloads, at 60-63% steal.
5. **The surge misses 120 s because its drains are serial.** With six successors ahead, a successor was ready 6.7 s before its turn at the median. The drains took 153 s in all, 2.3 s at the median against a simulated mean of 1.1, and the gate 28 s.
   Each successor started on its predecessor's VM, and one draining node owned 56% of the slowest 0.1% of writes. A script on each machine ran the surge in the order of `bench`, so it did not test `rollout`.
6. **A turn of the deploy** took 7.7 s at the median: 2.1 for the drain, 0.6 for the exit, 2.0 for the JVM and 2.5 for the join.
7. Nodes still left a shared log about 9,000 times in each preload, because its writer refused a batch.
