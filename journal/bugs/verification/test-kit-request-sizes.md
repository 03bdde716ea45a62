# The test kit accepted requests that a node refuses

**Found by** an independent model tester of clients, who compared 2,515 calls on both.

**Symptom.** A body of 3 MiB, a query string of 20 KB and an idempotency key of 300 bytes succeeded in a `TestFleet`.

**Cause.** Only the HTTP listener had those limits.

**Fix.** Both use `RequestLimits`.

**Test.** `ExamplesTest.refusesRequestsThatAreTooLargeForANode`.

**Cost.** A user's test that sent such a request now fails, as the request does in production.
