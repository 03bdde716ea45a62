# nginx refused queries that the API accepts

**Found by** an independent model tester of the load balancers, by reading.

**How it showed.** With the documented configuration, a request line of 16 KiB, the API's limit, got 414 from nginx.

**Cause.** nginx's default buffer for a request line has 8 KiB.

**Fix.** The manual and the example set `large_client_header_buffers 4 32k`.

**Test.** `LoadBalancerConfigTest.passesLongestRequestLine`, which failed before.
