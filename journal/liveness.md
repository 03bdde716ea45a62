# One state machine per peer, and relays

**Decision.** Only heartbeats and transport errors change a peer's state. All calls go through one other peer while the direct path
fails. A node that most peers do not answer suspends its writes for 0.5 s and then says so in its lease, which lets a majority fence it
without a vote.

## Problems

| Fault, on nine nodes | Before | Cause | After |
| --- | --- | --- | --- |
| The store is down for 30 s, on busy CPUs | 30 and 80 of about 128 shards released | Any timeout made a peer unreachable, and forwarded requests wait for the store | None moved or fenced, at 94% CPU; normal 4 s after its end |
| One link drops packets for 30 s | 2.6% of requests refused or slow until it healed | No relay | None of 21,253; the slowest took 545 ms |
| Three nodes are lost, and then three cut from their peers | Normal after 6.75 s | Votes fence at most a third within 30 s | Normal after 2.75 s |

Each figure is one run of real processes.

## The state machine

`PeerLink` replaced two flags of `Member`, and `PeerProber` with its sets of probed and slow peers. A call that has waited 0.2 s without any
answer from its peer causes a heartbeat, and a heartbeat that has waited 0.2 s makes the peer suspect. Both count ticks of the node's own
timer, so its own stall accuses nobody. The ring's heartbeats and the vote remain, because they decide for the fleet and not for one link.

The first test of the outage passed on the old code too: the timeouts came in bursts, between which the peers were reachable again.
`StoreOutageTest` therefore lets every forwarded request time out at once, which isolates the old node.

## Relays

The relay is in `PeerClient`, not in `Router`, so appends, handoffs, statuses and heartbeats use it too. Otherwise the monitor of a node
behind a broken link would hold a vote four times a second. The relay passes on the caller's bytes, so the target may be of 60a4fa4.

- A pending call cannot be repeated on the new path, because callers rely on at most one delivery. It ends with an unknown outcome.
- A paused peer answers on both paths when it resumes. So the switch waits 0.1 s for the direct answer.
- A proof that times out on a throttled store also causes a switch: 689 among the 360,000 links of a simulated restart. Each ended with
  the next direct heartbeat.

## A node that is cut from its peers

The limit of a third, and the rule that overloaded observers abstain, exist because a stall looks like a failure. A node that writes
"most peers do not answer me" to the store while it answers no heartbeat is not stalled, so neither rule is needed for it.

Six simulated nodes, 12 seeds; the time until all 400 cells have acknowledged a write, in ms. A pause takes 1,084 and a SIGKILL 763.

| The cut node | Median | Slowest |
| --- | --- | --- |
| Renews every 0.2 s at once | 1,633 | 2,133 |
| Renews every 0.4 s, after 0.4 s | 1,645 | 2,259 |
| Suspends all of its writes for 0.5 s first | **1,125** | 1,740 |

The guess that its renewals defeated the fence was only half right. It also falls back to its own log, whose segments defeat the seals.
The suspension costs a node whose peers have really failed up to 0.5 s.

Two smaller changes: a crash no longer counts towards the limit of a third, after one had left the last of three lost nodes to its lease's
expiry (4.8 s). And without a second observer, a refused connection and one missed renewal suffice, which takes 1.5-2 s instead of 3-4 s.

## Slowest write

`bench` on nine nodes at 600 requests/s, with every connection through its proxy. One run, in ms.

| Fault | Measured | Target |
| --- | --- | --- |
| SIGKILL | 728 | 600 |
| Pause | 1,061 | 1,000 |
| Cut from its peers | 1,539 | 1,000 |
| The log's writer cut from its peers and the store | 1,277 | 1,000 |

All four miss. After SIGKILL the fence starts within milliseconds, so the rest is the serial store requests of the
[takeover](takeover.md). A silent failure adds about 0.4 s, which was not shortened because stalls of that length occur on healthy nodes.
A request that entered at the cut node also waits until that learns of its fence. The run did not complete: in its last step, a store
outage, the proxy used up its file descriptors, and the check reported 2,569 late or missing answers. None was wrong.

## On starved cores

Two scenarios ran once each, with their store and clients on three cores of a saturated machine, and both failed their deadlines. No answer was wrong.

- `keepsOneOrderThroughBrokenLinks` relayed around all of its cuts and fenced nobody during them. It failed in its final restart of all five
  nodes, in which the test's proxy used up its 20,000 file descriptors and one healthy node was fenced.
- `JoinScenarios` fenced the lost peers about 2 s after the join, and had claimed their shards 8 s later. The node then refused the backlog for
  lack of CPU time, and service returned after 26 s. Beside the rest of CI on the whole machine, it took 8.1 of its 10 s.

## Cost

In steady state at 200 simulated nodes, heartbeats rose from 20.0 to 20.5 per node and second, and store requests did not change. The
tick shares the wakeup of the ring's heartbeat. A call costs a few field updates more; that CPU time was not measured.

## Zones

A drain or a balancing move prefers a target in the source's zone, unless one elsewhere has a share that is lower by a tenth of the mean.
A stronger preference would cause balancing moves across zones afterwards.

Nodes that drain together first take the successors in their own zones. Without surge, the successor is the node that was restarted before, so `rollout` orders
the nodes by zone. With three zones and node ids that alternate between them, every drain used to cross zones; now only each zone's first does. `ZoneTest` has the
choice, and the loss of a zone during two drains. The bytes were not measured.

## Independent check

A model that had not written this code read it, and then forced these faults in the simulator. Each row has 4-8 seeds. Times are until all 400 cells have acknowledged a write.

| Fault | Found | Cause | Now |
| --- | --- | --- | --- |
| Two of three zones lose each other; 12 nodes | 1.2-2.1 s | Both relays of a search had lost the peer too, and the next search came 1 s later | 0.4 s. Searches back off from 125 ms |
| One peer alone reaches a node | 8 s, or a fence after 1.7-2.8 s | A node tries only its 8 successors as relays | 0.6-0.7 s. A status names the relay that works in the other direction |
| The store loses 40-60% of all requests for 30 s | A healthy node was fenced in 7 of 28 runs, each time with 34-43 moves | An observer whose one probe or last renewals had succeeded blamed the peer | None in 16 runs at 50-60% |
| A cut-off node on which no vote succeeds | 2.0 and 3.1 s in its test, which had passed by chance | Its renewals every 0.4 s and its segments defeated the fence and the seals | It suspends its writes a second time. Under 2 s in 7 of 8 runs; a log's writer took 2.7 s |

An observer that the store has failed within 5 s now abstains on a peer's silent store, and gives the lease of a responsive peer 15 s. So a node that alone loses the store during a
partial outage is replaced that much later. A cut-off node also polls its lease, because the requests that have entered there wait until it learns of its fence.

These held:

- A direct attempt that arrives after its relayed repeat, and after a later command, changes nothing. The receiver's incarnation is inside the relayed bytes, so no other node can answer.
- A node that pauses or crashes while most peers reach it through relays is fenced after 320-500 ms. A relay passes on only the target's own answers.
- Nobody was fenced and no shard moved in 20 outages of 0.2-1.1 s in a row, with 90% of requests lost or throttled, or if the nodes regained the store up to 3 s apart.
- The existing tests of takeovers are as strict as in 60a4fa4.

After an outage that drops requests silently, the last cell is served 3-5.6 s after its end, probably because the timeout of a lost request has by then doubled to 5 s. That was left as it is.

`keepsOneOrderThroughBrokenLinks` passed unchanged on eight free cores. Its descriptors ran out because the load's client took 85% of them, and the proxy in the same JVM needs two more for each
connection. The client now takes 20% if there is a proxy. The scenario has passed only once, so it is not yet in CI.

## Not done

A node that answers its peers but cannot call them is still found only by `IsolationDetector`, after 4-7 s. Its own cells are served
meanwhile. Treating its answers as failures would let the side that cannot be called fence the other one.
