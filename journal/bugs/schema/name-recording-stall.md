# An application with formatted state names stalled after the upgrade

**Found by** an independent model tester of the fixes of the schema check: `name_recording_stall`. It was a regression of [this fix](formatted-state-name.md).

**Symptom.** At 50 queries/s with a store latency of 20 to 150 ms, 200 of 800 got 503, and the slowest took 7.8 s.

**Cause.** Each name cost a read and a write of `schema`, in sequence, and each call waited for the whole queue. A call with many names was also aborted once for each.

**Fix.** One write records all pending names, and a call waits for at most one write before its own. If only the name is unknown, the call runs to its end, so that all its names are pending; its result is discarded.

**Test.** `SchemaGuardTest.recordsAllFormattedNamesOfCallInOneRequest`.

**Cost.** The first opens still wait for the store, for up to 17 names of a family and 129 of a class.

**Rejected on paper.** Recording in the background: a crash would leave data under a name that the next version need not declare.
