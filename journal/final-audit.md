# Final audit

A language model that wrote none of the product checked its promises at 87ecc4b, on one shared machine with the local store.
It used its own cell types, HTTPS client and checker, which are not in this repository.

One fleet of five node processes got 300 operations/s on 132 cells through a deploy of two nodes at a time, a rollback of three
at a time, SIGKILL of one node, pauses of 1.5, 4, 8 and 23 s, 20% lost store responses during a pause and a crash, a store outage
of 12 s, and SIGKILL of all nodes. Two runs recorded 43,390 and 43,961 attempts. A second fleet ran the other checks. Each
cell appends every effect to one list, with which the checker compares every response. It has 20 rules, and each reported a
violation that was inserted into the real history, such as a lost write, a stale read or two swapped messages.

## Promises

| Promise | Check | Verdict |
| --- | --- | --- |
| 1. An acknowledged write survives any crash | Read back after SIGKILL of all nodes; none acknowledged during the outage | Holds |
| 2. One order of writes, and fresh reads | Each response against the final list and all earlier responses | Holds |
| 3. A former owner cannot write; no zombie | Requests to paused nodes; one owner per generation; generations never decrease | Holds |
| 4. An answer within 10 s, never stale | Every attempt whose entry node ran | Holds; at most 8.3 s |
| 5. A drain takes under 40 s | Exit code and time after SIGTERM; `inspect --owner` after a drain | Holds; about 3 s |
| 5. Ready only with a live lease | `/readyz` during the outage, and of a new node that is cut from the store | Holds |
| Service within 10 s of a fault | A write to each of 120 cells after each crash, pause and outage | Holds |
| 409, 429, 500 and 503 are never applied | Half of the writes have no key and no retry | Holds |
| A repeat within 2 minutes is not applied; another body gets 422 | Repeats after 0-6 s and 100-118 s, across the faults | Holds |
| An alarm fires once and not early; a replaced or cancelled one does not | Replay of each cell's list; about 6,000 alarms per run | Holds |
| A message takes effect once, in order | Each pair's sent and received sequences; about 4,500 per run | Holds |
| A rejecting handler rolls back, reply included, and is consumed | No trace in any list; `inspect --pending` ends empty | Holds |
| A handler that loops or overflows the stack blocks no other request | 42 s of commands, queries, alarms and messages on such cells | Holds; a loop delays them by 3-4 s |
| Failing alarms block no later one | 1,100 and 3,000 failing alarms in an idle cell | Holds |
| | 1,100 in a cell that sends 10 messages/s | **Failed**; holds since f498619 |
| Stored fields survive an upgrade and a rollback | The old version overwrites a record, a nested one, a map and a reordered list | Holds |
| A deleted cell reads as new, and its bytes leave within about 10 minutes | 30 deletions, SIGKILL of all nodes, then searches of every object | Holds; 315 s, in one run |
| A wall clock step gets answers | Steps of +1 h, +30 s and back, on busy and idle connections | Holds; after a forward step, each gets a 503 with `Connection: close` |
| The gate is open while fewer than K nodes are unavailable | K = 1, 2, 3 with 0, 1, 2 draining nodes; K = 1 with a paused one | Holds; a drained node does not count |
| TLS, tokens, and no token in a log | 36 requests with missing or wrong tokens; plain HTTP; the peer port's certificate; logs at `info` | Holds |
| 400, 404 and 405 for invalid calls | A long id, an unknown member, a handler, a wrong method | Holds |
| `inspect` shows every acknowledged write of a crashed fleet | Eight cells per run: two busy ones and those written last | Holds |
| `doctor` passes on an intact bucket | After all faults | Holds |
| No restore storm or ping-pong at scale | Only by reading the placement changes | Not run |
| Latency and cost figures; wrong monotonic clock or store `Date`; network partitions; damaged objects; other size, rate and memory limits; eviction; `method_unavailable`; certificate renewal; peer authentication; `rollout`, `dev`, the Java client, the test kit, metrics, the dashboard, deployment files and format compatibility | Left to the project's own tests | Not audited |

## Findings

- **Alarms starved behind 1,024 failing ones in a cell that keeps sending messages.** In 30 s, 0 and 7 of 300 fired; the rest did once
  the messages stopped. `WakeupScheduler` dropped its position in the due alarms after any progress, and an outbox step is progress.
  With f498619, 281 fired within the 30 s. Every check that was run, except deletion, was repeated there and at 10e62b1, and passed.
- The manual omitted four behaviors, and now states them: the close after `clock_step`, that the gate ignores drained nodes, 429
  behind a command that waited 3 s, and balancing of an overloaded node during a deploy. The audit's first checks of the
  first two assumed otherwise and failed. They were replaced with the checks above.

Reading the changes since 25c59c1 in `membership`, `placement`, `witness`, `recovery` and `StoreClock` found no safety bug. Leases
from peers lack logs or roll-ups, but every recovery reads the lease from the bucket. A late witness answer releases only requests
that preceded its check. `LateObjectSweeper` deletes no segment above a log's floor, so it keeps the seals.

## After the erasure fix

A model that had not written the fix repeated the audit once at 3546bc3: 62 checks passed, with no finding in 47,953 attempts.
That run has no erasure check, so only the simulator has verified the fix itself.

## Changed tests

Each was compared with its predecessor by reading.

| Change | Verdict |
| --- | --- |
| `ZombieScenarios.survivesWrongWallClock` (247c65d) | Stricter: a dropped connection is no longer excused |
| `OperatorCommandsIT` (d763e6e) | As strict: `doctor` must name exactly the damaged objects, and at least three. Unreferenced objects are no longer damaged |
| `bench`'s checker (0e07b99) | Stricter in both rules. As before, a remote node whose probe times out is excused from the 10 s deadline |
| The simulator's `Date` excuses (0a10a4c) | Stricter for every fault that it draws. The new excuse for a `Date` that is ahead for over 90 s is wider, but no such fault lasts over 60 s |
| `EventLoopStallTest` (978d9f8) | As strict: the second request still must not run, and a clock step must now get 503 |
