# A recovery read a log of unbounded size

**Found by** an independent model tester of logs and recovery.

**How it showed.** After one client of a shared log had lagged for 27 s and the writer was killed, the peer and each replacement
exited. After a crash of six nodes the first to return exited in 4 of 10 runs.

**Cause.** One unreleased batch holds the floor, and with it all later batches of all clients. The reader fetched every slot at
once and kept every duplicate, and a takeover read again what `SealedLogs` held.

**Fix.** A node's readers share a limiter of 32 MiB, in which a segment counts as at least 1 MiB. `LogContent` keeps one copy of a
batch. Above 8 MiB the reader gets each client's lease and omits what that has released, which is the rule by which the floor
rises. Nothing that a recovery needs is cut off.

**Test.** `LogReaderTest.holdsFewSegmentsAndOnlyOneCopyOfEachUnreleasedBatch` fails without it. On real processes the peer served
200 of 200 cells (1 run). The script for the fleet's crash reached no verdict on a busy machine.

**Cost.** A log with more than 32 slots in its cover takes further round trips to read.
