# An idle Python subscription reconnected every 12 s

**Found by** an independent model tester, with the case `python_idle_subscription`.

**Symptom.** Its requests came at 0, 12.3 and 24.4 s.

**Cause.** The first parameter of `urllib3.Timeout` is `total`, which also limits each read to less than the interval of a node's comments.

**Fix.** It is passed as `connect`.

**Test.** `test_keeps_connection_that_is_silent_for_longer_than_attempt_timeout`.
