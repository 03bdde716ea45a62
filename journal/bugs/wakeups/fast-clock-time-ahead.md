# A fast monotonic clock gave a cell a time over 5 s ahead (KI-36)

**Found by** `ClockScenarios#servesStoreTimeThroughWrongClocks`, in one run of CI on a busy machine.

**How it showed.** On a node whose monotonic clock ran at ten times the true speed, one call got a time 5.3 s after its end.

**Cause.** There were two, and each now has a deterministic test. Which one failed that run is unknown.

- The latest time extrapolates the last `Date` by the faster local clock. A stall of 0.55 s counted as 5.5 s. `CellAccess` refuses a
  request while the header is that old, but only at its admission, and the time is stamped later.
- The latest time also extends to the median of the wall clocks, whose samples are offsets from the monotonic clock. A fast clock advances
  them. The median is disputed only when it is 5 s beyond the header's interval, and is then rounded up, so it could lead by more without any stall.

**Fix.** `StoreClock.stampRequest` gives no time while the header is stale, and limits a confirmed time to the latest header plus 5 s. A header is never
ahead of the store, so the bound depends on no clock of the node.

**Test.** The two tests of `StoreClockTest` whose names begin with `givesCellsNoTimeOverFiveSecondsAhead`. Both failed before the fix.

**Cost.** A call that reads the time after such a stall waits for a round trip to the store, or gets 503 `time_unavailable` if it has already had one.

**Rejected.** Refusing whenever the median leads the header by over 5 s would refuse calls on a store that is only 4 s behind. Carrying the samples forward by
the wall clock would undo [the vote](../../date-vote.md). Giving up the shards of a node with a fast clock takes seconds to decide, in which the time is still wrong.
