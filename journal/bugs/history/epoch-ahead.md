# One node's wrong `Date` moved the history's clock for the whole fleet

**Found by** an independent model tester of the history.

**Symptom.** A fourth node joined with a `Date` one day ahead, and the next change on a healthy node had tomorrow's time. In the following day and a half, every cut would silently have had the state at that join.

**Cause.** A node begins its archive before it has its peers' wall clocks, so it trusted the header alone. Its first peer request spread the epoch, which never decreases.

**Fix.** Until it has joined, a node's own wall clock also bounds the epoch. A fleet whose clocks all jump still follows them, so the head remembers the latest jump of its watermark. Once that proves to have led into the future, the cuts until the time has caught up are refused.

**Test.** `ChangeFeedTest.ignoresDateOfJoiningNodeThatIsAhead` and `refusesCutFromTimeAtWhichEpochWasAhead`, which both failed before.
