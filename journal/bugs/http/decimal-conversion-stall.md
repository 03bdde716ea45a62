# Queries with decimals got their entry node fenced

**Found by** a model's independent test of the executor, as the case `decimal_quoting_stalls_node`.

**How it showed.** 400 clients queried a result of 2.6 MB with `Cell-Decimals: string`. The entry node, with two cores, answered no heartbeat for over 3 s.

**Cause.** The entry node parsed and copied each response to quote its decimals, although the owner had done that. Coalesced queries complete in one task, and below four cores their connections share the event loop.

**Fix.** A finalized fleet has no owner that ignores the header, so only a replay is converted there. Every result from 64 KiB on is encoded on a pool of its own, and is then sent in a separate task.
That also covers replays, unfinalized fleets, and the copies of large results without decimals. The feed's pages use the same pool, so no commit or load waits behind a client's response.

**Test.** `DecimalResultTest.doesNotParseFreshResultInFinalizedFleet` and `encodesLargeResultOnNoLoop`; they were not run against the old code. The case passes, and its slowest `/livez` took 0.4 s.

**Cost.** Two more thread switches for a result from 64 KiB on. A result that is converted counts twice in the budget.

## Verdict on decimals that stay numbers

A decimal that the entry node's version of the application lacks keeps the form that its owner wrote: beside an owner of 0.3.0, or in a replay whose first attempt had another header. Its digits are intact in both forms.
0.3.0 cannot be changed, and the client libraries send the same header in every attempt. Converting such a replay would need the paths of the decimals in each idempotency record, [which was rejected](../../decimal-quoting.md). This stays a limit.
