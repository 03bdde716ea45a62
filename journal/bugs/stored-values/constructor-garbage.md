# An acknowledged list of 1.6 MB could not be read

**Found by** an independent model tester of cell code and memory. It was a regression; 83c3b02 refuses the write.

**Symptom.** A record's constructor checked an email address with regular expressions. On a heap of 1 GiB, the append that reached 60,000 such records got 200. Each later read got
500 `cell_memory_exceeded` and a quarantine, also after a restart.

**Cause.** A write [measures the read](unreadable-value.md) only of a value with over about 115,000 commas, since it assumes 2 KiB per element. This constructor made 4.6 KB of garbage,
and all allocation counted while a value was being decoded.

**Fix.** That allocation counts only for the values that a write measures. A smaller one counts once it is decoded, with at most ten times its JSON, as before. The heap guard and the timeout
still apply during its decoding.

**Test.** `StateAccessMeterTest.readsAcceptedValueWhoseConstructorsMakeMoreGarbageThanTheLimit`, which failed before. In the tester's case, 105,000 records are stored and read, also after two
restarts, and the append to 120,000 gets `cell_value_too_large`.

**Cost.** A read counts the commas of a value above about 115 KB; that time was not measured. The fix also lifted the limit from a constructor that allocates without end, which
[needed a fix of its own](../cell-code/looping-constructor.md).
