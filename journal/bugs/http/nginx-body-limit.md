# The documented nginx configuration refused bodies above 1 MiB

**Found by** an independent model tester of the clients and the HTTP API, by reading.

**How it showed.** The API accepts a body of 2 MiB, but nginx answers 413 above 1 MiB by default.

**Cause.** Neither the manual nor the example set `client_max_body_size`.

**Fix.** Both set it to `2m`.

**Test.** `LoadBalancerConfigTest.passesLargestRequestBody` runs the example's configuration, and gets 413 without the setting.

**Cost.** None.
