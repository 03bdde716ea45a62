# A suspension that stops both clocks was not detected

**Found by** the design of [pause detection](../../pause-detection.md), which lists it as not covered.

**Symptom.** None was observed. A command that waits in a socket during such a suspension could run after its key has expired. Four runs
hid 212 s from a node's clocks with a preloaded library, and none applied a command twice.

**What prevented it.** In three runs the requests got `pipeline_timeout`: the node asks the kernel for the age of a first or late read,
and the library does not stop the kernel's clock, as a real suspension would. In the run with reused connections they got
`node_unavailable`, because the node had already learned of its fence. Before the store has answered, a request gets a deadline from the
old date, which owners refuse.

**Cause.** Nothing covered a request that is dispatched after the node has rejoined, such as one that waits in a pipeline.

**Fix.** `PauseDetector` treats the store's date as a third clock. If it advances by over 60 s more than the monotonic clock, all
connections are revoked as after a clock step. The check reads the date from which deadlines are computed, so a request has either an
expired deadline or a revoked connection.

**Test.** `NodeServerTest.runsNoRequestFromConnectionThatPredatesJumpOfStoreDate` failed without the fix. `SuspendedEntryTest` covers the
old date.

**Cost.** If the store's clock jumps by over a minute, each connection gets one 503 `clock_step`.
