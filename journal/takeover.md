# Takeover in about a second

[liveness.md](liveness.md) adds relays, and a rule for a node that is cut from its peers. [prepared-claims.md](prepared-claims.md) takes the claim off the requests' path.

**Decision.** One ring neighbour sends heartbeats, a majority confirms a suspicion, and the takeover needs five serial store
requests. A standby copy of the roll-ups was built and removed.

## Problem

A paused or lost machine kept its cells for 5.5-7.6 s, nearly all of it waiting for the lease to expire, although a fence is safe at
any moment. The takeover itself then made about 14 serial requests.

## Timeline

One pause on `tenth`, in ms, from temporary log lines. The first and last rows are derived from the constants and the total of 959.

| Step | Measured | Limit |
| --- | --- | --- |
| Silence, then the vote | About 375 | A choice; 0 after SIGKILL |
| Fence, beside six seals, the roll-ups and the writer's refusal | 154 | The slowest of 20 requests: 145 |
| Write the result | 87 | 85 |
| Publish it, while successors read it | 82 | 85 |
| Claim 23 shards | 193, and one 287 | The slowest of 23: 145 |
| Load from prefetched blocks (3-57 in another run), and commit | About 70 | 50 |

When a log's writer fails, its log must be listed and read too: 480-580 ms from fence to publication after SIGKILL. After a pause the
listing overlaps the vote, and that took 310. **So SIGKILL misses its 0.6 s, and a silent failure has no margin below 1 s.**

## What each change gains

`TakeoverTest` with 42 seeds and one mechanism disabled at a time. The figure is the median time until all 400 cells have
acknowledged a write, in simulated ms, without CPU time.

| Variant | SIGKILL | Pause |
| --- | --- | --- |
| As built | 611 | 983 |
| Without heartbeats and votes | 742 | 4,818 |
| Without the lease in heartbeat answers | 803 | 983 |
| Logs are stopped only after the fence | 682 | 1,043 |
| The general sealing procedure | 878 | 1,200 |
| Without prefetching by successors | 818 | 1,186 |
| Claims are announced by statuses only | 697 | 1,055 |
| Without all of these | 1,313 | 5,372 |
| Second design: the monitor keeps the roll-ups, and writes the result beside the seals (`a4b7e90`) | 589 | 947 |

The second design was expected to gain 70 ms. The fence and the result's PUT are still serial in it, and take about as long as the
slowest of the reads that it avoids. Warm copies of shards were not built: loads from prefetched blocks already take under 60 ms.
What remains to try is a result that stays in the lease, which would save one request.

## Detection

- Three permanent observers per node would send three times the heartbeats. One monitor and a vote on demand give the same
  evidence, and the majority also decides which side of a partition wins.
- The first design drained a node with a slow link. By estimate that needs over 4 s across a link of 300 ms, so such a node is
  fenced like a silent one. One mechanism now covers silence, stutter, a slow link and a lost store.
- A fixed silence of 150 ms fenced three healthy nodes in two bulk loads, one of them on a machine with over 25% steal. Event loops
  stalled for up to 412 ms, probably on page faults of growing heaps. Such stalls come in series, so the permitted silence now grows
  with recent round trips. Two bulk loads of 60 machines then fenced nobody; the first held 961 votes.
- Counting only proven peers let two of four nodes form a majority in the simulator. Every lease now counts.
- The simulator called the smaller side of a partition healthy, and also a process that restarted inside one. Both may now be fenced.

## Against the first release

`tenth` on one machine, three alternating runs; the slowest request for the failed node's cells, in ms. The last four rows ran at 1,000
requests/s with faults 13 s apart, and give the time until write latency was normal again.

| Fault | 9fe86a9 | 78c5134, and 0d3631d in the last four rows |
| --- | --- | --- |
| SIGKILL | 1,830; 1,365; 1,327 | 1,003; 841; 1,029 |
| Pause | 5,095; 5,313; 5,358 | 1,145; 1,100; 1,198 |
| Machine lost | 5,419; 5,603; 5,743 | 1,125; 1,211; 1,118 |
| Cut from the store | 5,505; 5,476; 7,590 | 1,529; 642; 769 |
| Stutter for 8 s | 7,500; 7,500; 7,750 | 1,000; 1,250; 1,250 |
| Slow link for 8 s | 8,250; 8,250; 8,250 | 2,500; 2,500; 3,000 |
| Two of six nodes cut off for 8 s | 7,500; 6,000; 5,750 | 3,000; 5,250; 2,750 |
| Then one cut from its peers for 8 s | 8,000; 8,000; 8,000 | 8,000; 750; 8,500 |

The last row probably shows the limit against cascades: votes fence at most a third of the fleet within 30 s, and the earlier faults had
used that up. In three runs at 78c5134, the slowest request after a cut from peers took 1,881-2,200 ms.

## Not done

A node that can answer but not call its peers is still found only by `IsolationDetector`, after 7 s. A takeover during eviction took 835 ms in one
run. That of a drain's source or target was not timed. A writer that owned no shard would spare its cells the slowest step.
