# Two regressions of the small fleet's vote

**Found by** a model's independent test of [that vote](small-fleet-date.md), on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Of two nodes, one had a wall clock 30 s behind. After the `Date` was wrong for 3 s, the correct node stayed in `wrong_date` | In any dispute without an earlier majority, a pair's node took its peer's clock, which kept the dispute alive. The rule was meant for a dispute that three voters had raised | Only such a dispute continues, and by the clock that is closer to those voters' median. It therefore also ends when the `Date` returns |
| Beside a node of 0.3.0, a step of the wall clock took the time from cells | A peer without a sample counted as disagreeing, so no majority was retained | A peer that has answered without a wall clock is no voter. One that has not answered still disagrees |

**Tests.** `WrongDateTest.disputeOfPairThatHasNeverAgreedEndsWhenDateReturns` and `toleratesStepOfWallClockBesidePeersThatReportNone`.

**Cost.** One set entry for each peer of 0.3.0.

**The mutations `follow-date-jump` and `serve-unconfirmed-time` still remove two rules.** Under the simulator's faults one clock is wrong at a time, so the vote disputes every jump that the rule for jumps
holds back. That rule matters alone only before the first vote, or if wall clocks are wrong too. `StoreClockTest.boundsContainTrueTimeWhileHeadersAreWrong` runs without a vote, and so covers it.
