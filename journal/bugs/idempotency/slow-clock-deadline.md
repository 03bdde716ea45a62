# A slow clock extended the 10 s deadline

**Found by** the [final audit](../../final-audit.md), at 12.7 s with a monotonic clock at 60% of the true speed. The manual then excluded rates below 80%.

**Cause.** The entry node measured its 7.5 s wait for an owner by its monotonic clock alone.

**Fix.** `ClockRateEstimator` compares that clock with the store's `Date` in windows of 20 s. Each gives an upper bound on the rate, and the
highest of the last three scales the wait. A right clock has a bound of at least 1, so its node behaves as before. At 60%, the answer
now takes 8.1 s instead of 12.6 s. Both figures are in virtual time. A process under libfaketime
[answered after 8.1 s](slow-clock-store-pause.md) at 50%.

**Test.** `KnownFleetIssuesTest.answersWithinTenSecondsWithSlowClock`, which was expected to fail, and `ClockRateEstimatorTest`.

**Cost.** A `Date` that runs fast for three windows shortens the wait, to at least 1.9 s. Such a request gets a retryable error.

**Rejected by reasoning.** A deadline in the store's date needs no estimate. But a node's date is up to 2 s old, and jumps after an outage,
so that deadline would end requests early on nodes whose clocks are right.

**Not fixed.**

- The first minute of a slow clock: `KnownFleetIssuesTest.answersWithinTenSecondsInFirstMinuteOfSlowClock` is expected to fail. Fewer
  windows would shorten that time, but one window cannot tell a slow clock from a jump of the date.
- Rates below about 20%. A node acts only when a timer or a packet arrives, so no bound holds for every rate.
- The HTTP listener's own timeouts and the 40 s of a stop still use the unscaled clock. They must hold while the event loop is stuck
  or the store is down. Scaling them by the last estimate was not tried.
