# Refused requests and incomplete headers exhausted the heap

**Found by** an independent model tester of the clients and the HTTP API.

**Symptom.** 160 connections without a token pipelined requests with method names of 16,000 bytes and read no response. A node with a heap
of 512 MiB exited in 4 of 6 runs.

**Cause.** A queued refusal kept its method name and the input that its detail quotes, and was in no budget. Nor were incomplete headers
or trailers, where a field of three bytes becomes several objects.

**Fix.** An exchange no longer keeps the method or the version. `ConnectionBudget` counts the rest above 4 KiB per connection, and closes
the connections that have held such memory longest. Authenticated and other connections have separate budgets. Closing after each 401 was
rejected: a load balancer shares connections among clients, and incomplete headers get no response.

**Test.** `HttpResourceLimitTest.boundsMemoryOfPipelinedRefusals` and `boundsMemoryOfIncompleteHeadersAndTrailers` measure the live heap
with 400 connections. Both failed without the fix. The original case passed 3 of 3 runs.

**Cost.** An authenticated client that pipelines many refused requests without reading can lose its connection.
