# Stored schema

**Decision.** The bucket records the stored names and types of every application version, and a node compares its own with them
before it creates a lease. A rename is declared with `@StoredAs`, which keeps the old name in storage for good. State is found in
the bytecode.

**Since replaced in part.** [Every removal](bugs/schema/undeclared-removals.md) must now be declared, and
[each class is recorded](schema-enforcement.md), also if the scan misses it.

## Problem

Stored records are JSON, and a missing member reads as its zero value so that fields can be added. A version that renamed `cents`
therefore read a stored 500 as 0, without an error.

## What a declared rename does

Only the last option was built; the others were rejected on paper.

| Option | Result |
| --- | --- |
| Read either name and write the new one | The old version still owns cells during the deploy, and reads the new name as 0. So does a rollback |
| Write both names | The old version updates one and preserves the other, so the two disagree |
| Keep writing the old name | Both versions write the same bytes, so there is nothing to migrate. The annotation stays in the code |

State names and cell types are already strings, apart from any Java name, so they need no annotation: the remedy is to keep the
string. A type's name is also part of the cell's hash.

`@Replaces` cannot reuse a stored name for another type, because the old bytes would still be there.

## Finding the state

| Option | Result |
| --- | --- |
| Run the constructor | Misses 2 of the example cart's 3 maps, and runs cell code without a request |
| Record at the first `openValue` | Puts a bucket write on the request path, and refuses only after the node has taken shards |
| Trace the call's arguments in the bytecode, with ASM's analyzer | Finds all 6 states of the examples, in 191 to 221 ms as the first work of a cold JVM on a busy machine. Their schema has 77 members and 2,886 bytes |

The JDK's class file API has no data-flow analysis. An argument that is not a literal is over-approximated. One attempt ignored
helpers without a known caller, to avoid a false refusal from dead code. It made 15 tests miss their state, and showed that any gap
in the call graph would have done the same, so it was reverted: a false refusal costs one annotation.

## What a version is compared with

The last version that started is not enough. An old node can restart during a deploy, and a field can return with another type many
deploys after its removal. The object therefore holds the union of all members, and only a version with a new hash marks any as
removed. The members below a removed one are not marked, so a cell type that returns is compared with its last fields. In return, a
field that is added after a rollback needs `@Replaces` if the withdrawn version added another one beside it.

## Start-up

The GET runs beside the listing of leases, and the PUT of a new version follows the sample of those leases. These three serial
requests overlap the four of the bucket probe. A version that is already recorded writes nothing.

The check that a node shares a cell type with the running fleet stays. A fleet of 9fe86a9 has no recorded schema, and a wrong JAR
would otherwise be the first to record one.

## Not detected

- A rename in the same deploy as the upgrade from 9fe86a9. Failing each read of a value with both a missing and an unknown member
  would catch it, but would also break a bucket in which one field was removed and another added later.
- A rename of a query, which nothing stores.
