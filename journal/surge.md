# Surge deploys

**Decision.** After the canary, several successors start ahead of their turn, and the next drain begins when the previous node is
drained, not when it has exited.

Sixty nodes in 180 s leave 3 s for each. A start took 4.6 s and an exit 2.7 s at the median, so neither can be serial. A drain took 0.76 s.

One run of `bench --workload tenth --scenario warmup:10s,surge`, on a busy machine with 5.5% steal, replaced 6 nodes in 22.9 s, with
1.05 moves per cell and no refusal. No other schedule was tried. [Sixty nodes](real-machines.md#four-deploys-of-60-nodes) took 194 s, with
each successor on its predecessor's VM, where a start took 8.6 s.

## Sixty nodes in virtual time

This is **a simulation**, one seed each, by the program of [the shorter turn](deploy-duration.md#overlapping-the-waits-for-the-store). It follows `rollout --surge 6`: a poll every 250 ms,
90 ms for each write of the record, and the real gate. A successor begins its join after 1.9 s and is ready after 4.9 s, as measured on 60 VMs. The command itself and state transfers take no time.

| | Duration, s | Mean drain, s | Moves per cell |
| --- | --- | --- | --- |
| At most three moves to a new node | 137 | 1.77 | 1.01 |
| At most three state transfers | **98** | 1.11 | 1.00 |

The target of 120 s leaves 0.35 s more per node, which an `ssh` command or a slow network would use up. With each start in sequence before the next drain, it took 119 s.

On noisy real machines, this design [took 200 s](where-time-goes.md#release-040-against-030), of which 153 s were drains.
