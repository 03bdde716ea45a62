# Loading JARs as build tools produce them

**Decision.** The application's class loader behaves like `java -cp`, and refuses other layouts with an error that names them. The default
version covers everything from which it loads classes.

| Problem at 60a4fa4 | Cause | Fix |
| --- | --- | --- |
| A release that changed only a library in the manifest's `Class-Path` kept its default version, so `rollout` skipped every node and exited with 0 | The hash and the loader each had their own list of files | Both use `ApplicationClassPath`. The listed JARs are hashed first and as before, so the version of an application without `Class-Path` is unchanged |
| One unused class for a later JDK, or a malformed one, stopped the node | Every class file was parsed to find `@Cell` | Only files that contain the annotation's descriptor are parsed, and the error names the entry |
| An executable JAR of Spring Boot gave `ClassNotFoundException` for the cell class that had just been found | Classes were found by their own name, and loaded by entry name | The error names the layout and the remedy. Any other cell class outside the root gets a similar one |
| `getImplementationVersion()` and the code source were null | The loader defined classes without a package or protection domain | It takes both from the class's JAR |
| In Kotlin, `sendMessage(id, Wallet::depositFunds, amount)` failed if that command returns a value | The compiler generates a static adapter, whose name was taken for the target's | `ReferenceAdapters` reads the adapter's bytecode |

## Options

**Directories in `Class-Path`.** Hashing all their files would give each node its own version where the entry is `.` and holds a log. Omitting
them would skip a deploy of their classes. So only their class files count.

**Spring Boot.** Serving the nested JARs would need their extraction, or a second kind of resource URL. Spring Boot already writes a plain JAR with a
`Class-Path` by `-Djarmode=tools extract`, and cell code cannot use its container anyway.

**Kotlin's adapter** is named `caller$target`, but that is no documented contract, and a lambda with any body has a similar name. The
adapter is accepted only if it captures nothing, and passes its parameters to one instance method. The scan for the targets of alarms and
messages uses the same function; otherwise their arguments would not count as stored.

**Annotations in Kotlin.** `@Range` and `@ElementKey` did not compile there, because they targeted only record components. The expected fix was to
read them from the backing field too. That was unnecessary: with `FIELD` as a further target, Kotlin 2.2.20 writes them on the component as well.

## Tests

`ApplicationLayoutTest` and `AppVersionTest`. CI has no Kotlin compiler, so the test renames the method of a Java lambda, which gives the same adapter.
