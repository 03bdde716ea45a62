# A drain waited for a large merge

**Found by** a model's independent test of the core, as the case `drain_behind_merge`, in one run.

**How it showed.** A node with a heap of 512 MiB merged 85 runs of one value, from a store that needed 0.8 s for each. Its drain took 64.7 s.

**Cause.** A step of a merge that is too large to run beside loads holds their semaphore until it has read every run, also after its shard has left. The large chunks of a handoff waited for that semaphore.

**Fix.** Handoffs have their own semaphore. Only a chunk above its capacity, a tenth of the memory limit, still shares that of the loads. A cancelled merge stops at its next batch of 8 MiB, so a drain frees that one too.

**Test.** `PeakMemoryTest.drainDoesNotWaitForMergeOfManyRunsFromSlowStore` allows 8 s of virtual time. Its drains took 13-14 s before the fix, and 2-3 s after it.

**Cost.** A handoff can hold up to that capacity beside a large load or merge. It evicts cells for it, but such a merge may already have evicted all that it can.

**Rejected.** Letting a chunk of any size overtake after a timeout would put two operations of 32 MiB on the smallest heap.

**What remains.** Such a step is weighed by the sum of its runs, although it holds only the merged cell and one batch. So it evicts more than it needs, and large loads get 429 until it ends.
