# Overwriting a large list quarantined its cell

**Found by** an independent model tester of the programming model.

**Symptom.** On a heap of 1 GiB, replacing a stored list of 150,000 records (5 MB) by an empty one got `cell_memory_exceeded`, and then
`cell_quarantined`.

**Cause.** To keep unknown members, the codec copied each previous element with a generator of its own and decoded it with a parser of its own.
That garbage counted towards the call's allocation limit. Maps within a record were copied likewise.

**Fix.** One pass over the previous value finds out whether it has any unknown member, and the write ignores it if it has none. Otherwise
elements are slices of the previous document, and one parser decodes them all.

**Test.** `ValueCodecTest.overwriteAllocatesLittlePerPreviousElement`, which failed with and without unknown members.

**Cost.** A value with unknown members is parsed up to the first of them once more.
