# The repair of a record or a key file forgot intact idempotency keys

**Found by** a model that read the runbook. Another reproduced the first part (`lost_record_forgets_keys`).

**How it showed.** After the loss of an ownership record, a repeated deposit applied twice, although its first write had been kept. The only repair of a key file was to lower the retention, so that all cells forgot their older keys.

**Cause.** Only the record lists its key files and holds the newest entries. `accept-loss` took no key under `keys/`.

**Fix.** The record's version mark has a copy of its inline entries. The first attempt missed that the children of a split had no mark, so the case still failed; those with entries now get one.
A rebuilt record gets those, and its shard's entries from every key file of the fleet. A damaged key file can be accepted, which keeps its intact blocks.

| Option | Verdict |
| --- | --- |
| Derive the entries from the cells' stored replies | Those have another hash of the key, and expire after 3 minutes |
| Write a key file in every checkpoint | One more PUT, merge and deletion per checkpoint |
| Copy the list of files into the mark too | A merge of key files can leave the mark unchanged, which would then list deleted files |

**Cost.** A GET and a PUT per such child, beside the write of its parent. A mark grows by up to 24 KiB, and by up to 768 KiB for one checkpoint interval after the move of a busy shard. The effect on a move's time was not measured. The repair of a record reads all key files.

**What remains.** The keys in a damaged block are lost, as are the inline ones if the mark is lost too or was written by 0.4.0. They have no other copy.

**Test.** `AcceptLossIT.keepsIntactBlocksOfLostKeyFile` and `rebuildsOwnershipRecordsAndDeletesVersionMarkOfRunningFleet`, which were not run without the fix. `KeyMarkTest` covers splits, checkpoints and moves.
