# Checking the promises with format 2

Key files, finalization, the vote on the `Date`, the memory plan and subsystems had each been tested mostly alone. A model that had written none of them
checked them together. It found [one fault](bugs/ownership/retired-voter.md), which cost a needless failover, and no wrong answer.

## Recorded histories

An external checker recorded every request and response of five real nodes, on a store with 20-150 ms of latency. Each run ended with SIGKILL for all nodes and a
read of every cell. The fleets were finalized from their start. All processes shared four busy cores, at times with a second fleet.

| Commit | Faults | Attempts | Acknowledged writes | 410s | Slowest answer | Slowest stop | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| f356deb6 | 120 s of crashes, partitions, clock faults and restarts, with 5% store errors | 36,245 | 14,689 | 0 | 8.0 s | 28.9 s | 0 |
| f356deb6 | 270 s of those, pauses and two crashes of all nodes | 68,146 | 19,858 | 0 | 8.2 s | 28.2 s | 0 |
| f356deb6 | 390 s with a pause of 225 s, and 16 crashes, stops and isolations | 40,916 | 17,398 | 161 | 7.3 s | 27.3 s | 0 |
| 5a5a47ea, with the fix | 75 s of crashes, pauses and partitions, with 5% store errors | 14,876 | 6,084 | 0 | 7.5 s | 22.4 s | 0 |

The checker detected all 46 corruptions of the first record. Deadlines exclude nodes that were paused or had a wrong monotonic clock.

**The second run missed its purpose,** which was a long pause and late repeats. A crash of all nodes ended the pause after 19 s. And every answered repeat
got the stored response, although it came over 170 s later. The probable cause is that `ExpiryHorizon` needs 35 samples, which dense faults delay. That is allowed, but a run
that is meant to test 410 must count them. The third run has fewer faults for that reason.

| Promise | In the records |
| --- | --- |
| Durability, one order, fresh reads, no write of a former owner | Checked |
| 10 s per request, 40 s per drain, readiness only with a lease | Checked, with 400 cells and 80-150 operations per second |
| One effect per key; replays, recorded failures, 410 and 422; no effect of a refused attempt | Checked, for repeats of up to about 260 s |
| Alarms and messages: once, in order, not early; deletion as a change of state | Checked, with a correct `Date` |
| Statuses, `Cell-Version`, `ETag` and `Idempotent-Replayed` | Checked |
| Keys for 24 hours, their expiry and memory limit, and unreadable key files | Not covered |
| Conditional requests, `Cell-Nulls`, `Cell-Decimals`, gzip, tokens, 421, limits on sizes and connections | Not covered |
| A wrong `Date`, damaged objects, erasure from the bucket, backups and restores | Not covered |
| A fleet with 60a4fa4, finalization, and the rollout gate's decisions | Not covered |
| 60 nodes, 30,000 requests per second, cells of 20 MB, and memory pressure | Not covered |

## Reading the code

**The vote on the `Date` (e3851696).** Abstention only makes a dispute harder to end, so the result cannot oscillate. Two doubts remain, and neither was reproduced:

- A sample is an offset from the node's monotonic clock, and with 60 nodes it is now up to 15 s old instead of 2 s. By calculation, a node whose clock runs at
  less than 60% of the true speed then disputes a correct `Date` at times, which gives a retryable 503. In virtual time, one of 40 nodes disputed nothing at 80% or 20%,
  but at 20% it was ready for only 10 s of the test.
- Above 129 nodes, a broadcast leaves the samples of the last 128 peers to answer. They are not the random sample that the probability in `WallClockVote` assumes.

**`finalize` (9dbc9742)** sums a gauge of the owners, so it does not count a shard without an owner. That is almost always harmless, because a claim writes the format
of the claimer's lease. But the nodes' reports are not simultaneous. If the last shard of format 1 moves between two of them, the command can end before its new owner has
upgraded it, normally some 200 ms later. This was not reproduced on a fleet. The command now needs two consecutive views without such a shard, 250 ms apart.
A move that outlasts both is still missed; an exact answer would need every ownership record.

**Subsystems.** Each of the 34 `startTimers` methods has a call. No gauge name or kind of listener of 60a4fa4 has fewer uses in `core`.

**The memory plan.** Each reservation is closed where its counter was decremented, and `close` is idempotent. Real nodes started with 4 GiB of memory, as in
the Kubernetes manifest, and with a limit of 70% on a heap of 512 MiB. With 172 MiB on 256 MiB, the node exited with an error that names every share, as the changelog announces.

## Simulator

With the fix, the seeds of `SimulationTest` passed, and so did 161 new seeds from 100000: 60 in `mixed`, 30 in `fencing`, 20 in `ownership`, 20 in `fault_free`, 15 in `corruption`, 10 in `messaging`, 6 in `restore`.
That is a small sample, limited by CPU time. The search for seeds that detect the mutations was not repeated.

## A second check, of the last changes

By another model, on real processes unless noted, once each.

| Subject | Result |
| --- | --- |
| 15 request bodies: gzip with several members, a cut or wrong trailer, 1 GiB of spaces, 2 MiB and one byte more | Each was decoded or refused with its cause. A key replays across encodings. Bytes after the last complete member are ignored |
| A credentials file that is rotated 5 s after the store began to reject its key | Served again after 2.6 and 3.6 s, and the pending command applied once |
| CA files with a BOM, CRLF, comments and several certificates; a wrong authority or host name | Accepted; refused. A file that also had a private key gave only "signed fields invalid", and the error now names that cause |
| `restore --dry-run --delete-newer` with a backup, a plain copy or an empty prefix as `--bucket` | Refused. With the right one it listed the right cells and changed no version |
| `import` of ten edited lines | Wrong types, a repeated member and a missing required member were refused, and a decimal kept every digit |
| The retired voter, the memory estimate and result classes, by reading | No defect |
| The mutation `delete-only-once`, which also disables `GarbageScanner` | Detected by 3 of 5 seeds. Disabling only the scanner was detected by none of 150, so the detection is due to the repeated delete. No mutation covers the scanner |
| The restore in `StagingScenarios` | Passed. Its model accepted an append between a restore's write and its unlock, and now refuses it. A fault begins after the lock, but nothing ensures that it precedes the write. The form with continuous restores remains only for a fleet that is not finalized |
