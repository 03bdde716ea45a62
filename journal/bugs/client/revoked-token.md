# The TypeScript client kept a revoked token for ever

**Found by** an independent model tester, by reading.

**Symptom.** After the removal of a signing key, each subscription and call of a client with `fetchToken` failed with `invalid_token`, although its
backend already signed with a new key.

**Cause.** The client replaced its token only after `token_expired`. A node checks the signature first, so it never reports the expiry of such a token.

**Fix.** `invalid_token` discards the token too. The client retries only if a node has accepted one of its tokens before, so a wrong configuration still fails at once.

**Test.** "fetches a new token when its key is removed" in `subscription.test.ts`.
