# Cell code logs after its method ends, and reads configuration by name

## Problem

In a trial, `System.Logger` in cell code printed two plain lines without a cell id, even under `--log-format json`. Settings came from the
undocumented `System.getenv`, which a test cannot set.

## The logger

The API has no third-party type, and an application's class loader cannot see the node's SLF4J. `getLogger()` therefore returns the JDK's
`System.Logger`, and adds no interface. Its patterns are those of `MessageFormat`, which throws on the `{}` that SLF4J's users type. That would
fail a command only at some log levels, so an invalid pattern is logged with its parameters appended.

| When to write an event | Consequence |
| --- | --- |
| At once | A command that reads the time runs twice, so it would log twice. The event cannot say whether the command was rolled back. A stack overflow could occur inside the log's queue |
| After the commit | Events would travel through `core` with the record, and those of failures and queries would need another route |
| When the method ends (chosen) | The outcome is known, and a run that is aborted for the time or for a newly opened state logs nothing. A method that the node cannot stop logs nothing either. An event does not prove a commit |

The buffer is allocated by the first `getLogger()` of a call, so other calls pay one null check. This was not benchmarked.

## Configuration

A record that is bound at start-up would find a missing value before the first request. It needs a declaration, a conversion and errors that
hide secrets for each type, and was not built. `getConfig(name)` returns a string, and its error names the flag and the variable.

The flag is `--app-config`: every flag has a variable, and `CELLFLEET_CONFIG` is a likely name for a file's path. It is a list of strings, because
picocli prints a malformed entry of a map, which can be a secret.
