# The Java client ignored Jackson 2's JsonNaming

**Found by** an independent model tester, with the case `shaded_client_jackson2_annotations`.

**Symptom.** A result class with a snake-case strategy got null in every member.

**Cause.** The client matches annotations by their relocated name, but this one has another package in Jackson 3.

**Fix.** The annotation and its built-in strategies are matched in any package. A custom strategy now fails instead of being ignored.

**Rejected.** The same for `@JsonSerialize` and `@JsonDeserialize`. They mostly name classes of Jackson 2, so records that work today would fail.

**Test.** `DomainTypesTest.appliesNamingAnnotationOfAnotherJacksonVersion`.
