# Backing off when the store is slow, not only when it throttles

**Decision.** Each node limits its bytes in flight to the store, and halves that limit when requests are slow, not only when they
are throttled.

## Problem

The request scheduler first reacted only to `503 SlowDown`. That was a wrong guess about how a store fails. Preloading 4.3 GB into
60 nodes, through a store whose link carried about 350 MB/s, produced no 503 at all and still collapsed the fleet. Overlap
multiplied the bytes, requests timed out and were repeated, renewals queued behind them, peers fenced each other, and each recovery
read a large log through the same link.

## Change

Each node limits its bytes in flight. A request that takes 400 ms longer than its size explains halves the limit, which doubles
again every 2 s. While several requests are slow, an observer doubles the TTL and a client stays with a slow log writer. A log's
bytes in flight were also cut from 6 MiB to 64 KiB per slot of its window. These went in together.

| Preload of `rumbold`, one run each | Result | Peers fenced | Failed store requests | GB written / read |
| --- | --- | --- | --- | --- |
| Log per node, no window | Completed in 128 s once; failed with 503 after 178 s once | not recorded | not recorded | 27 / 13 when it failed |
| The same at a fifth of the client concurrency | 263 s | 3 | 10,411 | 35 / 11 |
| Shared logs, no window | Not finished after 240 s | 49 | 84,499 | 43 / 55 |
| Shared logs with the window | 95 s | 0 | 151 | 26 / 7 |

## Recovering the request rate

After a 503 the rate first doubled every 6 s. In the simulator, one 1.3 s episode left an idle node at 4, 10 and 20 reads/s after
0, 7 and 13 s, just as it took over all shards. The growth is now convex: twice after 2 s, eight times after 4 s, unlimited after 7 s.
