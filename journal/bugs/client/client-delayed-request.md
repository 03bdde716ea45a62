# A request that a proxy delayed applied its command twice

**Found by** the design of [pause detection](../../pause-detection.md), which lists it as not covered.

**Symptom.** A TCP proxy held a Java client's first attempt, and the retry succeeded. Delivered 215 s later, the first attempt got 200,
and the total was 2.

**Cause.** A request's deadline started when it reached a node, and by then the key's record had expired.

**Fix.** A command has the header `Cell-Deadline`, a date of the store. The entry node forwards the earlier of that and its own deadline,
which owners of all releases enforce. The client takes the date from its route table and adds the time on its monotonic clock, so its wall
clock may be wrong. The deadline is 105 s after the call, or 45 s for a possible repeat: both precede the record's expiry.

The same delayed request now gets 503, and the total stays 1.

**No fix is possible for a request without a deadline.** Once the record has expired, the node is in the same state, and receives the same
bytes, whether the request is a delayed copy or a new use of the key, which must run. Only records that never expire would tell them apart,
and they would grow without bound and outlive deleted data. A connection's age does not help, since a proxy opens a new one. Any HTTP
client can send the header. An entry node of an earlier release ignores it.

**A gap in the first fix.** An independent model tester of these fixes suspended a client for 215 s with both clocks stopped, after a lost
response. The retry computed a new deadline from a new table, and the total was 2. A call's deadline now never increases, unless its key is
new and each attempt was unsent or got `request_expired`. Without that exception, every first command after a suspension would fail.
`CallDeadlineTest.extendsDeadlineAfterSuspensionOnlyIfNoAttemptCanHaveRun` shows both.

**A repeat that has no date yet.** A new client repeated a key while its seed was down, and was suspended in that way. It computed the
deadline from its first date, and the total was 2. Once a possible repeat has failed to get a date, the wall clock at its start now
bounds its deadline (`CallDeadlineTest.limitsRepeatByWallClockIfItWaitedForFirstDate`). If that clock lags by over 15 s, this one call
can fail with `request_expired`. Bounding every first call was rejected: with a lagging clock, no short-lived client could use its own keys.

Three clients that were suspended after a failed fetch kept a total of 1. In an earlier run on a saturated machine, one of two clients
that were suspended 4 s after the call had a total of 2; a first fetch took about that long there.

That case remains: a suspension during the first fetch (`CallDeadlineTest.limitsRepeatThatIsSuspendedDuringFirstFetchOfDate`, expected
to fail). The client's clocks and the fleet's answers then equal those of a process with a lagging clock that starts later with a new
key, whose command must run. No rule serves both. If the wall clock was ahead by the suspension's length, or the suspension comes just
before the call, even the rejected rule sees nothing.

**Test.** `CallDeadlineTest.sendsDeadlineInStoreDateThatPrecedesExpiryOfRecord` and
`FleetIntegrationTest.refusesCommandAfterItsDeadlineOnEveryNode`. Each fails without its half of the fix.

**Cost.** A client's first request, and the first after an idle hour, waits for a route table. After a suspension of the client or a
forward jump of the store's date, commands can be refused and retried until the next table arrives. Those that may have run, or have
the caller's key, then fail at their retry timeout.
