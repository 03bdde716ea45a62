# Another fleet's node of the first release got the token

**Found by** an independent model tester of the latest fixes.

**Symptom.** A node was removed, and a node of 9fe86a9 from a fleet with another token took its address. During a 10 s pause of the store,
that node got 50 and 48 `GET /v1/routes` with the clients' token. It got no command.

**Cause.** The client takes a node's 401 to its ping as a confirmation, because 83c3b02 sends it only if the fleet id matches. But 9fe86a9 sends
it to every id. [Asking omitted nodes](client-isolated-table.md) extended that gap from listed addresses to dropped ones.

**Fix.** An omitted address gets the token only after its ping has returned the fleet id.

**Test.** `IsolatedNodeTest.sendsNoTokenToFirstReleaseOfAnotherFleetAtOmittedAddress`, which failed before.

**Cost.** A client with a token finds no omitted node of 83c3b02. While only such nodes are healthy, it needs a working seed, as in that release.

**Still open** for an address that the client's table lists (`OwnerRouterTest.sendsNoTokenToFirstReleaseOfAnotherFleetAtListedAddress`, expected to
fail). Both earlier releases send the same 401, and no table tells whether a node is of 83c3b02, so refusing it would cut clients off from their
own nodes during an upgrade. A second ping with a wrong id would tell the releases apart, but the client closes a connection after a 421. That was not tried.

**Closed since** the client dropped its support for both releases: no 401 confirms any address, listed or not.
