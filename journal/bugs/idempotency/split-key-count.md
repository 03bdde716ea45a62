# Both halves of a split counted all keys

**How it showed.** 20,000 keys counted as 44,096 against the memory budget. Three nodes that started on one shard with 243 million keys
split it at once, and refused new keys with 429 for over 90 s.

**Cause.** A child's count came from the run's filters. While those were not loaded, each child kept the parent's count, until the run was merged or expired.

**Fix.** The split divides the count by the sizes and key ranges of the run's files, which the record has. So only the two files at a child's bounds
can be misjudged. Once the filters are loaded, the owner raises a count that is too low, with a checkpoint. A count that is too high stays.
Halving was rejected, since one cell can have all keys, and the budget would then be exceeded.

**Tests.** `KeyRetentionTest.countsEachKeyOnceAfterSplitWithoutLoadedFilters` failed before. Without the correction,
`correctsEstimatedKeyCountsOnceFiltersAreLoaded` counts 905 of a shard's 4,000 keys. The run with 243 million keys was not repeated.
