# A writer that is short of CPU

**Decision.** A client lengthens the time between its calls to the log's writer to twice their queueing delay, and at most to four times the usual interval.

## Problem

With 60 nodes on one machine, [the writer saturated first](cpu-use.md). At half of `rumbold`'s rate its event loop already ran 63% of the time, because each client calls it
every 4.8 ms at almost any load. Once it lagged, clients left it, and the next writer, whose code was not compiled, did the same. On
[60 VMs](where-time-goes.md#after-compression-and-with-a-writer-without-shards) its own load made it count as a slow node.

| Option | Verdict |
| --- | --- |
| Double the interval for all | A healthy fleet of 60 would wait 2.4 ms longer for every read and write, by calculation |
| Raise the priority of the writer's threads | In one window of 14 s with 15 nodes, p99.9 fell from 185 to 145 ms. It needs a privilege that a node should not have |
| The writer announces that it lags | A further field and threshold. It would miss a queue in the network, or in the client |
| **Each client measures its calls' queueing delay** | Chosen. The answer already states the writer's wait for the store, and the lowest recent remainder is the network's |

The delay is averaged over 256 calls, so one pause changes little, and a fleet without a queue keeps its interval.
