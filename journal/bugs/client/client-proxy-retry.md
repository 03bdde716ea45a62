# Behind a proxy that repeats a POST, an applied command was reported as not applied

> What this entry leaves unfixed is fixed in [recorded-failures.md](../../recorded-failures.md).

**Found by** an independent model tester.

**Symptom.** nginx with `proxy_next_upstream error non_idempotent` lost one node's answer, and repeated the POST on a node that was cut off
from the store. The client threw `FleetUnavailableException`, while the total was 1.

**Cause.** The client took a node's 503 for the only delivery of its attempt. The response has no trace of the proxy's first try.

**Fix.** A 421, 429 or 503 from an address that the route table does not list as a node's leaves the outcome unknown.

**Not fixed.** Other errors, such as 400 and 500, stay definite, although the first try can apply. A proxy at a node's advertised address
is not recognized. RFC 9110, section 9.2.2, forbids a proxy to repeat a POST.

- **Tried and undone:** an unknown outcome for every error from such an address. Both tests of this case passed, and four cases of
  `FleetClientTest` failed: a command through a seed could no longer throw `InvalidRequestException` or `CellFailedException`, and no
  repeat resolves such an outcome. That breaks the released contract behind every correct load balancer, and for first requests to a
  seed that is spelled differently from its node's address.
- **No narrower rule exists in the client.** It sends and receives the same bytes whether the proxy delivered the request once or twice.
- **Nor can the nodes close the gap.** An entry node answers 400, 401, 404 and 413 without the owner, which may have applied the first try
  under another version or token. An owner cannot look up or record a key in a cell with corrupt data. Recording only the exceptions of
  cell code, as rejections are, would leave those cases, and a repeat after a corrected deploy would no longer run. It was not built.

**Test.** `FleetClientTest.reportsUnknownOutcomeForRefusalThroughSeedThatMayRepeatRequests`.
`LoadBalancerTest.reportsUnknownOutcomeIfRepeatOfProxyGets400` and `…500` show the rest, and are expected to fail.

**Cost.** Behind any load balancer, a command that nodes refuse until its timeout throws `OutcomeUnknownException`.
