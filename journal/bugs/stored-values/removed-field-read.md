# After a field's removal, one read of a large list quarantined its cell

**Found by** an independent model tester of cell code and memory. It was a regression; 83c3b02 does not have it.

**Symptom.** On a heap of 1 GiB, a version removed a field from the elements of a stored list. A command that read 280,000 of them (12 MB) once, and stored only their
number, got `cell_memory_exceeded` on every try.

**Cause.** A list with unknown members was searched for repeated keys, and [its elements were indexed](shared-list-elements.md), during its decoding. That allocated about
870 bytes per element, and [an incomplete value counts in full](../cell-code/retained-reads.md).

**Fix.** A read only remembers the list and its JSON. The elements are indexed when a write needs a source, or when the list leaves the last MiB of reads.
Neither happens within a decoding, so neither counts towards the limit.

**Test.** `UnknownMemberAllocationTest`, whose two cases fail if the list is indexed at once. The tester's case then passed with up to 440,000 elements, in one run.
Its load of 32 such readers got 759 answers and no refusal, against 63 and 229 before, and 1,451 answers on 83c3b02; the machine's load varied, so the ratios are rough.

**Cost.** A command that writes such a list still does that work. So did one that accessed any other record, which [was fixed later](removed-field-second-access.md).
