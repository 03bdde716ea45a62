# Loading and evicting large cells by page

**Decision.** A large cell in memory is a list of key ranges, each resident or missing. A call that touches a missing range ends without effect, and runs again
once that page is loaded.

## Problem

A write of 30 KB to an evicted cell of 10 MiB read all of it. With three times the memory limit in such cells, a fleet read 41 bytes per byte written, and a node
refused all commands for 6-20 s. The refusals came from checkpoints that waited behind those loads, which the [layer format](layer-format.md) removed.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| A miss in cell code | Throw, and run the call again. Calls are pure, and already repeat for the time and the schema | Blocking the worker: the watchdog would count the store's latency, and workers are few |
| Code that catches the error | `PageMisses` remembers the miss, and replaces the result | An error alone: `catch (Throwable)` would turn a missing page into an absent key |
| Where the gaps are known | In the table itself, so every caller gets the error | Beside the table: a new caller that forgot them would read absent keys |
| A write to a missing range | It loads the range first | An overlay of writes: the size limit needs the size of the overwritten value |
| The size of a partly resident cell | Each change of a large cell records it | The sum of the pages' sizes: runs overlap |
| The runtime's keys | Always resident, with the replies, in the first page | Paging them: alarms and the outbox are read on the event loop |
| A command that waits for a page | It stays first in its queue | Leaving the queue: alarms and messages would lose their order |
| Scans | The fifth miss of a call loads all pages, as does a miss with more than 16 waiting commands | Page by page: 20 MiB would take 320 round trips |
| Eviction | The least recently used half of the ranges, and at last the cell | A mark in each tree node: it would enlarge small cells too |
| Handoff | It carries the resident ranges. If the target must replay a change to a missing one, it evicts the cell | Omitting such cells, as the first version did: see the results |

Because a write needs its range, a missing range is the same in every version that lacks it. So one load fills the committed state and all uncommitted ones, and they share its tree.

Two races needed a rule:

- A deletion is the one write that needs no page. A load that included an uncommitted deletion would fill the committed state with nothing, and a query would see that. Loads therefore stop at the committed version.
- A command that runs during a query's load produces a version without that page. On a busy cell the query would never succeed, so the new version adopts the pages of its predecessor.

A first request to an evicted cell reads its first page, and then one page for each distant key: two or three round trips instead of one large read. A node with room for the cell still loads it whole.
So is a cell of up to 1 MiB. The first version paged from 128 KiB, which would have given about 0.7% of the cells a second round trip to save a few milliseconds of transfer.

## Results

Each figure is one run on eight cores. In the test of the problem, 120 commands a second add 30 KiB to 48 cells of 10 MiB, on three nodes with 64 MiB each:

| | 60a4fa4 | Now, with the new layers and commits |
| --- | --- | --- |
| Small cells: refused; p99 | 729-1,475 of 15,000; 6.6-9.3 s | 0; 112 ms, against 107 ms without those commands |
| Bytes read per byte written | 41 | 6, including 112 merges |
| Loads for 3,032 commands to large cells | | 113. Their p99 was 320 ms |

`bench --workload large-cells` had a steady write p99.9 of 106 ms. In a deploy it was 308 ms while handoffs omitted partly resident cells, because each then
needed two or three reads again. They now carry the resident pages, which `PagedCellTest` checks; that run was not repeated.

A cell that is wholly resident pays one small object per call, and one per scan. That was not measured.

## Checks

The simulator's test cell catches the error and continues with an empty state. Four mutations are detected within 5 seeds: accepting that result, reading a missing range as
empty, omitting logged changes from a page, and filling beyond a page's end. That cell scans its whole state before each write, so `PagedCellTest` and
`PagedTableTest` cover writes to partly resident cells. An [independent check](cell-files.md#independent-check) added `LayerRaceTest`, which does so under faults.

Four older tests assumed that any query loads the whole cell. Their methods now read the large value.

## Limits

- A page is at least one entry, so a single value of 10 MiB is loaded whole.
- A cell that was loaded whole has no access order, so its first eviction drops all pages.
- A cell that always has a call in progress is not evicted.
- A cell that still has more than 512 KiB in layers of format 1 is loaded whole, as is every cell before finalization.
- The first page holds all replies, alarms and outgoing messages, however large they are.
