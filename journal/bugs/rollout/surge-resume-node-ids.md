# A resumed surge started extra nodes

**Found by** an independent model tester of deploys.

**Symptom.** Repeating `rollout --surge 1 --node-ids web1-v1,...` started `web1-v1-v2` beside `web1-v2`.

**Cause.** The suffix of an id was recognized only from the version of a running node, and `web1-v1` had already been stopped.

**Fix.** An absent node is done if a node of the target version has the id of its successor, for any suffix that starts with a
hyphen.

**Test.** `RolloutCommandTest.resumedSurgeSkipsListedNodeThatItHasReplaced`, which failed before.

**Cost.** None.
