# A recovery listed a long log page by page

**Found by** the simulator, in seed 13 of its `messaging` mode, once other changes had altered that trace.

**How it showed.** Three nodes could write no roll-up, so their logs grew to 589 slots, and then they crashed. The simulated store returned two keys per page.
Their cells were still unavailable 10 s after the last fault, and 22 s after the crash. With S3's 1,000 keys per page, that needs a much longer log.

**Cause.** To find the last segment, each recovery listed all slots above the floor, one page after another.

**Fix.** After four pages it reads the log's marks, and lists from the marked slot. If no segment is there, it lists the whole log as before.

**Test.** `LogMarkTest.findsEndOfLongLogByItsMarks`, whose first case fails without the fix.

**Cost.** None for a short log. For a long one of an earlier release, which has no marks, four more pages and a GET.
