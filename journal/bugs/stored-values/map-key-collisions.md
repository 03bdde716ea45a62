# Ordinary map keys made stored values unreadable

**Found by** an independent model tester of the programming model.

**Symptom.** A stored `Map<String, Long>` with 8,000 keys such as `concert-hall/S03/R12/P07` was acknowledged, and every read then got 500. With 10 such keys in
each of 200 cells, 136 cells got 500, valid commands got 400, and `export` failed. A map of 15,000 URLs made one read allocate over 256 MiB, which quarantined its cell.

**Cause.** Map keys are JSON member names, which Jackson keeps in a table that all parsers of a factory share. Its hash only adds the groups of 4 bytes after a
name's first 12, and it takes many collisions for an attack. Its array of long names is copied each time that it grows by a few KB. Writing does not use the table.

**Fix.** The node and the operator's commands, like the [Java client](../client/client-colliding-map-keys.md), parse without that table. Jackson's factory then chooses a parser of characters, but the node
needs byte offsets to keep unknown members, so `Utf8JsonFactory` creates the parser of bytes itself. No stored value was damaged.

Only permitting collisions was rejected: the tester measured that it leaves the copying, and one cell's keys would still slow the others.

**Test.** `ValueCodecTest.readsMapWhoseKeysHaveEqualHashes` and `readingMapAllocatesLittlePerKey`, and `CellDetailsTest.decodesValueWhoseKeysHaveEqualHashes`.
All failed before.

**Cost.** One string for each member name that is parsed. A command that scans 300,000 entries took 0.7-1.3 s, against 0.5-1.3 s on 83c3b02 (ten calls
each, on a busy machine), which includes the [tracking of records](equal-element-keys.md). The effect on throughput was not measured.
