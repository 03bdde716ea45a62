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

## What remains

The second setup still misses the deadline. The guess that only the overflow of the kernel's backlog (4,096) was left was wrong: with
4,000 connections each, the slowest answer took 11.7 s. With half a core, those nodes answer no request with 200, whereas they
answered up to 1,000 while most connections starved in the backlog.

Accepting everything also admits more requests before the core detects overload. In the first setup, 504s rose from 0-1,000 per run
to 3,200-6,300, and 200s fell from about 26,000 to 21,600-24,300.
