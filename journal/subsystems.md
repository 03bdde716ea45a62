# Subsystems and the lifecycle

**Decision.** An incarnation is a `Lifecycle`, which is constructed first, and one subsystem for each part of an area. A subsystem
constructs its components and registers their timers, state conditions, peer handlers, status fields and gauges. The class
`Incarnation` only lists the subsystems in order.

## The problem

`Components` had 585 lines, and every feature had to edit it and up to three more classes:

| Class | Constructor arguments | Now |
| --- | --- | --- |
| `JoinSequence` | 21 | 7 |
| `Reporter` | 20 | 6 |
| `PeerRequestDispatcher` | 18, and one `switch` over all messages | 2 |
| `StatusBuilder` | 15 | Deleted |
| `LeaveSequence` | 13 | 6 |

Its Javadoc said that dependencies have no cycle. They had one: the node's state was derived from the lease, the shards, the
claimer and the handoff receiver, which themselves asked for the state through callbacks to a field that was assigned last. The
rule that a shard's arrival holds back the expiry of idempotency records existed only as an anonymous listener.

## Options

| Option | Verdict |
| --- | --- |
| Split the constructor into methods | The file and its conflicts remain |
| A dependency injection library | It finds the construction order by reflection, which hides it and slows the start. Not built |
| A `Subsystem` interface with `startTimers`, `handlePeerRequest` and so on | Each subsystem would keep fields only for those methods, and need a `switch` of its own. Not built |
| Registration from the constructor | **Chosen.** A component that nothing else uses stays a local variable |

The state is still derived and not stored: it depends on the age of the lease, which changes without an event. The dependency is
inverted instead. The lifecycle stores the transitions (joined, draining, retiring, ended), and subsystems add the conditions.

There is more than one subsystem in `shard` and in `operations`, because the order of construction is not that of the areas. The
log needs the owned shards' first uncheckpointed record, and the shards' checkpoints need the log. A subsystem that lies in its
components' package also lets them be package-private, which 12 classes became.

Subsystems expose final fields. Accessors would have doubled their length, and a record would have brought the long
constructors back.

## What was lost

The compiler checked that the dispatcher's `switch` covered every peer message. `Registry.checkPeerHandlers` does that now when an
incarnation is constructed, so every test that starts a node fails for a missing handler.

The steps of the join and the leave stay explicit sequences. Their order is protocol, so a new step edits them.

## Showing that behavior is unchanged

Timers now start in the order of their subsystems. Each draws its jitter from the simulator's one random source, so every trace
changes, and equal traces could not be expected. With a temporary edit that started the 27 tasks in their former order, 30 seeds
(5 in each of 6 modes, 1.6 million lines) had the same trace hashes before and after. In the new order, all 105
mutations were detected, the rarest by 1 of 361 seeds.

One unit test failed, and the first guess was a slower cold start. `RestartTest` allowed a restart 1.5 s with one seed of random
store latencies. Over 40 seeds:

| Code | Restart | Seeds above 1.5 s |
| --- | --- | --- |
| 60a4fa4 | 1.13-1.57 s | 3 |
| Subsystems | 1.09-1.64 s | 5 |
| Subsystems, without the batched loads that the test guards | 2.89-3.58 s | 40 |

So any new timer could have failed it. It now applies the same bound to the median of nine seeds.
