# Changes that the schema check cannot tell from valid ones

**Decision.** These stay undetected, or stay refused with a remedy. For each, two programs give a node the same input, and need opposite answers.

| Change | Program A | Program B | Why not more |
| --- | --- | --- | --- |
| An old name goes to a new field (`old_name_given_to_new_field`) | `(long cents)` becomes `(long netCents, long cents)`, and `netCents` is the old field | The same source, and `netCents` is new | The class files are equal. Refusing an insertion before a field of its type would miss `(long cents, long netCents)`, which equals an append. Only an annotation on each added field that has a sibling of its type would close it |
| A swap of names in the upgrade from 0.3.0 (`swap_in_upgrade`) | 0.3.0 ran `(held, free)`, and the upgrade has `(free, held)` with swapped names | 0.3.0 ran `(held, free)` and then validly moved the fields to `(free, held)`; the upgrade changes nothing | 0.3.0 records one schema for both orders (`SchemaUpgradeTest.earlierReleaseRecordsEqualSchemasForBothOrders`). The stored values are equal too, and an upgrade always has a new label |
| A widened `Optional` that 0.3.0 stored empty | `long price` became `Optional<Long>`, and a value was stored empty | The value predates `long price`, which was then widened | Both values lack the member, and both schemas have `Optional<long>`. B's plain version must read 0, and A's must not |
| Members that were removed before `schema` was deleted, a backup without `schema`, `--record-schema` | The data has a renamed field | It has an abandoned one | Nothing is recorded to compare with. The leftover data is kept |
| A new name that only reflection opens (refused) | `day-2` follows `day-1` | `day-1` was renamed to `day-2` | The opens are equal. `@State` tells them apart |
| One class of a state goes and another comes (refused) | `Count(count)` was replaced by an unrelated `Quantity(quantity)` | Class and field were renamed | The class files are equal. `@Replaces` or `@StoredAs` tells them apart |

Equally named states of two cell types that share an enum's lambda can also cause a refusal. A more precise scan could avoid some, but would be another heuristic; different names avoid all.

Two former entries of this list were not ambiguous, and are fixed: [a rename among more than 64 unscanned states](bugs/schema/formatted-state-name.md), and
[a rollback to a version of an earlier release](bugs/schema/rollback-to-earlier-release-version.md).
The first held only for reflection until [the overflow of formatted names was recorded](bugs/schema/second-name-family.md).

## Proposals of an independent model review

| Proposal | Answer |
| --- | --- |
| Refuse an added field without `@StoredAs` if a sibling has its type, as for a move | It would close the first row, but is not built. The manual of 0.4.0 says that adding a `long` or `String` field needs nothing, and a second field of such a type is the ordinary addition. Those valid deploys would be refused, and in both programs the quickest remedy is the new field's own name in `@StoredAs`, which leaves A's loss in place |
| `--previous-app old.jar` gives the node the earlier order of fields | It would close the second row, but only for an operator who follows the upgrade guide, which already says to keep the application unchanged. A second application would have to be loaded at start-up. Not built |
| With default labels, the old leases have the hash of the JARs, which shows an unchanged application | An equal hash needs no check. A different one is also what a rebuild against the new API gives, so refusing it would refuse valid upgrades. Not built |
