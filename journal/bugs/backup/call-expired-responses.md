# `call` could not be resumed after a few minutes

**Found by** an independent model that tested the bulk commands.

**How it showed.** A repeat of a finished `call` on 15 cells, 330 s later, stopped at its first cell with exit code 1. An interrupted migration
could then be finished only under another key, which runs the command twice on the other cells.

**Cause.** A cell keeps a response for 2 minutes and its key for a day. In between it answers 410, which `call` took for a wrong method or token.
Its test repeated the run within seconds.

**Fix.** 410 with `applied` counts as a replay, and without it as that cell's failure. `call` also refuses a shard of format 1, whose cells forget
the key with the response, so that the advised repeat would have applied the command twice. That case was found by reading.

**Tests.** `BulkCommandsIT.repeatedCallReachesEveryCellAfterResponsesHaveExpired` and `refusesCallBeforeFinalization`.
