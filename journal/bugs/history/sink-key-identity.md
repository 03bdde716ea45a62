# The sink merged keys that have the same text

**Found by** a model's independent tests of the connectors (`sink_key_type_migration`, `sink_value_and_empty_key`).

**Symptom.** A command moved five entries from `Long` keys to `String` keys of one state name, and `cell_entries` kept one row. Removing a map's key `""` deleted the row of a value
with that name. Keys, ids and member names that differed only in U+0000 against U+FFFD merged.

**Cause.** The feed dropped the key's type, and the sink identified a row by the text that it displays.

**Fix.** A map's entry in the feed has `keyType`. `key` stays a string, so a consumer of 0.4.0 works as before. The sink's `key_hash` is still the hash of the text for a value and an ordinary `String` key,
and otherwise a hash of the exact id, type and key. `key_type` is null in a row of the old sink, and for a numeric key from a node of 0.4.0. Such a row or entry matches both types,
as it did before, so an existing table continues, also beside old nodes.

**Rejected.** A JSON number as the key breaks consumers, and JavaScript rounds it. Refusing two maps with one name breaks valid programs. Rebuilding the table at the upgrade
does not suffice: a key that a new node writes and an old one removes would leave its row for good. An escape for U+0000 that is injective would change real U+FFFD characters.

**Cost.** 17 or 19 bytes for each map entry in the feed. Rows that the old sink merged stay wrong until they are written or the table is rebuilt.

**Tests.** `PostgresSinkRowsIT.keepsKeysAndIdsWithEqualTextDistinct` and `continuesTableAndFeedWithoutKeyTypes`; `HistoryEndpointTest.namesKeyTypeOfMapEntries`.
