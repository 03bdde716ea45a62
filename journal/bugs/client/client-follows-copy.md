# A running Java client followed its seed to a plain copy of the bucket

**Found by** reading the fix of [the foreign fleet](client-foreign-fleet.md), which listed it as not fixed.

**Symptom.** A bucket was copied to another store under the same name and prefix, and a client then raised a counter to 9. A node on
the copy took the seed's address. The client's next command was acknowledged there with a total of 2, and the client then refused
its own restarted fleet.

**Cause.** A node confirmed that it succeeds a fleet if its bucket had the lease that created that fleet's id. Every copy has it.

**Fix.** A lease counts its renewals, and `GET /v1/routes` names the node's incarnation and count as `leaseVersion`. The client passes
the last one that it has seen, and a node confirms only if its bucket has that lease with at least that count. The real bucket always
does: a lease is never deleted, and a recovery of any release keeps the field. A corrupt lease is accepted, as before.

**Rejected.** Refusing a successor whose id is older than the client's last table. That needs no change of the nodes, but misses a
fleet that starts later on an old copy, and refuses a real one after a fenced node with an earlier id has rejoined.

**No fix is possible for a later copy.** If the copy was made after the client's last table, the copy's nodes read the same bytes as
nodes that restart after a crash of the whole fleet at that moment, and the client must follow those. Only the store's URL differs,
which [does not identify a store](client-foreign-fleet.md). Different tokens prevent it.

**Test.** `SuccessionCheckTest`, `ForeignFleetTest.sendsNoCommandToCopyThatLacksLatestRenewal`, and
`FleetIntegrationTest.recoversWritesAfterOwnerCrashesAndAfterWholeFleetCrashes` for the HTTP side.

**Cost.** A lease has the new field `renewal_count`, which earlier releases ignore. A confirmation reads a lease instead of listing it.
Clients must be recreated if their bucket is reset to an earlier snapshot.
