# A command took effect after its 422

**Found by** an independent model reviewer of the earlier findings.

**How it showed.** A key was reused with another body just before its record expired. The first forward was delayed, the second
got 422, and the first then ran.

**Cause.** A 422 counted as `recorded`, so the entry node dropped the uncertainty of its first forward, although the other
command's record could expire first.

**Fix.** The owner answers 422 as an observation. With an unsettled forward under the same generation, the client gets 504.

**Test.** `ForwardedRepeatTest.reusedKeyHasUnknownOutcomeWhileEarlierForwardCanStillArrive` fails without it. On real processes 10
of 11 trials got 504 and none 422 (1 run).

**Cost.** Such a request gets 504 instead of 422.
