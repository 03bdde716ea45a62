# One or two nodes accepted a `Date` that was ahead (KI-3, KI-10)

**Found by** a model's audit and the simulator. Both were known issues of 0.4.0.

**How it showed.** With the store's clock 2 hours ahead, a single node fired an alarm an hour early. A task that failed meanwhile was retried 2 hours late.

**Cause.** The [vote](../../date-vote.md) needed three wall clocks. A smaller fleet accepted a small error, one that lasted 90 s, and one from before its start.

**Fix.** Every fleet votes, so an alarm always waits for a wall clock too, and a backoff counts from the earlier of the two times. One or two voters cannot outvote a wrong wall clock, so
`WallClockVote` adds the last majority, which the monotonic clock carries forward, and then the `Date`:

| Voters | Decides |
| --- | --- |
| One | Its wall clock. If that has left the last majority and the `Date` has not, the majority |
| Two that agree | Both |
| Two that disagree | The one closer to the last majority, or without one to the `Date` |

**Test.** `KnownIssuesTest.firesNoAlarmEarlyIfStoreDateOfSingleNodeStaysAhead` and `TaskDispatcherTest.retriesTaskAfterStoreDateOfSingleNodeWasAhead` were expected to fail.
Eight new cases of `WrongDateTest.firesAlarmsOnTimeIf…` failed before the fix.

**Cost.** A single node that starts with a wall clock over 5 s from the store's gets the same input as one behind a wrong store. It now refuses the methods that read
the time, logs why, and fires alarms by the earlier clock. So does a pair whose clocks share that error. A single node whose clocks were both suspended refuses them until NTP corrects its wall clock,
instead of for 90 s; `RestartTest` had to change for that.

**A wrong first version** also let one wall clock hold back the history's epoch. A clock that was behind would have misdated every change, and nothing detects a lag. The epoch of a small fleet therefore
still follows the `Date`. That version also retained a stepped wall clock as the majority, if a store request was in flight during the step and so spanned both times.

**Rejected.** Only lowering the minimum to one voter would take the time from a single node whenever its wall clock steps, and would keep shards from a second node that starts with a wrong one.

## Verdict on a `Date` that most wall clocks confirm

If the store and most nodes agree on a wrong time from the start, or for long, the fleet has no other source. Alarms then fire early, and keys and snapshots expire early. This stays an assumption.
We first said the same of a short common step, because the step that corrects an error looks the same. That was wrong: [waiting only delays alarms](common-clock-step.md).
