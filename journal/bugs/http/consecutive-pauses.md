# Two short pauses make a half-loaded node refuse requests

This bug is open. It is a regression of the [concurrency limit](overload-refusals.md).

**Found by** an independent model tester of the HTTP server.

**How it showed.** A node served 3,000 commands/s on one of its two cores, and paused twice for 120 ms, 20 ms apart. In 3 of 12 rounds,
70-849 requests got a retryable 429, for up to a second. 83c3b02 refused none in 7 rounds, and one pause of 250 ms caused none in 6.

**Cause**, by reading. Two consecutive late timers begin an overload, which lasts for at least 1 s. The backlog of the pauses then exceeds 400 ms of throughput.

**Failed attempts.** Both pass all of `ConcurrencyLimitTest`, including the test below. Each ran once on a node with one core and 1,500 commands/s, for 12 rounds.

| Variant | Rounds with refusals; refusals | Why it was not kept |
| --- | --- | --- |
| Unchanged | 4; 153 | |
| If a lag above 100 ms began the overload, a punctual next timer ends it | 2; 116 | It fixes only the test. The backlog arrives before that timer |
| A lag above 100 ms needs a third late timer | 0; 0 | A real overload is admitted for one more timer. In the model of `RetryBacklogTest`, that is a whole backlog of 30,000 requests instead of 512 |

Admitting too much at the start of an overload is what made refusals slow, and until the third timer two pauses look like that start.
A retryable 429 is the smaller harm. `OverloadScenarios` was not run with either variant.

**Test.** `ConcurrencyLimitTest.admitsBurstAfterTwoConsecutiveStalls` is expected to fail.
