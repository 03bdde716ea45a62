# Where the tail of a deploy comes from

**Decision.** The heap grows during the warm-up and is collected on a schedule, because first touches of memory stalled the event
loop.

**Since replaced in part.** [One placement policy](placement.md) took over the rules for hot shards and slow nodes, including the
10 s rule.

## Problem

With shared logs and witness reads, `rumbold` on 60 VMs had a write p99.9 of 210-220 ms, and warm nodes, not new ones, owned over 70% of
the slowest writes. Single nodes stalled for 300-700 ms.

## A wrong guess

The VMs showed up to 20% steal, so the stalls were first blamed on the hosts. A real-time process that slept for 5 ms at a time on all
67 VMs woke at most 20 ms late in 100 s. The stalls were in the JVM.

## Finding

A temporary watchdog printed the event loop's stack whenever it was 70 ms late. Nearly every stack was at an allocation, most with no
CPU time used. With a large heap ZGC collected once in 100 s, so the loop kept touching memory that the VM had never used, and waited
for the host to supply it. Half of the nodes in one run got a minor collection every 2 s:

| Nodes | Late event loops under load |
| --- | --- |
| Default ZGC | 24 |
| A minor collection every 2 s | 1 |

The launcher then set a minor collection every second (4 s since `first-seconds.md`) and a major one every 30 s. In the next run, steady write p99.9 was 119 ms and
read p99.9 48 ms, against 172 and 97 ms in the mixed run; the two ran on different VMs. It costs 17% of a saturated core's request rate
(see [single-machine-performance.md](single-machine-performance.md)). Touching 768 MiB in advance removed the stalls during a preload,
but made nodes join 3-5 s later, which a deploy of 8 minutes cannot afford.

## Later changes

| Change | Effect |
| --- | --- |
| Three handoffs at a time to a new node, instead of six | The slowest write of a deploy, faults aside, was 738 ms before and 511 ms after. One run each; a run between them was spoiled by 25 s of slow commits. |
| A delay instead of a margin before a log is dropped | Meant to remove a third log. It did not: steady store writes fell only from 1,317 to 1,267 a second. |
| 2 MiB/s per log instead of 1.5 | The workload had been on the boundary. 899 writes a second, and a steady median of 64 ms instead of 58. |

## The heap still grew on the event loop

At d154ebd a watchdog also logged the loop's system call. All seven stalls above 50 ms on 60 VMs, and one of 31 ms, were ZGC
committing memory (`fallocate`) or the first touch of a large frame's buffer. A first touch costs 18 us per page on these VMs, and
2 us once the kernel has used the page before. Two of the stalls hit a node whose traffic suggests a log writer, and so about half of the fleet's writes.

| Design | Result |
| --- | --- |
| None, on 30 restarted nodes | 27 stalls above 30 ms; 2,592 ms in stalls above 15 ms; ready after 4.55 s |
| A thread allocates 512 MiB at the start and whenever little is free (1e78136), on the other 30 | 5 stalls; 579 ms; ready after 4.95 s |
| The same on 201 nodes | **Write p99 1,894 ms and 770,000 refusals** in a deploy |
| One array of 640 MiB, during the warm-up | No refusal on 36 nodes with equally hot cells. Kept |

The second row misled: the watchdog is a Java thread, so it cannot see a stall at a safepoint. On 201 nodes, each owner of a newly
hot cell stopped for about 4 s. A commit is not interrupted for a safepoint, so presumably the next collection waited for it; I
inferred that from the timing and the page faults, and have no safepoint log of that run.

With the last design and the other changes up to 2c549bf, write p99.9 in three deploys fell from 194-209 to 148-192 ms, and the
slowest request from 594-1,261 to 476-640. A deploy takes 30-50 s longer, which puts two of the three over 480 s.

## The network's share

A UDP relay ran on the same 60 VMs under the full load, for 54,000 samples:

| Path | p50 / p99 / p99.9, ms |
| --- | --- |
| One round trip | 2.6 / 9.0 / 17 |
| Two, nested | 5.3 / 15.5 / 29 |
| Three, nested | 8.2 / 21.0 / 37 |
| A read in the same minute | 9.7 / 34.1 / 78 |
| A read with `--route-to-owner`, which makes two; at 23,000 requests/s | 6.4 / 24.5 / 131 |

No design with two round trips can reach a read p99 of 10 ms on these machines. Having the entry node ask the witness in parallel
with the owner would gain what routing in the client does, at the price of a second check in the read path, and was not built.

## Hot shards on slow machines

In the two deploys with a handoff p99 of 544 and 562 ms, the slowest requests all met one move of a hot shard, in one of them off the
fleet's slowest VM. That move began only after a second of lag. A node whose round trips have been 1.7 times its peers' now gives
such a shard away at once, and is no target for one.

The next deploy had a handoff p99 of 242 ms and a write p99 of 104, and no node had over 7% of the slowest writes. That is one run,
on other VMs, and about 50 such moves doubled the requests that the handoff percentile counts. I lost the reports of three more deploys
at b69c241, because the machines' time ran out before I had copied them. Their restarts took 476, 478 and 482 s in total.

The hot shard itself makes its owner slow, so the first version would have moved a lasting hot spot three times every 6 minutes.
Slowness now moves only a shard that has been hot for under 10 s on its owner.

## What is left

| Cause | Evidence |
| --- | --- |
| Slow machines | One or two of 60 own 22-27% of the slowest 1% of writes. They keep their share of the cells. |
| A new node's first 2 s | It owns 0.2% of the writes, and 4-9% of the slowest 0.1%. |
| The throttle of 500 writes/s | Steady write p99 is 170-180 ms. With two or three drains at once it is 244-260; one at a time was not rerun. |
