# The load of a 4 MB cell ended its next owner

**Found by** a model's independent test of the storage, as the case `page_load_oom`.

**How it showed.** A value of 4 MB was overwritten 85 times while the store throttled the merges. After the owner's crash, one query ended a node with a heap of 272 MiB.

**Cause.** A page's load fetched that page from every run at once, and merged them at the end. Loads of whole cells already worked in batches.

**Fix.** `ShardContent.readMergedPage` reads batches of 8 MiB, and merges each into the page so far. The load reserves that peak instead of the sum of all runs.

**Test.** `CellFileTest.readsPageOfOftenOverwrittenValueInBatches`, which uses the new method. The case passes with 74 layers.

**Cost.** One round trip for each 8 MiB of the page's versions. A page of the usual size has one batch.

**Rejected.** Reading from the newest run until the key is found would skip old versions, but a page also covers other keys, and its version chain is what reveals a missing layer.
