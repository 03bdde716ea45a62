# `restore` and `call` skipped a mistyped type and reported a success

**Found by** an independent model that tested the restore.

**How it showed.** `restore --type cart,inventroy` restored only the carts and exited with 0, so the stock no longer matched the orders. So did
`--type 'cart, inventory'`. With `--delete-newer`, a mistyped cell or a selection of nothing also succeeded. `call` skipped a type in the same way.

**Cause.** The commands failed only if no cell matched, which was sufficient while `--type` took one value. `--delete-newer` had no such check,
because the backup may lack its cells.

**Fix.** Each named type and cell must exist, before any cell is locked or called. With `--delete-newer`, it may exist in the fleet instead, which
costs one more scan in that case only. A type counts even if `--id-prefix` excludes all its cells, so one command line serves every merchant.
The schema was rejected as the list of types, since the example types record none.

**Tests.** `RestoreMessagesIT.refusesSelectionWithPartThatMatchesNoCell` and `BulkCommandsIT.callsNoCellIfOneTypeIsMistyped`.
