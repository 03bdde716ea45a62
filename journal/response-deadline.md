# The 10 s deadline on a node that is out of CPU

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

## What remains

Those nodes keep the deadline, but serve almost nothing: 0-2,800 answers of 200 each, beside 3,500-9,100 of 504. Clients that repeat
a refused request at once take most of the core. A request stops counting against the admission limit after 1.2 s, so a node admits
about 400 a second even if it finishes none.
