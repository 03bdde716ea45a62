# Refusing an ambiguous write of newer members

**Decision.** A version that meets a stored member which it does not know refuses a write that could lose that member or give it to
the wrong record. The command gets the retryable 503 `newer_state` with the member's path. The refusal ends with a roll forward, with
`@Replaces`, or with `--replaces`. The [manual](../docs/schema-changes.md#newer-fields) has the rule, which is now [decided once per command](newer-members-per-command.md).

## The problem

Version 2 stores a phone number in each booking. After a rollback, version 1 moves Alice's booking from 9 to 10 o'clock, where Bob's was:
`put(10, new Booking(10, booking.guest()))`. The new instance got the unknown members of the value that it replaced, so version 2 then
read Alice with Bob's phone number.

The runtime sees the same reads and the same object as from a command that updates Bob's booking after looking at Alice's.
[Earlier fixes](bugs/stored-values/equal-element-keys.md) had added guesses: sources by identity, indexes of list elements, matching by value, and
matching by permutation. Each round found a new wrong answer, and the bug was called impossible. That holds only if every command must succeed.

## Options

| Option | Result |
| --- | --- |
| More inference, such as data-flow analysis of the old version | It cannot know whether the newer version would have copied the member |
| An explicit `UnknownFields` component in each record, as in protobuf | Exact if every `new` passes it on, but existing programs have none, and a forgotten one loses data silently |
| A cell with a newer member is read-only | Exact, but after a rollback no such cell takes even an update in place |
| Refuse if the record equals one that was read elsewhere (tried earlier) | Misses a copy with one changed component, and could not end after a field's removal |
| **Refuse a new instance if the command has seen another possible origin** | Chosen |

The earlier attempt failed because a removed field and a newer field looked alike. They no longer do: since 60a4fa4 every removal is
declared. An unknown member is now one of three kinds (`UnknownMember.Kind`):

| Kind | Update in place | New instance after a read of another key | Rebuilt list elements that keys do not identify |
| --- | --- | --- | --- |
| Newer | Kept | 503 | 503 |
| Declared by another class of the state | Kept | Stays with the key | By index, or 500 if that cannot be right |
| Named by `@Replaces`, or null | Kept | Stays with the key; a replaced one only if the command has read that key too | By index, or dropped if that cannot be right |

The second and third kinds never get 503, because no deploy would end it.

## Rules that were considered and rejected

- *Only the source's members matter.* Then Carol, who has no phone number, moves onto Bob and inherits his. A member that the new instance
  would inherit counts too.
- *Ignore reads of unrelated classes, if the command has read its target.* That would let a command update a line and the cart's totals.
  But `if (bookings.get(10).isPresent() && force) put(10, new Booking(waiting.name()))` is the same sequence, and gives the wrong number.
- *Among equal keys, accept every new instance at an unchanged index.* A list that is rebuilt and sorted has unchanged indexes, and
  60a4fa4 got its plain permutation right, so this would have been a regression. Only one new instance per key is accepted.
- *Refuse a removal only beside a record without a predecessor.* It misses the same move within one value's `Map`. A new instance of
  the removed record's class counts too. Counting every new instance would refuse `new Cart(remainingLines, new Totals(...))`.
- *Drop replaced members on any doubtful write.* Most commands read two records, so a rollback would have found the removed field gone.
- *Count `newer_state` as a failure in the rollout gate.* In a rollback it would close the gate against the version that the operator wants.
  In a deploy it would raise the old version's baseline, and hide the canary's errors. It is not counted, like `time_unavailable`.

## A replaced field on another record

With `@Replaces` for the phone number, Alice's move onto Bob's hour still inherited his number, which a rollback showed. A command that has read other
records but not the one that it overwrites cannot have derived its new instance from that one, so the write now drops the replaced members.

A command that reads both records and swaps rebuilt copies does the same reads and writes as a transfer between them. That stays a known issue:

| Rejected on paper | Why |
| --- | --- |
| Drop the member there too | A scan followed by one update would erase it, so a rollback would usually find it empty |
| Refuse the write | No deploy would end the refusal |
| Store a marker, and fail the read in a version that has the field | An automatic rollback would answer 500 for most records that the canary has updated, and the only remedy would be to accept the values |

## What remains

A write to an existing key is an update, as SQL's `UPDATE` is. It keeps that key's newer members even if the application meant a
replacement, provided that the command has read no other record. The same holds for a single map entry, a component or a keyed element that is
rebuilt from a sibling in the same value while nothing is removed, and for the removal of the last element followed by an append with its key.

## Implementation

A decoding only appends each instance to a list (`DecodedValue`). If a write involves an unknown member, a second parse builds a tree of
the unknown data, and pairs it with the instances, which it meets in the same order (`UnknownDataParser`). `StateRewriter` writes from that tree, so
it neither decodes the stored list again nor opens a parser per element. An append or a removal matches by identity and computes no key.

Identity only permits writes, so the limit of 1 MiB of remembered values now causes a refusal instead of a wrong answer. A state with several
classes has no refusal to fall back on, so its evicted sources move to a weak map. A weak map for all states had
[cost too much](bugs/stored-values/equal-element-keys.md) before.

One append to a stored list whose elements have a removed field, as the first requests of a node with 1 GiB and 3 cores, on a machine with a load average of 50.
Three alternating runs each:

| Elements, distinct keys | 60a4fa4 | Now | Now, without a removed field |
| --- | --- | --- | --- |
| 200,000, 100 | 1.9-2.3 s | 0.9-1.1 s | 0.4-0.6 s |
| 440,000, 100 | 429 three times | 1.4-1.6 s | 0.8-0.9 s |
| 440,000, all | 429 three times | 1.4 s, 1.8 s, and one 429 | 0.6-0.8 s |

So the known issue has become a factor of two, which the manual's limits state. Near the largest readable list the heap still runs short. Before the identity
index was created with its final size, two of six such appends failed, one of them with `cell_timeout`.

Two first attempts failed the existing bounds on allocation. Indexing every remembered value at a write made a small write index a large list of
another state, so the index is per state. And the overwrite of an unread list allocated 620 bytes per element, against a bound of 500, until the parser stopped copying the document and
creating location objects.

## Tests

`NewerStateTest`, `UnknownFieldTest`, `NarrowRecordTest` and `UnknownMemberAllocationTest`. `ListRewriteModelTest` compares 20,000 random commands of an old version with the new version's result. `UnknownFieldTest` now expects a refusal, and an unchanged value,
wherever it expected a guess. Many of those guesses were right, which is the price of the design.

## Independent check

A model that had not written the code looked for edits that pass every rule.

**Broke.** A new instance [inherited the members of a record that had moved away](bugs/stored-values/moved-predecessor.md), and two rebuilt entries
of a `Map` exchanged theirs. An application with a single version got `newer_state` for good if a state had a recursive class and a flat one: the schema lists a
recursive class's members only at their outermost position, so the nested ones looked undeclared. `StoredMembers.resolveRecursion` maps them back.

**Left as it is.** A field that was removed without `@Replaces` looks newer, which concerns 9fe86a9 and unscanned states. A member that is in no recorded
schema could count as removed, but a node's copy of the schema predates the newer version, so each such member would need a read of the bucket first. `--replaces`
ends these refusals without a new build. The 500 for rebuilt elements with equal keys in a narrow class stays too, since the alternative is a guess.
