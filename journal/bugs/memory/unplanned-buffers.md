# Buffers that did not depend on the heap's size

**Found by** a model's review of the design, by reading. None was seen to end a node.

| Buffer | Before | Now |
| --- | --- | --- |
| Unsent requests to peers | 64 MiB per connection | Also a sixteenth of the heap in all, and at least 32 MiB. Beyond that, only a connection with a backlog of 1 MiB refuses calls, so a stalled peer does not cut off the others |
| Forwarded requests that wait for admission | Bounded only by their delay | A 32nd of the heap. Further ones get 429 |
| A shared log's unreleased records | 64 MiB | A quarter of the heap beside the cells, from 16 to 64 MiB |
| The queue of CPU-bound work | One for everything | Responses and feed pages have their own threads |
| The feed's reads | Four consumers, of any size | [Two pages, or one large cell](feed-large-cell.md) |

**Test.** `TcpPeerTransportTest.totalBacklogLimitsOnlyConnectionsThatHaveOne`. The limits of forwarded requests and of the log have no test of their own.

**Cost.** Below a heap of 427 MiB, a shared log refuses appends sooner, and its clients then use other logs.

**What remains.** These limits are not shares of the [plan](../../memory-plan.md), because adding them would refuse configurations that start today. Recoveries, claims, uncommitted versions and the bodies of
restores keep their fixed bounds. A large append still queues behind a handoff's encoding. `restore --at` and `cellfleet changes` hold their data in the operator's process, where a shortage ends only that command.
