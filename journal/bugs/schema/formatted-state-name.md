# The rename of a state with a formatted name was accepted

**Found by** an independent model tester of upgrades: `formatted_state_name_rename`.

**Symptom.** `"day-%s".formatted(day)` became `"date-%s"`, and every booking read as absent. `@State(name = "day-*")` did not help, even for a concatenation. The same held beyond 64 reflectively opened names.

**Cause.** The scan reports such a name as `*`, which then counted as a declaration of every name. An annotation was compared only with reflectively opened states.

**Fix.** The scanner is unchanged. A pattern without a letter or digit now declares no name, so each name is recorded at its first open (`NameHistory`), within [a budget](second-name-family.md). A later version that still computes
names starts only if `@State` or `@Replaces` covers the recorded ones. A name that could stand for an annotated state is refused: at start-up if the scan finds it, and otherwise at its open.

| Rejected on paper | Why |
| --- | --- |
| Refuse every version with such a name until it has `@State` | An unchanged application could not upgrade. The scan also reports `*` for helpers that no request reaches |
| Refuse only at the open of a new name, as for reflection | A deploy would pass, and answer 500 from the next day's name on |
| Recognize `formatted`, `String.join` and enum fields | Another heuristic, with the next gap behind it |

**Test.** `ComputedStateNameTest`, and `UnscannedStateTest.requiresDeclarationOfComputedNamesBeyondTheLimit`.

**Cost.** Such an application needs `@State` in its second deploy on this release. Until then, the first open of a name [waits for the store](name-recording-stall.md).

**What remains.** A name that no call has opened on this release is unknown (KI-80). With an outdated annotation, a formatted rename is found at its first open, not at the start.
