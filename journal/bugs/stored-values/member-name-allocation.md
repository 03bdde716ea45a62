# Repeated reads reached the allocation limit sooner than on 83c3b02

**Found by** an independent model tester of cell code and memory. It was a regression.

**Symptom.** On a heap of 1 GiB, a query that read a list of 1 MB 30 times, or one of 10 MB 3 times, got `cell_memory_exceeded`. 83c3b02 answers both.

**Cause.** The parser has [no table of member names](map-key-collisions.md), so it allocated a string for each member of each record, and [that counts](../cell-code/retained-reads.md) towards the limit.

**Fix.** The decoder of a stored record tells the parser which name it expects next, and a match allocates nothing. The tester's case passed in both runs after that.

**Test.** `UnknownMemberAllocationTest.readCopiesNoDeclaredMemberName`, which failed before.

**Cost.** None known. Names after an omitted `Optional` member, or in another order, are still allocated.
