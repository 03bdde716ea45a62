# Alarms that read the time after some work never fired

**Found by** an independent model tester of the cell API.

**How it showed.** None of 50 alarms of 300 ms fired in 120 s.

**Cause.** Each ran once without a date, and again at the end of its cell's queue, where it had expired.

**Fix.** A date check covers every attempt that arrived before the check started. Moving the attempt to the head of the queue was
rejected, because speculative outcomes are matched by position.

**Test.** `BlockedAlarmTest.firesAlarmsThatTogetherWorkPastDeadlineBeforeTheyReadTime` fails without it. On real processes 24 of
24 alarms fired (1 run).

**Cost.** None.
