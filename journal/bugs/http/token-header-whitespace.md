# A token with whitespace in its header was not recognized

**Found by** an independent model tester, with the case `token_header_whitespace`.

**Symptom.** A valid token with an indented JOSE header got 401 `unauthorized`.

**Cause.** A node recognized a scoped token by the prefix `ey`, and took any other for a wrong API token.

**Fix.** A bearer value with three parts is verified as a scoped token too, unless it is the API token.

**Cost.** With `--jwks-file`, a wrong API token with two dots gets `invalid_token` instead of `unauthorized`.

**Test.** `ScopedTokenTest.acceptsWhitespaceInJoseHeader`.
