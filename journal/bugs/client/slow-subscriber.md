# A slow Python or TypeScript subscriber fell behind without bound

**Found by** an independent model tester, with the case `slow_subscriber_backlog`.

**Symptom.** With 10 writes a second and 0.5 s of work per event, both were at about 100 of 300, ten seconds after the last write.

**Cause.** A node skips results only when its socket is full, but the client's buffer holds thousands, and both clients yielded each.

**Fix.** A reader drains each connection and keeps only the latest result, as in the Java client. Both then reached 300. Reconnections still happen on demand,
so an abandoned iterator holds at most its current connection.

**Cost.** Python uses a thread per open subscription, and needs urllib3 2.3 to interrupt its read. TypeScript waits one timer tick after a slow consumer, which
may have blocked the reader.

**Rejected.** Draining in the consumer's thread, because `select` does not see the buffers of TLS and `http.client`.

**Test.** "skips the results that arrive while the consumer is busy" in `subscription.test.ts`, and `test_skips_results_that_arrive_while_consumer_is_busy`.
