# A swap gave an abandoned field to another record

**Found by** a model's review of the release; it was KI-1.

**Symptom.** A version with `@Replaces` swapped two rebuilt bookings, and a rollback showed each with the other's phone number.

**Cause.** A new instance inherited abandoned members whenever the command had read its key.

**Fix.** It inherits them only in a command that would be accepted for a newer field. A write stores the value without them, and the end of an unambiguous command puts them back.

**Test.** `NewerStateTest.showsReplacedFieldOnNoOtherRecordAfterSwapAndRollback`. In `NewerFieldPropertyTest`, 1,285 of 5,000 programs misplaced the field before, and none does now.

**Rejected on paper.** Running the command again without inheritance doubles its time and allocation, so a command near a limit would fail for good. Stripping the written values at the end erases the field from untouched siblings.

**Cost.** A rollback finds the field empty more often: after 1,613 of those programs instead of 1,077. That includes a record whose key the command writes twice. An update that keeps the field copies its JSON once more.
