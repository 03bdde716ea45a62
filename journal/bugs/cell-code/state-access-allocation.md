# The runtime's own garbage quarantined cells with large values

**Found by** an independent model tester of the programming model.

**Symptom.** On a heap of 1 GiB, after a version had removed a field, appending to a stored list of 90,000 records (3 MB) got `cell_memory_exceeded` on every try.
So did a command with 110,000 updates of map entries, or 200,000 reads.

**Cause.** The limit of a call's allocation included the parsers and buffers of the runtime. Only a fixed estimate for each scanned entry was subtracted.

**Fix.** The runtime measures what it allocates in each read and write of state (`StateAccessMeter`), and only an estimate of the decoded values counts.
At first nothing of it counted, which was [a regression](retained-reads.md).

**Test.** `StateAccessMeterTest`, whose three original cases failed before.

**Cost.** Each access and each decoded value reads the thread's allocation twice; that time was not measured.
