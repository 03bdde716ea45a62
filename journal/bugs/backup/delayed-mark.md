# A reader of the bucket showed a write that the recovery then omitted

**Symptom.** A node crashed during a write whose segments were lost, and whose mark was stored after the recovery had read the marks. `inspect`, an export or a backup
that ran before the recovery was published showed version 2 of the cell. The fleet continued from version 1. No client had seen an acknowledgement.

**Cause.** Seals stop segments, but not marks. Since [marks hold batches](../../paired-commits.md), the content of a sealed log could still grow.

| Option | Verdict |
| --- | --- |
| The reader ignores the marks' batches | It would silently omit acknowledged writes whose segments were deleted, which 60a4fa4 reports |
| The reader refuses whenever only a mark holds a batch | About half of all crashes under load leave such a batch, so no stopped fleet could be backed up |
| The recovery seals the marks too | 48 further PUTs after the reads, so one more round trip in each takeover. A reader could still precede them |
| The recovery reads the marks after its client's fence | Clients that fail with their writer share one reading, which may precede their fences |
| **The recovery reads the marks after the first of its seals** | Chosen. The fastest of 40 PUTs takes about 23 ms on a store of 20-150 ms, by calculation |

**Fix.** A reader that finds no seal after it has read the marks knows that every recovery will see at least those. Otherwise, and in a closed log, a batch that only a
mark holds is *provisional*. If it would lengthen an owner's records, the reader waits until that owner is recovered or has committed it elsewhere. After 30 s it fails, and
asks for a node to be started. `DelayedMarkTest` has both orders and the timeout. Its third case fails if the recovery does not wait for a seal.

**Independent check.** `spec/delayed_mark.pml` models both orders. The simulator's reader omits provisional records instead of waiting, so it finds fewer records than before, and its checks for lost writes
are as strict. It does not exercise the wait.
