# Queue instead of refusing, and serve retries last

**Decision.** A request above `OverloadShedder`'s limit waits in [the admission queue](admission-queue.md). While first attempts wait, a node refuses
requests with `Cell-Retry`. The Java client's backlog yields its connections to new calls, and gets a quarter of them.

All figures are from one shared machine with a load average of about 50, and each is one run. Capacity varied by 15% between equal runs.

## The problem

After 10 s at 2.5 times their capacity, nine nodes needed 52 s to become normal. Each node had 1,024 connections, and allowed 512 requests in progress.
It refused the other connections at once, and their clients sent the next request at once. `RefusalPacer` acts only above 10,000 refusals/s per loop,
which a node with a third of a core never reaches.

[Earlier work](overload.md) found that most of a refusal's cost is the kernel's, so I tried to send fewer instead of cheaper ones. A client with a
bounded pool needs no refusal at all: a waiting request holds its connection, which is backpressure.

## Clients without a retry budget or the header

Capacity is that of a closed loop with 333 requests per node. Larger batches can exceed it.

| Build | Nodes; cores | Served while saturated | Normal after, s | Refusals |
| --- | --- | --- | --- | --- |
| Before | 3; 1 | About 63% | Over 40 | 575,000 |
| Waiting in the queue | 3; 1 | About 105% | 26 | 72,000 |
| The same | 9; 3 | 117% | 16 | 176,000 |
| Also a limit on the waiting requests, checked at the socket | 3; 1 | About 72% | 36, the end of the run | 182,000 |
| **That limit only on nodes with I/O loops** | 3; 1 | About 98% | 32 | 106,000 |

Such clients leave a backlog of 15 s of capacity, which needs 30 s at 100%. No node can shorten that, because it cannot tell their retries from new requests.

## The limit that I removed, and needed

The old shedder also bounded the queue, and did so on the I/O loops. Without it, the only early refusals came from a forecast of the event loop.
`OverloadScenarios` has two nodes with three I/O loops each on one core, an open loop and 18,000 connections, so the event loop is starved.

| Build | Capacity; served, writes/s | Refusal p99, ms | Descriptors of the client |
| --- | --- | --- | --- |
| Before | 2,872; 1,835 | 509 | 5,437 |
| Before, again | 3,497; 3,605 | 727 | 8,427 |
| Waiting in the queue | 4,866; 2,130 | 2,127 | 16,273 |
| Also a forecast during a burst; not kept | 3,096; 550 | 7,871 | 18,945 |
| **The limit at the socket** | 4,001; 2,818 | **1,071** | 9,938 |
| The same, beside other tests on those cores | 3,447; 2,176 | **1,719** | 10,048 |
| A quarter of that queue; not kept | 4,449; 3,165 | 1,303 | 11,162 |

**The scenario allows a p99 of 1,000 ms, so it failed both runs of the kept design**, and passed both runs before. This was a regression, which is [fixed below](#refuse-at-the-socket-or-serve). A shorter
queue did not fix it. One further difference is untested: a permit now ends on the event loop, so the limit omits responses that wait for an I/O loop.
Refusing at the limit again would restore the earlier behavior, but nodes with I/O loops would lose their fairness during an overload. An open loop with unlimited connections still gets far less than 90%: each of its excess requests costs a refusal.

## Refuse at the socket, or serve

A timeline of `OverloadScenarios` labelled each refusal with its place. Those at the socket mostly took a few ms, and up to 775 ms on a new connection. **All that exceeded a second came from the queue,** whose refusals mostly took 350-640 ms.
The socket admitted as many requests as the node finishes in 400 ms, and all of them before the first late timer. The event loop then refused whatever had waited for 100 or 300 ms, whenever it next had a CPU.
Such a refusal has cost a wait and a connection, and saves little. So while the I/O loops bound the queue, a client's request now waits for up to 3 s.

| Build, with three I/O loops per node | Capacity; served, writes/s | Refusal p99, ms | Refusals from the queue | Slowest answer, ms |
| --- | --- | --- | --- | --- |
| Before | 4,536; 3,918 | 819 | Not labelled | 1,759 |
| | 5,416; 4,087 | 715 | 6,656 | 2,239 |
| **After** | 4,061; 3,132 | 319 | 0 | 2,575 |
| | 4,108; 3,686 | 126 | 0 | 2,495 |
| | 4,001; 3,238 | 114 | 0 | 2,863 |

The earlier build passed these two runs, so they show the margin and not the failure. The price is a slower last answer. The guess about the permits was not needed, and they still end on the event loop.
In steady state the change costs nothing: a short queue never reaches that condition.

## The Java client

Its pool queued calls for 2 s and then retried them outside the retry budget. So new calls waited behind the backlog, however fast the nodes were.
A full pool also marked its node as unreachable, and other nodes then forwarded to that node.

| Client, with three nodes on one core | Served in the overload | New calls slower than 1 s, in each second after it, % |
| --- | --- | --- |
| With `Cell-Retry` after a 429 | 103% | 100, 100, 100, 100, 100, 100, 99, 100, 95, 69, 69, 33, 0 |
| Such a call takes only a free connection, and is marked too | 95% | 100, 99, 64, 20, 11, 11, 21, 56, 35, 0 |
| Also no avoidance of a busy owner; on quiet cores | 110% | 100, 100, 91, 34, 11, 8, 39, 24, 0 |

The price is that the backlog waits: 2,500-16,000 of about 80,000 calls of the overload reached their retry timeout, against 8,400 before. Service is normal after 8 s,
which **misses the target of 5 s**. The pool's queue takes 2 s to empty, and the retries then keep the nodes saturated. I did not trace the later slow seconds.

Only a retry after an overload is marked. One after a 503 or 504 follows a failover, and may have an outcome to learn. A backlog of fewer than eight
tenants refuses only their retries, or a noisy tenant would starve every other's. The gain of the header alone was not measured.
Adaptive throttling in the clients was not built: one noisy cell's refusals would throttle all calls of a shared client.

### A second and a third design

`bench/overload` repeats that measurement. Its first version let shards move while it measured the capacity, and understated it.

1. **Stay with the busy owner.** A call without a free connection was retried through another node, and each waiting call was hedged after 200 ms. The budget of a tenth of the
   calls is a quarter of the capacity at this load, and each such attempt was forwarded too. Both now stop while the owner answers with all connections in use.
2. **A quarter of the connections for retries.** The first change did not suffice: for 20 s, the backlog refilled each pool. By Little's law, 1,024 calls on a node that serves 1,000 a second take a second,
   so every dip made new calls slow again. Reserving *free* connections instead would starve the retries of a client that normally uses most of them.

| Client, on a machine with a load average of about 60 | Served, % of the capacity | Normal after, s | Failed calls, of about 140,000 |
| --- | --- | --- | --- |
| The first change | 116; 151 | 20; 4 | 2,507; 0 |
| Both changes | 136; 91; 110 | 4; 5; 3 | 18; 6,756; 1,882 |

A share above 100% means that the closed loop had understated the capacity. The core's speed varied by a factor of two within a run.

Not built: serving the newest waiting call first. It would save the 2 s in which the pool's queue empties, and starve the oldest calls of a client that submits in bulk.
In steady state, an attempt costs two further map lookups. That was not measured.

## A machine that loses CPU time in a deploy

`bench --workload tenth --scenario ...,contend:6:deploy` ran on eight cores, beside six busy threads. The deploy took 110 s. Of 327,000 requests none stayed unanswered, and 1,142
attempts got 429. Write p50 / p99 / p99.9 were 132 / 933 / 1,637 ms, and no healthy node lost its lease. The collapse that prompted this, with 171,000 refusals and a p99 of 66 s,
came from a hypervisor's steal, which also stopped the generator. Busy threads are milder, and the earlier build was not run beside them. The run preceded the limit at the socket.

## Tests on a saturated machine

A test of 1,500 connections failed in CI with a 429, because the real loops ran their timers late. Each listener started its own lag probes, which no test could disable.
The node now starts them, and `ServerConfig.shedsLoad` disables them and the queue's limits. Tests of other subjects set it through `TestConfigs` or the environment.

The safety scenarios run with shedding again, because each of them retries a 429 or treats it as a matter of timing. `HttpOverloadTest` blocks the event loop on a stopped clock, and expects the refusal of a first attempt at the socket.

## Independent check

A model that had not written the admission queue, fair sharing or coalescing read them against the manual, and wrote tests for what it doubted.

| Question | Result |
| --- | --- |
| Can a coalesced query be stale, or get another token's answer? | No. It shares only a later request, and the key is the whole request with its principal and precondition. `QueryCoalescingTest` now covers principals |
| Can it get another request's deadline? | Not a `Cell-Deadline`, nor a long wait; both now have a test. A batch has the timeout of its oldest query, which is up to 1 s shorter, and shares an owner's 429 |
| Can a refused command have been applied? | No case was found. A refusal by the owner after an uncertain attempt becomes 504. Five runs of `OverloadScenarios`, with 67,000 refusals or more each, found none applied |
| Can a permit leak? | By reading, no. One that did would count for a second at most. `HttpOverloadTest` now checks the release |
| Can a queue starve a tenant? | **Broken, and fixed:** of the clients' and the peers' queue, the one with the older request came first. So a noisy tenant's backlog in one delayed every request in the other as long as its own. They now form one rotation |
| Can a retry starve? | For as long as first attempts exceed the capacity, by design |
| Can one command exclude others? | **Broken, and fixed:** [a few large replies](bugs/memory/large-replies-exclude-commands.md) |
