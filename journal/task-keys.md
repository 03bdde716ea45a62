# Idempotency keys of tasks that survive a restore

**Decision.** Every alarm, message and continuation stores a seed of 16 bytes. A client's command draws a random one. A handler derives the seeds of what it stores, and the keys of its
tasks, from its trigger's seed, the cell, the target with a task's argument, and the number of earlier uses of that target in the call (`WorkSeeds`).

## Problem

A task's key was random for each run of the code that scheduled it. A restore, a replacement by a backup and `accept-loss` all bring pending work back, which then
[charged a card again](bugs/backup/restored-task-key.md).

## Options

Of the rejected options, only the key without the argument was built, in 713d1ff2.

| Question | Option | Verdict |
| --- | --- | --- |
| What identifies the cause | Its sequence number | A restore renumbers work, an alarm has none, and two fleets have the same numbers |
| | Only a refusal unless `--allow-external-effects` | Every shop passes that option, and a replaced fleet has no such step |
| | A random seed per cause | It covers one step. The second handler of a chain would get a new seed |
| | **A seed that derives from the trigger's** | It covers chains of any length, across cells |
| The task's argument | Omit it | Chosen at first, on the guess that a provider refuses a used key with other parameters. It [lost new charges](bugs/backup/new-task-with-used-key.md) |
| | **Hash it too** | An argument with the time, or with an amount that a fixed version computes differently, charges again, as in 0.4.0 (KI-90) |
| The date of an alarm | Hash it too | "Charge in 10 s" would get another key in the second run |
| | **Omit it** | The *n*-th period of a restored periodic alarm has the key of the *n*-th period before, which agrees with the restored state |
| A client's command | Derive from its idempotency key | A client may use the key again after its retention, and the provider would drop that payment |
| An alarm of 0.4.0 or of an import | A random seed | Renewals that were scheduled before the upgrade would stay unprotected for months |
| | **Its name, date, method and argument** | Two such alarms share keys only if all four are equal in one cell |
| A message or continuation of 0.4.0 | **A random seed** | They are pending only briefly |

An export has no seeds, so an import keeps the seed of an alarm that it does not change.

## Cost

18 bytes per pending alarm, message and continuation and per delivery, one SHA-256 for each, and 16 random bytes per client's command that stores one. No wait was added. The CPU time was not measured.
A node of 0.4.0 keeps the field and ignores it, so a handler that runs there has the old bug.
