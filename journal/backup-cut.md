# A backup pauses messages, not writes

**Decision.** A backup asks the nodes, through the bucket, to pause messages between cells while it reads the logs and ownership
records. It copies the layers afterwards, at a limited bandwidth, while the nodes postpone deletions. A restore is an ordinary
write of one cell's values, maps and alarms.

**Problem.** Shards are read at different times. A sender that is read late can have dropped a message that its receiver, read
early, lacks. In the other order, the receiver has a message that was never sent.

**Options.** Only the last was built.

- Repair the cut afterwards. A finished message leaves no trace in its sender, so its loss cannot be detected.
- Replay the logs up to a common point. Roll-ups omit checkpointed records and handoffs merge changes, so the history has gaps.
- Pause messages. It costs each node one GET every 5 s.

**Wrong guesses.**

- Nodes first waited for their logged steps to commit before they confirmed the pause. The model's variant without that wait
  passed: a step is logged only after its cause is durable, so a cut may include or omit it. The wait is gone.
- The first code differed from the model in two orders of reads. It took each node's logs from the lease that confirmed the pause,
  although a step may commit in a log that is named later. And it read an unconfirmed node's log together with the cut, not before
  it. Both were found by comparing the code with the model, not by a seed.
- It also omitted, without an error, the log of an owner whose `members/` marker was lost.
- The first limit was on requests. A backup makes few, about 80 a second below, so the limit that users set is on bytes.

**What the simulator detects.** Without the logs, 2 of 6 seeds fail; without the pause, 2 of 15; when a revocation is ignored, 2 of
33. In 100 seeds it detected neither trusting a node that does not confirm, which `BackupTest` now covers, nor pausing only senders,
which matters only when a shard leaves such a node.

On real processes, `BackupScenarios` at first passed even without the pause, probably because one shared log is read almost at
once. Since the backup's requests there take up to 1 s, all three of its copies fail without the pause.

**Measurements.** Six nodes at 3,000 requests/s on a busy shared machine, with 20-150 ms of store latency. Latencies are in ms.

| Cells, bytes | Backup, s | Write p99 / p99.9 before | During the backup |
| --- | --- | --- | --- |
| 42,000, 0.4 GiB, three runs | 16.8, 16.2, 19.0 | 91 / 102, 89 / 101, 95 / 106 | 94 / 104, 93 / 106, 92 / 105 |
| 400,000, 4.2 GiB | 66.6 | 103 / 126 | 98 / 114 |

Exporting 42,000 cells took 13.5 s. Formatting on all cores with the optimizing compiler gave 6.8 s; the two were not timed apart.
Restoring 25,200 carts, of which 11,000 differed, took 16.8 s, and the optimizing compiler made no clear difference to that.
