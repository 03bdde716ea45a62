# An idle Java client waited 2 s for each removed node

**Found by** an independent model tester of the client. The fix of the [missing date](client-missing-date.md) had caused it.

**How it showed.** A client knew six nodes of 83c3b02, and was idle while they were replaced and their addresses became silent. Its next
call took 13 s, or failed with a `retryTimeout` of 10 s, although its seed worked throughout. Earlier clients needed 4.2-5.6 s.

**Cause.** Without a date, each attempt waits for a refresh. A refresh asked one known node with a timeout of 2 s, and a seed only after all nodes had failed.

**Fix.** If such a refresh gets no response, it asks all reachable seeds and nodes concurrently, and ends with the first current table.

**Rejected.** Asking a seed next, which only moves the sequence to the seeds if those are node addresses. Asking all endpoints at
once in every such refresh, which downloads one table per node for each call of a rarely used client.

**Test.** `MissingDateTest.reachesSeedAfterIdleTimeAlthoughKnownNodesAreSilent` fails without the fix. In the tester's script, three
clients took 2.0, 2.1 and 4.2 s, and those of 83c3b02 beside them 4.2-5.5 s. With ten nodes they took 2.1, 2.1 and 4.3 s, and two
of the three of 83c3b02 failed. The first call was the slow one in both runs; the reason was not examined.

**Cost.** After a failed fetch, a client without a date downloads a table from each reachable node. Its call can still wait 2 s for the first silent one.
