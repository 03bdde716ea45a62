# A slow or endless listing stopped a recovery

**Found by** an independent model tester of the store connector. The endless listing was found by reading the code.

**Symptom.** With listings of 6 s, a crashed node's cells still got 503 after 150 s. A store that returns empty pages with ever new tokens
would have kept a listing running without a message.

**Cause.** Only a sweep's timeout grew beyond 5.2 s, and nothing bounded a chain of pages.

**Fix.** After its second timeout, a listing also runs with a sweep's timeout of 68 s, and the first result counts. Simply raising the
timeout was rejected: after an outage, one attempt on a dead connection would delay the recovery by a minute. `Listing` restarts a chain
that has yielded no key in 256 pages, logs the prefix, and doubles that bound. It never returns a partial result, so a store whose every
chain is endless still blocks it, as an outage does.

**Test.** `LastingFailureTest.finishesListingThatTakesLongerThanOrdinaryTimeouts` and `restartsEndlessListingAndFinishesLongOne` failed
before. `finishesListingSoonAfterOutage` guards the rejected option. The original case now recovers in 16 s.

**Cost.** A slow listing is sent several times. One that crosses very many delete markers reads up to three times as many pages.
