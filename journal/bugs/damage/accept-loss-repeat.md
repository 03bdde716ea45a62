# An interrupted `accept-loss` refused its repeat

**Found by** a model's independent test (`accept_loss_repeat_refused`).

**How it showed.** A run with two layers was killed between their shards. The repeat exited with 1, because no cell needed the first key any more.

**Cause.** Nothing distinguished a key that had been given up from a mistyped one.

**Fix.** After its preview, a run creates an empty object `losses/<key>` for each key, and deletes them when it has finished. A key with such a marker needs no new proof.
Ignoring every unneeded key was rejected, because a mistyped one would then exit with 0.

**Cost.** One PUT per key.

**Test.** `AcceptLossIT.finishesInterruptedRunWithSameKeysAndReusesNoVersion`, which also shows the refusal without the markers.
