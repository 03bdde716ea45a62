# Forged tokens delayed and excluded valid ones

**Found by** the author of the verifier, and measured by an independent model tester.

**Symptom.** One address sent forged tokens on 1,400 connections. Of 15 new valid tokens from another address, six got 429, and the others took 570-790 ms.

**Cause.** The verifier had one queue in arrival order. Also, Nimbus ignores characters outside Base64 in a signature, so a valid token with any
such suffix was valid too, and had its own entry in the cache of verified tokens.

**Fix.** Addresses take turns, and each gets no more entries than remain free. All 15 tokens then passed, in 17-53 ms. A token with another character is refused.

**Test.** `FairExecutorTest`, and `ScopedTokenTest.takesAlgorithmFromKeyAndRefusesForgedSignatures`.

**Later.** Behind a proxy, all browsers have one address, which has [its own fix](forged-tokens-behind-proxy.md). Closing a connection after an invalid
token was rejected, because a proxy shares its connections between clients.
