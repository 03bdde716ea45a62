# Heap growth delayed a recovery and a stop

**Found by** the fault scenario `JoinScenarios`.

**Symptom.** A joining node served 9.7 and 11.0 s after the loss of all its peers, and SIGTERM did not end the growth.

**Cause.** The join waited for the growth, for up to 10 s, whatever happened meanwhile.

**Fix.** The growth is cancelled, and the join continues, once the node drains or no peer accepts shards.

**Test.** `HeapGrowthTest` and a row of `HeapPreallocatorTest`, which failed without the fix.

One run of the scenario after the fix passed. The node exited 2.9 s after SIGTERM, but the time from the loss of all peers to service was
still 9.5 s. That figure includes the recovery and the probe writes, so the growth may never have been its main part.

An earlier `OutOfMemoryError` during the growth, with G1, a heap of 256 MiB and 64 processors, had a fix that no real join had verified.
Ten such joins each grew the heap by 120 or 128 MiB, became ready and exited with 0. `HeapPreallocatorTest` now has that configuration.

**Cost.** After a cancellation, requests take the page faults that the growth avoids.
