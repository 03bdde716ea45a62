# One capacity weight and one placement policy

**Decision.** Each node has one weight: `sqrt(age / 80 s)` between 0.2 and 1, times 0.4 while it is slower than its peers. `PlacementPolicy` is a
pure function of weights, shares and request rates. Log writers and witnesses are ordered by the weight capped at 0.5, so the rest of
a slow start moves no role. 9fe86a9 publishes both inputs, so a mixed fleet needs no negotiation.

**Since replaced in part.** `a4f1241` changed how slowness is detected, and moves all shards off a slow node. A drain
can now [return a shard](dense-deploy.md) to a recent owner.

## Problem

Separate rules for cold, young, slow, lagging and saturated nodes conflicted. In [two audits](final-audit.md) a hot shard never left a
frequently paused owner: one rule needed the owner to be slow within 10 s, and heartbeats, which start only while a process runs,
omitted the pauses.

## Options

| Option | Outcome |
| --- | --- |
| Shares proportional to weight | Not built: a new node would fill in steps, and cells would move twice per deploy |
| A measured, continuous speed factor | Not built: its noise would reorder the log writers |
| Hot shards by requests per unit of weight, all others by share | Kept. The curve reproduces the former limits: about 150 requests/s and three transfers for a new node, and no role for 20 s |
| Adding timer lag to the median round trip | Kept, with a unit test only. The audit's paused owner was not rerun |

The 10 s rule is gone, so a shard that makes every owner slow can again move three times in 6 minutes, never to a recent owner.

## Results

One run each. The simulated deploy of 60 nodes moved each cell 1.031 times before and 1.037 times after, in 296 and 298 s, with no
client error. Balancing moves rose from 16 to 27, since the first upgraded node now gets shards at once.

An upgrade of `tenth` from 9fe86a9 kept all promises, with 1.27 moves per cell and no returned shard. It had 44 refusals and a drain
of 13.5 s, on 32 cores with a load average of 100 and without a control run. Running it together with `memory` and a cell at
10,000 requests/s was a mistake: those two timed out before their reports. Drain time, returns on `memory`, refusals of a hot cell
and write p99.9 are therefore not established.
