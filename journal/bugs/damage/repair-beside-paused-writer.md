# A paused writer passed the seals of a repaired log

**Found by** an independent model tester of [the repair](../../damaged-segments.md), before it was released.

**How it showed.** In virtual time, the writer of a busy log was paused, and its newest 60 segments were deleted. The recovery restored them from the marks, and the
writer resumed. In 13 of 20 seeds it then confirmed read barriers, and in 3 it acknowledged about 50 batches that the recovery lacked. 60a4fa4 reports that damage.

**Cause.** The repair sealed the window after the highest marked slot. A mark names a slot one round trip late, so the writer was beyond most of those seals.

| Option | Verdict |
| --- | --- |
| Seal after the latest slot that a mark shows as started | Not enough by itself: the writer can still mark and acknowledge a deleted segment that started after the last mark |
| Replace the marks, so that the writer's next one fails | Barriers do not use marks |
| Report every deletion of a marked last slot, as 60a4fa4 does | The deletion of a quiet log's last segment would be fatal again |
| **Seal after that started slot, and repair only if the newest mark found every batch confirmed** | Chosen. Any other log with a deleted end is reported |

**Limit.** A segment that starts after the last stored mark can be deleted unnoticed, as in 60a4fa4.

**A second defect.** MinIO omits a damaged object from its listings. If that was the last segment, each round of the sealing found it in a seal's slot, listed the log, and
began again below it, for ever. A round now continues above the occupied slot.

**Test.** `PausedWriterRepairTest` has both. Four of its seven cases fail without the fix.
