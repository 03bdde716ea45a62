# `accept-loss` refused keys that `doctor` had printed

**Found by** a model that followed the runbook on three nodes under load, before the command was released. Each time, all nodes were killed, and objects were damaged at random.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With 12 objects under `records/` damaged, two of `doctor`'s keys were "intact, or no cell depends on it", in two runs | Beside a damaged roll-up, `doctor` read the large changes up to the lease's base sequence too. Their owner deletes those, so it could report an object as missing without any damage | It skips them | `BucketReaderTest.reportsNoLargeChangeThatItsOwnerHasReleased` |
| Only by reading | `doctor` verifies every later large change, and the command confirmed only those that a shard still needed | A damaged large change counts if the failed node's records reference it | `AcceptLossIT.takesEveryLargeChangeThatDoctorNames` |
| With 837 segments damaged, it asked for a key that it had been given, at each attempt. No list of keys worked | The failed node needed one lost log, and one that a recovery could repair. The preview read the second without that repair | The preview seals and repairs a damaged log. Only the corrupt segments of a lost log are deleted | `AcceptLossIT.givesUpRollUpsBesideDamagedSegment` |

**Wrong guess.** The second cause was first taken for the observed one. The next run showed the same refusal.
