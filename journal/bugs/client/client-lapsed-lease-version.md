# A running Java client followed a copy that was older than its tables

**Found by** an independent model tester of the client.

**How it showed.** One of two nodes was paused, and the bucket was copied. The other served for another 15 s and failed with the store.
The paused node resumed, and a node started on the copy at the other's address. The client followed it: a total went from 125 to 60.

**Cause.** [The check against copies](client-follows-copy.md) used the `leaseVersion` of the client's last table. The resumed node's
table had no live lease, and its version, which the copy had, replaced a newer one.

**Fix.** A table without a live lease supplies its version only to a client that has none.

**Test.** The second case of `ForeignFleetTest.sendsNoCommandToCopyThatLacksLatestRenewal` fails without the fix. On real nodes, the
tester's script failed once more before the fix (106 to 43), and passed 3 of 3 runs with it.

**What remains.** A node that has just lost the store has a live lease for some seconds, and its version is as old as its last renewal.
The manual therefore states the limit by that renewal, not by the time of the table.

**Cost.** None.
