# The gate's memory check blocked the rollback that it had caused

**Found by** an independent model tester of the operator commands.

**Symptom.** A new version lowered `--memory-limit` from 128 to 64 MiB on two nodes with 91 MB in use. The gate rightly stopped
the rollout, and then failed its rollback for the same reason, so the new version stayed. 83c3b02 did the same.

**Cause.** The check subtracted the fleet's largest node, although a rollback restarts only the smaller canary.

**Fix.** It subtracts the largest node that does not run `toVersion`. That needs no new parameter, which a node of 83c3b02 would
refuse. Without `toVersion`, the check is as before.

**Test.** `GateCapacityTest`, which fails without the fix. The tester's script passes (1 run).

**Cost.** None. While a node of an earlier release answers the gate, it applies its old rule.
