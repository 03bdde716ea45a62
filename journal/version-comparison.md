# Comparing versions in the rollout gate

**Decision.** The gate samples at most one recent response per cell and method, and compares the new version with the fleet's oldest by
Fisher's exact test with a tolerated odds ratio. The first new node is observed for 5 s. No later node is waited for.

## Problem

`rollout` compared each node's total error rate with a fixed margin of one percentage point. It exited with 0 when a method with 0.5%
of the traffic always threw, and when every `addItem` got 409. The Kubernetes probe compared nothing. It also waited 3 s per node,
which is 180 s of a 60-node deploy.

## Options

Only the chosen option was built. The figures in this table are computed, not measured.

| Option | Result |
| --- | --- |
| A test on request counts | One hot cell with bad state gives thousands of failures on whichever node owns it. That stops a healthy deploy |
| Count the cells with any failure | Grows with the time that a node has owned the cell, so old and new nodes are not comparable |
| The first response of each cell | On a new node, that is the one which waited for the handoff |
| The latest response of each cell, in 1,024 slots per method (chosen) | One array store per request. A transient fault is overwritten, so the gate reopens |
| A normal approximation | Invalid for a rare method, which has about 12 samples after 5 s at 500 requests/s per node |
| A conditional binomial test with rate ratio 2 | Too weak in a small fleet: 10 of 10 against 0 of 20 gives p = 0.001 |
| Fisher's exact test with an odds ratio (chosen) | Detects 12 of 12 against 0 of 60, and 20 of 1,000 against 0 of 59,000. One cell alone did not suffice |

`RegressionDetectorTest` draws 5,000 pairs of samples with equal rates, and none is reported.

## Limits

- Latency is judged by the median, and not in a node's first 20 s of serving. A version that is only slow therefore passes the canary
  and stops a few nodes later.
- A response with status 429 was not sampled at first, since it says more about a node's load than about a method. It is now
  [judged like latency](bugs/rollout/gate-overload.md).
- Rolling back a completed deploy makes the old version the candidate. If the bad version accepted what it should have rejected, that
  rollback needs `--allow-regressions`.
