# A backup pauses messages, not writes

**Decision.** A backup asks the nodes, through the bucket, to pause messages between cells while it reads the logs and ownership
records. It copies the layers afterwards, while the nodes postpone deletions.

**Problem.** Shards are read at different times. A sender that is read late can have dropped a message that its receiver, read
early, lacks. In the other order, the receiver has a message that was never sent.

**Options.** Only the last was built.

- Repair the cut afterwards. A finished message leaves no trace in its sender, so its loss cannot be detected.
- Replay the logs up to a common point. Roll-ups omit checkpointed records and handoffs merge changes, so the history has gaps.
- Pause messages. It costs each node one GET every 5 s. With the pause removed, the eighth simulator seed lost a message.

**A wrong guess.** Nodes first waited for their logged steps to commit before they confirmed the pause. The model's variant
without that wait passed: a step is logged only after its cause is durable, so a cut may include or omit it. The wait is gone.
