# A write through a narrow record reverted the command's earlier write

**Found by** an independent model tester of the fixes to [unknown fields](equal-element-keys.md). It was a regression; 83c3b02 does not have it.

**Symptom.** A cell opened one state with a full and a narrow record. A command read the narrow one, set `points` to 100 through the full one, and stored
the narrow instance again. It got 200, and `points` was 0.

**Cause.** A decoded instance took its unknown members from the JSON of its read, although another class had changed them since.

**Fix.** A write of a state invalidates the sources that other classes have decoded from it (`RecordSources.recordWrite`). Such an instance gets the
members of the value that it replaces, as on 83c3b02.

**Deletions.** Another independent model tester found that `clear`, `remove` and `deleteCell` invalidated nothing, so the narrow instance restored the deleted fields. The first two now count as
a write of their class, and the third invalidates every source. The tester's case passes.

**Test.** `NarrowRecordTest`, whose six cases failed before.

**Cost.** One map entry for each state that a command writes after it has decoded a record. The rule ignores map keys, so a copy under another key also
loses its source after another class has written any entry of that map. An old version that stores a record again after `deleteCell` drops its newer fields, as on 83c3b02.
