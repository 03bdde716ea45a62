# The failure of a log's writer

**Decision.** A takeover lists the writer's log from a slot that its lease names, seals two windows at once, and reads all needed segments in one round. In a fleet of ten
nodes or more, a writer that gets 8,000 calls a second owns no shards.

## Problem

After [paired commits](paired-commits.md), the slowest write after a kill took 1.7-1.9 s on `tenth`, against 1.0-1.7 s before. **I had guessed that reading the 48 marks was the
cause.** It was not: they are read beside other steps. The logs of four kills showed 0.94-1.33 s from the fence to the published recovery. Reading the code gave these serial steps:

| Step | Requests in series, before | Now |
| --- | --- | --- |
| List from the floor, about 2,200 keys | 3 | 1, from `recent_slot` |
| Read the last segment | 1 | Beside the seals |
| Seal 40 slots. A segment that was still in flight fails the round, and the general procedure starts over | 1, and usually 7 more | 80 slots; 1 more reads the late segments |
| Read about 120 segments, each counted as 1 MiB against a limit of 32 | 4 | Beside the seals, since a segment states their largest size |
| Write the result, and publish it | 2 | 2 |

With that, the same interval took 0.58 and 0.99 s in two kills of a writer on a saturated machine; the second recovered 16 MB of a preload. With
prepared claims too, the slowest write took 883, 1,165 and 2,033 ms in three runs of `tenth` on 32 cores at c6875836, against 1,310, 1,463 and 1,971 at 60a4fa4.
**So the target of 600 ms is still missed, and the slowest run is no better.** I did not trace that run.

## Not built

| Option | Gain, by calculation | Why not |
| --- | --- | --- |
| Take the last slot from the writer's latest answer | 85 ms | The recoverer need not be a client of that log |
| Keep the roll-ups in the recovered lease, with the rest inline | 95 ms for every takeover | Each claim would read up to 15 objects, which a crash of many nodes cannot afford |
| Mirror the writer's own records on its standby | 240 ms | The writer's cells would then wait whenever the standby pauses |

## A writer without shards

With 60 clients the log takes about 0.45 cores of the writer's event loop, and its own cells and clients 0.25. On a machine that was short of CPU, that thread got only 0.35-0.4,
and every commit of the fleet waits for it. Such a writer now empties itself as a [slow node](slow-machines.md) does, and its failure then needs no claim. It gets shards again
below 2,000 calls a second.

It stays a full node in smaller fleets, where the others would each get over a tenth more load, and while it is the only node of its version, which the rollout gate must
judge by its cells. Each change of the writer moves one node's share, or 0.017 moves per cell of `rumbold`. On 60 noisy VMs the writer changed ten times, which
added 0.13. The gain has not been measured by itself.
