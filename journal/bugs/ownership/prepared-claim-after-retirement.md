# A slow successor served a shard without its owner's last writes

**Found by** an independent model tester of [prepared claims](../../prepared-claims.md), before they were released.

**How it showed.** In virtual time, the successor's GET of the recovered records was delayed by 20 s. It then answered a query with version 0 instead of 1, and without an error.

**Cause.** After 2 s another node wrote the claim for the successor. After 8 s the owner's lease was retired, which clears and deletes its recovered records. The GET found nothing, so the
successor read the lease again, and built its claim from no records. An ordinary claim of that kind fails at its conditional write. A prepared one is served before that write, and
accepts a conflict with a record that has the same owner and files.

**Fix.** A successor serves early only from a lease in state `RECOVERED`. Otherwise it writes the claim first, and serves the record that the conflict returns.

**Why the checks missed it.** The model had no retirement. It now has, with the variant `SERVE_AFTER_RETIREMENT`. The simulator has no fault that delays only this read.

**Test.** `PreparedClaimTest.successorThatReadsRecoveryAfterOwnerHasRetiredKeepsItsChanges` fails without the fix.
