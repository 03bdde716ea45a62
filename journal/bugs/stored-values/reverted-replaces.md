# One version's `@Replaces` made every version drop the field

**Found by** an independent model tester of upgrades: `reverted_replaces_drops_newer_field`.

**Symptom.** After a version with `@Replaces` had been rolled back, a version without it moved bookings and lost all their phone numbers.

**Cause.** A node took the recorded flag `removed` for an abandonment. A rollback does not clear it, and a node reads it only at its start.

**Fix.** Only the running version's `@Replaces` and `--replaces` abandon a member.

**Test.** `NewerStateTest.versionWithoutReplacesKeepsFieldThatAnotherVersionHasAbandoned`.

**Cost.** An application that removed a field before 0.3.0 or with `--record-schema`, and has not changed since, needs `--replaces`. That is an upgrade step.
