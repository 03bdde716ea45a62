# Failures that nothing reported

**Found by** a model's review of the design, by reading. The first four need another defect to occur.

| Place | Before | Now |
| --- | --- | --- |
| A timer of `TaskScope` | An `Error` was only logged, and a repeating timer then stopped for ever | It is handled like an exception, which ends the incarnation. If the scope stays open, the timer repeats |
| `FleetNode` | After a failure in an incarnation's end or construction, the node never rejoined | The other steps run, and the rejoin is repeated with its backoff |
| `AdmissionControl` | A failure in the statistics leaked the budgets | They are released first, and the failure is reported |
| `ScopedTokenHandler` | A failed verification left the connection without reads | The failure is logged, and the connection closes |
| Malformed peer messages | Discarded | Logged |
| `ClaimPrefetcher`, `LogRecovery` | Every failure of optional reads was discarded | All but damage are logged |
| `LogHost` | A client's damaged lease, and the stop of the log that follows, had no log line | Both have |

**Test.** `TaskScopeTest.reportsErrorOfRepeatingTimerAndRunsItAgain`. The other rows have none.

**Cost.** None without a failure.

**Rejected.** Exiting after a failed rejoin: `core` has no way to end its process, and a repeat also survives a transient cause.
