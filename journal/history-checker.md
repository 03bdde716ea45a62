# Checking histories by version

**Decision.** Record every request, sort each cell's responses by `Cell-Version`, and verify that order against real time and a
model, instead of searching for one.

**Since replaced in part.** Rejections [are now remembered](replies-without-writes.md), so a recorded 409 does resolve a command.

## Problem

A ten-minute run at 30,000 requests/s has 18 million operations, and the hottest cell has about 200 of them in flight at any
time, thousands during a failover. Every answer has to be checked. A general linearizability checker searches for an order, at a
cost that is exponential in that concurrency.

## Options

Only the last was built; the first three were rejected by argument.

| Option | Verdict |
| --- | --- |
| Search for a linearization | Needs no help from the server, but cannot finish on a hot cell |
| Check online, in the generator | Keeps a model and a reorder buffer per cell in the process that measures latency, and leaves nothing to check again |
| Compare only the final state | Misses every stale read |
| Record everything, then sort each cell by `Cell-Version` | Chosen |

The version is a claim by the server that the checker verifies, not one that it trusts: the order must be gapless, agree with real
time, and reproduce every response in a model that shares no code with the example cells. Search remains only for commands whose
outcome stayed unknown. The client retries for 90 s with the same key, so those are rare; past 20,000 candidate states the cell is
undecided and the run fails.

The history is gzipped JSON Lines in 64 files, partitioned by cell. A binary format would be smaller, but this one can be read with
`zgrep` and written by any client. At 30,000 requests/s its writer thread took 0.28 cores, and 14.6 million operations took 700 MB.
`check` verified them in 30 s (337 CPU seconds, 8 GB of heap) on a busy 32-core machine.

## Rules that are weaker than they first appear

- Generations cannot simply be required to rise with the version. An entry node may forward a command twice within one client
  attempt, so even a first reply can be a deduplicated one from the next owner. Along the version order only reads raise the
  minimum generation; in real time every reply does.
- A 409 after a 504 does not resolve a command. Rejections are not remembered, so the first attempt may still be applied later.
- An attempt that got 503 but was applied is undetectable if its retry is deduplicated and no response revealed it in between.

## What went wrong

All figures are single runs on a 32-core machine that other work kept saturated (load average 35 to 120).

- **A fault leaked into the previous step.** The first real run showed a deploy p99.9 of 1,279 ms and a maximum of 2,667 ms. The
  slowest requests had been scheduled in the deploy's last 100 ms and were hit by the next step's SIGKILL. A fault now waits for
  the earlier requests.
- **The generator collapsed.** Against a mock fleet at 30,000 requests/s, pinned to three contended cores, it got under two of
  them, fell behind, and never recovered: 6.8 million attempts for 0.9 million requests timed out waiting for a connection, with
  a backoff of at most 1 s. Unpinned, with twice the event loops and a backoff of up to 10 s, it answered every request through a
  5 s pause of the mock. The three changes were not measured separately.
- **Generator CPU** was 3.2 cores at 30,000 requests/s with a random event loop per request, and 2.6-2.9 with one event loop per
  burst. The difference is within this machine's noise.
- **ZGC trades pauses for memory.** In 8 minutes at 30,000 requests/s the longest time at a safepoint was 0.8 ms (37 ms with the
  time to reach it), but the process grew to its whole 18 GB heap, and the kernel killed it when a 60-node fleet ran beside it.
- **Returns are not all ping-pong.** Terminating three of five nodes showed 21 shards back at an earlier owner, which a drain onto
  two nodes can hardly avoid. Returns from a draining or failed node are now counted separately.
