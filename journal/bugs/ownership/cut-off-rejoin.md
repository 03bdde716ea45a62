# A node without its peers took shards back after its fence

**Found by** `ZombieScenarios.survivesCutFromPeers`, once its limit was 10 s instead of 20 s.

**How it showed.** A node that reached only the store was fenced, rejoined 2 s later and claimed a third of its former shards. They were
unreachable until it had counted as isolated for 7 s: 15.5-17.6 s without service in all.

**Cause.** A rejoining node asks its peers whether they reach it. With no peer to ask, that check passed.

**Fix.** It first waits while it meets the condition of isolation (`RejoinCheck`). Dead peers are fenced meanwhile, which ends the wait.

**Test.** `CutOffRejoinTest`. The scenario then took 12.0 and 13.8 s, at a load average of about 100, so it still missed its limit.
In those runs no vote fenced the node, and it released its shards itself, after the calls' timeouts and its 7 s of isolation.

**Cost.** A node that rejoins just as all of its peers fail is ready only after their leases have expired.
