# A web server at a former node's address got the token

**Found by** an independent model tester of the clients and the HTTP API.

**Symptom.** A node was removed while a client was idle, and a web server took its address. It got the API token, and its 404 failed
4-16 of 40 commands without a retry.

**Cause.** An address was probed once, with the token, and any status but 421 then counted as the fleet's answer.

**Fix.** On each new connection to an address from a route table, the client first sends `GET /v1/ping` with the fleet id and without the
token. A node answers with its id, or with its own 401 problem if it is of an earlier release. Only then is the token sent. A response from
such an address with neither `Cell-Version` nor a node's problem details counts as a lost connection, which covers clients without a token.

Probing only after idle time would leave a race. The check stops accidents; a server that imitates a node is stopped only by TLS.

**Test.** `OwnerRouterTest.retriesThroughSeedAndKeepsTokenFromWebServerAtAddressOfNode`, which failed before. With separate processes,
40 of 40 commands succeeded and the web server got no token.

**Regression.** A stopping node closes each connection with its first response, which was now the ping's. Without retries, an independent
model tester of these fixes saw 15 and 30 of 60 commands fail. Such an attempt now moves to another endpoint without counting as a retry
(`OwnerRouterTest.avoidsStoppingNodeWithoutRetry`). Keeping the connection open in the node would not have covered earlier releases.

**Cost.** With a token, one round trip for each new connection to a node. Nodes of earlier releases count a 401 for it.
