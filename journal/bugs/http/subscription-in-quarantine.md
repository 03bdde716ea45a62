# One slow command ended its cell's subscriptions for good

**Found by** an independent model tester, with the case `subscription_ends_in_quarantine`.

**Symptom.** Streams of a healthy query got 500 `cell_quarantined` with `retryable: false`, although the cell served again 30 s later.

**Cause.** The command's recorded failure is a commit, so the query was evaluated during the quarantine. Every `CELL_FAILED` counted as permanent.

**Fix.** For a subscription, a quarantine is a 503 with the same code. The group repeats its read, and after 9 s ends its streams with that retryable problem.

**Cost.** A group reads about twice a second during a quarantine, without running cell code. `data_corrupt` stays permanent, because it needs an operator.

**Test.** `SubscriptionTest.treatsQuarantineAsRetryable`.
