# `call` recreated a cell that was deleted during the run

**Found by** a model, by reading. The manual had it as a caveat.

**Cause.** The list of cells comes from one scan, and each command was unconditional.

**Fix.** Each command has `If-Match: *`, and a 412 counts as a deleted cell.

**Test.** `BulkCommandsIT.skipsCellThatIsDeletedAfterScan`.

**Cost.** The precondition changes the fingerprint. If this release repeats a run of 0.4.0 under the same key, the cells that have had the command answer 422, and do not run it again.
