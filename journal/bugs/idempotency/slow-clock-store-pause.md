# A pause of the store suspended the correction for a slow clock

**Found by** an independent model tester of the [slow clock's fix](slow-clock-deadline.md), with libfaketime.

**How it showed.** A node's clocks ran at 50%. In a first pause of the store it answered after 8.1 s, and in a second one, 25 s later, after 11.9 s.

**Cause.** A window of `ClockRateEstimator` begins when its first request was sent. After a pause, that request is as old as the pause, so
the window's bound on the rate was far too high. The highest of three windows counts, which is about a minute.

**Fix.** If a window began with a round trip of over 0.5 s, the next faster response begins it again. The tester's script now gets its answers
after 8.5 and 8.6 s (one run).

**Failed attempt.** Waiting for a fast response whose date has caught up made a right clock look slow if the slow responses came from a server
that is 5 s ahead. The window now stays as it is if the first fast response has an earlier date.

**Test.** `ClockRateEstimatorTest.keepsEstimateOfSlowClockAfterStorePause` failed before. `ignoresSlowResponsesOfStoreServerThatIsAhead` fails with that attempt.

**Cost.** None measured.
