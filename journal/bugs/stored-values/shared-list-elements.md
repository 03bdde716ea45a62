# Elements that were stored in a second list got each other's newer fields

> [Refusals](../../newer-members.md) have replaced this fix.

**Found by** an independent model tester of the fixes to [unknown fields](equal-element-keys.md).

**Symptom.** An old version rebuilt the first of four equal sales, stored the other three in another state, and then stored the list. The new version read the
buyers `[3, 1, 2, 3]`. In an unchanged copy of a list of 1.2 MB, 24,999 of 25,000 sales had another sale's buyer; on 83c3b02 they have none.

**Cause.** A command kept one index for each instance, and each write of any list replaced it. The index was then applied to another list, where any
element that the old version sees as equal was accepted. In a value over 1 MiB, the elements had no source that could correct this.

**Fix.** If a decoded list has repeated keys and unknown members, each element keeps its own JSON as its source while it is reachable, whatever the size of
the value. An index now only tells which stored element is taken, and counts only if that element's JSON is the instance's, as read or as written.

**Test.** `UnknownFieldTest.equalElementsKeepTheirFieldsInEveryList`, four of whose seven cases failed before.

**Cost.** Such a list is parsed a second time, and has a second weak map entry for each element. If a key has both new and decoded instances, a repeated
write encodes them twice. The time was not measured.
