# The Python client dropped the zone of a datetime

**Found by** an independent model tester, with the case `python_zoned_datetime`.

**Symptom.** A `ZonedDateTime` got a fixed offset, so a week later was an hour off.

**Cause.** `isoformat` has only the offset.

**Fix.** The client appends the zone's name, as in RFC 9557. It does not know the member's type, so a node now ignores that suffix for an `Instant` or
`OffsetDateTime` in a request. A zone with rules but no name, as of dateutil, raises `ValueError`.

**Cost.** A node of 0.4.0 refuses the suffix for those two types, so nodes must be upgraded first. Stored values never have it.

**Rejected.** Refusing a `ZonedDateTime` without a zone's name, which is a valid value. Raising for every `ZoneInfo`, which would break each caller with an
`Instant`.

**Test.** `test_keeps_zone_of_datetime`, `DomainTypeCodecTest.ignoresZoneOfInstantOnlyInRequest`, and `typed_calls.py` on a real node.
