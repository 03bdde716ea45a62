# A web server at a node's former address ended a Java subscription

**Found by** an independent model tester, by reading.

**Symptom.** Without an API token, the client does not verify an address first. The 404 of an unrelated server there ended a subscription for good.

**Cause.** Calls [take such a response for a lost connection](client-reused-address.md), but subscriptions did not.

**Fix.** Both now do, so the subscription moves to another node.

**Test.** `ProxyPageTest.retriesSubscriptionAfterPageOfServerAtFormerAddressOfNode`.
