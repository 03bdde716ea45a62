# A list of types, or a mistyped one, selected nothing

**Found by** a model's independent test as a new user (`type_list_selects_nothing`).

**Symptom.** `changes` and `inspect` printed nothing for `--type cart,inventory`, and exited with 0. So did they and `export` for a mistyped type.

**Cause.** Both had their own flag, and only the commands that write checked a type.

**Fix.** Every command has `CellFilterOptions`. The three that read refuse a type that neither the schema nor any cell has, before their first output. A cursor holds one type, so `changes` filters several itself and
stores them after the cursor in its file.

**Rejected.** A list within the cursor would match nothing on a node of 0.4.0. Refusing every type without cells, as `restore` does, would refuse to follow a new type.

**Cost.** One read of the schema. A type that the schema lacks costs a scan of the cells.

**Test.** `HistoryCommandsIT.commandsSelectSeveralTypesAndChangesReportsStall`.
