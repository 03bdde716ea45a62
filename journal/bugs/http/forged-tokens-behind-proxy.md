# Behind a proxy, forged tokens excluded all new valid ones

**Found by** an independent model tester, with the case `invalid_tokens_behind_proxy`.

**Symptom.** With invalid tokens on 1,200 connections from the proxy's address, 8 to 12 of 12 new valid tokens got 429.

**Cause.** The verifier's [turns](forged-token-queue.md) were per socket address.

**Fix.** An address's turns and its share of the queue are divided again by the last address of `X-Forwarded-For`. All 12 tokens then got 200, after a median of
83 ms. A sender that invents the header only divides its own share, so no list of trusted proxies is needed.

**Cost.** One forwarded client can fill a third of the queue instead of half. A proxy that does not append the header gains nothing.

**Rejected.** Caching invalid tokens, which helps only while the attacker repeats one token.

**Test.** `FairExecutorTest.runsTaskOfOtherForwardedClientNextWhileOneExceedsItsShare` and `givesNoFurtherShareToAddressThatInventsClients`.
