# A command's only attempt got `Idempotent-Replayed`

**Found by** an independent model tester of histories.

**How it showed.** When an owner crashed between its commit and its answer, 14 to 16 responses per run had the header, some
without a key.

**Cause.** The entry node forwards again, and passed on the next owner's replay as such.

**Fix.** Each forward has a random `attempt_id`, which the record stores. If a replay names one of the request's own forwards, the
entry node answers with the original reply: no header, and that forward's generation and owner. Clearing only the header would
have paired an old version with a later generation.

**Test.** `ForwardedRepeatTest.onlyAttemptOfClientIsNoReplayIfOwnerCrashesBeforeItsAnswer` fails without it. On real processes 0
of 7,299 responses had the header (1 run).

**Cost.** 5 bytes per record, in a new field that earlier releases ignore. A record that such a release wrote still gives the
header.
