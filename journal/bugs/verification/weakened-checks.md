# Checks that were weaker than the promises

**Found by** model reviews of the tests' history. All runs were on 4 to 6 shared cores, at a load average of 45 or more.

| Check | How it was weak | Now | Runs |
| --- | --- | --- | --- |
| `restoresCellOnceUnderWritesAndCrashes` | When `restore` got its wait of 20 s, the scenario began its faults after the first restore, which alone satisfied `restoreCount > 0`. It started one every 2 s instead of back to back | A restore must take effect within each of the three faults. Each run starts as soon as the previous one waits | 2 of 2 pass; 3 restores in each fault of the first |
| `conservesMoneyInBackupsDuringCrashes` | 9f3877d lowered the store's latency, because the clients' 60 s ran out while the scenario kept all nodes stopped | 1,000 ms again. A retry timeout that overlaps that outage starts again | 1 of 1 passes, with a backup of 103 s |
| `check`: readiness | The lease only had to exist | Each ready node's lease is read after any fence, and 3 s of readiness beyond its end is a violation | A stopped clock's history, with its pause removed, gives 42 violations; before, none |
| `check`: the 10 s | A remote node was excused whenever a probe timed out | Only if it loses its lease or never returns | A constructed history |
| `check`: refusals | An applied 503 was invisible if its retry was deduplicated | A replay needs an earlier attempt that was not refused | A constructed history; 21 recorded ones have no violation |
| `survivesCutFromPeers`, and the isolated log writer | 20 s without service | 10 s | The latter 7.0 s. The former 1.8, 5.9 and 6.9 s, but **15.5, 16.1 and 17.6 s** in three variants |
| `LogWriterFaults`, `CopyScenarios` | Every node could lose its lease | Only a paused one, and none beside the copy | 4 scenarios pass once each |
| `CorruptionScenarios` | A deleted last segment could lose a write | No longer permitted, since the fix of [that bug](../damage/deleted-log-tail.md) | See there |
| A short pause | Nothing required that it keeps the lease | `keepsLeaseThroughShortPauses`, 200 ms in each role | 1 of 1 passes |
| The simulator's `Convergence` | Its 10 s began at readiness | They begin at the join | 400 mixed seeds pass |

The three new tests of `HistoryCheckerTest` fail with the previous checker. In the one slow cut whose logs were read, the cut-off
node was fenced, rejoined while it still reached no peer, and claimed a part of its former shards until it found itself isolated.
After [that fix](../ownership/cut-off-rejoin.md), those three variants took 6.9, **12.0 and 13.8 s** (1 run each, load average about 100), so
the two that cut all traffic still miss the 10 s. In the run of 12.0 s no peer fenced the node, which gave up its shards itself.

## Not restored

- **The simulator's erasure check** exempts an object that a repeated PUT has created again. Without that, 4 of 150 seeds fail, one
  with a layer and three with a segment. All four pass with it. The guarantee has this condition.
- **Four pauses of 60 ms** no longer mark a node as slow, and **a drain returns a shard** if the only other target is far above its
  share. No promise covers either, and each change fixed a measured fault: healthy machines were flagged, and one node of three got
  three quarters of the load. Both original inputs are back in the tests with today's results. The slowness test now has its
  limit at 70 ms instead of 90, and so fails if the threshold rises from 4 to 5 ms.

**A wrong check.** Without the permission for all nodes, `conservesMoneyInBackupsDuringCrashes` counted the node that it pauses for 3 s as
healthy, and failed once for that node's fence. Its other checks passed in that run. That node, and no other, may now lose its lease.

**Still too loose.** A later model review found three more. The clients' 60 s began anew after the outage: they now exclude only the slow
backup, and again cover one at 150 ms and the restart, as in 83c3b02. The range of a required restore now ends with the failover,
before the restart. And two rows of `surgeWaitsForReadinessOfSuccessorAfterLastView` looked for an empty string. Both scenarios ran once,
on six shared cores at a load average of 60 to 100, and **missed their deadlines**: failovers took 13 to 60 s in the restore scenario,
and in the other the restart alone took 62 s, so its clients timed out. The restore ranges had 2, 1 and 2 restores, and neither history
broke promises 1 to 3. They have not been run on idle cores since.
