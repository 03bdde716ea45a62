# Missing members of a result

**Decision.** The Java client throws if a result lacks a component of its record, unless that is an `Optional`. For those it requests explicit nulls, and
throws if one is absent beside an unknown member.

## The problem

An application renames `cents` to `amountCents` with `@StoredAs`, as the manual describes. The stored data is safe, but results have the new name. A client
with the old record ignored the unknown member, defaulted the missing one, and read a balance of 500 as 0.

The defaults existed so that a client could be deployed before its application. An absent member can mean either, so the record must say which it expects.

| Option | Result |
| --- | --- |
| Throw for every unknown member | Breaks each client when the application adds a member, and every record that reads only a part |
| Throw for a missing member only beside an unknown one | A removed member still reads as 0 |
| **Throw for every missing member that is no `Optional`** | A client that is ahead of its application must use `Optional` |

## A renamed `Optional`

A node omits an empty `Optional`, so a rename looks like an empty value beside an added member.

| Option | Result |
| --- | --- |
| Throw for an absent `Optional` beside an unknown member | A partial record would throw whenever its `Optional` is empty |
| Always write `null` | Changes the documented format for every client |
| The entry node adds the nulls | In a deploy, an old entry node would add the old name beside the owner's new one |
| **The owner writes `null` on request** | An absent member is then one that the application does not have |

The entry node confirms `Cell-Nulls: explicit` only in a finalized fleet, and the client applies the rule only with that confirmation. So it stays correct
against 60a4fa4, and behind a proxy that removes the header; it only misses this rename there.

The first version requested nulls for every record, and so gave them to a `Map` or `Object` inside one, where they even threw. A review found that. The client
now removes them from such parts.

The rule throws needlessly in two cases: a record that is both partial and ahead of its application, and a replay of a reply that another kind of client
requested without nulls. Both are errors, not wrong values.

## Implementation

Jackson's `FAIL_ON_MISSING_CREATOR_PROPERTIES` does not exempt `Optional`. Instead an annotation introspector marks each other component as required and
not nullable, so `@JsonAlias` and `@JsonProperty` keep working. Only a record with an `Optional` is buffered to compare its names. `ResultTypeTest` has the cases.

## Independent check

A model that had not written the code found the nulls in nested maps. Missing and renamed members were detected in lists, maps, `Optional`s and sealed types.
A result class that is no record, which the manual does not offer, read a missing `long` as 0. Its primitive properties are now required
(`ResultTypeTest.requiresMembersOfClassThatIsNoRecord`). Its other properties still keep their initial value: such classes commonly map an empty `Optional` to a
null field, which requiring them would break. Refusing these classes would break the same programs.
