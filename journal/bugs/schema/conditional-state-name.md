# A valid application was refused for a state name that it never opens

**Found by** an independent model tester of upgrades.

**Symptom.** Code that sets `String name = ""`, assigns it in a branch and then opens the state ran on 9fe86a9. After the upgrade the node refused to
start with `invalid name ''`.

**Cause.** The scanner lists every value that can reach an argument, without the conditions. Each had to be valid.

**Fix.** An invalid name or type is ignored if it is one of several alternatives. Opening it still fails that call.

**Test.** A row of `SchemaCheckTest.checksStateWhereverItIsOpened`.

**Cost.** A misspelled name in one branch of a conditional is found at its first use instead of at start-up.
