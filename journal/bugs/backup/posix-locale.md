# Without a UTF-8 locale, non-ASCII arguments changed silently

**Found by** an independent model tester of backups.

**Symptom.** `export --id-prefix müller-` exited with 0 and printed none of 5 cells. A node with a non-ASCII prefix started as a new,
empty fleet.

**Cause.** The JVM decodes arguments and variables by the locale, and puts U+FFFD in place of each byte that it cannot decode.

**Fix.** Unless the encoding is UTF-8, every command exits with 2 if an argument or a `CELLFLEET_*` variable has U+FFFD.

The tester also suggested a UTF-8 locale in the launcher. That would be unsafe: a fleet that has run this way has its data under the
misdecoded prefix, and would start empty after the upgrade.

**Test.** `BucketCommandsIT.refusesNonAsciiInputOnlyWithoutUtf8Locale`, which failed before. The tester's script passes.

**Cost.** Such commands need `LC_ALL=C.UTF-8`, and such a fleet must name its actual prefix.
