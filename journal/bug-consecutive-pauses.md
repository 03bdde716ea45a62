# Two short pauses make a half-loaded node refuse requests

This bug is open. It is a regression of the [concurrency limit](bug-overload-refusals.md).

**Found by** an independent model tester of the HTTP server.

**How it showed.** A node served 3,000 commands/s on one of its two cores, and paused twice for 120 ms, 20 ms apart. In 3 of 12 rounds,
70-849 requests got a retryable 429, for up to a second. 83c3b02 refused none in 7 rounds, and one pause of 250 ms caused none in 6.

**Cause**, by reading. Two consecutive late timers begin an overload, which lasts for at least 1 s. The backlog of the pauses then exceeds 400 ms of throughput.

**No fix was tried.** Requiring three late timers would move the trigger to three pauses. It would also admit more at the start of a real
overload, which is what made refusals slow, so it needs repeated runs of `OverloadScenarios` on idle cores.

**Test.** `ConcurrencyLimitTest.admitsBurstAfterTwoConsecutiveStalls` is expected to fail.
