# The Java client wrote to another fleet

**Found by** an independent model tester of the clients and the HTTP API. The variant with a stopped fleet was a documented limit.

**Symptom.** One of three backends of a load balancer became a node of another fleet. 16-17 of 100 acknowledged commands went there.

**Cause.** After a 421 the client asked each seed once, and adopted whatever id it got: an [id](../../client-fleet-id.md) changes when all
nodes restart, and nothing told a restart from another fleet. A client's first requests had no id at all.

**Fix.**
- An id contains the incarnation that created it. Leases are never deleted and a backup copies none, so a node can confirm that it has
  that fleet's bucket (`SuccessionCheck`). A hash of the bucket's name and prefix, in new ids, excludes a plain copy.
- The client replaces its id only by a confirmed one, and only after 16 probes of each seed have not found the old one. A 421 closes its
  connection, so the probes reach different backends. A fleet of an earlier release is followed without confirmation, but with the probes.
- The first request waits for 8 samples of the seeds, and is not sent while they name several fleets (`SeedSampler`).

A waiting period was rejected, since a fleet can be down for longer. So was a hash of the store's URL: `http://minio:9000` names
different stores in two namespaces, and one store can have several URLs.

**Not fixed.** If all samples of a new client reach another fleet with the same token, it uses that fleet. Its URL and token are then
exactly those of that fleet's own clients, so no rule can refuse it; different tokens prevent it. A plain copy with the same bucket name
and prefix in another store is [refused only if it precedes the client's last table](client-follows-copy.md).

Nor can this release change what nodes of earlier ones answer. A restarted and a foreign fleet of the second release both show a new id
with a date and a random incarnation, and a client that refused both could not follow a restart, as the released one does. A node of the
first release has no id, and runs a command whatever fleet it names. Behind a load balancer, no earlier request can vouch for it.

**Test.** `ForeignFleetTest`, and `FleetIntegrationTest` for the nodes' side. With separate processes, all 100 commands stayed in their
fleet. One client also followed restarts, an upgrade and a rollback, and refused three other fleets at its seed's address.

**Regressions.** An independent model tester of these fixes found two.
- A seed that had lost the store kept the earlier id, and blocked all clients of the restarted fleet. Routes now have `hasLiveLease`, and
  an id without a live lease yields to a confirmed successor (`FencedSeedTest`). A 503 for such a node's routes was rejected: during a store
  outage, a new client would then see only a foreign backend. A fenced seed of an earlier release still blocks clients until it is stopped.
- Behind an HAProxy that passes only `/v1/cells/` and answers 503 otherwise, the client sent nothing. A load balancer without backends
  answers the same, so going on without an id could write to another fleet. The client now asks `GET /v1/cells/fleet`, which names no node
  (`ForeignFleetTest.checksFleetThroughProxyThatPassesOnlyPrefixOfCells`). The nodes must be upgraded first.

**Cost.** The first request waits for 8 route tables, and for up to 500 ms or `hedgeDelay` more if a seed is silent. A new client does not
start while its seeds disagree. A client must be recreated after its fleet moves to a copy, or restarts as a whole on an earlier release.
