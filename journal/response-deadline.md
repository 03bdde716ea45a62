# The 10 s deadline on a node that is out of CPU

**Decision.** A request's deadline counts from its arrival at the socket, and the listener accepts its whole backlog at once.

**Since replaced in part.** [One admission queue](admission-queue.md) took the place of the admission limit and of the starved
sweep's refusals.

## Problem

The core's deadline starts when a request is dispatched. Before that, the request can wait in the accept backlog, in its socket and
behind pipelined requests. Shortening the core's deadline to 5 s under overload left answers of 24 s, because the listener accepted
64 connections per event loop iteration while each iteration served thousands.

## Measurements

Cold nodes (no warm-up, no AOT cache), the local store at 20-150 ms, and one closed-loop `wrk` per node that only writes and repeats
a refused request at once. Each figure is the slowest answer of one run, in seconds, on reserved cores of a shared machine. The
core also changed between the rows.

| Change, cumulative | 3 nodes, a core and 4,000 connections each | 2 nodes on one core, 7,000 connections each |
| --- | --- | --- |
| The core's 5 s deadline alone | 13.0, 11.7 | 24.6, 23.2 |
| Accept the whole backlog; answer 504 at 9 s after the read | 10.1 | 12.6 |
| **Date the input by `TCP_INFO`; expire early by the sweep's lag** | 6.7, 7.4 | 11.9, 10.6 |
| Not kept: start at most 512 requests while the sweep is overdue | | 16.9, 16.2 |

The guess that only the overflow of the kernel's backlog (4,096) was left was wrong: with 4,000 connections each, the second setup's
slowest answer took 11.7 s. Two causes were left. A node admitted a whole backlog before it detected overload. And one pass over
thousands of sockets left only 25 ms for tasks, among which are the timeout sweeps.

The second setup again, for 25 s, with the slowest answer of each node in seconds:

| Change, cumulative | Runs |
| --- | --- |
| None | 9.8 and 10.3; 11.0 and 9.0 |
| [Cheaper refusals](overload.md) | 9.7 and 9.8 |
| An admission limit from the first overdue timer | 8.4 and 9.1; 10.2 and 9.5 |
| **Tasks get as much time as the sockets took** | 8.3 and 8.2; 8.7 and 9.0; 7.5 and 7.8; 8.5 and 8.0 |

## The first pass over the sockets

With busy processes on the nodes' core, the slowest answers were those to each connection's first request. One pass over 7,000 sockets
took 5-15 s and ran no timer. The admission limit expires its counts by the clock, so the pass started 3,000-5,900 requests.

The second setup with six busy processes, a Java client, and four fleets at once on a shared machine. Each range covers the slowest answers
of 8-16 nodes, in seconds.

| Variant | Slowest answer |
| --- | --- |
| Unchanged | 14.8-17.8 |
| While a timer is 100 ms overdue, the core admits 1,024 requests | 11.5-14.8 |
| The same with 256 | 9.7-12.6 |
| The same with none, which would also refuse every request after a pause | 7.4-10.0 |
| The listener refuses after 1,024 connections and requests while its sweep is 250 ms overdue | 8.6-10.9; up to 10.0 with one busy process |
| **The listener refuses once input has delayed its sweep for 100 ms, after 512 connections and requests** | 8.3-10.9; up to 8.5 with one |

With three busy processes, at most 256 accepts per iteration raised 6.6-7.0 s to 15.9-20.5 s. da1965a and 5fe14e7, which also had
[a narrower admission limit](overload.md), then ran at the same time; each figure is one fleet's slowest answer.

| Busy processes | Before | After |
| --- | --- | --- |
| 1 | 9.0, 9.1, 9.2, **10.5** | 7.1, 7.7, 8.0, 8.5 |
| 3 | 8.8, 9.0, 10.0, **11.9** | 8.2, 8.3, 8.4, 8.5 |
| 6 | **15.9, 20.2** | **10.5, 13.0** |

At 2caa1f2, without that limit, they took 8.6 and 8.8 s with one busy process, and 7.7 and 9.7 s with three.

## What remains

With six busy processes, merely accepting and refusing the first requests can take longer than the deadline.

The second setup's nodes keep the deadline, but serve almost nothing: 0-2,800 answers of 200 each, beside 3,500-9,100 of 504. Clients that repeat
a refused request at once take most of the core. A request stops counting against the admission limit after 1.2 s, so a node admits
about 400 a second even if it finishes none.
