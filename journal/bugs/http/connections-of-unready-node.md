# Clients stayed on a node that had lost the store

**Found by** an independent model tester, with the case `retries_reuse_unready_connection`.

**Symptom.** Behind HAProxy in TCP mode, the Python client had no success from 10 s to 60 s after one node lost the store, and 200 of 226 TypeScript calls
failed. Each new connection was served.

**Cause.** Every retry reused its pooled connection. A node sent `Connection: close` only while it stopped.

**Fix.** It also does so while it has no live lease, on each connection that is at least 1 s old.

**Cost.** During an outage of the whole store, each busy connection is replaced up to once a second.

**Rejected.** A fix in the clients, because `fetch` cannot choose or close its connection.

**Test.** `NodeServerTest.endsConnectionWithResponseWhileLeaseHasLapsed`.
