# A trial from the release archive

**Decision.** Records in stored lists need `@ElementKey`, because a trial of the release archive lost a field in a rollback. It
also led to the smaller changes in the last table.

A language model ran this trial, with only the unpacked archive and its manual, before reading the runtime's source. No person
has tried the product. The figures are from one run on a shared machine.

## The trial

The application had a `meter` type, and a `rental` type whose alarm sends a charge to a meter and deletes the rental. It was built
in the starter project with an empty Maven repository, and tested with the test kit. Version 2 added a stored field, a field in a
list element, a method, an enum constant and a cell type.

Three `node` processes ran with tokens and TLS on the local store. Fifty closed-loop `FleetClient` threads compared each meter
response with their own totals, and finally checked every charge and deletion. Meanwhile `rollout` went from version 1 to 2, to 1
and to 2, in 35-36 s each. There were 268,375 calls and 53,797 rentals, with no exception or wrong answer. The slowest call took 1.3 s.

One meter had received version 2's data before the rollback. The field, the constant and the new type's cell survived it. **The
field in the list element was lost.** `status`, `inspect` and `doctor` worked as documented, and their errors for a wrong scheme,
certificate, token, bucket or prefix named the cause.

## The identity of a list element

The element was `Line(long units, String resource)`. The codec matched a changed element to its predecessor by the first component,
so version 1's first increment of `units` dropped version 2's `label`. With several lines, the label could also pass to another
line. The manual stated the rule, and the trial broke it on purpose; nothing reported the violation.

| Option | Why not, or its cost |
| --- | --- |
| Match by index, or by the most equal components | A removal plus an insertion gives the removed element's fields to the new one |
| Fail the write when the match is ambiguous | It fails during a deploy or rollback, in the version that can no longer be changed |
| **Require `@ElementKey` on records in stored lists** | One annotation, and a wrapper record for nested lists. The error appears in the first unit test |

Only the last was built. The stored format is unchanged. The trial's class is now refused at start-up, and with the annotation its
label survives a rollback in the test kit. The first name, `@Key`, collided with a record in the first existing class that had one.

## Other findings

| Finding | Change |
| --- | --- |
| Three nodes with three different applications showed as `3 on unversioned` | `--app-version` defaults to a hash of the JARs |
| A node without `--app` joined with the example types and took a third of the shards, whose cells then got 503 | A node refuses to start unless it shares a cell type with the running fleet. The default examples count as no type, because a shop has a `cart` too. A mandatory `--app` would not catch a wrong JAR |
| The manual warned that overwriting a JAR breaks a running node, because classes load on first use | Class files are read at start-up |
| The dashboard said "No shard has moved" just after a drain: only the source reports a handoff, and it had exited | The page retains the moves that it has seen for a minute |
| A 404 did not say whether the type or the method was unknown | It says which, and lists the valid names |
| The launcher found JDK 25, but the starter's Maven used 17: "release version 25 not supported" | The build tells you to set `JAVA_HOME` |
| Links to sources, models and the journal were dead in the archive | The archive has `source/`, and `ReleaseIT` checks every link's file |
| No page showed separate nodes, a certificate and a restart command together | `docs/tutorial.md` |
| The client's page had no dependency, import or parameter types | Added |
| `store` printed a ZGC warning about memory mappings on a large machine | Its default heap is at most 32 GiB |
