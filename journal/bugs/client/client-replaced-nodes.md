# An idle Java client tried every replaced node before its working seed

**Found by** an independent model tester of the client and load balancers. The [earlier fix](client-sequential-refresh.md) covered only
clients without a store date.

**Symptom.** A deploy replaced every address while a client was idle. With 10 silent addresses its next call took 8.4 s. With 60, silent
or refusing, 4 of 4 calls failed after the default 30 s. For that size, nginx listed one real node under 60 addresses.

**Cause.** Attempts and refreshes used a seed only after every known node had been marked unreachable, one at a time. The backoff allows
about 16 attempts in 30 s.

**Fix.** After a node has supplied no table, the next refresh prefers a reachable seed, as it already did after a node without a live lease.
With 60 addresses, the four calls then took 3.2-5.4 s if these were silent, and 0.8-2.0 s if they refused, in one run each.

**Test.** `ReplacedNodesTest.asksSeedBeforeItHasTriedEveryReplacedNode` fails without the fix.

**Cost.** If both a node and a seed fail unnoticed, a new table can arrive one refresh later: 0.5 s, and 2 s more for a silent seed.
