# `rollout` never restarted a crashed node in a fleet of two

**Found by** an independent model tester of the operator commands.

**Symptom.** The second node was killed while the canary was observed. The rollout waited for "Node a is the last ready node"
until `--gate-timeout`, and so did its rollback. 83c3b02 did the same.

**Cause.** A node that was once ready needs the gate, which does not know which node is next.

**Fix.** If a current view of a ready node shows the next node as not ready, `rollout` asks with `allowDowntime=true`. The gate's
other conditions still apply, and `rollout` itself requires another ready node.

**Test.** `RolloutCommandTest.restartsNodeThatHasCrashedBesideLastReadyNode`, which failed before. The tester's script passes
(1 run).

**With `--surge`.** An independent model tester of this fix found that a surge still waited for that reason before it started the
crashed node's successor. A start stops no node, so it now asks with `allowDowntime=true` as well. Test:
`RolloutCommandTest.surgeReplacesNodeThatHasCrashedBesideLastReadyNode`.

**Cost.** None.
