# Surviving a damaged segment

**Decision.** Segments and marks state the indexes of their batches. A recovery that meets a damaged or missing segment reads its neighbors and all marks,
and goes on if the indexes prove that it has everything that the segment held.

## Problem

One damaged segment of a shared log failed every cell of each node that had crashed with its writer, which can be the whole fleet. Yet a busy log has each batch in
about 15 consecutive segments and as many marks. The recovery could not use them, because it could not tell what the damaged one had held.

## Options

| Option | Verdict |
| --- | --- |
| Rely on the gaps in each client's sequence | A missing last record leaves no gap |
| [A ring](ring.md), in which any one object is redundant | Slower takeovers, and more bytes |
| Require only the batches up to the marks' highest index, since no later one was acknowledged | A paused writer could acknowledge more once a delayed mark arrives, so the marks would have to be sealed. And altered last segments with marks that are put back would lose writes silently, which 60a4fa4 reports |
| **Require an intact object that states where the last slot ends** | Chosen. Such a statement stays true if its object is put back, and the result includes that of the undamaged log, so no other rule changes |

Each mark therefore names the latest slot that had started, with its last index. The lease and each segment have the index at the floor.

**Wrong guess.** At first only the lease had it. The cover omits released slots at once, but the lease follows at its next renewal, so the repair required batches that it never
read. `PausedWriterRepairTest` reproduces that. The earlier tests had delayed every roll-up, so their floor never moved.

## What it survives

`DamagedSegmentTest` crashes three nodes under load, in virtual time.

| Damage | Before | Now |
| --- | --- | --- |
| Every other segment is truncated, or deleted | `data_corrupt` | Recovered |
| All segments of the last write are truncated or deleted | `data_corrupt` | Recovered from the marks |
| The newest segments of a busy log are deleted, with one that a mark names | `data_corrupt` | The same, since [its writer may be beyond the seals](bugs/damage/repair-beside-paused-writer.md) |
| 80 consecutive segments | `data_corrupt` | The same |
| The last segments are truncated, and the marks are put back | `data_corrupt` | The same |

Two single damages remain fatal. One is the very last segment, if no mark started after it. The other is a batch with only one segment whose marks have been
overwritten, as in a node's own log. `inspect` and `doctor` still report the damaged object until the recovery has ended, which is what an operator needs to see.

A damaged last segment also used to stop the cleanup of its log, and with it the erasure. Sealing now counts it as data. It may have been a distant seal, so the empty slots
below it are sealed too.

It costs about 12 bytes per segment and per mark, and no request.

## Independent check

A model that had not written the code found the wrong guess above, and [two defects in the sealing](bugs/damage/repair-beside-paused-writer.md). It added `spec/log_repair.pml`, and a simulator fault that damages
one segment or a run of them in a busy log. `LogMarkTest`'s changed case is as strict as before: it requires the exact version, and a new case requires the report.

[On real processes](logged-handoff.md#on-real-processes), it killed the log's writer and another node, and deleted the newest segment of the cover.

| | Repaired | `data_corrupt` | No recovery needed it |
| --- | --- | --- | --- |
| Before segments had the floor | 7 | 2 | 1 |
| Afterwards, on two saturated cores | 7 | 2 | 1 |
| Afterwards, deleting only a segment whose batches the proxy had seen in other objects | 16 | 0 | 0 |

The buckets were not kept, so the causes of those four failures are unconfirmed. The floor could explain the first row, and a batch without a second copy either row. The last row's condition excluded no segment, so it does not confirm that.
A [later check](release-check.md#findings) reproduced such a failure, and its segment was the only copy of six batches.

- Newest segments that are deleted together with a put-back of the marks leave no trace, as in 60a4fa4. A further damage that the repair handles no longer exposes that by chance.
- While a shared log could not be repaired, each recovery of its writer took the highest seal for its end, and added 80 more. In virtual time, 310 objects became 2,600 within six minutes. A lease that is already fenced now gets the general procedure, which adds none.
