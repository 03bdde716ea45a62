# An unreadable layer delays other large loads (open)

**Found by** an independent model tester of the core's fixes.

**How it shows.** With four layers whose GETs fail, 16 intact cells of 20 MB got retryable errors for about 60 s on a heap of 512 MiB. On
83c3b02, 12 of them did not answer at all in 90 s.

**Cause.** A load holds its share of the memory for large operations during the 15 s in which `RangeReader` retries.

**Why it is open.** Any retry can succeed and then needs that memory. Giving it up between retries means restarting the whole load, with
the count of failures kept elsewhere. That was not tried.

**Test.** `KnownIssuesTest.loadsLargeCellWhileLayerOfAnotherIsUnreadable` is expected to fail.
