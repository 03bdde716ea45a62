# Three gaps of the strict schema check (open)

**Found by** an independent model tester of the fixes to cell execution. Each repeated 2 of 2 times on real processes.

**A declared removal is refused.** A known version clears `removed` from its members, so after a restart of the earlier version on 83c3b02 a
required field counts as in use, and `@Replaces` does not suffice. 83c3b02 accepted that version.

**A rollback is refused.** A fingerprint of 83c3b02 counts only for the first version that has it, since a later one may differ in state
that the older scanner missed. Two versions that both ran there can share it.

**A removal is accepted.** An argument's field counts as optional by its widest recorded type, also if that version was withdrawn.

**Tests.** The three methods of `SchemaKnownIssuesTest` are expected to fail. No fix has been tried.
