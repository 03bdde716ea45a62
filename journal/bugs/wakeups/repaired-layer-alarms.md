# A repaired layer stayed damaged, and its alarms did not fire

**Found by** independent model testers of backups and of cell state.

**How it showed.** 90 s after the runbook's repair, 12 of 100 alarms had not fired, and `status` still reported the shard.

**Cause.** Nothing cleared a shard's damaged keys, and a failed scan of a block was never repeated.

**Fix.** `DamagedLayerVerifier` reads each damaged layer every 10 s, from the part that last failed, and clears the key once all
of it is intact. A failed scan is repeated after 30 s.

**Test.** `BlockedAlarmTest.firesAlarmOnceItsLayerIsRestored` fails without it. On real processes 100 of 100 alarms fired (1 run).

**Cost.** One read per damaged layer every 10 s.
