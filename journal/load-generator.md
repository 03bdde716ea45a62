# Scaling the load generator

**Decision.** Every generator draws the whole schedule from one seed, and sends only its own cells' requests. Reports merge
histograms.

One machine could not send 30,000 requests/s with a clean tail, and `growth` needs 300,000. The figures are single runs on 6 cores
of a busy machine, against a single-threaded mock server unless stated otherwise.

## Partitioning by cell

Giving each generator a share of the rate on all cells would spread a cell's history over several clocks, and the real-time rules
could not be checked. Giving each its own Zipf distribution would make the hottest cell cooler. So each draws the whole schedule
from one seed and skips the others' cells. Percentiles cannot be averaged, so each stores histograms. An unpartitioned run derives
its report from the same summary.

## Where the resources went

| Suspicion | Measurement | Change |
| --- | --- | --- |
| A leak, since the heap fills | 150-460 MB remain after a collection, also with 400,000 cells. ZGC uses whatever maximum it has. | A soft limit during the load. With 1 GiB, RSS was 1.3 GB instead of 3.7-5.1 GB. The limit is 2 GiB, to leave room for a backlog. |
| The collector takes a core | 0.02-0.09 of 1.6-1.7 cores at 15,000 requests/s. While the heap was still growing, system time was 1.2 cores instead of 0.5, probably from page faults; that run was also being profiled. | The same limit |
| Wasteful request handling | About 10 KB of allocation per request on real nodes. JSON is a third of the Java samples and Netty most of the rest. | None; add a partition |
| Probing 600 nodes | 0.92 cores for `/readyz` alone with `HttpClient`, which involves three threads per request | `HttpURLConnection`: 0.35 cores, or 0.50 with `/v1/node` |
| The harness limits the preload | One generator preloaded `rumbold` into the mock in 68 s; a fleet took 130-200 s. | None; partitions divide the generator's part |
