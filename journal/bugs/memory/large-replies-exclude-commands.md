# A few large replies excluded all commands of their cell

**Found by** three bursts of 400 commands with results of 4 MB to 100 cells, on two nodes with heaps of 384 MiB.

**How it showed.** Afterwards one to four cells answered every command with 429, also those with a result of one byte. It looked like a regression of
the new admission queue, because earlier builds had passed. That guess was wrong.

**Cause.** A cell's idempotency records are limited to an eighth of the memory limit, and last 170 s. Six such results reached that limit. It was checked
before the command ran, so it refused small replies too. Earlier builds had refused more of the bursts, so no cell had got six results.

**Fix.** Beyond the limit, a cell with fewer than 2,000 records still runs its commands, and refuses only those whose record exceeds 2 KiB.

**Test.** `ReplyLimitTest`.

**Cost.** None below the limit. Beyond it, a cell holds at most 4 MB more, and a refused command with a large result has run in vain. Counting the records
makes each refusal of a cell with many small ones read 2,000 entries, on a worker.
