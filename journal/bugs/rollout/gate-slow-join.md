# A canary that needed 10 s to join was not observed

**Found by** an independent model tester of deploys as a suspicion, and confirmed by an independent model tester of upgrades.

**Symptom.** With the canary's listings throttled for 11 s, the gate opened in the second in which it became ready, and three of
four nodes got a failing version.

**Cause.** The timeout for a canary that gets no request was counted from the start of its lease.

**Fix.** Each node reports with its samples how long ago it joined, and the timeout counts from then.

**Test.** `VersionPairTest.countsFirstRequestTimeoutFromEndOfJoin`, which fails without the fix.

**Cost.** One optional field. An idle canary is observed for longer, by the duration of its join.
