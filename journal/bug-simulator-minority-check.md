# The simulator took a fenced node for a voter

**Found by** the simulator, at seeds 22 and 889, after unrelated changes had shifted their traces.

**How it showed.** `HealthyNodeNeverFenced` reported a node that two or three peers had fenced across a partition.

**Cause.** The check was wrong. It excuses the outnumbered side of a partition, and counted a node of that side whose lease was already
fenced, because that node did not know it yet. Such a node has no vote.

**Fix.** Only ready nodes with a live lease count. The check is unchanged for every node on a side that has half of the votes or more.
