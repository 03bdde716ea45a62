# `--read-check witness` served stale reads

**Found by** the project's own audit, and reproduced by an independent model tester.

**How it showed.** After an owner and its witness were suspended together with their clocks stopped, 5 of 5 reads were stale.

**Cause.** A witness's grant ends by its clock. No timeout is safe while both clocks stand still, and waiting for the witness
would block a recovery when both nodes die.

**Fix.** Every read is confirmed through the log or the bucket. The flag and `--machine-id` are accepted and ignored. A node
refuses to confirm as a witness, so an earlier node that picks it falls back to the bucket. `ReadRevocation` stays, because two
earlier nodes can still grant to each other. The simulator cannot run such nodes, so its 13 mutations of witness reads are gone;
`ReadRevocationTest` covers the code that remains. [witness-reads.md](../../witness-reads.md) has the removed design.

**Test.** `ReadRevocationTest.neverConfirmsReadsAsWitness`. On real processes the resumed owner answered 5 of 5 reads with 503 (1
run).

**Cost.** Reads with that flag take a round trip to the bucket, like all others; their p99 was 7 to 9 ms. The metric
`witness_checks` is gone.
