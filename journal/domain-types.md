# Ordinary domain types

**Decision.** Cells can use sealed interfaces of records, recursive records, `Set`, `byte[]`, `LocalTime`, `LocalDateTime`, `OffsetDateTime`, `ZonedDateTime` and
`ZoneId`. A sealed value is its record's object with the member `@type`. Records nest at most 200 levels deep. `StoredMap` also scans in descending order.

## The problem

A payment that is a card or cash, a thread of comments, a set of tags and an opening hour were all refused at start-up. A feed had to negate its keys to read its newest entries.

## Sealed interfaces

| Form | Result |
| --- | --- |
| `{"Card": {...}}` | Streams without a lookahead, but OpenAPI has no discriminator for it, so generated clients get a wrapper with every alternative optional |
| `{"type": "Card", ...}` | The most familiar, but a component named `type` is common, and could be added in any later version |
| **`{"@type": "Card", ...}`** | Chosen. No component can have that name, and it is Jackson's default |

A node writes the member first, and recognizes that form by comparing bytes. For any other order, a second parser looks ahead. So a body that has the member last at
every level is parsed once per level, which the nesting limit bounds.

In the schema an alternative is a member like an enum constant, with its components below it. So the existing rules catch its removal, its rename and a swap of two names, and
60a4fa4 can still parse the `schema` object. A change of alternative is a removal and an addition for the [rules on newer members](newer-members.md).

A method may return a sealed interface, but its parameter stays a record. Widening the bound `A extends Record` of `setAlarm` and `sendMessage` would change their erased signatures, and break every
compiled application.

## Recursive types

A recursive reference uses the enclosing codec again, so the members of a type are recorded once, and an instance keeps its newer members at any depth. The reference has the schema type
`recursive(N)`, for the type N levels further out. With the plain type `record` and no members, a change to another record would have been accepted, and read as empty.

The limit of 200 levels is below Jackson's 500, whose message names a Java method. At first it applied to results too, so one comment at the limit would have
failed every query that returns it in a list. Results may now have 400.
The path in an error is cut at 500 characters, or it would displace the cause from the response.

## Sets

A set is an array in iteration order, and duplicates in a request are merged. Its records need no `@ElementKey`, since each is its own key. Two elements that differ only in a newer member are one
element to an older version, so it refuses to rewrite that set.

The Java client sorts a set without a defined order by its elements' JSON. `Set.of` iterates differently in each process, so a repeat of a key from another process would have got 422.

## Times and bytes

- `toString` omits zero seconds, which RFC 3339 requires, so the ISO formatters write these types.
- `ZonedDateTime.parse` turns `09:30+01:00[Europe/Paris]` in July into 10:30. A request with such an offset is refused. A stored one keeps its instant, because a zone's rules can change.
- A query string reads `+` as a space. No time, zone or Base64 text has a space there, so it is read as the plus sign, also for `Instant`, which refused it before. For Base64 that applies only to a query string.
- Jackson moves an offset time to UTC and omits a zone's name by default, so the client has its own readers, and writes the name.

## Descending scans

A page of the B+ tree can only be read forwards, so the scan lists one page at a time and returns it reversed. A transaction shares its record of mutated key ranges between both directions, so
a loop that removes the last entry stays linear.

## Tests

`DomainTypeCodecTest`, `DomainTypeUpgradeTest`, the client's `DomainTypesTest`, `ReverseScanTest` and `TransactionTest`.

## Independent check

A model that had not written the code sent about 70 unusual values to a real node: ambiguous and skipped local times, extreme years, offsets with seconds, `@type` escaped,
repeated or last at each of 198 levels, and 23 MB of bytes. 600 random commands that mix writes with the three descending scans matched a sorted set, also after a restart.

**Broke.** The body `{"bytes": "hello world"}` was accepted and stored as other bytes, because a space counted as a plus sign outside query strings too. It now gets 400.

**Left as it is.** A `Set` of 16,000 records that are constructed to have one hash code exceeds the time limit of a call, as any `HashSet` of them would.
