# Design review

**Result.** A review of `d154ebd` found no violation of promises 1 to 3, and four other bugs, of which three were fixed.

A model that wrote none of the code reviewed `d154ebd` for readability, duplication and protocol bugs.

## Method

- It read all of `core/src/main`, and followed one write and one handoff with `docs/architecture.md`. Of the other modules it
  read the HTTP request path, the test kit, most of the simulator's faults, and the CLI's converters.
- It listed runs of six lines that are identical or of the same shape, and declarations whose name occurs only once.
- It read the manual, checked its links and identifiers against the source, and ran its local commands, with smaller fleets and
  seed ranges. It did not run the fault scenarios, `.ci/run`, the throughput and workerd benchmarks, or the steps for systemd,
  Docker, Kubernetes and AWS.

## Findings

It found no violation of promises 1 to 3. The first two findings were reproduced on the classes involved; the others rest on reading.

| Finding at `d154ebd` | Cause |
| --- | --- |
| An alarm or message can stay pending until its cell is next loaded | A split built each child's `WakeupIndex` from resident cells. A cell that was written and evicted during the split was in neither that index nor a layer |
| After a `Date` that was an hour ahead for 200 s, ready nodes refuse every request for 3,560 s | `ExpiryHorizon` checks deadlines against its highest horizon, which never decreases |
| Queries of unwritten ids can split shards for good | Each becomes an empty resident cell, and counts towards the limit of 20,000 |
| A delayed segment of a closed log can outlive the purge of a deleted cell | Such a log has no seals, and `LateObjectSweeper` deletes only up to the floor |

`a715e36` fixed the first and `a19ed1a` the last. `e30b6c5` limited the second to about 3 minutes by lowering the horizon,
which could admit a long-delayed attempt twice. Since `a175046` the incarnation ends instead.

## Changes

- The architecture page used "segment" and "roll-up" without defining them, and omitted the classes between `Router` and
  `CellRunner`, between `CommitLog` and `LogWriter`, and after `LogWriter`. It now names them.
- The HTTP page did not say that a rejected command records no idempotency key. The move of a hot shard was undocumented, and the
  layout of a cell's keys was on two pages.
- `ZombieFault` lost the faults that hide a fence to a class of their own. The traces of 50 seeds in three modes are unchanged.

## Left as it is

- **`Components` keeps its long constructor.** It has no branch, reads in dependency order, and the compiler checks that order.
  Helper methods would lose the check, and a class per layer would pass most components on as parameters. Its one wiring method
  was inlined instead.
- **The repeated runs.** Of 235 pairs of files, a filter set aside 174 as tests, schemas, option declarations or field assignments.
  The other 61 are constants, parameter lists, accessors and short idioms, with no shared logic.
- **Names that occur once** are cell methods, the test kit's API, and four methods of `LocalStoreConfig` that tests use.
