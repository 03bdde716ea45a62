# A value was acknowledged that its constructor could not read

**Found by** a model's reading of the limits of [the write check](unreadable-value.md).

**Symptom.** The write got 200, and each read failed, if a constructor around a large list allocated much, sorted its list in place, or validated a list that the command had changed afterwards.

**Cause.** The check decoded only the elements of a large value, and nothing of a small one.

**Fix.** A write decodes the whole value if that runs a constructor which does more than assign fields, and which the check has not run yet. The class file shows which constructors do. For a large value, that decoding
is measured against the read's limit.

**Test.** `StoredValueTest.refusesValueThatItsConstructorCouldNotRead`, and `StateAccessMeterTest.refusesValueWhoseOutermostConstructorExceedsTheLimit`.

**Cost.** One more decoding for each write of such a type, and for a large value a second copy on the heap while it runs. It was not timed. Other types pay nothing.

**Rejected.** Decoding every value, which would slow all writes for no gain. Leaving the outer constructors out of a read's allocation, which covers only the first symptom.

**What remains.** A node with a smaller heap has a smaller limit, and a write cannot know the heap of a later reader. Near the limit, an append to a list with a removed field can still get the retryable 429.
