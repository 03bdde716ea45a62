# Slow machines

**Decision.** A node whose round trips are far above its peers' gives all of its shards away, and stays ready. At most a tenth of
the fleet does so at once. The statistic is the lower quartile of the round trips plus the timer lag.

## Problem

In one fleet of 60 VMs, a node with 47% steal had a mean timer lag of 4.9 ms, against 0.15-0.6 ms on most others. Of the requests that
entered there, 1.9% spent over 75 ms on the forward alone; elsewhere 0.03% did. Such a node owns and receives 1.7% of the traffic, so
it alone decides p99.9. Its capacity weight moved only hot shards.

## Three detectors

Each row is one run of about six minutes on 60 VMs, and the VMs differed between the runs.

| Rule | Nodes flagged | Effect |
| --- | --- | --- |
| Median of 5 s, 1.7 times the peers' and 2 ms more | One every 4 s, so about 45 of 60 at a time | The flag meant nothing. The writer's role moved from node to node, and 43 hot shards moved |
| Median of 15 s, 2.5 times and 4 ms more, with evacuation (a4f1241e) | 23 | Eight of them were log writers, some with 2-3% steal. 134 shards were evacuated in 150 s, which put the deploy at 1.48 moves per cell |
| Lower quartile instead of the median, and a writer with fewer calls | 2, 9 and 13 in [three deploys](real-machines.md#four-deploys-of-60-nodes) | 1.06-1.21 moves per cell. **Writers are still flagged** |

The wrong guess was that a node's round trips describe its machine. They also describe its traffic, and a log's writer has the most.
Queueing leaves some round trips short until the node is saturated, whereas a slow link lengthens all of them, and steal shows in the
timer lag.

That was only partly right. On these VMs a writer's 78 MB a second lengthen even its shortest round trips, so the role still moves and takes
the writer's shards with it. A fourth threshold would not help. Either the role must cost less, or a writer must not be compared with other nodes.

## Two stages

A later run of 60 VMs moved 882 shards away from slow nodes. A slow node now first loses only its weight, and with it the writer's role. It gives its shards away
if it is still slow 20 s later, when all of its samples were taken without that role. A writer that was slow through its uploads thus keeps its shards, and so does a node after a
burst of under 20 s. Timer lag does not come from uploads, so it needs no second stage. The first version delayed that case too, and failed `SlowMachineTest`.

Not comparing a writer with its peers at all was rejected: a writer with a slow link would then keep the role, and delay every commit. **The change has not run on
real machines,** and the log of that run does not say how many of the 882 shards left writers.

## When all nodes slow down at once

When the load rose on a shared machine, all 15 nodes of a fleet flagged themselves within 2 s, at 8-22 ms against their peers' 3-8. A node's own
statistic follows its timer lag within seconds, but it was compared with the median of 15 s of reports. The flags moved the writer's role and 21 shards, while
CPU time was short. The median of the last five reports now counts too, if it is higher.

That alone was not enough: in the next run, 11 of 15 nodes flagged themselves within 2 s, because their lag rose faster than three reports arrive. So a node now compares the
lowest of its last four statistics, the first of which is older than most of those reports. That delays a true detection by three heartbeats. Only unit tests and the simulator have run it.

## Why a slow node stays ready

As an entry node it still delays its share of a plain client's requests, so evacuation removes only about half of its tail.
Failing `/readyz` would remove the rest. But an orchestrator counts an unready node as unavailable and stops its rollout, for minutes
at a time and for as long as the machine is slow. That is too high a price for a node that answers 40 ms late. The Java client sends
requests to owners, and so avoids the node altogether.

## Hot shards

A burst of one second used to move a shard between two healthy nodes. In the simulator, a backlog of messages then kept shards moving
for five minutes. A node at full weight now waits until the shard has been hot for 10 s.

## Not done

If more than a tenth of the fleet is flagged, the incarnation id decides which nodes are evacuated, not their slowness. An order by
slowness would differ between nodes and over time, and each change of it would move shards.
