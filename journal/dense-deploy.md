# Three nodes through a deploy

**Decision.** A joining node grows its heap for the state that its peers hold. A drain may return a shard to a recent owner if every other
target would be overfilled. A busy cell runs up to 10 ms of commands per trip to a worker.

## Problem

Three nodes of 8 cores served `dense` well until one was restarted. Then the fleet refused 587,000 attempts, and write p99.9 was 3.5 s.

## A wrong guess

The event loop was 77-94% busy while two nodes carried the load, and its profile was flat, so its capacity looked like the cause. But two
such nodes with less state served 44,000 requests/s at a p99.9 of 141 ms. A loop that is not saturated handles few requests per wakeup, and
so looks busier than it is. Generational Shenandoah with huge pages, tried against cache misses, raised its share from 78% to 88% in one run.

## What each change gains

Each row is one run. The first four shared a 32-core VM whose host supplies a new page in about 25 µs. Latencies are in ms.

| Variant | Steady write p99.9 | Deploy: write p50 / p99 / p99.9 | Refusals | Longest drain, s |
| --- | --- | --- | --- | --- |
| A heap of 5.7 GB, as the harness first chose | | Collapsed | | |
| A heap of 16 GB, of which 640 MiB are touched in advance | 356 | 69 / 2,175 / 3,492 | 586,571 | 22.0 |
| `-Xms8g -XX:+AlwaysPreTouch` | 97 | 54 / 416 / 1,140 | 57,898 | 11.0 |
| Heap growth at the join, and the new rule for drains, with up to 35% steal | | Collapsed; no report | Many | 27 |
| The same on an idle VM with all its memory, three deploys (38b767e) | 81 | 48-49 / 86-87 / 133-145 | 0 | 5.8-6.2 |

A node that receives 3 GB commits about 6 GB of heap, on whichever thread allocates. The third row isolates that cause. Its remaining
refusals came while one node owned 73-78% of the cells: the fleet was younger than 6 minutes, so no drain could use the node that had
first owned the shards. The last row changes the machine too, so **it does not show what the two changes gain there**.

In the last row the slowest 0.1% of writes had met a handoff, which took 88-116 ms. That is one conditional write, and three nodes move
1.4-1.5 times all cells in 45 s, so the target of 130 ms needs a handoff that does not wait for the store. Twice the rate was served
without a deploy, at 53 / 92 / 112 and with no refusal.

## Against the release

Three alternating runs on an idle VM ended before their reports, because their timeout was too short. In their event logs, 9fe86a9 drained for
up to 26-30 s and was still refusing requests when each run was ended. 87f6ffd drained for up to 6.1-7.5 s, and then ran alone:

| Requests/s | Deploy: write p50 / p99 / p99.9 | Refusals | Longest drain, s | Promises |
| --- | --- | --- | --- | --- |
| 30,000, three runs | 50-53 / 89-116 / 135-178 | 0 | 6.4-8.4 | Kept |
| 60,000, one run | 56 / 212 / 288 | **19,752** | 15.4 | Not checked: the run was ended after its deploy |

## With paired commits and logged handoffs

One run on an idle VM had a steady write latency of 56 / 87 / 97 ms. It was ended during the second of three restarts, because the preload had taken 195 s at the
default concurrency. Until then the deploy had 60 / 114 / 150, a slowest write of 266, and no write was retried. The slowest 0.3% spent 69 ms in the store, 6 in a handoff, and 69 at the
entry node, in the forward and in the owner's queue. So the tail has moved from handoffs to the nodes' CPUs. Twice the rate was not run.

## Costs

- A start took up to 6.7 s on the idle VM, and up to 21 s on the noisy one, where the growth delayed safepoints by up to 300 ms. A fleet
  whose nodes hold less than 250 MB each is not affected.
- `-XX:+AlwaysPreTouch` needs the size in advance. A fixed share of the maximum heap would cost every small node gigabytes.
- The growth does nothing for a node that gains state while it runs, and G1 gives the memory back.
- A return in a drain adds no move, since the shard has to leave. The harness counts it as forced.

## A hot cell

One warm node of 4 cores served a cell at 10,000 requests/s without a refusal; 9fe86a9 refused requests in the same test. But in a deploy
of three such nodes the cell **stayed overloaded for 100 s** after it had reached a new JVM. It ran 2 ms of commands per iteration of the
event loop, and the refusals made each iteration longer.

| Batch limit | Commands/s of 5,000 offered, on one overloaded node of 2 cores; two runs on a busy machine |
| --- | --- |
| 2 ms and 128 commands | 1,154; 1,164 |
| 10 ms and 512 commands | 2,000; 4,540 |

With the longer batches (87f6ffd), three deploys had no refusal and a write p99.9 of 174-229 ms. Nor was there one in a surge and a deploy after
90 s of load, at 4-12% steal, where p99.9 was 335 and 327 ms. But 9fe86a9 alternated with the first three, and also refused nothing, at
161-239 ms. So these runs meet the target without showing that the batches are the reason.

```sh
bin/cellfleet bench --nodes 3 --node-cores 4 --cells 6000 --rate 500 --hot-cell-rate 10000 \
  --scenario rate:0.2:5s,rate:0.5:5s,steady:10s,deploy,steady:10s
```
