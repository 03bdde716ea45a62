# An empty `Optional` was stored as null too often, and too rarely

**Found by** an independent model tester, who upgraded a fleet of 60a4fa4. The first fault was a regression within this release.

**Symptom.** An application read one state with `Full(Optional<Long> limit)` and with `View(long limit)`. After the upgrade, or after the first restart on a new bucket, each
read through `View` got 500. And in a state that only reflection opens, an old version still read a [widened `Optional`](../../widened-optionals.md) as 0.

**Cause.** A path counted as widened if its recorded and declared types were not all alike, which two classes of one version satisfy. Unscanned states are not in
the union from which those types came.

**Fix.** A path counts if exactly one of the recorded and the declared member has an `Optional` type. An unscanned class is compared with the layouts that it succeeds.

**Test.** `WidenedOptionalTest`: `restartDoesNotChangeWhatAClassOfTheSameVersionReads` and `oldVersionFailsForEmptyPriceInUnscannedState`, which failed before.
