# A rejected call and a refused restore invalidated tags

**Found by** independent model testers (`rejected_call_precondition`, `refused_restore_invalidates_tags`).

**How it showed.** After a callee had rejected a call, its earlier `ETag` got 412, and `import` refused that cell although it had no state. A restore that was refused did the same to every selected cell.

**Cause.** Each system command had to extend the range of equivalent versions itself. The receipts of rejected calls and messages, handlers without a write, and the locks of a restore did not.

**Fix.** `CellState.createChange`, which nodes and the test kit share, decides from the written keys. A command of the runtime is bookkeeping if it changes no state or alarm, and starts no message, call or task. A client's command never is.

**Tests.** `PreconditionTest.keepsTagOfReceiverWhoseHandlerWritesNothing` and `keepsTagAfterLockAndUnlockOfRestore`.

**Cost.** 25 more bytes in those changes.

**Limit.** In a shard that `accept-loss` has rewritten, bookkeeping as a cell's first write still invalidates the tag `"0"`, because the range would otherwise admit the tags of a lost cell.
