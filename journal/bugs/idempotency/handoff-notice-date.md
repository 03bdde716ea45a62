# A handoff notice's date was ignored after a read of the bucket

**Found by** the project's own audit.

**How it showed.** By reading only; no duplicate was reproduced.

**Cause.** The target adopted the source's date only if it had not yet activated that generation. If its own `Date` lagged, an old
attempt could outlive a record that the source had dropped.

**Fix.** The date is ignored only if the target no longer serves the notice's generation.

**Test.** `ForwardedRepeatTest.adoptsDateOfHandoffNoticeThatArrivesAfterShardWasReadFromBucket` fails without it.

**Cost.** None.
