# A rejection with an empty code was reported as an outage

**Found by** an independent model tester of the clients and the HTTP API.

**Symptom.** A cell's 409 with the code `""` threw `FleetUnavailableException`.

**Cause.** An empty code was taken as the sign of a proxy's page.

**Fix.** A response with `Cell-Version` or the member `retryable` comes from a node, whatever its code.

**Test.** `FleetClientTest.reportsRejectionWithEmptyCode`, which failed before.

**Cost.** None.
