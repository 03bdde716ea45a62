# A node without its peers made Java clients forget every healthy node

**Found by** an independent model tester of the client and load balancers.

**Symptom.** A deploy had replaced the clients' seed. Then one of four nodes lost its peer links, but kept the store and its clients.
2 and 3 of 10 clients failed every later call, beside three healthy nodes. With two of five nodes cut off, 6 of 10 did.

**Cause.** A node lists only the peers that it reaches, so for some seconds its table has a live lease and lists only its own side.
`FleetDirectory` replaced all its endpoints with that table, and then had no address of a healthy node.

**Fix.** `OmittedNodes` keeps the addresses that tables drop. From the third consecutive refresh without a table of live nodes, the
client also asks up to 8 of them in the background, and adopts a table that has the pinned fleet id, a live lease and nodes. Requests go to
such a node only once a table lists it again, and it gets the token [only after echoing the id](client-omitted-address-token.md).
With two of five nodes cut off, no call of those clients then failed in one run, and the slowest took 10.8 s. Three runs with one of four
passed too, but the tester also saw that case pass without the fix.

**Test.** `IsolatedNodeTest.returnsToOmittedNode…` fail without the fix. Two others fail without the checks of the id and of the address.

**Cost.** While no node has a table of live nodes, as in a store outage, each refresh also contacts up to 8 former addresses.
A client that has only ever had the cut-off node's table, or whose fleet has no id, still needs a working seed.
