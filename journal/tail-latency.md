# Where the tail of a deploy comes from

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

## What is left

| Cause | Evidence |
| --- | --- |
| The network | A round trip between these VMs takes 2-4 ms. A read makes three, so its median alone is 9-10 ms. |
| A new node's first 2 s | 0.5% of the writes enter there, and 47% of the slowest 0.1%. |
