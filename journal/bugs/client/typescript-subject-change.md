# The TypeScript client repeated a command under another subject

**Found by** an independent model tester, with the case `typescript_token_subject_change`.

**Symptom.** A guest's token expired while a reply was pending, and `fetchToken` returned that of the signed-in user. One `sendCommand` placed two orders.

**Cause.** Each subject has its own idempotency keys, and the client retried with any new token.

**Fix.** The client reads `sub` from the token. Once an attempt may have been applied, it sends none with another subject, and throws `OutcomeUnknownError` with
the code `subject_changed`. It remembers the subjects of its last 10,000 unresolved keys, so the documented repeat with `error.idempotencyKey` is refused too.

**Cost.** A command whose only attempt got 401 also ends as unknown if the subject then changes, because a proxy may have repeated that attempt. A new client
cannot know a key's earlier subject.

**Rejected.** Keys that subjects share, which would let one user read another's reply.

**Test.** "repeats no command with the token of another subject" in `token.test.ts`.
