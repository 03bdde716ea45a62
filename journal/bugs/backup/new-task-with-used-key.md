# After a restore, new charges got the keys of earlier ones

**Found by** an independent model tester of [the derived task keys](../../task-keys.md), before their release (`restored_alarm_reuses_task_keys`).

**How it showed.** A cell billed its queued orders from a periodic alarm. After `restore --all`, clients placed 20 new orders. The cell showed all as paid, and a provider that deduplicates by key dropped 18 and 19 of them in two runs.

**Cause.** The alarm's chain of seeds restarted at the backup, and a key depended on the task's position but not on its argument.

**Fix.** The argument is part of the key, and positions count only among equal arguments. That also makes the keys independent of the order in which a handler schedules different tasks.

**Test.** `RestoredHandlerTest.givesAnotherKeyToTaskThatPaysForSomethingElseAfterRestore`.

**Cost.** A task whose argument has the time is charged again after a restore (KI-90). Both programs schedule one task with another argument from the same trigger, so no key can serve both. A repeated charge is visible and is what 0.4.0 did; a dropped one is silent.

**Open.** A second model tester showed that an equal argument with a `Map.of` gets another key on another JVM, because its JSON has another order (`map_order_changes_task_key`). Hashing a canonical form would fix that, and is not built.
