# Light or waiting traffic was shown as none

**Found by** an independent model tester of the dashboard.

**Symptom.** At 1 request/s, the page said "No requests" in 9 of 10 samples. In a store outage it showed a p99 of 0 ms while
requests waited 7.5 s.

**Cause.** Hot cells came from every seventh request, rates were rounded down for each node, and a window without a response had
the latency 0.

**Fix.** The first 100 requests of a window are all counted, and rates come from counts. A latency without a response is a dash,
and the chart adds the age of the oldest unanswered request, which reached 7,471 ms in a real outage.

**Test.** `ActivityMonitorTest.reportsSingleRequest` and `DashboardTest.showsLightTrafficAndWaitingRequests`, which failed before.

**Cost.** Three more gauges.
