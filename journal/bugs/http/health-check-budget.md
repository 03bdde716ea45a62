# Health checks without a token took the request budget

**Found by** an independent model tester of the clients and the HTTP API.

**Symptom.** A few connections that sent `GET /readyz` with a large `Content-Length` and no body made a node answer 429 to everything,
probes included.

**Cause.** Every handler reserved the announced length, also on routes without a token. The same mistake was in the dashboard's files, in
cross-origin refusals, and in unsent 401 and 403 responses, which counted in the request or the result budget.

**Fix.** Those routes are `Route.PublicEndpoint`s or plain problems. They discard their body and use neither budget, so probes are also
answered while the budget is full. An authenticated request reserves its body only as it arrives, so a slow upload holds only what it has
sent.

**Test.** `HttpResourceLimitTest`: `usesNoRequestBudgetWithoutToken`, `reservesOnlyReceivedBytesOfBody` and
`countsNoUnsentRefusalInBudgetsOfAuthenticatedRequests`. All failed before.

**Cost.** An upload can now get its 429 in the middle of its body.
