# Behind a proxy that repeats a POST, an applied command was reported as not applied

**Found by** an independent model tester.

**Symptom.** nginx with `proxy_next_upstream error non_idempotent` lost one node's answer, and repeated the POST on a node that was cut off
from the store. The client threw `FleetUnavailableException`, while the total was 1.

**Cause.** The client took a node's 503 for the only delivery of its attempt. The response has no trace of the proxy's first try.

**Fix.** A 421, 429 or 503 from an address that the route table does not list as a node's leaves the outcome unknown.

**Not fixed.** Other errors, such as 400 and 500, stay definite, although the first try can apply after one. Otherwise no client behind a
load balancer could report an invalid request or a failed cell. The node that answers the repeat knows nothing of a first try
that is still on its way, and records no 400 or 500 that would stop it. A proxy at a node's advertised address is not recognized.

**Test.** `FleetClientTest.reportsUnknownOutcomeForRefusalThroughSeedThatMayRepeatRequests`.
`LoadBalancerTest.reportsUnknownOutcomeIfRepeatOfProxyGets400` and `…500` show the rest, and are expected to fail.

**Cost.** Behind any load balancer, a command that nodes refuse until its timeout throws `OutcomeUnknownException`.
