# The documented load balancers refused valid requests

**Found by** an independent model tester of the load balancers.

**How it showed.** HAProxy answered 400 to a query or headers of 15,500 bytes. nginx answered 400 to the ids `a%00b` and `..%2F..%2F..%2F..%2Fx`.
A node accepts all of them.

**Cause.** HAProxy's default buffer of 16 KiB must hold the request line and the headers, of which the API allows 16 KiB each.
nginx decodes and normalizes the path before it selects a location, and refuses a NUL or a path that leaves the root.

**Fix.** The manual and the example set `tune.bufsize 65536` for HAProxy.

**Not fixed.** nginx still refuses those ids, and no fix was tried. It would take a second encoding of ids in the API. Such a request never reaches a node.

**Test.** `LoadBalancerConfigTest.passesLongestRequestLineAndHeadersThroughHaproxy` got 400 before. `passesEveryCellIdThroughNginx` is expected to fail.

**Cost.** Each of HAProxy's buffers is four times as large.
