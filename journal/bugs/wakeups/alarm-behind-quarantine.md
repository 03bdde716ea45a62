# One alarm that exceeded a limit blocked its cell's later alarms

**Found by** an independent model tester of the cell API.

**How it showed.** A valid alarm had not fired after five quarantine periods.

**Cause.** The failing alarm was the earliest, so it ran first after each quarantine and renewed it.

**Fix.** A round sends the alarms whose own handler has failed last.

**Test.** `BlockedAlarmTest.firesAlarmBehindOneThatQuarantinesItsMethod` fails without it. On real processes the alarm fired after
32 s (1 run).

**Cost.** None.
