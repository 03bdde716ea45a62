# Fault tests on real processes

**Decision.** JUnit scenarios drive real processes through `bench` as a library, add clock, network and corruption faults, and
assert deadlines that the history checker cannot.

## Problem

The simulator runs neither the server, the JVM nor the kernel, and its tasks take no time or memory. `bench` runs real
processes, but has no clock, network or corruption faults, and its verdict has gaps.

| Gap in `check` | In the scenarios |
| --- | --- |
| A fleet that answers only 503, or refuses connections, keeps every promise | 512 probe cells must each acknowledge a write within a deadline |
| A false lease expiry is a figure, not a violation | It fails the scenario |
| A drain counts as finished when the process exits | No ownership record may name the drained incarnation |
| A timed-out command may take effect at any later time | One that waited for 180 s must not |
| Every command has a key, and is repeated only after 10 s | Probes have none; a repeat after 119 s; 422 for reuse |
| `retryable` and `Retry-After` are not recorded | Probes check them |
| Readiness needs only an existing lease, not an unfenced one | Still open |
| A 503 after an unknown outcome of the same key may have been applied | Probes are never repeated |
| Without a read-back, promise 1 is still reported as kept | Every scenario reads back |

## Design

JUnit classes use `bench` as a library, with a wrapper script as its launcher. A preloaded C library changes a running node's
clocks, and gives its peer connections a source address, so that a loopback proxy can cut one direction. Network namespaces
would drop real packets, but need privileges.

With `OwnershipCheck` reduced to a no-op, the stopped-clock scenario reports 150 stale reads.

## Failures

Up to six fleets shared 11 cores. No scenario lost a write or served a stale read, except through a deleted last segment.

| Scenario | Result | Cause | Outcome |
| --- | --- | --- | --- |
| State at 2.7 times the default limit, 512 MiB heap | All four nodes ran out of memory, one after another | The budgets of loads and merges ignored the heap size | Fixed in 9ea67f2 |
| The same, after that fix | Drains took 0.6, 18.5, 36.9 and 38.6 s, and the last left 6 shards; later 7,461 loads were queued on one node | Probably the unbounded load queue; full nodes also never rebalance | 4e845fe; see the second round |
| Twice the capacity of 4,670 writes/s | Refusal p99 5.6 s, slowest answer 13.6 s, service 8.7 s after the load | Admission limits were counts, worth seconds of work | 1.9, 4.0 and 1.4 s after 7b95ecd; fixed in 18c1f41 |
| Damaged lease of a log writer, after a crash of all nodes | All 512 cells fail | Sealing needs the floor in that lease | Fixed in 1cef268 and 2fff7bf |
| Damaged segment of the shared log, likewise | All 512 cells fail | Every owner may have records in it | Documented |
| Deleted last segment, likewise | 48 of 512 cells silently lose a write | Nothing references it | Documented |
| Cut from peers, 5 of 9 variants | The node owned nothing 2 minutes after the cut | Every shard had left it within 6 minutes | Fixed in 83b4186 |
| 31 MiB cell after a crash of all nodes | 15.5 s, and 16 late answers | CPU saturation, on top of the 4 s wait for a dead witness's grant | Not fixed; 5.4 s with fewer fleets |
| Monotonic clock at 10 times, 1 of 3 variants | One connection closed without an answer | Probably the idle timeout, after 7.5 s | Not seen after 2844510 |
| Pause of 180 s | The node resumed and shut down after 5 s | A signal from outside the scenario, as its parent shell exited | Passed in the foreground |

## Second round

Each fleet had two to five cores of a machine whose load average was 20 to 70. No history had a lost write or a stale read.

| Scenarios | Commit | Result |
| --- | --- | --- |
| Zombie | 296dac3 | All 30 pass |
| Store, soak | 8827551 | All 7 pass |
| Overload | 8827551, 34aa61f | Passes. Capacity 3,439 and 3,650 writes/s, refusal p99 369 and 695 ms |
| Damaged lease, writer's lease, cover segment and last segment | 296dac3 | All 4 pass. The other 5 kinds were not run |
| Damaged lease of an idle log's writer | 8827551, 34aa61f | All 512 cells failed, because the cover slots were deleted. After 2fff7bf, 400 are served |
| Crash | 8827551 | 2 of 4 fail with two fleets on five cores: service 11.6 and 13.0 s after a crash of all nodes, and 362 late answers. Repeated once with one fleet at 34aa61f: 6.3 and 6.1 s |
| Memory, 1.3 times | 8827551 | Fails: 27 late answers. Before any fault, 60,000 requests got 421,031 refusals and write p99 was 64 s; d9a721c, with more cores, refused none. Probably requests that wait for loads fill the load shedder's limit |
| Memory, 2.7 times | 8827551 | Fails in the preload: writes to one cell got only 429 and 504 for 90 s. Probably it was evicted between its commands |
| The same | 34aa61f | No verdict: stopped during the read-back, with its history unchecked. It completed the deploy and the crash; nodes exited 3.3 to 11.0 s after SIGTERM |
| Drain, cell code | 296dac3 | All 4 fail when run together. The test process exhausted its 20,000 file descriptors, and one node probably never got its SIGTERM. Two cold starts took 10.6 and 19.3 s, with late answers. Cell code and the drain of three nodes passed when repeated singly at 34aa61f; the other two were not repeated |

The soak's heap rose from 29 to 35 MB again, and histograms show cell state, not a leak. The node that never restarts went from
2,536 to 3,953 resident cells of 4,512: drains and crashes give it shards, and a deploy every 95 s keeps balancing paused. The heap
outside the accounted cell state stayed at about 13 MB. Ended leases also grow, up to a bound of 2,048.

## Third round

The scenarios ran on 8-core VMs, except deletion, which ran on the development machine.

| Test | Commit | Result |
| --- | --- | --- |
| 66 scenarios | 6e5fa7b | 65 pass, including both memory scenarios. [Overload](overload.md) fails |
| Soak | 6e5fa7b | Passes narrowly: heap 32.0 MB (limit 32.3), bucket 34.1 MB (35.2); failover 1.55 s |
| 9 of those scenarios | 10e62b1 | All pass |
| 39,000, 67,000 and 56,500 simulator seeds | 484ca84 to 6e5fa7b | 1, 4 and 1 fail; each cause is fixed |

## Mistakes in the tests

- One round of probes measured 1.1 s for a cut from the store: the node commits through the shared log until its lease lapses.
  The longest interval between repeated rounds is 7.6 s.
- A crash just after a deploy often hit a node that owned nothing, and "recovered" in 0.2 s. It now hits the largest owner.
- 40,000 cells filled the emptiest node to only 63%, which failed the memory scenario's precondition. It now has 60,000.
- Retrying refusals at once understated the capacity (2,545 writes/s, with another fleet running), and the overload scenario
  passed. With a delay of 1 s and no other fleet it measures 6,289, and fails.
- The capacity was still understated: on one core the compiler took 40% after the warm-up. Two runs at 8827551 measured 1,290
  writes/s, and passed while serving more than that. The nodes now warm up before they are pinned.
- The step to 60,000 cells kept every assertion and adds pressure, but no scenario now starts with only some nodes full.
- The log writer can change until all nodes are 20 s old, so the idle-log scenario first passed, probably on a former writer's
  lease. Both writer scenarios now wait that long.

## A fourth round

| Test | Commit | Result |
| --- | --- | --- |
| 66 scenarios, on VMs of 8 cores | 2c549bf | 65 pass. The [cold start](cold-start.md) fails |
| Soak | 2c549bf | Passes: heap 38.1 MB (limit 43.6), bucket 52.2 MB (55.6) |
| 39,625 simulator seeds | 2c549bf | 2 fail; both causes are fixed |
| 12 scenarios that restart a fleet or send messages, with deadlines from the join | a78c979 | All pass |
| The cold start and [overload](overload.md), on 12 VMs each | d533e15 | 10 pass each |
| 13,500 simulator seeds | d533e15 | One fails, with an early alarm; its cause is fixed |
| The 66 scenarios other than overload, on VMs of 8 cores | b69c241 | All pass |
| 59,200 simulator seeds | b69c241 | 6 fail, with late erasure; both causes are fixed |
| About 16,000 messaging seeds | deb94e8 | One fails, with [late erasure after a pause](bugs.md#known-and-not-fixed) |
| 6,900 simulator seeds; the memory and deletion scenarios | 93ea88f | All pass |
| Soak | 93ea88f | Passes: heap 35.5 MB (limit 41.2), bucket 37.3 MB (37.7) |
| The 10 scenarios with a wrong clock | c0b264a | All pass |
