# A successor deleted the layer of a rival's claim, with acknowledged writes

**Found by** two independent model testers of 0.4.0, one by reading the storage code and one with faults on real processes (`rival_claim_layer_sweep`).

**How it showed.** One node of three crashed while the store was slow for its successor, and the third node's backlog was full. Afterwards up to 122 of 211 cells answered 500 `data_corrupt`, for good.

**Cause.** The successor of a [prepared claim](../../prepared-claims.md) serves from a record that it has built but not stored. A rival stored the claim first, and spilled the recovered changes into a layer, because its own backlog was full.
The successor's sweep deleted each layer of an earlier generation that its record in memory lacked. That record had the type `Versioned`, with the ETag of the prepared record, so nothing told it from a stored one.

**Fix.** [Only a confirmed record authorizes a deletion](../../confirmed-records.md). Also, a rival's backlog no longer decides the files of a claim that is made for another node. Before, that difference ended the successor's incarnation even if nothing was deleted.

**Tests.** `RivalClaimTest`, two rules of `ArchitectureTest`, the variant `SWEEP_UNCONFIRMED` of `prepared_claim.pml`, and the mutation `sweep-by-unconfirmed-record`, which 3 of 7 seeds detect. The case lost 0 of 150 cells in one run after the fix.

**Cost.** No request and no wait. A shard's first sweep and first merge start after its record is stored.
