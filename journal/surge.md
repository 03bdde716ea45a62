# Surge deploys

**Decision.** After the canary, several successors start ahead of their turn, and the next drain begins when the previous node is
drained, not when it has exited.

Sixty nodes in 180 s leave 3 s for each. A start took 4.6 s and an exit 2.7 s at the median, so neither can be serial. A drain took 0.76 s.

One run of `bench --workload tenth --scenario warmup:10s,surge`, on a busy machine with 5.5% steal, replaced 6 nodes in 22.9 s, with
1.05 moves per cell and no refusal. No other schedule was tried. [Sixty nodes](real-machines.md#four-deploys-of-60-nodes) took 194 s, with
each successor on its predecessor's VM, where a start took 8.6 s.
