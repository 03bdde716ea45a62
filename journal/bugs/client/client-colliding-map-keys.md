# The client could not decode a map whose keys collide

**Found by** a search for the same mistake, after an independent model tester had shown it in a node's JSON parser.

**Symptom.** A result with 1,000 keys made of `Ab` and `BA` threw `IllegalStateException`, "Longest collision chain in symbol table".
60,000 keys of the patterns that broke nodes were decoded, since the client parses text, with another hash function.

**Cause.** Map keys are member names, which Jackson enters into a table with a limit on collisions.

**Fix.** The client's parsers keep no table of names.

**Test.** `FleetClientTest.decodesMapWithCollidingKeys`, which fails without the fix.

**Cost.** One string for each member name of a result. The time was not measured.
