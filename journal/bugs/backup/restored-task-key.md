# A restored handler, alarm or message charged a card again (KI-32)

**Found by** the release's drills, and for a fleet that replaces another by a model's independent test (`replaced_fleet_repeats_charge`).

**How it showed.** Work that was pending in a backup ran again, and scheduled its task under a new idempotency key. The provider got two keys for one renewal.

**Cause.** `TaskMethod` drew a random key each time that cell code scheduled a task.

**Fix.** The key derives from a seed that is stored with the task's cause. [The decision](../../task-keys.md) has the options and the cost.

**Test.** `RestoredHandlerTest` restores seven chains of alarms, messages and handlers at a later time, and an alarm without a seed. Those eight cases fail if the seed is ignored.

**What remains.** A fleet that replaces another forgets the clients' keys since its backup, with their writes. A client's repeat then runs as a new command, with new task keys.
That fleet also reuses the versions since the backup, so clients must discard their tags. A `VersionFloor` for the whole copy would end that, but would make every cell's version jump in staging copies too. It was not tried.
