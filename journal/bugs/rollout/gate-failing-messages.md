# The gate passes a version whose messages fail in both versions (open)

**Found by** an independent model tester of the operator commands, by reading.

**Symptom.** The new version sent an argument for which the unchanged handler throws. It reached all three nodes with exit code 0, and the
handler had by then failed over 1,700 times (1 run). Such a message is retried without end and blocks the later ones of its pair of cells.

**Cause.** A response counts for the version that runs the handler, and both versions are sampled over the same period. Their rates
of failure therefore rise together.

**Why it is open.** No fix was built. Each of these needs more testing than was possible:

| Option | Obstacle |
| --- | --- |
| Count a message for its sender's version | A stored message does not name that version, and the owner that delivers it may run another |
| Compare with the time before the deploy | A sample keeps only each cell's latest response. A change in traffic would also stop a correct version |
| Close the gate while any handler often fails | Messages that are already stuck would stop every deploy, including their fix |

**Test.** `VersionPairTest.reportsHandlerThatFailsInBothVersionsSinceCandidateStarted` is expected to fail. The example alert
`CellfleetWakeupsFailing` covers such failures after 15 minutes.
