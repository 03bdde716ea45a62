# A surge took an unrelated node for a successor

**Found by** an independent model tester of the operator commands.

**Symptom.** From version `1` to `2`, `node-1` was stopped without a successor, and the surge then failed with a false reason. And
after the canary `shop-2-v2` had crashed beside `shop-v1`, the rollback reported success with one node missing.

**Cause.** The index in `node-1` was taken for a version, so its successor was `node-2`, which was adopted whatever it ran. For a
stopped node, every prefix of its id was tried as the base of a finished successor, also in a rollback.

**Fix.** `SuccessorIds` keeps a numeric suffix if another id has the same base, and adopts only a node of the target version. A
rollback guesses no successor. A resumed surge removes no more than the version of a running node, if the id ends with one. A surge
stops before its first command if a successor's id belongs to a node of another version, or fits two selected nodes.

**Limit.** A stopped `shop-2` in `--node-ids`, beside an unlisted `shop-v2`, looks exactly like a node of version `2` that
`shop-v2` has replaced, and is skipped. So do `node-1` of version `1` and `node-2` of version `2` in a fleet of two.

**Test.** In `RolloutCommandTest`: `surgeDoesNotTakeIndexOfNodeForNumericVersion`, `surgeStopsNoNodeIfIdOfSuccessorIsTaken`,
`surgeRollbackReplacesCrashedSuccessorWhoseIdExtendsAnother` and `surgeReplacesStoppedNodeWhoseIdExtendsAnother`.
All failed before. The tester's two scripts pass (1 run each).

**Cost.** A rollback names the replacement of a crashed `web-v2` as `web-v2-v1`.
