# A value was acknowledged that no call could read

**Found by** an independent model tester of cell code and memory. It was a regression; 83c3b02 refuses the write.

**Symptom.** On a heap of 512 MiB, a command stored a `List<List<Integer>>` of 1.1 to 2.6 million pairs and got 200. Each read got `cell_memory_exceeded`, and quarantined the cell.

**Cause.** [Writes no longer count](../cell-code/state-access-allocation.md) towards the allocation limit, which had refused such a value by accident. A read counts in full while it decodes.

**Fix.** A write of a value with over about 115,000 commas (more on heaps above 1 GiB) decodes it once, element by element, and retains nothing (`DecodingTrial`). If that allocates over 7/8 of
a call's limit, the write throws, and the command gets 500 `cell_value_too_large` without a quarantine.

| Pairs, on 512 MiB, one run each | 83c3b02 | Before | After |
| --- | --- | --- | --- |
| 800,000 | Stored and read | Stored and read | Stored and read, also on 256 MiB |
| 1 million | Refused | Stored and read | Refused |
| 1.1 to 2.6 million | Refused | Stored, unreadable | Refused, also on 256 MiB |

**Test.** `StateAccessMeterTest`: `acceptsOnlyValueThatOneCallCanRead` and `refusesMapEntryThatNoCallCanRead`, which failed before.

**Cost.** On a busy machine, the median of seven appends to a list of 100,000 records rose from 143 to 291 ms, and with 470,000 records from 650 to 750 ms. A list of 750,000 such records is
refused on 1 GiB. 83c3b02 stores it; before this fix, the second append to it exceeded the limit.

**Limits.** The check uses the writing node's limit, and does not prove that the heap has room for a read. It leaves out the constructors of the records around the outermost lists and maps.
