# A stream's first event came after 11.2 s

**Symptom.** The [release check](../../release-check.md) saw this on a cold fleet with 39% steal. Ordinary requests were answered within 9.1 s.

**Cause.** A stream's deadline began when the event loop took it from the admission queue, where it can wait for 3 s. A request's includes that wait.

**Fix.** The first read of a subscription counts the wait too. `SubscriptionTest.countsQueueDelayTowardDeadlineOfFirstResult` fails without it.
