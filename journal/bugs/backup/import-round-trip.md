# `import` refused or changed what `export` had printed

**Found by** an independent model that compared query results before and after a round trip between two fleets.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A cell with a sealed interface, recursive record, `Set`, `byte[]` or one of the new times was refused | The check of the lines had its own list of types, which predates those | It takes the scalar types from the codecs' table, and follows alternatives and recursion |
| The double -0.0 became 0.0, already in the output of `export` and `inspect`. And `1.0E10` became `1.0E+10`, so an unchanged cell differed from its own line | Both commands read numbers as `BigDecimal` | Such a number keeps its text |
| An alarm with `arguments` instead of `argument` was imported, and fired with default values | Only the names at a line's top level were checked | An alarm's are checked too |
| With the tutorial's list in `CELLFLEET_ADMIN`, `import` and `restore` exited with 2 | They took one address | They use the first that answers |

**Tests.** `ExportLineParserTest`, `ExportLineSyntaxTest`, `CellDetailsTest.keepsTextOfNumbers` and `BulkCommandsIT.importsThroughFirstAdminAddressThatAnswers`.
