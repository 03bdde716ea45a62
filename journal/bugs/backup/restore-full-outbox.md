# A restore with a long outbox failed after it had replaced other cells

**Found by** a model's independent test, `restore_full_outbox`.

**Symptom.** With 200,000 pending messages in one cell, every run ended with `messages_too_large`, and all selected cells stayed locked.

**Cause.** The replacement used the transaction of cell code, whose limit of 64 MiB counts 128 bytes for each key. Nothing checked a size before the first replacement, and each run also cancelled what the previous one had cancelled.

**Fix.** A restore step has no such limit, because its request and its cell bound it. A step omits the cancellations that an earlier run has written. The one remaining limit is the admin API's body of 64 MiB,
and the run checks it for every cell before the first replacement, and aborts.

**Rejected.** Splitting a replacement into several steps. An owner of 0.4.0 would ignore or refuse them, and only a cell whose handlers have filled its outbox beyond 30 MiB, or with over a million messages waiting for it, needs that.

**Test.** `RestoreStepsTest`, and `RestoreRunTest` for the refusal.

**Cost.** The owner holds about 128 bytes per message during the step. An owner of 0.4.0 still has the old limit.
