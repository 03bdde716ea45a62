# After a proxy's 103, the Python client returned another call's outcome

**Found by** an independent model tester, with the case `python_interim_response`.

**Symptom.** Behind HAProxy with early hints, 8 of 10 commands got the previous call's response.

**Cause.** `http.client` skips only status 100. urllib3 reused the connection while the final response was pending.

**Fix.** The pool's connections skip every interim response, and fail at 101. The Java client [had the same bug](client-interim-response.md), but its test was
not in the shared suite.

**Test.** `ClientConformanceSuite.skipsInterimResponses`, for all three clients.
