# After a field's removal, an append to a very large list times out

> [The new write path](../../newer-members.md) reduces this to a factor of two.

**Found by** an independent model tester of cell code and memory. It is open. It is no regression: 83c3b02 fails from 100,000 elements.

**Symptom.** A version removed a field from the elements of a stored list. On a heap of 1 GiB, an append to 440,000 elements (18 MB) then got 429 after 3 s, or on busier cores
500 `cell_timeout` and a quarantine. Without the removal it took 0.3-1.0 s. The removed field stays in the data, so this does not end. No write is lost.

| Appends that got 200, of three, on a busy machine | 200,000 elements | 440,000 |
| --- | --- | --- |
| The new element repeats a key | 2, in 2.4-2.7 s | 0 |
| All keys are unique | 3, in 1.1-1.9 s | 1, in 2.6 s |

**Cause.** To keep the unknown members, the write decodes the stored list again, groups its elements by key, and opens a parser for each. If any key repeats, each element also gets entries in weak maps.

**Why it is open.** No fix was tried. It would have to make [the matching](equal-element-keys.md) several times faster, and earlier changes to that gave wrong answers
([one](shared-list-elements.md), [another](narrow-record-write.md)) that only further rounds of testing found. A `StoredMap` avoids the cost.

**Test.** `UnknownMemberAllocationTest.removedFieldDoesNotMultiplyTheAllocationOfARewrite` is expected to fail. It bounds the allocation, since a test cannot assert a time.
