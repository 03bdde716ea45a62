# A usage error printed a secret

**Found by** an independent model tester, with the case `usage_error_prints_secret`.

**Symptom.** `node --app-confg provider-key=SECRET` printed both arguments, and so put the secret in the service's log.

**Cause.** picocli quotes all unmatched arguments, and an argument that it finds instead of an option's value.

**Fix.** The message has only the name of the first unknown option or command. Of any other unexpected argument it has the position. In the remaining messages,
`--name=value` becomes `--name=...`.

**Cost.** A stray argument is no longer quoted.

**Rejected.** Hiding only what looks like a secret, which would be a heuristic.

**Test.** `MainTest.usageErrorOmitsValueOfOtherOption`.
