# After a field's removal, a command that read a large list could store no record

**Found by** an independent model tester of the [previous fix](removed-field-read.md). It was a regression; 83c3b02 does not have it.

**Symptom.** A version removed a field from the elements of a stored list with repeated keys. A command read 440,000 of them (18 MB), and stored their number in a record of another state.
On a heap of 384 MiB, five of five tries got 429.

**Cause.** The write of any record, and the next read of any record, indexed the list. The index takes several times the list's memory, and its loop passed no check of the heap guard.

**Fix.** A list is indexed only for a write of its own state, or once further reads of that state exceed both its value's size and 1 MiB. The loop passes the guard's check.

| The tester's cases, one run each | Before, in the tester's runs | After |
| --- | --- | --- |
| One client, 384 and 256 MiB | No success in five tries | Five of five, in 0.2 to 0.7 s |
| Four cells, 256 MiB | 0 of 26 | 74 of 74 |

The tester's 1,500 random edit programs still keep the newer fields.

**Test.** `UnknownMemberAllocationTest.secondAccessDoesNotIndexALargeList`, whose three cases failed before.

**Cost.** A command retains the last two large values with unknown members of each state that it reads. A write of that state, or a third read, still builds the index.
