# return() did not close a waiting subscription

**Found by** an independent model tester, with the case `typescript_iterator_return`.

**Symptom.** Cancelled subscriptions kept their connections, until the subject's limit of 32 refused every request.

**Cause.** An async generator queues `return()` behind a pending `next()`, which an idle stream never completes.

**Fix.** `return()` and `throw()` abort the subscription first.

**Test.** "closes the connection at return() while next() is pending" in `subscription.test.ts`.
