# The rename of a second family of formatted names was accepted

**Found by** an independent model tester of the fixes of the schema check: `second_name_family`.

**Symptom.** After 70 names `day-%d`, `refund-%d` was not recorded. A version that renamed it to `credit-%d` started, and 500 cents read as 0.

**Cause.** A class had one budget of 64 names, and nothing recorded that it was exceeded.

**Fix.** Names that differ only in digits have a budget of 16, and a class one of 128. Beyond either, an overflow entry records the pattern. Unless a later version declares that pattern, each of its new `@State`s that matches
no recorded name needs the confirmation `@Replaces("ledger.*<unrecorded>")`. The families only make that rare; the overflow entry makes the rule complete.

**Test.** `ComputedStateNameTest`: `recordsSecondFamilyAfterAnyNumberOfNames` and `refusesNewDeclarationThatMayRenameUnrecordedName`.

**Cost.** An application with more than 128 names such as `user-alice` needs that confirmation when it declares a new state.

**Rejected on paper.** Recording only the family's pattern: `tier1-%d` and `tier2-%d` would be one name, and `@State(name = "tier1-*")` would not cover it.
