# The memory of results

**Decision.** One `ResultBudget` per node, an eighth of the heap, covers a large result from the first state that its method reads until its last
byte is in a socket. A reservation grows only while at least its own size stays free, and a call that
does not fit waits for up to 4 s before it gets 429.

## Problem

Requests were bounded by count and by their own bytes, but a query of 100 bytes can return 64 MiB. 500 concurrent queries for 2 MB
each need four times a heap of 256 MiB. The bytes accumulate on workers, in the wait for the read check, in a peer's send queue,
and at an entry node whose clients read slowly. Only the last of these was counted, and only after its allocation.

## Options

Only the chosen design was built; the others were rejected by argument.

| Chosen | Alternative, and why not |
| --- | --- |
| The worker reserves as it reads state and encodes the result | A reservation at admission must assume the 64 MiB maximum. One after the call is too late for a scan's decoded entries. |
| A reservation must leave its own size free | With a plain limit, the clients of one large cell cause 429 for every list of 10 KB. |
| One reservation counts as at most 40% of the budget | A result above half of the budget could otherwise never be read. |
| A refused reservation is released under the same lock | Scans that grow together could all be refused. |
| An entry node skips a response whose frame header does not fit | Pausing the socket delays the commit confirmations behind it. Asking for the size first costs each large read a second execution and read check. |
| A command's skipped result or replay is 504 | 429 promises that nothing was applied. |

## Measurements

Five bursts of 500 queries for 2 MB, on three nodes with 256 MiB heaps: 401 got 200, 2,099 got 429, and no node exited.

Concurrent queries that return a whole cell, on one node with a 1 GiB heap and two shared cores:

| Cell | Queries | 9fe86a9 | With the budget, before calls waited |
| --- | --- | --- | --- |
| 10,000 entries of 2 KB | 8 | All succeed, in 1.3-2.1 s | 1 succeeds and 7 get 429, in 0.5-1.0 s |
| | 64 | 24 succeed and 40 get 503, in 6.0 s | 1 succeeds and 63 get 429, in 2.0 s |
| 200,000 entries of 90 bytes | 1 | `cell_memory_exceeded` and a quarantine | Succeeds, in 0.6-1.1 s |
| | 8 | Quarantined | 1 succeeds and 7 get 429, in 1.4-1.7 s |
| | 64 | Quarantined | 1 gets 503 and 63 get 429, in 5.3 s |

The first row is the cost: the budget refuses work that this otherwise empty heap could hold. The last row shows that a refused
scan has used CPU time until its refusal.

Refused calls therefore wait now (`BudgetQueue`). A call runs again from its start with twice the bytes at which it was refused.
Waiting on the worker would keep its bytes, so scans that grow together would deadlock. With two nodes of 1 GiB on a saturated machine:

| Cell | Queries | Outcome |
| --- | --- | --- |
| 10,000 entries of 2 KB | 8, five runs | All succeed, in 1.9-2.6 s |
| | 64 | 14 succeed and 50 get 429, in 5.0 s |
| 200,000 entries of 90 bytes | 8, five runs | All succeed, in 3.2-3.5 s |
| | 64 | 9 succeed and 55 get 429, in 6.8 s |

Of the 2,500 queries for 2 MB, 912 now succeed. An entry node still does not wait: it would have to fetch the result again.

We had guessed that scans were quarantined because they exhausted the heap together. That did not reproduce. A single scan of small
entries did: a JSON parser allocates 864 bytes per value, which counted towards the call's allocation limit. The watchdog now
deducts that garbage. A timeout or `OutOfMemoryError` of one among several large scans is also 429 now, since it proves no defect.

Buffered writes count in the budget too.
