# The schema missed that a command had become an alarm's target

**Found by** an independent model tester of upgrades: `unrecorded_alarm_target`.

**Symptom.** Version 2 only began to set an alarm for a command. Version 3 added a required field to its argument, started, and the alarms never fired.

**Cause.** A difference in `trigger_target` alone caused no write, to spare one write after the upgrade from 0.2.0.

**Fix.** That exception is deleted. The flag only ever gets set, so versions cannot take turns at writing it.

**Test.** `PendingWorkSchemaTest.recordsThatExistingCommandHasBecomeAlarmTarget`. `StorageFormatTest` now expects the flag after an upgrade from 0.2.0.
