# A preflight did not allow the headers of tracing libraries

**Found by** an independent model tester, with the case `cors_baggage_header`.

**Symptom.** The preflight's response lacked `baggage`, so a browser would refuse each request of an instrumented page.

**Cause.** The allowed headers were a fixed list.

**Fix.** The list ends with the wildcard. That is safe, because only listed origins get it and no response allows cookies.

**Rejected.** Adding `baggage` alone, since each tracing vendor has further headers.

**Test.** `ScopedTokenTest.answersPreflightAndAddsCorsHeadersOnlyForListedOrigin`.
