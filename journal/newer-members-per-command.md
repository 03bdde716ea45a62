# Deciding on newer members once per command

**Decision.** A command that stores a new instance may inherit unknown members only if it is the update of one record. That is decided after the method has returned, from all its changes.
It replaces the rules per write of [the first design](newer-members.md). The [manual](../docs/schema-changes.md#newer-fields) states it in three sentences.

## The problem

0.4.0 refused eight kinds of write, each by its own test. An independent model tester passed them by splitting a command into two writes, or by moving a record between collections or cells.

`NewerFieldPropertyTest` was written first. Its seeded programs move, swap, copy, wrap, send and return records in seven kinds of container, in one write or several.

| Programs | Result | Before | Now |
| --- | --- | --- | --- |
| 5,000 commands, newer field | Misplaced | 400 | 0 |
| | Lost | 236 | 0 |
| | Refused | 2,138 | 2,708 |
| 100 calls, newer field | Misplaced or lost | 26 | 0 |
| 5,000 commands, abandoned field | Misplaced | 1,285 | 0 |
| | Empty, which is permitted | 1,077 | 1,613 |
| 5,000 each of one update, insertion or removal | Refused, misplaced or lost | 0 | 0 |

A single run with 60,000 commands and 1,000 calls passed too. The first generator also "moved" an instance within its own set. That changes nothing, so two programs per run equaled a plain update, and failed. It now rebuilds the element.

## The rule

Each write reports records that are rebuilt, added, removed or moved, with their positions. Two changes conflict if one is a new instance, since it could be a copy of the other.
The only exception is what immutability forces: the records around a change are rebuilt too, and their required components of other classes count as parts of them.

| Option | Result |
| --- | --- |
| No exception for components | Refuses every change of a line beside `new Totals(...)` |
| Only changes of one class conflict | Misses a guest who moves from a waiting list of another class into a room |
| Several rebuilt list elements, if their keys are unique, as in 0.4.0 | A key such as a seat number is a position, so a swap exchanges the fields |
| Count reads that follow the write or message | Nothing can be a copy of what is read later, so this would only add refusals |
| Drop every abandoned member from new instances | Simplest, but the rollback of a canary would find the field empty after each plain update |

A command that meets no unknown member creates no `AmbiguityCheck`; before, each call did. The code has not become shorter: the special cases are gone, but positions and the deferred inheritance are new.

## Cost

One read and write of a value through the codec, on a shared machine. Each time is the best of seven rounds, and the ranges cover three alternating runs.

| Value | 0.4.0 | Now |
| --- | --- | --- |
| 3 elements, no unknown member | 1.1-1.6 µs, 3,456-3,488 bytes | 1.1-1.6 µs, 3,376 bytes |
| 200,000 elements, no unknown member | 46-79 ms, 88 MB | 52-61 ms, 88 MB |
| The same with an abandoned member | 174-210 ms, 125-131 MB | 163-261 ms, 144 MB |
| The same, every element rebuilt | 284-428 ms, 197 MB | 436-523 ms, 294 MB |

The last kind of command drops the member, so it pays once.

## What cannot be told apart

Each pair has the same reads, and stores equal new instances in the same positions. Only the new version's source says whether it would have copied the field.

| Must keep the field | Must not |
| --- | --- |
| `get(9); put(9, new Booking(correctedName))` | `get(9); put(9, new Booking(nextGuest))` |
| `profile.set(correctedProfile)` | `currentBooking.set(nextBooking)` |
| `lines.set(0, new Line(1, "pen"))` | `lines.set(0, new Line(1, lines.getLast().sku()))`, if that is `"pen"` |
| `lines.set(last, new Line(2, "cup"))` | `lines.removeLast(); lines.add(new Line(2, "cup"))` |

The left side is the plain update, whose refusal would turn an automatic rollback into an outage. So the right side stays open as KI-38. `SingleRecordUpdateTest` has the third pair.

The refusal of an update of two records cannot be lifted either. With balances of 30 and 70, a transfer of 40 and a swap of the two accounts both read both keys, and store
`new Account(70)` and `new Account(30)`. The transfer must leave a newer field with its key, and the swap must exchange them.
