# A second trial: types, tracing, the edit loop and bulk commands

**Result.** Each feature below worked as its manual says. The trial changed two sentences of the manual and no code.

A language model ran it on the release archive of 2ff66e91, unpacked outside the checkout, with one more cell type in the starter project.
It used a `dev` fleet of two nodes and a `dev --watch` fleet. The figures are from one run on four shared cores.

| Feature | Input | Outcome |
| --- | --- | --- |
| Types | A sealed interface, recursive records, a `Set`, `byte[]`, four time types and `ZoneId`; 13 invalid values | Both nodes returned the stored value. Each invalid value got 400 with its path. 200 levels were stored; 201 and 100,001 got 400 |
| Reverse scans | The extreme `Long` keys, a key removed in the same command, and strings whose UTF-8 and UTF-16 orders differ | The documented order, within the command and after it |
| Logger | A newline, an escape character and `{0}`; a rejection; 1,000 events in one call | One JSON line each, with `cell`, `rolled_back` and `trace_id`. The last call logged 99 of them, after one earlier event, and a warning |
| Configuration | Secrets in a variable and a flag, at the level `debug` | Neither was in the logs, the bucket or the spans. A missing value's error named the flag and the variable |
| Spans | A mock collector, which then stalled during 1,500 sequential writes | All four kinds arrived. No write failed: p50 was 13 ms before and 11 ms during the stall, and the maximum 42 and 159 ms. The node logged the dropped spans, and the export resumed |
| `dev --watch` | Three Maven builds; a renamed record of a sealed interface; a truncated, a deleted and a Spring Boot JAR | Each valid build served 0.8-0.9 s after its JAR was written, with the state. The previous build served through the others |
| JARs and the JVM | Spring Boot's layout; two unreadable classes; `Implementation-Version`; G1 and `-Xmx` in `JAVA_TOOL_OPTIONS` | The first was refused with the remedy. The others worked |
| gzip | A valid, a two-member, a truncated and a corrupt body; bodies that expand to 200 and 1,000 MiB | 200, 200, 400 and 400; 413 within 15 ms |
| Cell lookup, in Chromium | Ids and values with HTML, `/`, `..`, U+202E and NUL; a value of 400 kB; an unknown type; no token and a wrong one | All appeared as text, with escapes and the omitted size. Without the token the page showed only its sign-in form, and the API answered 401 |
| `export` and `import` | Those cells, into the other fleet; 40,000 cells with SIGKILL after 16,832 | A second export had the same state. The repeated import wrote the other 23,168. An unknown `@type` was refused with its line |
| `call` | One deposit into three cells, twice; a rejected command; an unknown method | It applied once. The other two exited with 1 and the cause |

## What surprised the trial

- A usage error quotes unrecognized arguments, so `--app-confg key=SECRET` prints the secret to stderr. A malformed value of a correctly
  spelled `--app-config` is not quoted. The manual already sent secrets to variables, and now gives this reason too.
- Under `--watch`, a class's code source is a copy in the data directory. The manual now says so.
- The error for a non-ASCII argument in the C locale explains a `--bucket` prefix even when the argument is `--app-config`. That is unchanged.

Not tried: a JAR built by Spring Boot's own plugin, Kotlin, a real collector, the cost of tracing when it is off, and the test kit's logger and configuration.
