# A fenced node answered 404 for a method of the new version

**Found by** an independent model tester of the clients and the HTTP API.

**How it showed.** In a deploy, a node of the old version lost the store for 15 s. From its fence until its rejoin it answered the new version's
method with the non-retryable 404 `unknown_method`, in 550 of 584 requests, although the cell's owner had that method.

**Cause.** The answer is the retryable 503 only if a live peer runs another version. A node between two incarnations knows no peer, and took that for none.

**Fix.** A node without a live lease answers 503 `method_unavailable` for every unknown method.

**Test.** `CellApiTest.unknownMethodIsRetryableWithoutLiveLease` fails without it.

**Cost.** While a node has no lease, a client retries a misspelled method instead of failing at once.

**No bug: the converse.** While the only node of the new version was paused for 10 s, an old node answered 404 from the fence until the
rejoin, and 503 before and after. No member of the fleet has the method then, and the request has no effect. The bucket looks the same
after a rollback that killed that node, where 404 is the only right answer, so a grace period would only move the boundary.
