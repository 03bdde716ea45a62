# A copy of a bucket repeated a payment

**Found by** a model's [independent check](../../calls-and-tasks.md#independent-check), with real processes.

**Symptom.** A cell had an alarm whose handler schedules a payment. The bucket was copied object by object to another prefix before the fleet
had run any task. Both fleets fired the alarm, and the provider got two charges with different keys.

**Cause.** Only the first task recorded the bucket's name in `settings`. An earlier copy had no name, so it recorded its own.

**Fix.** Each finalized node records the name when it finds none, whether or not its application has a task: the first version with tasks
is the one most likely to be tried on a copy. An update that changes nothing is no longer written, so nodes that start together write once.

**Limits.** A copy that was made before finalization, or under the same name and prefix on another store, is not recognized.

**Test.** `TaskGateTest.staysClosedInCopyThatPrecedesFirstTaskOfOriginal`.
