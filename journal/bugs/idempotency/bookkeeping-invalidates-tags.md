# A rejected call and a refused restore invalidated tags

**Found by** independent model testers (`rejected_call_precondition`, `refused_restore_invalidates_tags`).

**How it showed.** After a callee had rejected a call, its earlier `ETag` got 412, and `import` refused that cell although it had no state. A restore that was refused did the same to every selected cell.

**Cause.** Each system command had to extend the range of equivalent versions itself. The receipts of rejected calls and messages, handlers without a write, and the locks of a restore did not.

**Fix.** `CellState.createChange`, which nodes and the test kit share, decides from the written keys. A command of the runtime is bookkeeping if it changes no state or alarm, and starts no message, call or task. A client's command never is.

**Tests.** `PreconditionTest.keepsTagOfReceiverWhoseHandlerWritesNothing` and `keepsTagAfterLockAndUnlockOfRestore`.

**Cost.** 25 more bytes in those changes.

**What went wrong.** At first the range was invalid in a shard that `accept-loss` had repaired, where a cell's first version jumps. A second model tester showed that a rejected call then still blocked `import` (`floor_blocks_import`).
The range now starts at 0 there too, and the versions between 0 and the jump never match. `LostCellTest.keepsOnlyTagOfEmptyCellThroughBookkeeping` covers that.
