# Enforcing the schema when state is opened

**Decision.** `schema` records the layout of each class with which a state is read: its members in declaration order. A class that the
bytecode scan misses is checked and recorded at its first open, by conditional write. The scanner gains no further heuristic.

## Problem

At 60a4fa4 each of these versions started, and returned a wrong value with status 200:

| Change | Read | Cause |
| --- | --- | --- |
| Two `long` components swap names | The other field's value | No order was recorded |
| A rename in state that a reflectively loaded class opens | 0 instead of 500 | The scan is the only source, and it cannot be complete |
| A rename in one of a state's classes, in a deploy that also adds a class | 0 instead of 500 | Only the union of the classes was recorded, with a count per member |
| Any rename after `schema` was deleted | 0 instead of 500 | A missing object was taken for a new bucket |

[Earlier entries](bugs/schema/undeclared-removals.md) call three of them impossible, because the node has the input of a valid deploy. That
holds only if nothing more is stored and no valid deploy may need an annotation.

## State that the scan misses

Only the last option was built.

| Option | Result |
| --- | --- |
| Declare every state in an annotation, and delete the scanner | Removes about 850 lines, but every application has to change before it can upgrade |
| Fail an open that the scan missed, until it is declared | An unchanged application starts, and then answers 500 |
| Record it at its first open, with the worker waiting for the write | A slow store looks like a slow method, so the watchdog would quarantine the cell |
| Abort the call, record the class, and run the call again | Cell code has no outside effects, so a second run is safe. One GET per process and state, and one PUT per bucket and layout |

A check at the first open alone comes late: the node has joined and owns shards. So the entry has the class's binary name, and each later
version loads its own class of that name at start-up and is refused then. Only a class that was renamed too is found at its first open, with
500 `schema_mismatch`.

These entries stay out of the union. There, a renamed class would look like a removed state, and 60a4fa4 would demand `@Replaces` for
state that it cannot see. Names can be computed per request, so after 64 such states of a cell type the further ones share one entry.

## Comparing classes

The first plan applied the union's rule to each class: a later version has every member of the earlier ones, or names it in `@Replaces`.
It fails for first opens, which happen in any order. If the new version of a deploy opens a state first, the old one seems to have removed
the added field, and would answer 500 until the deploy ends, and after a rollback for good.

So two layouts are compatible if *either* may replace the other, and each entry keeps the annotations of its version. A class may then lose
a member without a declaration, as the manual always allowed. The earlier layout stays recorded, so the deploy that later adds a member to
that class is refused: a rename over two deploys is found at its second half.

Matching classes by their members alone was rejected on paper: in the third row above, the added class has all the old members, and hides
the rename. Classes match by binary name, then by simple name. A class without a namesake may have become any other, so it is compared with
each changed class of its state. Three deploys of `SchemaCheckTest` that were valid are ambiguous by that rule, and now need
`@Replaces("type.state<Class>")`: each drops one class and adds another that has a different member.

**Order.** A swap of names and a swap of positions give equal class files, so the latter needs `@StoredAs` with the member's own name. It is
enough on one of the two, so moving one enum constant past fifty costs one annotation. The first implementation compared the types of the later
class only. A test of `int x, long y => long y, long x` passed in the reverse direction, where the types differ; both classes' types count now.

**A false refusal.** The scan adds another cell type's class to a state if they share an enum or a registry. Its required components were taken
for additions to stored values. Components that only an indirectly found class has no longer count as required in the union. If that class
does read the state, the read fails and names the member.

## Another name for an unscanned state

A version that opened `funds` instead of `balance` by reflection read an empty state, and so did a renamed copy of a class in such a state. We had left both,
because an unchanged application presents the same first opens. It does not present them from two *versions*, so each entry now stores the version that opened it.

`AddedStateCheck` refuses a new name if its class is compatible with that of a state which only another version is known to open. `@State` declares that the
previous name is still in use, and `@Replaces` that it is not. An annotation does not follow a rename in the code, so a first open that is compatible with an annotated
state needs its own annotation. `AddedClassCheck` now covers computed names, and first opens against the classes of other versions.

| Rejected on paper | Why |
| --- | --- |
| Refuse every new version until it declares all recorded unscanned states | Most deploys add no state |
| Refuse only in cells that have data under the previous name | Computed names give that too, and the test kit would rarely show it |
| Accept a new name if one version has used a class for two names | It misses a rename among two counters |
| Stamp the layouts that a version records at start-up | It may never open that state. After its rollback, the earlier version's computed names would be refused too |

The cost: a later version that computes names by reflection gets 500 for a new name until it has `@State`, and an unrelated class under a computed name needs
`@Replaces` for each member of one type that it lacks.

## A deleted schema

A lease names its application version and cell types, and is never deleted. If `schema` has no members and a lease implies that it had, only
a version that some lease names may record it again. That keeps the runbook's procedure without a flag. The override `--record-schema` takes the
version as its value, so a flag that is left in a unit file does not switch off the check for the next deploy.

## Compatibility with 60a4fa4

The union and its fingerprints are unchanged, and the layouts are in new top-level fields, which 60a4fa4 preserves. `class_count` and the
rename guess that used it are deleted, as is the fingerprint that was written only for 83c3b02.

A fingerprint that was recorded without classes is accepted once, unchecked. Of two versions that ran only on 60a4fa4, have equal unions
and have incompatible layouts, the second to start is therefore refused: its input is that of the swap. `--record-schema` starts it.

On real processes and a store of 20-150 ms, three versions of an application with a two-class state and a reflectively opened one went through
these steps: an upgrade from 60a4fa4, a rollback to a version that only 60a4fa4 had run, mixed fleets, the return to 60a4fa4, a deploy
there, and a second upgrade. Every read and write of 12 cells after each step was correct. A swap and a reflective rename were refused after both upgrades.
The slowest read was 336 ms with a first open, and 221 ms on 60a4fa4 (one run). `schema` grew from 279 to 671 bytes with the first upgrade.

## Not detected

- A change of meaning, such as cents to euros, or a rename whose old name a new member of that type takes in the same deploy.
- Any change before a class's first recording, and another name for one of more than 64 unscanned states of a cell type.

## Tests

`SchemaCheckTest` has the scanned cases, of which six were expected to fail before. `UnscannedStateTest` and `SchemaGuardTest` cover first
opens, `SchemaStoreTest` their races and the deleted object, `SchemaUpgradeTest` the fingerprints of earlier releases, and `SchemaImportTest` backups.

## Independent check

A model that had not written the code read it, reviewed the changed tests, and ran real processes.

**Broke.** [A copy of a class with a renamed component](bugs/schema/renamed-copy-of-class.md) started and read 0. An unchanged application
[got 500 after the upgrade](bugs/stored-values/widened-optional-classes.md), and an unscanned state still read a widened `Optional` as 0.

**Held,** after those fixes. Two versions of an application with two classes on one state, a removed field and a reflective state went through eleven
steps: 60a4fa4, mixed fleets, application rollbacks on both runtimes, the return to 60a4fa4, a second upgrade and finalization. Every read and write of 12
cells was correct, and the default application version was equal on both runtimes.

**Left as it is.**

- *A renamed component whose old name goes to a new one.* Refusing a component that is inserted before one of its type would catch
  `amount => netAmount, amount`. It would miss `amount => amount, netAmount`, which equals an append, and would demand an annotation for every
  ordinary insertion, such as a middle name.
- *A change in the deploy that first records a class.* The earlier release stored no order. Its leases name versions, but an upgrade by `rollout` may change that name for an unchanged JAR.
- *Another name for an unscanned state.* An unchanged application that computes its names gives the same sequence of first opens.
