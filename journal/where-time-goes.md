# Where the time of the main job goes

## The question

On one machine of 32 cores, the nodes of `rumbold` use 25 of them, and its write p99.9 was twice that of `tenth`
([single-machine-performance.md](single-machine-performance.md)). Such a run cannot tell waiting for the store from waiting for a
core, and it has no per-machine figures. No run at full size and full rate has had the log marks either.

With one machine per node: how long do the deploy and its writes take beside their limits, what do the machines do meanwhile, and
why are the last ones last?
