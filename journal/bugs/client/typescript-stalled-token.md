# One stalled fetchToken blocked every call

**Found by** an independent model tester, with the case `typescript_stalled_token`.

**Symptom.** If one call of `fetchToken` never settled, all later requests timed out, and blamed the node's URL.

**Cause.** The pending promise was kept until it settled.

**Fix.** A call that is older than the attempt timeout is replaced. Its late token is still used, or a backend that is always that slow would never succeed. The
error names `fetchToken`, and the request counts as unsent.

**Cost.** An attempt can wait one timeout for its token, and another for its response.

**Test.** Three tests of `fetchToken` in `token.test.ts`.
