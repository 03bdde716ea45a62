# An unreadable layer delayed other large loads

**Found by** an independent model tester of the core's fixes.

**How it shows.** With four layers whose GETs fail, 16 intact cells of 20 MB got retryable errors for about 60 s on a heap of 512 MiB. On
83c3b02, 12 of them did not answer at all in 90 s.

**Cause.** A load holds its share of the memory for large operations during the 15 s in which `RangeReader` retries.

**Fix.** While another operation waits for that memory, the load's reads give up after three confirmed failures, which take about a second. That is
the rule for a layer that has already failed. Its cells get the retryable 503 `object_unreadable`. A load that delays nothing still retries for 15 s.

**Rejected,** without being built. Releasing the memory between retries leaves the load's other layers on the heap, so many stalled loads could
fill it. Restarting the load needs a flag through every layer of the read path, and shared reads of an index would pass the restart to other callers.

**Cost.** Each unreadable layer still delays the others by that second. A scan for due alarms does not use the short rule.

**Test.** `UnreadableLayerTest.loadsLargeCellWhileLayerOfAnotherIsUnreadable` failed before.
