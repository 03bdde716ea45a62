# The simulator took a fenced node for a voter

**Found by** the simulator, at seeds 22 and 889, after unrelated changes had shifted their traces.

**How it showed.** `HealthyNodeNeverFenced` reported a node that two or three peers had fenced across a partition.

**Cause.** The check was wrong. It excuses the outnumbered side of a partition, and counted a node of that side whose lease was already
fenced, because that node did not know it yet. Such a node has no vote.

**Fix.** Only nodes with a live lease count, on both sides. An independent model reviewer confirmed the cause by reading, and found that
a first version, which filtered only one side, could have excused a healthy majority.
