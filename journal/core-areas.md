# Areas of `core`

**Decision.** `core` has seven ordered areas above `spi`, each a parent of small packages. `ArchitectureTest` enforces the order, and
[the architecture](../docs/architecture.md#areas-of-core) has the map.

## Problem

`core` had 26 flat packages. They had no cycle, but their order showed only in the constructor that wired them. The commands that read a
bucket imported `recovery`, `checkpoint` and `ownership`, which also hold a running node's state.

## Options

| Option | For | Against |
| --- | --- | --- |
| One package per area | Most of the 181 public types would become package-private | The largest areas would have about 60 classes, and the check for cycles would no longer see inside them |
| A Maven module per area | The compiler enforces the order | Tests share one in-memory fleet of the whole core, and the mutations compile against one source tree |
| **Areas as parent packages** | Keeps the small packages, and Git follows the moves | Types stay public |

## What the import graph showed

I expected the six areas of storage, cluster, log, shard, cell and operations to follow from the packages. Four things did not fit:

- Timers, time, settings and request stages are used by storage too, so they became a seventh area, `base`.
- `BucketReader` called static methods of `LogRecovery` and `ShardClaimer`. Those two rules, the gapless run and the changes that a record
  lacks, are now `RecordReplay` in `storage.reader`. Two mutations moved with them.
- `health` used `recovery` only through `HeartbeatMonitor`, and `recovery` used `routing` only for the route table. Both moved.
- Moving the log's reader without `LogSealer` would have made its slot cache public, so both are in `storage.segment`.

## Names

`ConcurrencyLimiter` is now `WeightedSemaphore`, `ConcurrencyLimit` `OverloadShedder`, `ReadinessCheck` `ReadinessEndpoint`, and `VersionCheck`
`MethodSampleFetcher`. Older entries of this journal use the old names.

"Mark", "roll-up" and "floor" were not renamed. They are the manual's defined terms and appear in stored keys, and a mark that
carries records, as a commit in one round trip needs, would no longer be the "end pointer" that was proposed.
