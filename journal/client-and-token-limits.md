# Limits of the clients and tokens that remain

A model's review listed these as possible bugs. The rule was to fix each that leaks data or admits someone under default settings. These verdicts come from reading the code.

## Tokens and secrets

| Limit | Verdict |
| --- | --- |
| Forged tokens behind a proxy | [Fixed](bugs/http/forged-tokens-behind-proxy.md). A node still limits no request rate, which costs time and reveals nothing |
| The grant `idPrefix: "m7:"` also matches the ids of a merchant `m7:x` | Unchanged. A node cannot tell that merchant's `m7:x:1` from the same id of `m7`, so only the signer can keep them apart |
| Calls and messages of cell code bypass grants | Unchanged. Cell code is trusted, and a checkout needs them |
| Fleets that share a signing key accept each other's tokens | Unchanged. No key is trusted by default, and `token` creates one per directory. The fleet id as the default audience would refuse every existing signer |
| `--cors-origins` on a listener without a token opens every cell | Unchanged. It needs that flag, and such a listener is on loopback |
| A usage error prints a secret | [Fixed](bugs/http/usage-error-secret.md) |
| `ps` shows flags, and a proxy may log `access_token` | Unchanged. Each secret has a variable, and the client libraries send a header. Only an `EventSource` needs the parameter |
| The admin token can read and overwrite every cell | Unchanged. It admits only its holder, and a read-only token would be a new feature |
| The APIs are plaintext without a certificate | Unchanged. The default is loopback. On another address, a node cannot tell whether a proxy or mesh provides TLS |
| Exception messages reach logs and holders of the API token | Unchanged. That token opens every cell anyway, and scoped tokens get none |
| The example IAM policy lists the whole bucket | Unchanged. It reveals key names, and only to the nodes' own role |

## Results and arguments

| Limit | Verdict |
| --- | --- |
| The TypeScript and Python clients do not check a result's members | [Fixed in Python](bugs/client/python-result-members.md). TypeScript returns the node's JSON unchanged, so a renamed member is absent and never invented. A check needs the schema at run time, and TypeScript's generated types are erased |
| The Java client [misses some renames](client-result-members.md) | Open. Without `Cell-Nulls`, an empty `Optional` beside a new member has the same bytes as a renamed one |
| A sealed interface's record in a `Map` argument lacks `@type` | Unchanged, and the call fails with 400. Adding it would break a member that is declared as that record, and a `Map` does not say which it is |
| `callMethod` refuses a method of a superclass that is not public | Unchanged. javac compiles that reference to a lambda, whose target only its bytecode has. `sendCommand` and `sendQuery` work |

## One table of values

`conformance-values.json` has edge values of every documented type. `ValueConformanceSuite` sends each in a command and, if the type permits, in a query, and compares the result.
It runs for the three clients, for Java with maps and with records, on Java 17, and for the test kit. Its first run found a mistake in the [fix for Java 17](bugs/client/client-java-17-double.md).
Negative zero is not in it, because the drivers' own JSON loses the sign.
