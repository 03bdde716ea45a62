# The Java client mapped different ids to one cell

**Found by** an independent model tester of the clients and the HTTP API.

**Symptom.** Two ids that `substring` had cut inside an emoji both reached the cell `shop?`. Arguments were altered in the same way.

**Cause.** `String.getBytes` and `URLEncoder` replace an unpaired surrogate with `?`, so the node never saw what it would have refused.

**Fix.** `CellRequest` throws `IllegalArgumentException` for such a type, id, method, parameter or body, before anything is sent.

**Test.** `FleetClientTest.refusesUnpairedSurrogateButSendsPair`, which failed before.

**Cost.** One more pass over each request's text.
