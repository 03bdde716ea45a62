# One host name with an underscore disabled a client's routing

**Found by** an independent model tester of the clients and the HTTP API.

**Symptom.** One of three nodes advertised `shop_node_2`. After its seed had stopped, the client failed although two nodes were ready.

**Cause.** `URI.getHost()` is null for such a name, and one invalid URL discarded the whole route table, with its fleet id.

**Fix.** `BaseUrl` parses the authority itself, and `RouteTable` skips only the node with an invalid URL.

**Test.** `OwnerRouterTest.parsesHostAndPort` and `usesTableWithInvalidUrlOfAnotherNode`, which failed before.

**Cost.** None.
