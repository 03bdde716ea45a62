# `--key-retention 1M` meant one minute

**Found by** a model's independent test of the operator's tools.

**Symptom.** An operator who meant a month got one minute, and the fleet forgot older keys for good.

**Cause.** Units ignore case, and other tools read `M` as months.

**Fix.** `DurationConverter`, which parses every duration of the command line, refuses the unit `M`. Its other units have one meaning in either case.
Reading it as a month was rejected: a month has no fixed length, and a script that meant minutes would change silently.

**Cost.** Such a script now fails until it has `m`.

**Test.** `ConvertersTest.rejectsInvalidDuration`.
