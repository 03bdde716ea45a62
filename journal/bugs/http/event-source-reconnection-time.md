# A deploy left each EventSource with a reconnection time of 1 ms

**Found by** an independent model tester, with the case `event_source_reconnection_time`.

**Symptom.** At the next outage, Chromium made 1,251 connection attempts in 6 s for one stream.

**Cause.** A stopping node sends `retry: 1`. The client libraries use it once, but an `EventSource` keeps it.

**Fix.** A `retry` of 500-2,000 ms follows the first result of each stream. One of 200-400 ms follows `node_stopping`, for a browser that finds no other node.
The libraries use the value within the event.

**Cost.** A browser reconnects 200-400 ms later in a deploy, and so may the TypeScript client of 0.4.0, which takes the last value of a chunk.

**Rejected.** A longer `retry` within the event, which would [delay the libraries' events in a deploy](../../subscriptions.md#reconnections-in-a-deploy).

**Test.** `EventStreamTest.sendsResultsAndRejectionsUntilProblemClosesStream` and `stoppingNodeEndsItsStreamsAndRefusesNewOnes`.
