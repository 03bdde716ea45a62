# Faults and growth on real machines

**Result.** No run of up to 600 nodes lost a write or served a stale read. Write p99 at 600 nodes was 3.0 times that at 60,
against a target of 1.5.

**Since replaced in part.** [The faster takeover](takeover.md) and [one placement policy](placement.md) came after these runs.

[The simulation](fleet-size.md) predicted a write p99 of 117 ms at 600 nodes, 1.36 times that at 60. These runs tested that on VMs
behind user-space network tunnels, whose processors differ by up to a factor of two. Latencies are in ms; each row is one run.

## Fleet size

Where nodes share a VM, cells had a tenth of their size and the store was partitioned, which adds a network hop.

| Nodes (per VM, its cores) | Commit | Steady write p50 / p99 | Deploy: nodes at once, duration | Its write p50 / p99 / p99.9 | Read p50 |
| --- | --- | --- | --- | --- | --- |
| 60 (1, 4) | 247c65d | 73 / 136 | 1, 454 s | 64 / 128 / 212 | 11 |
| 60 (3, 6) | 247c65d | 70 / 149 | 2, 236 s | 73 / 160 / 233 | 13 |
| 200 (4, 8) | 8fa0e55 | 95 / 234 | 10, 200 s | 105 / 268 / 1,626 | 24 |
| 600 (3, 6), all 36 generators | 21300cf and the gate fix | 107 / 87,949 | 30, 246 s | 110 / 86,639 / 95,945 | 26 |
| The same, the 28 generators with a schedule lag p99 under 50 | | 105 / 329 | | 108 / 313 / 1,074 | 24 |

**The 600-node run misses its target and does not show promise 4.** One generator's VM was saturated throughout (schedule lag
p99 20 s), and seven more at times. They left 1.8 million requests unanswered and recorded all 94,512 late or lost answers, 94,242
of them on that one. The other 28 recorded none. I attribute those to the generators, but no node-side record proves it. Promises
1, 2, 3 and 5 had no violation in 100.7 million operations; 23 cells had too many unknown outcomes to be decided. The same VM had
spoiled the first attempt, and I restarted before reading that attempt's report.

Even without those generators, 313 ms is 2.0 times the figure for 60 nodes at the same density. A read, which uses no store, also
took almost twice as long at the median, so much of the difference is in the network: a VM's two tunnel processes used as much CPU
as 2.5 nodes. The rest is the slower logs, and single slow VMs: one node had 72% of the slowest 0.1% of steady writes.

Halving the 200 nodes under load moved 0.60 of the cells and doubling them 0.49 (about 0.5 is the least), with no refusal.

## Faults at 30,000 requests/s

Sixty VMs in three zones, with the natural round trip of 2-3 ms between all of them. Each fault lasted 18-22 s unless it says
otherwise. The figure is the slowest write in seconds, retries included; clients also send to the faulty nodes.

| Fault | 8fa0e55 | 6e5fa7b |
| --- | --- | --- |
| Three nodes cut from peers and store | 8.8 | 7.7 |
| Three nodes cut from peers only | 19.2 | 17.3 |
| Three nodes receive nothing from peers or store | 8.8 | 7.8 |
| A zone cut off | 9.8 | 10.8 |
| 2% packet loss on every node | 1.2 | 1.1 |
| One node delays what it sends by 200-300 ms | 1.2 | 1.2 |
| One zone's clocks jump 10 minutes ahead, another's an hour back | 0.6 | At most 1.2 |
| A zone loses power for 12 s | 12.1 | 12.1 |
| Both machines of an on-disk store lose power for 3 s | 16.5 | Not run |
| Three machines are destroyed | 12.1 | 14.1 |

Neither run lost a write or served a stale read, in 15.1 and 24.3 million operations. Both broke promise 4. The first had 779
violations: the forward clock step lost 776 answers, and I did not identify the other three. The second had one, a connection lost
at that step, presumably from the accept backlog. Those now get 503 too, which a test shows, but this run has not been repeated.
The power loss figures are the client's 12 s timeout on connections that are never reset.

## Bottlenecks, in the order met

1. **A hot cell on a cold node.** At 200 nodes the hottest cells shifted onto a node that was 4 s old. It refused 112,164 attempts
   in 10 s, and held 87% of the slowest 0.1% of writes. A cold node now gives a dominant shard to a warm one. That happened twice
   in the next 60-node deploy, which had no refusal; the gain was not measured by itself.
2. **Late witness answers were discarded.** After 20 ms a read waited for the bucket, whatever the witness said. Now the first
   confirmation counts. I expected steady read p99 at 60 nodes to fall from 35 to 25; it stayed at 36.
3. **Slow log writers.** In one 60-node deploy, write p50 was 68-87 until its first writers were restarted, and 55-62 at the end. The
   first writer was also the slowest node for reads. A node whose heartbeats take 1.7 times as long as its peers' now declines the
   writer and witness roles. Three later deploys, on other VMs, had a write p50 of 59-62 and a p99 of 111-121, against 64 and 128.
4. **The gate.** In the first attempt at 600 nodes it let about 40 nodes through in 100 s. One VM's three nodes were fenced again
   and again, and after each fence or exit a few dozen nodes missed the announcement, polled the lease only every 20 s, and each
   counted as one objection. A suspect now counts once, and a peer answers a suspicion with the ended lease. With that VM replaced,
   the second attempt restarted 2.4 nodes/s.
5. **Slack.** In that first attempt, generators that were not saturated saw seven answers after 10.0-10.6 s, which includes up to
   2 s of waiting for a connection. The request timeout went from 8.5 to 7.5 s.
6. **Batches.** At 600 nodes a log starts a segment every 11 ms, so owners now send a batch every 5 ms instead of every 1 ms. Not
   measured by itself.

## A third fault run

At a78c979 all ten faults ran again, with an on-disk store, followed by SIGKILL to every node and a read-back. **No promise was
broken in 12.7 million operations**; promise 5 had nothing to check. The slowest writes, in the order of the table above, took 7.8,
17.3, 7.8, 14.4, 1.1, 1.6, 0.9, 12.7, 12.8 and 12.2 s.

## A third run of 600 nodes

Since the second, a node whose heartbeats lag gives a dominant shard away, at most three times per shard in 6 minutes, and a worker
starts a hot cell's next query itself. Before, a cell ran at most eight queries per event loop iteration.

| Nodes, 3 per VM of 6 cores | Commit | Nodes at once | Write p50 / p99 / p99.9 | Read p50 | Overload refusals |
| --- | --- | --- | --- | --- | --- |
| 60 | 2c549bf | 3 | 60 / 112 / 203 | 11 | 0 |
| 600, all 47 generators | d533e15 | 50 | 117 / 461 / 3,240 | 27 | 55,969 |

**The ratio is 4.1, against a target of 1.5.** The run was too short. Write p99 was 12.6 s in its 30 s of warm-up and 3.3 s in the
10 s after them, when the generators' schedule lag p99 was still 1.8 s. The deploy began late, and its step timed out after 379
drains. Promises 1, 2, 3 and 5 held in 72.7 million operations. Promise 4 had 12 violations. The 11 that the report lists are
connections lost after 0.1-1.7 s, probably to stopping nodes, which give a request in transit 100 ms.

## Two nodes per VM

The tunnels' CPU time follows a VM's packet rate, so these runs had two nodes per VM of 4 cores and 3,000 requests/s per generator.
They also had [the graceful stop](graceful-stop.md), early moves of hot shards off slow nodes, and later probes of log writers.
None of these was measured by itself.

| Nodes; VMs in all | Commit | Steady write p50 / p99 | Deploy | Its write p50 / p99 / p99.9 | Read p50 | Overload refusals |
| --- | --- | --- | --- | --- | --- | --- |
| 60, one per VM; 67 | b7ab676 | 57 / 100 | 468 s, singly | 57 / 104 / 153 | 9 | 0 |
| 200; 141 | b69c241 | 77 / 151 | 269 s, 8 at once | 83 / 207 / 387 | 13 | 0 |
| 600; 417 | b0bdb79 | 92 / 177 | 358 s, 25 at once | 94 / 308 / 2,742 | 15 | 503,080 |

**No promise was broken**, in 139.8 million operations at 600 nodes and 36.6 million at 200. Fifteen requests met a stopping node's
503. **The ratio is 3.0, against a target of 1.5.** The slowest write took 17.6 s with its retries. Generator steal reached 28%.

## Next

- **Hot cells on young nodes.** Owners that were 15-60 s old had 74% of the slowest 0.1% of writes, and three of them 69%. One had
  received two hot shards within a second. Such nodes look least loaded, so b69c241 prefers targets older than 90 s. That has run only
  at 200 nodes. I do not know why those owners did not pass the shards on, because I saved their logs too early.
- **The throttle.** Nineteen logs share 2,000 PUTs a second, so each starts a segment about every 10 ms. One log at that interval has a
  write p99 of 120-129 ms on loopback. Fewer, faster logs would need writers with more than 32 clients.
- **The network.** Three bare UDP round trips under the load of 600 nodes took 13 / 53 / 133 ms at p50 / p99 / p99.9, against
  8 / 21 / 37 at 60 nodes, and a write makes five, with the partitioned store's. With the throttle, that probably leaves no room for the target of 156 ms
  on these machines, even without a deploy.

## With one log and reads without a clock

These runs are of 0d3631d, and later than the list above. Each VM's memory was touched once before its JVMs started.

### Four deploys of 60 nodes

One fleet ran `rumbold` with a plain client: 60 VMs of 4 cores, five generators and one store. The deploys followed each other, after
30 s of warm-up. In the surge, up to four successors started ahead of their turn, each on the VM of the node that it replaced.

| Figure | Steady | Deploy 1 | Deploy 2 | Deploy 3 | Surge |
| --- | --- | --- | --- | --- | --- |
| Write p50 / p99 / p99.9 | 67 / 135 / 187 | 63 / 115 / 155 | 69 / 146 / 219 | 66 / 166 / 306 | 62 / 123 / 233 |
| Read p99 | 134 | 114 | 146 | 165 | 122 |
| Slowest request | 514 | 679 | 497 | 719 | 985 |
| Duration; longest drain, s | 30 | 448; 2.3 | 456; 2.3 | 456; 2.1 | 194; 4.2 |
| Moves per cell | 0.04 | 1.06 | 1.18 | 1.21 | 1.15 |
| Store writes per write; dollars a day | 0.038; 248 | 0.041; 268 | 0.041; 266 | 0.041; 270 | 0.043; 275 |
| Nodes flagged as slow; shards evacuated | 2; 35 | 2; 19 | 9; 117 | 13; 184 | 3; 46 |
| Highest steal of a generator; of a node, % | 2; 10 | 8; 18 | 16; 16 | 5; 28 | 1; 17 |
| Schedule lag p99 | 4 | 6 | 11 | 8 | 3 |
| Network probe p50 / p99 / p99.9 | 2 / 12 / 53 | 2 / 34 / 70 | 4 / 63 / 134 | 3 / 34 / 71 | 2 / 12 / 57 |
| Main stage of the slowest 0.1% of writes | `network` 32% | `store` 36% | `unreported` 51% | `store` 69% | `entry` 43% |

There was no refusal and no takeover, and no promise was broken in 50.0 million operations, which ended with SIGKILL to every node and
a read-back. **Every deploy misses the targets for write latency and duration**, and meets that for cost. A node took 2.5 s to exit and
4.7 s to become ready, or 8.6 s beside its predecessor. In the surge, 92% of the slowest writes crossed a young JVM. Deploy 3 had its
slowest seconds within one minute, and 1,330 late store responses, against 52 and 156 in the other two.

[The detector](slow-machines.md) still flags log writers. Both nodes that it flagged in the steady step were writers, with round trips of
6.2 ms against 2.1; one of them had shown no steal just before.

### Three faults

A new fleet on the same VMs ran with `--route-to-owner`. The faults were 32 s apart. No healthy entry node returned an error, no healthy
node was fenced, and no promise was broken in 5.3 million operations; promise 5 had nothing to check.

| Fault | Slowest request for its cells (target) | From the fault to the fence; to the recovered log | Write p99.9 over 30 s | The same on four of the five generators |
| --- | --- | --- | --- | --- |
| SIGKILL of the log writer | 1,217 (600) | 225; 1,034 | 1,742 | 205-236 |
| SIGSTOP of the next writer for 10 s | 1,244 (1,000) | 564; 1,114 | 1,635 | 179-994 |
| SIGKILL of another node | 701 (600) | 241; 548 | 422 | 113-119 |

The generator with the hottest cell had a schedule lag p99 of 1,451 ms, and the others 3-6. The probable cause is its pool: 20,000 file
descriptors leave 141 connections to one owner, and reads now hold one as long as writes do. The preload also stayed near its least
concurrency and took 223 s instead of 102, probably because it takes a hedged attempt for overload.

### 600 nodes

`growth` ran with `--size-scale 0.1` on 289 VMs: three nodes per VM of 6 cores, 80 generators and a coordinator of 3 cores, and eight
store partitions. The warm-up took 55 s. The deploy, 25 nodes at once, was cut short after 106 nodes and 78 s for lack of machine time. Its
canary fell into the steady step, and its own step covers the last 60 s.

| Step | Write p50 / p99 / p99.9 | Slowest request | Refusals | Store writes/s; reads/s | Throttled | Takeovers | Flagged as slow |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Last 45 s of the warm-up | 127 / 678 / 7,373 | 20,742 | 39,231 | 1,850; 5,600 | 22,169 | 1 | 56 |
| Steady | 109 / 268 / 408 | 1,112 | 0 | 1,860; 4,900 | 9,232 | 0 | 33 |
| Deploy | 104 / 352 / 1,079 | 3,969 | 16,182 | 1,830; 4,400 | 8,876 | 2 | 44 |

**The deploy's p99 and p99.9 are 2.4 and 4.9 times those of the median deploy above, against targets of 1.5 and 3.** Generator steal reached
33%; in the deploy, schedule lag p99 was 19 ms and the probe took 4 / 39 / 174. No promise was broken in 49.4 million operations, but
**the read-back did not finish**, and the nodes were not restarted before it.

- **Reads reach the store's limit.** A barrier falls back to a GET of the lease after 120 ms, which is about a median write here. That
  probably explains the 4,400-5,600 reads a second; 60 nodes made about 100. Two nodes were fenced in the deploy as "unresponsive or cut off
  from the store", and three more while the fleet started. The throttle may be the cause; the logs do not say.
- **A load without writes collapses.** An idle log refuses barriers, so 600 nodes send GETs. The read-back covered about 15% of the cells
  in 70 s. On the VM that I examined, which was 14% busy, slow queries had spent 0.9-2.3 s in `read_check`. I ended the run there.
- **Young owners still refuse.** Owners that were 2-15 s old had 75% of the deploy's slowest 0.1% of writes, mostly in `queue`.
- **The detector flags a third of the fleet.** It fired 251 times on 217 of the 600 nodes in under six minutes.

The search for the fewest nodes of 8 cores that carry 300,000 requests/s was not run.

6349eab then made the barrier's timeout follow the commit latency, and limited a fleet's GETs for read checks to 2,500 a second. A unit test
covers that limit. **Neither change has run at 600 nodes.**

### Few large nodes

Thirty-six VMs of 8 cores served `growth --cells 400000 --size-scale 0.1` at 0d3631d, from 16 generators. Each row is one step of 14-20 s on
warm JVMs, with up to 52% steal on one VM. No promise was broken in 18.8 million operations, nor in 23.2 million on new JVMs before.

| Requests/s | Write p50 / p99 / p99.9 | Refusals | Busy logs |
| --- | --- | --- | --- |
| 60,000 | 97 / 479 / 1,748 | 1,634, from one takeover | Not counted |
| 105,000 | 104 / 349 / 439 | 0 | 4 |
| 150,000 | 95 / 386 / 499 | 0 | 4 |
| 195,000 | 107 / 612 / 1,641 | 5,729 | 6 |
| 240,000 | 127 / 702 / 1,818 | 24,557 | 6 |
| 300,000 | 165 / 1,182 / 2,419 | 145,206 | 8 |

**So 36 such nodes do not carry 300,000 requests/s**, although four carried 44,000. At the full rate two nodes made most refusals, with 2.1 of
their 8 cores busy, which points to the single event loop. Three running nodes were fenced in the two runs. The two whose logs I read had been
silent for about a second, on VMs with little steal. The cause of those stalls is unknown.
