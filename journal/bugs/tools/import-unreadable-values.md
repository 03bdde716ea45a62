# `import` accepted lines that it lost or that a cell could not read

**Found by** a model's independent tests (`import_misplaced_values`, `import_unpaired_surrogate`, `import_wrong_zone_offset`).

**Symptom.** `values` inside `cell` were dropped. A truncated emoji made the cell's reads fail. `09:30+01:00[Europe/Paris]` in July read as 10:30. An alarm for a task failed without end.
A cell above 32 MiB failed after other lines were written, and an encoding error named no line.

**Cause.** Only two kinds of object had their member names checked. The check decoded other bytes than were stored, and with the tolerance for stored offsets.

**Fix.** The first pass checks the members of every object, the stored bytes, the offset, an alarm's kind of method and the cell's size. Faults of the same kind are refused too: a dotted name that matched a nested member,
a repeated scalar in a `Set`, a member name above 50,000 bytes, a `null` value, and a file without cells. A fleet of the example types is checked against their schema, where nothing was checked.

**Rejected.** An export from before a change of a zone's rules has wrong offsets too, and no line tells whether it was edited. A warning would store the typo, so such an export needs `--allow-outdated-offsets`.

**Open.** A value whose read exceeds a call's allocation limit is still imported. That limit depends on the node's heap and the application's classes, and `import` has neither.

**Tests.** `ExportLineSyntaxTest`, `ExportLineParserTest` and `BulkCommandsIT`.
