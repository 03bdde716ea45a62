# A stalled subscriber held 3 MB of kernel memory

**Found by** an independent model tester.

**Symptom.** One scoped token opened 30 streams of a 100 KB result and read none. After 60 writes, the node's sockets held 90 MB. That memory is in
no budget of the node, but counts toward a container's limit. A reader that resumed got 30 outdated results before the current one.

**Cause.** A stream skips results only once its socket refuses a write, and Linux grows a send buffer to 4 MiB.

**Fix.** A stream sets `TCP_NOTSENT_LOWAT` to 4 KiB. The same sockets then held 123 KB, and the reader got one outdated result. A small `SO_SNDBUF`
would also have limited the bytes in flight, and so the throughput to a distant reader. Other systems than Linux keep their default.

**Test.** `EventStreamTest.slowReaderSkipsResultsAndGetsTheLatest`.
