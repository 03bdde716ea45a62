# The cell API and its stored format

**Decision.** A cell is a plain class, instantiated per request, that opens its state by name. Values are JSON, and a write keeps
the members that its version does not know.

**Since replaced in part.** List elements now have an identity, [`@ElementKey`](new-user-trial.md). Start-up also [checks the
stored names and types](stored-schema.md).

## Problem

A cell should read as a plain class. A small write to a 20 MB cell must stay small, a failed command must leave nothing behind,
and a cell that moves between two application versions must lose no data.

## Options

Only the chosen options were built; the others were rejected by reasoning.

| Question | Rejected | Chosen |
| --- | --- | --- |
| State | One serialized object: every write costs the whole cell. Injected fields: renaming a Java field orphans its data, and fields cannot be final. | Named handles opened from a `CellContext`. Alarms, messages and deletion can become methods of that interface, and a test kit can implement it. |
| Instances | One per cell: its fields would survive a rollback but not a handoff. | One per request. |
| Discovery | A service file or an annotation processor: one more build step to get wrong. | Scan class files for `@Cell`. |
| Value format | Positional binary: smaller, but reordering fields corrupts data. Numbered fields: an annotation on every component. | JSON with member names. |
| Binding | Jackson Databind: start-up checks, warm-up samples and keeping unknown fields would each need a second model of the types. | A closed set of types, each with a codec on Jackson's streaming parser. |

## Unknown fields

Ignoring unknown members on read is not enough. Version 2 stores `{quantity, giftWrap}`, the cell moves to a version 1 node, and
its next `put` erases `giftWrap`. So a write streams over the previous value and copies the members that the record does not
declare. That costs one more parse per overwrite.

A three-way merge of JSON trees (stored, stored as decoded, new) would need no type model. It was dropped because it cannot tell
an unknown member from a known one that the record's constructor cleared, and would restore the latter. List elements have no
identity, so a changed element still loses its unknown members.

Requests are strict for the same reason: an old owner that ignored a new member would acknowledge data that it did not store.

The first version could write a `Map` key above the parser's limit of 50,000 for member names, which would have made the value
unreadable. Writes now apply the parser's limits.

## Cost

Thread CPU time for decoding the argument, running the method and encoding the result, on a cart of 100 lines with 100-byte notes.
Five rounds of an ad hoc loop, JDK 25, on a shared 32-core EPYC virtual machine under other load.

| Method | µs per call |
| --- | --- |
| `inventory.addStock` | 1.2-1.6 |
| `cart.getItem` | 2.3-2.6 |
| `cart.addItem`, existing line | 3.2-4.3 |
| `cart.listItems`, 100 lines | 104-132 |

In single runs, listing a 32 MB cart took 251 ms, and loading the examples into a cold JVM took 454 ms of CPU.
