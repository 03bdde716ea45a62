# `import` accepted an alarm that could never run

**Found by** an independent model that tested the bulk commands.

**How it showed.** An alarm's argument lacked a member without an empty value, such as a date, and the line passed the check.

**Cause.** The check used the schema's `required` flag, which is cleared for the components of arguments.

**Fix.** As in the schema check, a component of an argument is required if its type has no empty value.

**Test.** `ExportLineParserTest.refusesLineThatNodeWouldMisread`.
