# Commands refused a token that nodes accept, and quotes disabled its fleet id

**Found by** an independent model that tested the tokens.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A node served with an admin token that contains `${qrs}`. `status` exited with 2 and printed that part of the secret | Nodes read tokens literally, and commands as the default of a flag | Commands take the variables of tokens literally, also a `$$`, which picocli shortens |
| With the token `"cf_..."`, quotes included as Docker's `--env-file` passes them, a node served a mistyped prefix | The token had no id | An opening quote may precede the id. It stays a part of the token |

**Tests.** `MainTest.sendsTokenFromEnvironmentLiterally` and `FleetTokensTest`.

**Limit.** Without a fleet id, `$STAGE`, `$(STAGE)` and a flag's `${STAGE}` still start a fleet under that literal prefix, as they did in 60a4fa4.
Refusing them would lock such a fleet out of its data.
