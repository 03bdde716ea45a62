# A stream's first event came after 11.2 s

**Symptom.** The [release check](../../release-check.md) saw this on a cold fleet with 39% steal. Ordinary requests were answered within 9.1 s.

**Cause.** A stream's deadline began when the event loop took it from the admission queue, where it can wait for 3 s. A request's includes that wait.

**Fix.** The first read of a subscription counts the wait too. `SubscriptionTest.countsQueueDelayTowardDeadlineOfFirstResult` fails without it.

**My first fix broke nearly every stream.** The server recorded the time of arrival only for ordinary requests, so a stream had waited since time zero, and 2,808 of 3,041 got `owner_unavailable`.
Its test passed the delay to the core directly. The repeated check found this 18 minutes later. `EventStreamTest.countsOnlyTimeSinceArrivalTowardDeadlineOfFirstEvent` now goes through HTTP.
