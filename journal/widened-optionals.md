# An empty `Optional` that another version reads as zero

**Decision.** An empty `Optional` is stored as `null` if one accepted version has that component as a plain type only, and another as an `Optional`. That version then answers 500
when it reads the value, as it does for a number that was widened beyond its range. Every other empty `Optional` is still omitted.

## The problem

Version 2 widened `long salePrice` to `Optional<Long>`, and stored it empty, as an absent member. Version 1 reads an absent number as 0, because that
is how an added field starts. So after a rollback it sold at 0, and its next update of the stock stored that 0 for good. The arguments of alarms and
messages had the same fault.

## Options

| Option | Result |
| --- | --- |
| Forbid the widening | It is the documented first step of removing a required member |
| Always store `null` | Needs no history. But every sparse record grows (12 bytes for each empty `note`), exports change, and an old version would refuse each message with a new, empty `Optional` as having an unknown member |
| Store `null` if the replaced value had the member | Misses new keys and messages |
| **Store `null` if the bucket's schema has seen the plain type** | Chosen. `RecordedSchema.non_optional_paths` keeps those paths, since the recorded type is only the widest one |

60a4fa4 already reads `null` as empty, so this needs no cluster version. A class that lacks the member keeps the `null`, and does not count it as a
[newer member](newer-members.md).

## What remains

Values that were stored empty before this change stay ambiguous. If both versions had started only on 60a4fa4, the path is recorded once the
older version starts on this release.

## Test

`WidenedOptionalTest`.

## Independent check

A model that had not written the code found [two faults](bugs/stored-values/widened-optional-classes.md) in how the paths were chosen.
