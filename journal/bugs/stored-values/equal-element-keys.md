# An old version swapped or dropped the fields of a newer one

> [Refusals](../../newer-members.md) have replaced the matching by value, and closed what remained.

**Found by** an independent model tester of deploys. The loss in a copy was a documented limit.

**Symptom.** Version 2 stored `[tea 2 alice, tea 2 bob]`. Version 1, which lacks the third field, set the first quantity to 9, and
version 2 then read `[tea 9 bob, tea 2 alice]`. A record that version 1 copied to another key lost its newer fields, or got those of the
value that it replaced.

**Cause.** Unknown members were taken only from the JSON that a write replaced. List elements were matched first by the value that the old
version sees, so the unchanged second element took the JSON of the first.

**Fix.** If a decoded list has unknown members and repeated keys, the command remembers the index of each instance (`ElementIndexes`), and
that instance keeps the members of its stored element. New instances with one key are matched in order (`ElementMatcher`). They are first
matched by value only if their number has changed or they are a permutation.

A command also remembers the JSON of each record that it has decoded, with its state and component path (`RecordSources`). Stored at that
path, under any key, the instance has the unknown members of that JSON. Records without any are remembered too, or their copy would get
those of the value that it replaces.

Two independent model testers found that the indexes were those of the first read, so a command that stored a list twice shifted its fields. Each write now
updates them, which caused [another bug](shared-list-elements.md). The sources caused [one too](narrow-record-write.md).

**Undone.** At first every decoded record carried its unknown members to any path, in a weak map. An independent model tester of
that fix found two worse bugs. A copy between two states stored members that mean something else in the target, so the newer version got 500
or a wrong value. And the weak map entry for each record got a command that scans 300,000 entries quarantined. Hence the path, and a queue of only the last
MiB of values. It is indexed only when a write meets unknown members, and it [does not count](../cell-code/state-access-allocation.md) towards the allocation limit.

Matching equal values at the same index first was rejected on paper: it swaps the two remaining elements of `[1, 2, 2]` once the first is removed.

**What remains.** `put(b, new Line(line.sku(), 9))` gives the runtime the same object as a command that never read `line`. Only an
analysis of the data flow could relate the two, and it could not tell whether the newer version would have copied the field. Neither can
the old version know what a member means in another state. And a record that has left the queue counts as a new one: without that bound, a command that
reads a large cell page by page would retain all of it.

**Two further attempts, both undone.**

- *Refuse a doubtful copy.* A write failed if its record had no source, but equalled one that the command had read with other unknown members. That stopped the rebuilt copy, and 11 cases of `UnknownFieldTest`
  that store the expected values today. One is `updateThatEqualsAnotherEntryKeepsTheFieldsOfItsTarget`, which increments a line and gives the runtime the same reads and the same object as a rebuilt copy, with the opposite
  correct result. So no rule serves both. After a field's removal or a rollback the refusal would never end, because the unknown members stay.
- *Keep every source once a command has met an unknown member.* On a node of 256 MiB, three clients each read a list of 12,000 records 40 times in a command. In two runs of 12 s, 0 of 12 and 0 of 9 commands succeeded, and the others got 429.
  With the limit of 1 MiB, 6 of 12 and 17 of 18 succeeded. The machine's load average was about 70.

**Test.** `UnknownFieldTest`. `elementsWithEqualKeysKeepTheirOwnFields` and `copyUnderAnotherKeyHasTheFieldsOfItsSource` failed before.
`rebuiltCopyUnderAnotherKey…` and `copyAfterManyFurtherReads…` are expected to fail.

**Cost.** Two weak map entries for each element of a list with repeated keys, and one queue entry for each record that a command decodes. Unknown members now
follow the declared ones in the stored JSON, which every version reads in any order.
