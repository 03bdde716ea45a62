# A common step of the store's and the nodes' clocks fired alarms early

**Found by** a model's independent test, which disproved our [verdict](small-fleet-date.md) that no fix was possible.

**How it showed.** A node and its store shared a host. Its wall clock was an hour ahead for 4 s, and an alarm that was due in 30 minutes deleted its cell.

**Cause.** `StoreClock` accepts an interval that either local clock shows, because the monotonic clock stops during a suspension. So it saw no jump, and the vote agreed.

**Fix.** `MonotonicDateBound` continues the last undisputed `Date` by the monotonic clock alone. For 90 ticks after the headers leave it, the earliest time is at most that. A peer's time at a join ends this sooner.
The time that cells get, and the history's epoch, are unchanged.

**Test.** `WrongDateTest.firesAlarmsOnTimeIfStoreDateAndAllWallClocksStepAheadAndReturn`. The simulator has no such fault, so the rule has no mutation.

**Cost.** After a suspension that stops the monotonic clock, or a common step that corrects an error, alarms and task retries are up to 90 s late.

**What remains** is KI-85: a step ahead that lasts longer or precedes the node's start, and an alarm that is set during a common step back.

**Rejected on paper.** Refusing the time for those 90 ticks would fix the step back. But a monotonic clock that runs fast or jumps ahead gives the same input, and a node must serve the time through that, as `ClockScenarios` requires.
